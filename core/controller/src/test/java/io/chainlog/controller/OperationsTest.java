package io.chainlog.controller;

import static org.assertj.core.api.Assertions.assertThat;

import io.chainlog.cluster.Suspicion;
import io.chainlog.cluster.admin.AdminJson;
import io.chainlog.cluster.admin.AdminRequest;
import io.chainlog.cluster.admin.AdminResponse;
import io.chainlog.cluster.admin.ClusterStatus;
import io.chainlog.cluster.admin.LogStatus;
import io.chainlog.cluster.admin.NodeStatus;
import io.chainlog.cluster.admin.Reconfiguration;
import java.util.function.ToIntFunction;
import org.junit.jupiter.api.Test;

/** Placement, balance and admin requests. */
class OperationsTest {
  private static int measureSpread(ModelCluster cluster, ToIntFunction<NodeStatus> count) {
    var statistics = cluster.getStatus().nodes().stream().mapToInt(count).summaryStatistics();
    return statistics.getMax() - statistics.getMin();
  }

  private static void assertFailure(AdminResponse response, AdminResponse.Code code, String text) {
    assertThat(response)
        .isInstanceOfSatisfying(
            AdminResponse.Failure.class,
            failure -> {
              assertThat(failure.code()).isEqualTo(code);
              assertThat(failure.message()).contains(text);
            });
  }

  @Test
  void placesEvenlyWithoutLaterChurn() {
    for (int nodeCount : new int[] {3, 4, 5, 6, 7, 12, 30}) {
      for (int logCount : new int[] {4, 16, 64}) {
        var cluster = ModelCluster.startCluster(nodeCount, logCount, 0);
        assertThat(measureSpread(cluster, NodeStatus::headCount)).isLessThanOrEqualTo(1);
        assertThat(measureSpread(cluster, NodeStatus::replicaCount))
            .as("%d logs on %d nodes", logCount, nodeCount)
            .isLessThanOrEqualTo(1);
        cluster.runFor(12_000);
        assertThat(cluster.getChanges()).isEmpty();
      }
    }
  }

  @Test
  void keepsMembersOnDistinctRacksThroughReplacement() {
    var cluster = new ModelCluster(0);
    for (int index = 0; index < 9; index++) {
      cluster.addNode().rack = "rack" + index % 3;
    }
    cluster.runFor(300);
    cluster.createTopic(12);
    cluster.getMember(0).killProcess();
    cluster.runFor(3000);
    for (LogStatus log : cluster.getStatus().logs()) {
      assertThat(log.members())
          .extracting(member -> cluster.getNode(member.node()).rack)
          .containsExactlyInAnyOrder("rack0", "rack1", "rack2");
    }
  }

  @Test
  void restoresBalanceAfterRestartAndThenRests() {
    var cluster = ModelCluster.startCluster(6, 24, 1 << 20);
    ModelNode node = cluster.getMember(0);
    node.killProcess();
    cluster.runFor(5000);
    node.startProcess();
    cluster.runFor(60_000);
    assertThat(measureSpread(cluster, NodeStatus::replicaCount)).isLessThanOrEqualTo(2);
    assertThat(measureSpread(cluster, NodeStatus::headCount)).isLessThanOrEqualTo(2);
    int changeCount = cluster.getChanges().size();
    cluster.runFor(120_000);
    assertThat(cluster.getChanges()).hasSize(changeCount);
  }

  @Test
  void movesNoHeadSoonAfterAFailure() {
    var cluster = ModelCluster.startCluster(6, 64, 1 << 20);
    cluster.runFor(30_000);
    int changeCount = cluster.getChanges().size();

    cluster.getMember(0).killProcess();
    cluster.runFor(9000);

    assertThat(cluster.getChanges().subList(changeCount, cluster.getChanges().size()))
        .isNotEmpty()
        .noneMatch(change -> change.toString().contains("balance:"));
  }

