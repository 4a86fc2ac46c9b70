package io.chainlog.controller;

import static org.assertj.core.api.Assertions.assertThat;

import io.chainlog.cluster.Suspicion.Severity;
import io.chainlog.cluster.Suspicion.Slowness;
import io.chainlog.cluster.admin.LogStatus;
import io.chainlog.cluster.admin.NodeStatus;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class SlowMemberTest {
  private static final long LOG_BYTES = 100L << 30;

  private final ModelCluster cluster = ModelCluster.startCluster(6, 1, LOG_BYTES);
  private final ModelNode head = cluster.getMember(0);
  private final ModelNode middle = cluster.getMember(1);
  private final ModelNode tail = cluster.getMember(2);

  /** A member of a log without appends is never replaced for slowness. */
  @BeforeEach
  void startAppends() {
    cluster.appendRatesByLogId.put(0, 10L);
  }

  @Test
  void gathersNoHeadsOnOneNode() {
    var denseCluster = ModelCluster.startCluster(6, 64, 0);
    for (int logId = 0; logId < 64; logId++) {
      denseCluster.appendRatesByLogId.put(logId, 10L);
    }
    denseCluster.nodes.subList(0, 3).forEach(node -> pauseBriefly(denseCluster, node));
    var headCounts = denseCluster.getStatus().nodes().stream().map(NodeStatus::headCount).toList();
    denseCluster.nodes.subList(3, 5).forEach(node -> node.slowness = Slowness.LASTING);
    denseCluster.runFor(6000);

    var nodes = denseCluster.getStatus().nodes();
    assertThat(nodes.get(3).headCount()).isLessThan(headCounts.get(3) / 2);
    for (int index = 0; index < nodes.size(); index++) {
      assertThat(nodes.get(index).headCount())
          .isLessThanOrEqualTo(Math.max(16, headCounts.get(index)));
    }
  }

  private static void pauseBriefly(ModelCluster cluster, ModelNode node) {
    node.paused = true;
    cluster.runFor(600);
    node.paused = false;
    cluster.waitUntilWhole(2000);
  }

  @Test
  void removesSlowMemberOnceSpareJoinsAndKeepsItsReplica() {
    head.slowness = Slowness.LASTING;
    cluster.waitUntil(8000, () -> !cluster.getMemberIds().contains(head.id));
    cluster.runFor(100);

    assertThat(cluster.getMemberIds()).hasSize(3).startsWith(middle.id, tail.id);
    assertThat(cluster.getLog().state()).isEqualTo(LogStatus.State.COPYING);
    assertThat(head.replicas.get(0).storedBytes).isEqualTo(LOG_BYTES);
  }

  @Test
  void keepsSecondSlowMemberUntilTheFirstCopyEnds() {
    tail.slowness = Slowness.LASTING;
    cluster.waitUntil(5000, () -> !cluster.getMemberIds().contains(tail.id));
    middle.slowness = Slowness.LASTING;
    cluster.runFor(10_000);

    assertThat(cluster.getMemberIds()).startsWith(head.id, middle.id);
  }

  @Test
  void readmitsRecoveredMemberInPlaceOfLongCopy() {
    tail.slowness = Slowness.LASTING;
    cluster.waitUntil(5000, () -> !cluster.getMemberIds().contains(tail.id));
    tail.slowness = Slowness.NONE;

    cluster.waitUntilChain(25_000, head, middle, tail);
    assertThat(cluster.copiedBytes).isLessThan(LOG_BYTES / 3);
  }

  @Test
  void copiesNothingForAMemberThatIsSlowForAMinute() {
    tail.slowness = Slowness.LASTING;
    cluster.runFor(60_000);
    assertThat(cluster.getMemberIds()).hasSize(3).doesNotContain(tail.id);
    tail.slowness = Slowness.NONE;

    cluster.waitUntilChain(25_000, head, middle, tail);
    assertThat(cluster.copiedBytes).isZero();
  }

  @Test
  void readmitsRecoveredMemberWhoseProbationForLatenessNeverEnds() {
    tail.slowness = Slowness.LASTING;
    cluster.waitUntil(5000, () -> !cluster.getMemberIds().contains(tail.id));
    tail.slowness = Slowness.NONE;
    tail.recentSeverity = Severity.LATE;

    cluster.waitUntilChain(25_000, head, middle, tail);
    assertThat(cluster.copiedBytes).isZero();
  }

  @Test
  void keepsSlowFormerMemberUpToDateAfterAPause() {
    tail.slowness = Slowness.LASTING;
    cluster.waitUntil(5000, () -> !cluster.getMemberIds().contains(tail.id));
    tail.setStealPercent(60);
    tail.paused = true;
    cluster.runFor(1000);
    tail.paused = false;
    cluster.runFor(2000);

    assertThat(head.chains.get(0).learners()).containsExactly(tail.identity);
  }

  @Test
  void copiesTheLogOfAMemberThatStaysSlow() {
    tail.slowness = Slowness.LASTING;
    cluster.runFor(410_000);
    assertThat(cluster.getLog().state()).isEqualTo(LogStatus.State.WHOLE);
    assertThat(cluster.getMemberIds()).doesNotContain(tail.id);
  }

  @Test
  void prefersSlowMemberToShortChain() {
    var smallCluster = ModelCluster.startCluster(3, 1, LOG_BYTES);
    ModelNode slowNode = smallCluster.getMember(2);
    slowNode.slowness = Slowness.LASTING;
    smallCluster.runFor(10_000);
    assertThat(smallCluster.getChanges()).isEmpty();

    slowNode.paused = true;
    smallCluster.waitUntil(500, () -> smallCluster.getMemberIds().size() == 2);
    slowNode.paused = false;
    smallCluster.waitUntilWhole(1000);
  }
}
