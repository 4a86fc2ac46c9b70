package io.chainlog.controller;

import static org.assertj.core.api.Assertions.assertThat;

import io.chainlog.cluster.CopyProgress;
import io.chainlog.cluster.admin.LogStatus;
import io.chainlog.cluster.admin.NodeStatus;
import io.chainlog.cluster.admin.Reconfiguration;
import java.util.IntSummaryStatistics;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Times are those of the model: 5 ms for a commit, 10 ms for a step of a node. */
class FailoverTest {
  private static final long LOG_BYTES = 8L << 30;

  private final ModelCluster cluster = ModelCluster.startCluster(5, 1, LOG_BYTES);
  private final ModelNode head = cluster.getMember(0);
  private final ModelNode middle = cluster.getMember(1);
  private final ModelNode tail = cluster.getMember(2);

  @Test
  void changesNothingInSteadyState() {
    cluster.runFor(600_000);
    assertThat(cluster.getChanges()).isEmpty();
  }

  @Test
  void removesCrashedMiddleOnFirstReportAndRecruitsSpare() {
    middle.killProcess();
    cluster.waitUntilChain(40, head, tail);
    Reconfiguration change = cluster.getChanges().getFirst();
    assertThat(change.kind()).isEqualTo(Reconfiguration.Kind.FAILURE);
    assertThat(change.removed()).containsExactly(middle.id);
    assertThat(change.reason()).contains("DISCONNECTED");

    cluster.waitUntil(2000, () -> cluster.getLog().state() == LogStatus.State.COPYING);
    assertThat(cluster.getLog().members().getLast().state())
        .isEqualTo(LogStatus.ReplicaState.SYNCING);
    cluster.waitUntilWhole(10_000);
  }

  @Test
  void keepsMemberWhoseCopyWaitsForOtherCopies() {
    for (ModelNode node : cluster.nodes) {
      node.copyBytesPerSecond = 0;
      node.copyBlocker = CopyProgress.Blocker.QUEUED;
    }
    middle.killProcess();
    cluster.runFor(120_000);

    assertThat(cluster.getChanges())
        .extracting(Reconfiguration::kind)
        .containsExactly(Reconfiguration.Kind.FAILURE, Reconfiguration.Kind.JOIN);
  }

  @Test
  void reportsTheSizeOfTheLogForACopyThatHasNotStarted() {
    var idleCluster = ModelCluster.startCluster(4, 1, 60_000_000);
    idleCluster.nodes.forEach(node -> node.copyBytesPerSecond = 0);
    idleCluster.getNode(idleCluster.getMemberIds().getLast()).killProcess();
    idleCluster.runFor(15_000);

    assertThat(idleCluster.getStatus().logs().getFirst().members())
        .extracting(member -> member.copy().remainingBytes())
        .contains(60_000_000L);
  }

  @Test
  void replacesMemberWhoseCopyFailsInEachOfItsTurns() {
    cluster.nodes.forEach(node -> node.copyBytesPerSecond = 0);
    middle.killProcess();
    for (int second = 0; second < 70; second++) {
      var blocker = second % 2 == 0 ? CopyProgress.Blocker.QUEUED : CopyProgress.Blocker.NONE;
      cluster.nodes.forEach(node -> node.copyBlocker = blocker);
      cluster.runFor(1000);
    }

    assertThat(cluster.getChanges()).anyMatch(change -> change.reason().contains("no progress"));
  }

  @Test
  void spreadsHeadsThroughSuccessiveFailures() {
    var denseCluster = ModelCluster.startCluster(6, 64, 0);
    denseCluster.runFor(15_000);
    var headCounts = new IntSummaryStatistics();
    for (ModelNode node : denseCluster.nodes) {
      node.paused = true;
      denseCluster.runFor(1000);
      node.paused = false;
      denseCluster.runFor(5000);
      denseCluster.getStatus().nodes().stream().mapToInt(NodeStatus::headCount).forEach(headCounts);
    }

    assertThat(headCounts.getMax()).as("the mean is 10.7").isLessThanOrEqualTo(18);
  }

