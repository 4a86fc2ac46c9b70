package io.chainlog.controller;

import static org.assertj.core.api.Assertions.assertThat;

import io.chainlog.cluster.LogPosition;
import io.chainlog.cluster.admin.AdminRequest;
import io.chainlog.controller.state.ClusterState;
import io.chainlog.controller.state.StateCodec;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The epochs and history ids after a halt. */
class HistoryForkTest {
  private final ModelCluster cluster = ModelCluster.startCluster(5, 1, 0);

  private long getHistoryId() {
    return ClusterState.restoreState(StateCodec.decodeSnapshot(cluster.core.createSnapshot()))
        .getHistoryId(0);
  }

  @ParameterizedTest
  @CsvSource({"0,0", "-3600000,0", "-3600000,-3600000", "-7000,-7000"})
  void repeatsNoEpochAfterRollbackWithSlowClocks(long leaderSkewMs, long nodeSkewMs) {
    byte[] backup = cluster.core.createSnapshot();
    List<ModelNode> informedNodes = List.of(cluster.getMember(2), cluster.getSpare());
    List<ModelNode> uninformedNodes =
        cluster.nodes.stream().filter(node -> !informedNodes.contains(node)).toList();
    // A third node stores the catalog that the recruit needs, and later loses that write.
    ModelNode witness =
        uninformedNodes.stream().filter(node -> node.replicas.isEmpty()).findAny().orElseThrow();
    var oldCatalog = witness.catalog;
    witness.diskFull = true;
    witness.sendPoll();
    uninformedNodes.stream().filter(node -> !node.equals(witness)).forEach(ModelNode::killProcess);
    cluster.waitUntilChain(15_000, informedNodes.toArray(ModelNode[]::new));
    informedNodes.getLast().startProcess();
    cluster.runFor(3000);
    long lostEpoch = cluster.getLog().epoch();

    informedNodes.forEach(ModelNode::killProcess);
    witness.killProcess();
    witness.catalog = oldCatalog;
    witness.diskFull = false;
    cluster.leaderClockSkewMs = leaderSkewMs;
    cluster.nodes.forEach(node -> node.clockSkewMs = nodeSkewMs);
    cluster.restartControllers(backup);
    uninformedNodes.forEach(ModelNode::startProcess);
    cluster.runFor(2000);
    informedNodes.forEach(
        node -> cluster.sendAdmin(new AdminRequest.DeclareNodeLost(node.id, false)));
    cluster.waitUntilWhole(10_000);

    assertThat(cluster.getLog().epoch()).isGreaterThan(lostEpoch + 1000);
  }

  @ParameterizedTest
  @ValueSource(longs = {-3_600_000, 3_600_000})
  void raisesEpochAtEachRestoreOfOneBackupWithWrongLeaderClock(long firstLeaderSkewMs) {
    cluster.nodes.forEach(node -> node.hostLabel = node.id);
    byte[] backup = cluster.core.createSnapshot();
    var catalogs = cluster.nodes.stream().map(node -> node.catalog).toList();
    var epochs = new ArrayList<Long>();
    var historyIds = new ArrayList<>(List.of(getHistoryId()));

    for (long skewMs : List.of(firstLeaderSkewMs, -3_600_000L)) {
      cluster.nodes.forEach(ModelNode::killProcess);
      cluster.leaderClockSkewMs = skewMs;
      cluster.restartControllers(backup);
      for (ModelNode node : cluster.nodes) {
        node.catalog = catalogs.get(cluster.nodes.indexOf(node));
        node.replicas.values().forEach(replica -> replica.position = new LogPosition(1, 1000));
        node.startProcess();
      }
      cluster.runFor(5000);
      epochs.add(cluster.getLog().epoch());
      historyIds.add(getHistoryId());
    }

    assertThat(epochs.getLast()).isGreaterThan(epochs.getFirst() + 1000);
    assertThat(historyIds).doesNotHaveDuplicates();
  }

  @Test
  void changesHistoryIdAtAdoptionAndAcceptedLossButNotAtElection() {
    var historyIds = new ArrayList<>(List.of(getHistoryId()));
    cluster.replaceLeader(cluster.core.createSnapshot());
    cluster.runFor(2000);
    assertThat(historyIds).containsExactly(getHistoryId());

    cluster.replaceLeader(StateCodec.encodeSnapshot(new ClusterState().createSnapshot()));
    cluster.runFor(5000);
    cluster.sendAdmin(new AdminRequest.AdoptNodeState(List.of(), false));
    cluster.waitUntilWhole(10_000);
    cluster.runFor(2000);
    historyIds.add(getHistoryId());

    for (ModelNode node :
        List.of(cluster.getMember(0), cluster.getMember(1), cluster.getMember(2))) {
      node.wipeDisk();
      node.startProcess();
    }
    cluster.runFor(8000);
    cluster.acceptDataLoss(0);
    historyIds.add(getHistoryId());

    assertThat(historyIds).doesNotHaveDuplicates();
  }
}
