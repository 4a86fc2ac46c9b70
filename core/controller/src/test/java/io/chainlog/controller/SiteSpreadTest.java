package io.chainlog.controller;

import static org.assertj.core.api.Assertions.assertThat;

import io.chainlog.cluster.admin.AdminRequest;
import io.chainlog.cluster.admin.LogStatus;
import org.junit.jupiter.api.Test;

/** A chain with two members in one site moves one of them once a node of a third site is fit. */
class SiteSpreadTest extends SiteFixture {
  @Test
  void movesBackToStandbyThatWasCutOffWithItsSite() {
    ModelNode holder = startWithStandbyInSiteA();
    holder.paused = true;
    waitUntilSites(1000, "aab");
    holder.paused = false;
    cluster.runFor(5000);
    holder.paused = true;
    cluster.runFor(2000);

    holder.paused = false;

    waitUntilSites(15_000, "abc");
  }

  @Test
  void movesToANewNodeWhileALostHolderIsAwaitedWithItsSite() {
    ModelNode holder = startWithStandbyInSiteA();
    setLogBytes(1 << 20);
    holder.killProcess();
    waitUntilSites(1000, "aab");
    cluster.runFor(2000);
    addNode("c");
    addNode("c");
    waitUntilSites(20_000, "abc");
  }

  @Test
  void movesBackToANodeThatWasDrainedDuringItsCopy() {
    startSites("aabb", 1);
    ModelNode target = addNode("c");
    target.copyBytesPerSecond = 1;
    cluster.waitUntil(20_000, () -> cluster.getMemberIds().contains(target.id));
    cluster.sendAdmin(new AdminRequest.DrainNode(target.id, false));
    cluster.waitUntil(5000, () -> !cluster.getMemberIds().contains(target.id));
    cluster.sendAdmin(new AdminRequest.UndrainNode(target.id));
    target.copyBytesPerSecond = LOG_BYTES;
    waitUntilSites(20_000, "abc");
  }

  @Test
  void movesToAnotherNodeIfHolderKeepsStalling() {
    ModelNode holder = startWithStandbyInSiteA();
    holder.diskStalled = true;
    waitUntilSites(1000, "aab");
    addNode("c");

    waitUntilSites(330_000, "abc");

    assertThat(cluster.getMemberIds()).doesNotContain(holder.id);
  }

  @Test
  void movesShortLogToAnotherNodeIfItsHolderStaysDown() {
    ModelNode holder = startWithStandbyInSiteA();
    setLogBytes(1 << 20);
    addNode("c");
    addNode("c");
    cluster.runFor(1000);

    holder.killProcess();
    waitUntilSites(1000, "aab");

    waitUntilSites(45_000, "abc");
  }

  @Test
  void spreadsChainWhileAMemberOfAnotherLogKeepsFailing() {
    startSites("aabaab", 2);
    addNode("c");

    for (int count = 0; count < 4; count++) {
      LogStatus otherLog = cluster.getStatus().logs().getLast();
      ModelNode head = cluster.getNode(otherLog.members().getFirst().node());
      assertThat(cluster.getMemberIds()).doesNotContain(head.id);
      head.killProcess();
      cluster.runFor(50);
      head.startProcess();
      cluster.runFor(5000);
    }

    assertThat(formatSites(cluster.getLog())).isEqualTo("abc");
  }

  @Test
  void makesNoMoveForBalanceBeforeTheMoveToAMissingSite() {
    startSites("aabb", 4);
    ModelNode returning = findMember("a");
    returning.killProcess();
    cluster.runFor(500);
    cluster.waitUntilWhole(10_000);
    int changeCount = cluster.getChanges().size();
    returning.startProcess();
    cluster.runFor(5000);

    addNode("c");
    cluster.runFor(9000);

    assertThat(cluster.getChanges().stream().skip(changeCount))
        .allMatch(change -> change.added().isEmpty());
    waitUntilSites(15_000, "abc");
  }

  @Test
  void movesBackToStandbyThatWasReleasedWhileItKeptUp() {
    ModelNode holder = startWithStandbyInSiteA();
    holder.killProcess();
    waitUntilSites(3000, "aab");
    holder.startProcess();
    cluster.runFor(5000);
    assertThat(cluster.getLog().otherReplicas().getFirst().state()).hasToString("LEARNER");

    // The standby is released as soon as its disk is full, without having stalled.
    holder.diskFull = true;
    cluster.runFor(300);
    holder.diskFull = false;

    waitUntilSites(15_000, "abc");
  }

  @Test
  void waitsForNoAbsentHolderOfATinyLog() {
    startWithStandbyInSiteA();
    cluster.logBytes = 1000;
    cluster.nodes.forEach(
        node -> node.replicas.values().forEach(replica -> replica.storedBytes = 1000));
    findMember("c").killProcess();
    waitUntilSites(1000, "aab");

    addNode("c");

    waitUntilSites(15_000, "abc");
  }

  /** Returns the only node of site c. */
  private ModelNode startWithStandbyInSiteA() {
    startSites("abcaa", 1);

    cluster.nodes.forEach(node -> node.appendsPerSecond = 1000);
    cluster.runFor(5000);

    return findMember("c");
  }

  private void waitUntilSites(long timeoutMs, String expectedSites) {
    cluster.waitUntil(timeoutMs, () -> formatSites(cluster.getLog()).equals(expectedSites));
  }
}