  @Test
  void passesHeadsOfStoppingNodeToTheNextMembers() {
    var denseCluster = ModelCluster.startCluster(6, 64, 0);
    ModelNode stoppingNode = denseCluster.getMember(0);
    List<String> expectedHeadIds =
        denseCluster.getStatus().logs().stream()
            .flatMap(
                log ->
                    log.members().stream()
                        .map(LogStatus.Replica::node)
                        .filter(id -> !id.equals(stoppingNode.id))
                        .limit(1))
            .toList();

    stoppingNode.stopping = true;
    denseCluster.runFor(300);

    assertThat(denseCluster.getStatus().logs())
        .extracting(log -> log.members().getFirst().node())
        .isEqualTo(expectedHeadIds);
  }

  @Test
  void promotesSuccessorOfCrashedHeadWithoutFence() {
    head.killProcess();
    cluster.waitUntilChain(40, middle, tail);
    assertThat(middle.chains.get(0).requiresLeaseWait()).isFalse();
    assertThat(cluster.getChanges()).hasSize(1);
  }

  @Test
  void readmitsPausedMemberWithoutCopy() {
    middle.paused = true;
    cluster.waitUntilChain(145, head, tail);
    cluster.runFor(60);
    middle.paused = false;
    cluster.waitUntilChain(200, head, tail, middle);
    assertThat(cluster.copiedBytes).isZero();
  }

  @Test
  void keepsIdleNodesLiveBetweenTheirPolls() {
    cluster.nodes.forEach(FailoverTest::announceIdleInterval);
    for (int step = 0; step < 300; step++) {
      cluster.runFor(10);
      assertThat(cluster.getStatus().whole()).isTrue();
    }
  }

  @Test
  void removesPausedIdleHeadAndNotItsOnlyReporter() {
    tail.cutOffFromController = true;
    announceIdleInterval(head);
    head.paused = true;
    cluster.waitUntil(1000, () -> !cluster.getChanges().isEmpty());
    assertThat(cluster.getChanges().getFirst().removed()).containsExactly(head.id);
  }

  private static void announceIdleInterval(ModelNode node) {
    node.extraDelayMs = 500;
    node.sendPoll();
  }

  @Test
  void handsOverStoppingHead() {
    head.stopping = true;
    head.sendPoll();
    cluster.waitUntilChain(25, middle, tail);
    assertThat(cluster.getChanges().getFirst().kind()).isEqualTo(Reconfiguration.Kind.PLANNED);
    assertThat(cluster.getStatus().counters().removals()).isZero();
  }

  @Test
  void removesIsolatedHeadAndNotItsSuspects() {
    cluster.isolateFromNodes(head);
    cluster.waitUntilChain(145, middle, tail);
    cluster.waitUntil(3000, () -> cluster.getMemberIds().size() == 3);
    assertThat(cluster.getMemberIds()).doesNotContain(head.id);
  }

  @Test
  void removesMemberThatAloneSuspectsAllPeers() {
    tail.unreachableNodes.addAll(List.of(head.id, middle.id));
    cluster.waitUntilChain(400, head, middle);
  }

  @Test
  void keepsHeadWhenOneLinkBreaks() {
    cluster.cutLink(head, middle);
    cluster.waitUntilChain(400, head, tail);
  }

  @Test
  void removesMemberWithStalledDisk() {
    middle.diskStalled = true;
    cluster.waitUntilChain(145, head, tail);
    cluster.runFor(1000);
    assertThat(cluster.getMemberIds())
        .hasSize(3)
        .startsWith(head.id, tail.id)
        .doesNotContain(middle.id);
  }

  @Test
  void removesNoMemberWhenAllMembersStall() {
    cluster.nodes.forEach(node -> node.paused = true);
    cluster.runFor(3000);
    cluster.nodes.forEach(node -> node.paused = false);
    cluster.runFor(1000);
    cluster.cutLink(head, middle);
    cluster.isolateFromNodes(tail);
    cluster.runFor(1000);
    cluster.nodes.forEach(node -> node.unreachableNodes.clear());
    cluster.runFor(1000);
    assertThat(cluster.getChanges()).isEmpty();
  }