  @Test
  void movesReplicasToNewNodeOnlyOnCommand() {
    var cluster = ModelCluster.startCluster(3, 8, 1L << 30);
    ModelNode added = cluster.addNode();
    cluster.runFor(30_000);
    var preview = (AdminResponse.Result) cluster.sendAdmin(new AdminRequest.Rebalance(true));
    assertThat(preview.effects()).hasSize(6);
    cluster.runFor(1000);
    assertThat(added.replicas).isEmpty();

    cluster.sendAdmin(new AdminRequest.Rebalance(false));
    cluster.runFor(40_000);
    assertThat(measureSpread(cluster, NodeStatus::replicaCount)).isZero();
  }

  @Test
  void finishesMovesAlthoughFormerMembersHoldTheLogs() {
    var cluster = ModelCluster.startCluster(4, 16, 1L << 30);
    ModelNode paused = cluster.getMember(2);
    paused.paused = true;
    // The copies start after 10 s.
    cluster.runFor(13_500);
    paused.paused = false;
    cluster.runFor(25_000);
    cluster.addNode();
    cluster.runFor(1000);

    cluster.sendAdmin(new AdminRequest.Rebalance(false));
    cluster.runFor(20_000);

    assertThat(cluster.getChanges()).noneMatch(change -> change.reason().contains("surplus"));
    assertThat(measureSpread(cluster, NodeStatus::replicaCount)).isLessThanOrEqualTo(1);
  }

  @Test
  void finishesMoveAfterAnotherMemberIsLost() {
    var cluster = ModelCluster.startCluster(3, 2, 10L << 30);
    startMoveToNewNode(cluster);
    ModelNode source = cluster.getMember(2);
    cluster.addNode();

    cluster.getMember(1).killProcess();

    cluster.waitUntil(60_000, () -> !cluster.getMemberIds().contains(source.id));
    cluster.waitUntilWhole(60_000);
  }

  @Test
  void cancelsMoveWhoseCopyStalls() {
    var cluster = ModelCluster.startCluster(3, 2, 10L << 30);
    ModelNode target = startMoveToNewNode(cluster);
    cluster.runFor(7000);

    target.copyBytesPerSecond = 0;
    cluster.runFor(80_000);

    assertThat(cluster.getChanges())
        .filteredOn(change -> change.reason().contains(target.id + " joins"))
        .hasSize(1);
    assertThat(cluster.getMemberIds()).hasSize(3).doesNotContain(target.id);
  }

  @Test
  void cancelsMoveToSlowNode() {
    var cluster = ModelCluster.startCluster(3, 2, 100L << 30);
    ModelNode target = startMoveToNewNode(cluster);

    target.slowness = Suspicion.Slowness.LASTING;
    cluster.runFor(60_000);

    assertThat(cluster.getChanges())
        .filteredOn(change -> change.reason().contains(target.id + " joins"))
        .hasSize(1);
  }

  private static ModelNode startMoveToNewNode(ModelCluster cluster) {
    ModelNode target = cluster.addNode();
    cluster.runFor(1000);
    cluster.sendAdmin(new AdminRequest.Rebalance(false));
    cluster.waitUntil(3000, () -> cluster.getMemberIds().contains(target.id));
    return target;
  }

  @Test
  void drainsNodeWithoutLosingRedundancyAndThenRemovesIt() {
    var cluster = ModelCluster.startCluster(5, 10, 1L << 30);
    ModelNode node = cluster.getMember(0);
    var remove = new AdminRequest.RemoveNode(node.id, false);
    assertFailure(cluster.sendAdmin(remove), AdminResponse.Code.FAILED_PRECONDITION, "drain it");

    cluster.sendAdmin(new AdminRequest.DrainNode(node.id, false));
    cluster.waitUntil(
        20_000,
        () -> {
          ClusterStatus status = cluster.getStatus();
          for (LogStatus log : status.logs()) {
            assertThat(log.members())
                .filteredOn(member -> member.state() == LogStatus.ReplicaState.SERVING)
                .hasSizeGreaterThanOrEqualTo(3);
          }
          return status.nodes().stream()
              .anyMatch(other -> other.state() == NodeStatus.State.DRAINED);
        });
    assertThat(cluster.sendAdmin(remove)).isInstanceOf(AdminResponse.Result.class);
    cluster.runFor(2000);
    assertThat(node.rejection).contains("was removed");
    assertThat(cluster.getStatus().nodes()).hasSize(4);
  }

