package io.chainlog.controller;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A log with a high rate of appends. Times are those of the model. */
class BusyLogFailoverTest {
  private final ModelCluster cluster = ModelCluster.startCluster(5, 1, 8L << 30);
  private final ModelNode head = cluster.getMember(0);
  private final ModelNode middle = cluster.getMember(1);

  @BeforeEach
  void reportHighRate() {
    cluster.nodes.forEach(node -> node.appendsPerSecond = 21_000);
    cluster.runFor(1000);
  }

  @Test
  void backsOffWhileEachRemovalIsFollowedByAnother() {
    delayLinksRepeatedly(20);
    int changeCount = cluster.getChanges().size();

    delayLinksRepeatedly(10);

    assertThat(changeCount).isBetween(3, 10);
    assertThat(cluster.getChanges()).hasSize(changeCount);
  }

  @Test
  void removesCrashedAndPausedMembersDuringABackoff() {
    delayLinksRepeatedly(20);
    ModelNode crashed = cluster.getMember(1);
    crashed.killProcess();
    cluster.waitUntil(40, () -> !cluster.getMemberIds().contains(crashed.id));
    cluster.waitUntil(5000, () -> cluster.getMemberIds().size() == 3);

    ModelNode paused = cluster.getMember(1);
    paused.paused = true;

    cluster.waitUntil(200, () -> !cluster.getMemberIds().contains(paused.id));
  }

  @Test
  void movesAHeadWithLateClientsOnceDuringABackoffThatFollowersHaveCaused() {
    delayLinksRepeatedly(20);
    cluster.runFor(1000);
    assertThat(cluster.getMember(0)).isSameAs(head);

    cluster.getMember(1).reportsLateClients = true;
    cluster.waitUntil(300, () -> !cluster.getMember(0).equals(head));
    cluster.nodes.forEach(node -> node.reportsLateClients = false);
    ModelNode secondHead = cluster.getMember(0);
    cluster.getMember(1).reportsLateClients = true;
    cluster.runFor(10_000);

    assertThat(cluster.getMember(0)).isSameAs(secondHead);
  }

  @Test
  void startsNoBackoffForMembersThatHaveStopped() {
    for (int count = 0; count < 5; count++) {
      ModelNode paused = cluster.getMember(1);
      paused.paused = true;
      cluster.waitUntil(130, () -> !cluster.getMemberIds().contains(paused.id));
      cluster.runFor(2000);
      paused.paused = false;
      cluster.runFor(1000);
    }
  }

  @Test
  void removesMemberThatIsCutOffFromItsPeers() {
    cluster.isolateFromNodes(middle);
    waitUntilRemoval(130, middle);
  }

  @Test
  void removesPausedHeadBeforeItsPollIsOverdue() {
    head.paused = true;
    waitUntilRemoval(130, head);
  }

  @Test
  void removesCrashedMemberAtOnce() {
    middle.killProcess();
    waitUntilRemoval(40, middle);
  }

  @Test
  void removesMemberWithStalledDisk() {
    middle.diskStalled = true;
    waitUntilRemoval(130, middle);
  }

  /** Cuts the link between the present middle and tail for 600 ms of every 1,500. */
  private void delayLinksRepeatedly(int count) {
    for (int index = 0; index < count; index++) {
      cluster.cutLink(cluster.getMember(1), cluster.getMember(2));
      cluster.runFor(600);
      cluster.nodes.forEach(node -> node.unreachableNodes.clear());
      cluster.runFor(900);
    }
  }

  private void waitUntilRemoval(long timeoutMs, ModelNode member) {
    cluster.waitUntil(timeoutMs, () -> !cluster.getChanges().isEmpty());
    assertThat(cluster.getChanges().getFirst().removed()).containsExactly(member.id);
  }
}
