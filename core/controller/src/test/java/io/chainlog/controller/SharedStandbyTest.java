package io.chainlog.controller;

import static org.assertj.core.api.Assertions.assertThat;

import io.chainlog.cluster.NodeUtilization;
import io.chainlog.cluster.admin.AdminRequest;
import io.chainlog.cluster.admin.AdminResponse;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** Standbys on nodes that have other roles. Each of 8 nodes is a member of 6 chains. */
class SharedStandbyTest extends LoadFixture {
  private static final int LOG_COUNT = 16;

  private void startBusyLogs() {
    startCluster(8, LongStream.generate(() -> 1000).limit(LOG_COUNT).toArray());
  }

  private void startStandbys() {
    startBusyLogs();
    cluster.runFor(90_000);
    assertThat(listStandbyIds()).hasSize(LOG_COUNT);
    cluster.copiedBytes = 0;
  }

  private List<String> listStandbyIds() {
    return cluster.getStatus().logs().stream()
        .flatMap(log -> listStandbyIds(log).stream())
        .toList();
  }

  @Test
  void replacesLostNodeWithoutCopyAndTakesItBackAsStandby() {
    startStandbys();
    assertThat(cluster.nodes)
        .allMatch(node -> node.replicas.size() >= 7 && node.replicas.size() <= 9);
    ModelNode node = cluster.getMember(0);
    node.killProcess();
    cluster.runFor(300);
    assertThat(cluster.getStatus().whole()).isTrue();

    cluster.runFor(60_000);
    node.startProcess();
    cluster.runFor(120_000);
    assertThat(listStandbyIds()).hasSize(LOG_COUNT);
    assertThat(cluster.getStatus().nodes())
        .allMatch(status -> status.replicaCount() >= 5 && status.headCount() >= 1);
    assertThat(cluster.copiedBytes).isZero();
  }

  @Test
  void keepsStandbysWhileLogsAreIdleAndLeaderChanges() {
    startStandbys();
    List<String> standbyIds = listStandbyIds();
    cluster.appendRatesByLogId.clear();
    cluster.replaceLeader(cluster.core.createSnapshot());
    cluster.runFor(120_000);
    assertThat(listStandbyIds()).isEqualTo(standbyIds);
  }

  @Test
  void takesNoNodeWithoutHeadroom() {
    startBusyLogs();
    cluster.getNode("n0").setUtilization(4, 10, 45);
    cluster.getNode("n1").capacityBytes = 14 * LOG_BYTES;
    cluster.getNode("n2").utilization = NodeUtilization.UNKNOWN;
    cluster.runFor(90_000);
    assertThat(listStandbyIds()).hasSize(LOG_COUNT).doesNotContain("n0", "n1", "n2");
  }

  @Test
  void copiesNoIdleLog() {
    startCluster(8, new long[LOG_COUNT]);
    cluster.runFor(90_000);
    assertThat(listStandbyIds()).isEmpty();
  }

  @Test
  void leavesNodeWhoseDiskFills() {
    startStandbys();
    cluster.getNode("n0").capacityBytes = 10 * LOG_BYTES;
    cluster.runFor(90_000);
    assertThat(listStandbyIds()).hasSize(LOG_COUNT).doesNotContain("n0");
    assertThat(cluster.getNode("n0").replicas).hasSize(6);
  }

  @Test
  void leavesSaturatedNodesAndDoesNotReturnAfterPeak() {
    startStandbys();
    cluster.nodes.forEach(node -> node.setUtilization(4, 95, 0));
    cluster.runFor(20_000);
    assertThat(listStandbyIds()).hasSize(LOG_COUNT);
    cluster.runFor(30_000);
    assertThat(listStandbyIds()).isEmpty();

    cluster.nodes.forEach(node -> node.setUtilization(4, 10, 0));
    cluster.runFor(200_000);
    assertThat(listStandbyIds()).isEmpty();
  }

  @Test
  void rebalanceCopiesOnlyTheMovedReplicas() {
    startStandbys();
    ModelNode newNode = addNode(4);
    cluster.runFor(15_000);
    var result = (AdminResponse.Result) cluster.sendAdmin(new AdminRequest.Rebalance(false));
    cluster.runFor(200_000);

    assertThat(newNode.replicas).hasSizeBetween(6, 8);
    assertThat(listStandbyIds()).hasSize(LOG_COUNT);
    assertThat(cluster.copiedBytes).isBetween(LOG_BYTES, result.effects().size() * LOG_BYTES);
    assertThat(cluster.nodes)
        .allMatch(node -> node.replicas.size() >= 6 && node.replicas.size() <= 8);
  }
}