  @Test
  void reportsUnsafeStopWhileChainIsShort() {
    var cluster = ModelCluster.startCluster(3, 1, 0);
    var check = new AdminRequest.CheckSafeToStop(cluster.getMember(0).id);
    assertThat(((AdminResponse.StopSafety) cluster.sendAdmin(check)).safe()).isTrue();
    cluster.getMember(2).killProcess();
    cluster.runFor(100);
    assertThat(((AdminResponse.StopSafety) cluster.sendAdmin(check)).safe()).isFalse();
    assertThat(cluster.getLog().state()).isEqualTo(LogStatus.State.SHORT);
  }

  @Test
  void replacesMemberWithFullDisk() {
    var cluster = ModelCluster.startCluster(4, 1, 0);
    ModelNode full = cluster.getMember(0);
    full.diskFull = true;
    cluster.runFor(2000);
    assertThat(cluster.getMemberIds()).hasSize(3).doesNotContain(full.id);
  }

  @Test
  void trimsByCommandAndByRetention() {
    var cluster = ModelCluster.startCluster(3, 1, 0);
    ModelNode head = cluster.getMember(0);
    assertFailure(
        cluster.sendAdmin(new AdminRequest.TrimLog(ModelCluster.TOPIC, 0, 1001, false)),
        AdminResponse.Code.INVALID_ARGUMENT,
        "commit offset 1000");
    cluster.sendAdmin(new AdminRequest.TrimLog(ModelCluster.TOPIC, 0, 300, true));
    assertThat(head.chains.get(0).trimOffset()).isZero();
    cluster.sendAdmin(new AdminRequest.TrimLog(ModelCluster.TOPIC, 0, 300, false));
    assertThat(head.chains.get(0).trimOffset()).isEqualTo(300);

    cluster.sendAdmin(new AdminRequest.SetRetention(ModelCluster.TOPIC, 4096, 0, false));
    head.replicas.get(0).retentionOffset = 700;
    cluster.waitUntil(2100, () -> head.chains.get(0).trimOffset() == 700);
  }

  @Test
  void refusesRetentionOnCheckpointTopic() {
    var cluster = ModelCluster.startCluster(3, 1, 0);
    assertRetentionRefused(cluster, new AdminRequest.CreateTopic("checkpoints", 2, 3, 2, 4096, 0));
    assertRetentionRefused(cluster, new AdminRequest.CreateTopic("checkpoints", 2, 3, 2, 0, 1000));
    assertThat(cluster.sendAdmin(new AdminRequest.CreateTopic("checkpoints", 2, 3, 2, 0, 0)))
        .isNotInstanceOf(AdminResponse.Failure.class);

    assertRetentionRefused(cluster, new AdminRequest.SetRetention("checkpoints", 4096, 0, false));
    assertRetentionRefused(cluster, new AdminRequest.SetRetention("checkpoints", 0, 1000, true));
    assertThat(cluster.sendAdmin(new AdminRequest.SetRetention("checkpoints", 0, 0, false)))
        .isNotInstanceOf(AdminResponse.Failure.class);
  }

  private static void assertRetentionRefused(ModelCluster cluster, AdminRequest request) {
    assertFailure(
        cluster.sendAdmin(request),
        AdminResponse.Code.INVALID_ARGUMENT,
        "would delete current checkpoints");
  }