  @Test
  void ignoresSilenceDuringItsOwnPause() {
    cluster.scheduler.skipTime(20_000);
    head.cutOffFromController = true;
    cluster.runFor(300);
    head.cutOffFromController = false;
    cluster.runFor(1000);
    assertThat(cluster.getChanges()).isEmpty();
  }

  @Test
  void movesHeadThatCannotReachControllersBeforeItStopsAdmitting() {
    head.cutOffFromController = true;
    cluster.waitUntilChain(2000, middle, tail);
  }

  @Test
  void keepsMiddleThatCannotReachControllersUntilItIsReplaced() {
    middle.cutOffFromController = true;
    cluster.runFor(9000);
    assertThat(cluster.getChanges()).isEmpty();
    cluster.runFor(3000);
    assertThat(cluster.getMemberIds()).hasSize(3).doesNotContain(middle.id);
  }

  @Test
  void keepsDeadMembersListedUntilLearnerIsReady() {
    List<ModelNode> spares =
        cluster.nodes.stream().filter(node -> node.replicas.isEmpty()).toList();
    spares.forEach(node -> node.diskStalled = true);
    head.killProcess();
    middle.killProcess();
    cluster.runFor(5000);
    assertThat(cluster.getMemberIds()).startsWith(tail.id).hasSizeGreaterThanOrEqualTo(2);
    assertThat(cluster.getLog().state()).isEqualTo(LogStatus.State.WAITING);

    spares.getFirst().diskStalled = false;
    cluster.waitUntilChain(100, tail, spares.getFirst());
  }

  @Test
  void prefersReturningMemberToSpareThatHasStarted() {
    middle.killProcess();
    cluster.waitUntil(2000, () -> cluster.getLog().state() == LogStatus.State.COPYING);
    middle.startProcess();
    cluster.waitUntilChain(300, head, tail, middle);
    assertThat(cluster.copiedBytes).isLessThan(LOG_BYTES / 10);
  }

  @Test
  void replacesMemberWhoseCopyMakesNoProgress() {
    cluster.nodes.forEach(node -> node.copyBytesPerSecond = 0);
    middle.killProcess();
    cluster.waitUntil(2000, () -> cluster.getLog().state() == LogStatus.State.COPYING);
    ModelNode stalled = cluster.getMember(2);
    ModelNode other = cluster.getSpare();
    other.copyBytesPerSecond = LOG_BYTES;
    cluster.waitUntilWhole(35_000);
    assertThat(cluster.getMemberIds()).contains(other.id).doesNotContain(stalled.id);
  }

  @Test
  void replacesHeadThatStaysIncomplete() {
    head.copyBytesPerSecond = 0;
    head.replicas.get(0).storedBytes--;
    cluster.waitUntilChain(400, middle, head, tail);
  }

  @Test
  void decidesWithReportsThatReachNewLeader() {
    byte[] snapshot = cluster.core.createSnapshot();
    head.killProcess();
    cluster.replaceLeader(snapshot);
    cluster.runFor(10);
    cluster.waitUntilChain(150, middle, tail);
  }

  @Test
  void givesUpAStandbyThatNoMemberReaches() {
    cluster.nodes.forEach(node -> node.copyBytesPerSecond = LOG_BYTES / 100);
    cluster.nodes.forEach(node -> node.appendsPerSecond = 1);
    cluster.isolateFromNodes(middle);
    cluster.runFor(300_000);
    assertThat(head.chains.get(0).learners()).hasSize(1).doesNotContain(middle.identity);
  }

  @Test
  void deletesFormerReplicaOnlyAfterChainIsWhole() {
    cluster.nodes.forEach(node -> node.copyBytesPerSecond = LOG_BYTES / 100);
    cluster.isolateFromNodes(middle);
    // The copy starts after 10 s, and takes 100 s.
    cluster.runFor(103_500);
    assertThat(middle.replicas).containsKey(0);
    cluster.waitUntilWhole(10_000);
    cluster.runFor(65_000);
    assertThat(middle.replicas).isEmpty();
    assertThat(head.chains.get(0).holders())
        .containsExactlyInAnyOrderElementsOf(cluster.getMemberIds());
    assertThat(head.chains.get(0).repairs().deletions()).isEmpty();
  }
}
