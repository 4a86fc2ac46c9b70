package io.chainlog.controller;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A log whose own backlog delays its members' probes. Times are those of the model. */
class BusyLogFailoverTest {
  private final ModelCluster cluster = ModelCluster.startCluster(5, 1, 8L << 30);
  private final ModelNode head = cluster.getMember(0);
  private final ModelNode middle = cluster.getMember(1);
  private final ModelNode tail = cluster.getMember(2);

  @BeforeEach
  void reportHighRate() {
    cluster.nodes.forEach(node -> node.appendsPerSecond = 21_000);
    cluster.runFor(1000);
  }

  @Test
  void keepsPollingMembersBehindBackloggedLink() {
    cluster.cutLink(middle, tail);
    cluster.runFor(600);
    cluster.nodes.forEach(node -> node.unreachableNodes.clear());
    cluster.runFor(1000);

    assertThat(cluster.getChanges()).isEmpty();
  }

  @Test
  void removesPollingMemberAfterOneSecond() {
    cluster.isolateFromNodes(middle);
    waitUntilRemoval(1100, middle);
  }

  @Test
  void removesPausedMemberOnceItsPollIsOverdue() {
    head.paused = true;
    waitUntilRemoval(250, head);
  }

  @Test
  void removesCrashedMemberAtOnce() {
    middle.killProcess();
    waitUntilRemoval(40, middle);
  }

  @Test
  void removesMemberWithStalledDisk() {
    middle.diskStalled = true;
    waitUntilRemoval(320, middle);
  }

  private void waitUntilRemoval(long timeoutMs, ModelNode member) {
    cluster.waitUntil(timeoutMs, () -> !cluster.getChanges().isEmpty());
    assertThat(cluster.getChanges().getFirst().removed()).containsExactly(member.id);
  }
}