  @Test
  void refusesBadRequestsByNameAndValue() {
    var cluster = ModelCluster.startCluster(3, 1, 0);
    var invalid = AdminResponse.Code.INVALID_ARGUMENT;
    var precondition = AdminResponse.Code.FAILED_PRECONDITION;
    assertFailure(
        cluster.sendAdmin(new AdminRequest.CreateTopic("a\nb", 1, 3, 2, 0, 0)), invalid, "'a?b'");
    assertFailure(
        cluster.sendAdmin(new AdminRequest.CreateTopic("t", 0, 3, 2, 0, 0)), invalid, "log_count");
    assertFailure(
        cluster.sendAdmin(new AdminRequest.CreateTopic("t", 1, 2, 3, 0, 0)),
        invalid,
        "min_chain_length");
    assertFailure(
        cluster.sendAdmin(new AdminRequest.CreateTopic("t", 1, 4, 2, 0, 0)),
        precondition,
        "only 3 nodes");
    assertFailure(
        cluster.sendAdmin(new AdminRequest.CreateTopic("events", 2, 3, 2, 0, 0)),
        precondition,
        "exists");
    assertFailure(cluster.sendAdmin(new AdminRequest.SetCopyLimit(-1)), invalid, "-1");
    assertFailure(
        cluster.sendAdmin(new AdminRequest.DrainNode("n9", false)),
        AdminResponse.Code.NOT_FOUND,
        "n9");
    assertFailure(
        cluster.sendAdmin(new AdminRequest.DeclareNodeLost("n0", false)),
        precondition,
        "may be running");
    assertThat(cluster.sendAdmin(new AdminRequest.CreateTopic("events", 1, 3, 2, 0, 0)))
        .isInstanceOf(AdminResponse.Result.class);
  }

  @Test
  void encodesStatusAsJsonWithoutLoss() {
    var cluster = ModelCluster.startCluster(4, 2, 0);
    cluster.getMember(0).killProcess();
    cluster.runFor(100);
    AdminResponse response = cluster.sendAdmin(new AdminRequest.GetStatus(0));
    String json = AdminJson.encodeJson(response);
    assertThat(json).contains("\"commit_offset\":1000");
    assertThat(AdminJson.decodeResponse(json)).isEqualTo(response);
  }

  @Test
  void ignoresCorrelatedPollTimeouts() {
    var cluster = ModelCluster.startCluster(12, 24, 0);
    cluster.nodes.subList(0, 6).forEach(node -> node.cutOffFromController = true);
    cluster.runFor(4000);
    cluster.nodes.forEach(node -> node.cutOffFromController = false);
    cluster.runFor(1000);
    assertThat(cluster.getChanges()).isEmpty();
  }

  @Test
  void removesHeadThatCannotActivateAnEpochDuringCorrelatedPollTimeouts() {
    // Five nodes time out. The other five can still store the catalog that a recruit needs.
    var cluster = ModelCluster.startCluster(10, 1, 0);
    ModelNode head = cluster.getMember(0);
    ModelNode middle = cluster.getMember(1);
    ModelNode tail = cluster.getMember(2);
    cluster.nodes.stream()
        .filter(node -> node.replicas.isEmpty())
        .limit(3)
        .toList()
        .forEach(ModelNode::killProcess);
    head.cutOffFromController = true;
    tail.killProcess();

    cluster.waitUntil(1500, () -> cluster.getMemberIds().getFirst().equals(middle.id));
    cluster.waitUntil(1500, () -> cluster.getLog().active());
  }

  @Test
  void repairsAndSpreadsAfterLossOfThirtyNodesAndLeader() {
    var cluster = ModelCluster.startCluster(1000, 1024, 1 << 20);
    byte[] snapshot = cluster.core.createSnapshot();
    cluster.nodes.subList(0, 30).forEach(ModelNode::killProcess);
    cluster.replaceLeader(snapshot);
    cluster.runFor(3000);
    ClusterStatus status = cluster.getStatus();
    assertThat(status.whole()).isTrue();
    assertThat(status.nodes()).allMatch(node -> node.replicaCount() <= 4);
    assertThat(status.changes())
        .flatExtracting(Reconfiguration::removed)
        .allMatch(nodeId -> !cluster.getNode(nodeId).running);
  }
}
