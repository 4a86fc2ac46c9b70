package io.chainlog.controller;

import static org.assertj.core.api.Assertions.assertThat;

import io.chainlog.cluster.Suspicion;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A log at 20,000 appends a second, on virtual machines whose hosts steal processor time. */
class StarvedNodeTest extends LoadFixture {
  private static final int BACKLOG_ENTRY_COUNT = 3000;

  @Test
  void keepsStarvedMembersWhileAppendsDoNotWait() {
    startBusyLog(7);
    starveNode(cluster.getMember(0), 60);
    starveNode(cluster.getMember(1), 60);
    cluster.runFor(30_000);
    assertThat(cluster.getChanges()).isEmpty();
  }

  @Test
  void swapsStarvedFollowerOnceCommitsWait() {
    startBusyLog(6);
    ModelNode starved = cluster.getMember(1);
    starveNode(starved, 60);
    cluster.runFor(1000);

    setCommitLag(BACKLOG_ENTRY_COUNT);

    cluster.waitUntil(200, () -> !cluster.getMemberIds().contains(starved.id));
    assertThat(cluster.getMemberIds()).hasSize(3);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void keepsStarvedMemberWithHeadroomWhileAppendsWaitForAnotherCause(int memberIndex) {
    startBusyLog(7);
    cluster.getMember(memberIndex).setStealPercent(60);
    setCommitLag(20_000);

    cluster.runFor(30_000);

    assertThat(cluster.getChanges()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void takesTheRoleOfAStarvedMemberDuringABackoff(int memberIndex) {
    startBusyLog(7);
    startLongBackoff();
    ModelNode starved = cluster.getMember(memberIndex);
    starveNode(starved, 60);
    cluster.runFor(300);

    setCommitLag(BACKLOG_ENTRY_COUNT);

    cluster.waitUntil(200, () -> !cluster.getMember(memberIndex).equals(starved));
  }

  @Test
  void swapsSlowFollowerDuringABackoffOnlyIfCommitsStayLate() {
    startBusyLog(7);
    startLongBackoff();
    ModelNode slow = cluster.getMember(1);
    slow.slowness = Suspicion.Slowness.PRESENT;
    cluster.runFor(5000);
    assertThat(cluster.getMemberIds()).contains(slow.id);

    setCommitLag(BACKLOG_ENTRY_COUNT);

    cluster.waitUntil(1500, () -> !cluster.getMemberIds().contains(slow.id));
  }

  @Test
  void startsNoBackoffWithAHandoverForBalance() {
    startCluster(6, 20_000);
    cluster.runFor(60_000);
    ModelNode head = cluster.getMember(0);
    head.setUtilization(4, 40, 55);
    cluster.waitUntil(5000, () -> !cluster.getMember(0).equals(head));
    cluster.runFor(1000);

    swapSlowFollower(300);

    swapSlowFollower(500);
  }

  @Test
  void removesStarvedMemberOfAChainWithoutABetterOne() {
    startBusyLog(9);
    List<String> starvedIds = cluster.getMemberIds();
    starvedIds.forEach(id -> starveNode(cluster.getNode(id), 70));
    starveNode(cluster.getNode(listStandbyIds(cluster.getLog()).getFirst()), 70);

    setCommitLag(20_000);

    cluster.waitUntil(
        1000,
        () -> !starvedIds.containsAll(cluster.getMemberIds()) || cluster.getMemberIds().size() < 3);
  }

  @Test
  void swapsStarvedFollowerAlthoughMostNodesAreStarved() {
    startBusyLog(9);
    ModelNode starved = cluster.getMember(1);
    String standbyId = listStandbyIds(cluster.getLog()).getFirst();
    cluster.nodes.stream()
        .filter(node -> !node.id.equals(standbyId) && !cluster.getMemberIds().contains(node.id))
        .forEach(node -> node.setStealPercent(60));
    starveNode(starved, 60);

    setCommitLag(BACKLOG_ENTRY_COUNT);

    cluster.waitUntil(700, () -> !cluster.getMemberIds().contains(starved.id));
  }

  /** 10,000 entries are a wait of 500 ms, as in an overload, and 20,000 one of a second. */
  @ParameterizedTest
  @ValueSource(ints = {3, 7})
  void keepsFollowerThatLosesHalfUnlessItFallsASecondBehind(int nodeCount) {
    startBusyLog(nodeCount);
    ModelNode starved = cluster.getMember(2);
    starveNode(starved, 50);
    setCommitLag(10_000);
    cluster.runFor(10_000);
    assertThat(cluster.getChanges()).isEmpty();

    setCommitLag(20_000);

    cluster.waitUntil(200, () -> !cluster.getMemberIds().contains(starved.id));
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void keepsStarvedMemberWhileAppendsWaitForADisk(int memberIndex) {
    startBusyLog(7);
    cluster.getMember(2).diskBacklogMs = 1000;
    cluster.runFor(200);
    starveNode(cluster.getMember(memberIndex), 60);
    setCommitLag(20_000);

    cluster.runFor(5000);

    assertThat(cluster.getChanges()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void keepsSlowMemberOfALogWithoutAppends(int memberIndex) {
    startBusyLog(7);
    cluster.appendRatesByLogId.put(0, 0L);
    cluster.runFor(200);
    cluster.getMember(memberIndex).slowness = Suspicion.Slowness.PRESENT;

    cluster.runFor(5000);

    assertThat(cluster.getChanges()).isEmpty();
  }

  @Test
  void keepsStarvedHeadIfTheOtherMembersAreSaturated() {
    startBusyLog(7);
    cluster.nodes.forEach(node -> node.setUtilization(4, 95, 0));
    starveNode(cluster.getMember(0), 60);
    setCommitLag(20_000);

    cluster.runFor(10_000);

    assertThat(cluster.getChanges()).isEmpty();
  }

  @Test
  void keepsMembersIfAllNodesAreStarved() {
    startBusyLog(6);
    cluster.nodes.forEach(node -> starveNode(node, 60));
    setCommitLag(BACKLOG_ENTRY_COUNT);
    cluster.runFor(30_000);
    assertThat(cluster.getChanges()).isEmpty();
  }

  @Test
  void movesStarvedHeadOnceAppendsWait() {
    startBusyLog(7);
    ModelNode head = cluster.getMember(0);
    ModelNode tail = cluster.getMember(2);
    starveNode(head, 60);
    cluster.runFor(1000);

    setCommitLag(BACKLOG_ENTRY_COUNT);

    cluster.waitUntil(200, () -> !cluster.getMember(0).equals(head));
    assertThat(cluster.getMemberIds()).contains(head.id, tail.id);
  }

  @Test
  void keepsFormerHeadAsTailWhileItsBacklogDrains() {
    startBusyLog(7);
    ModelNode head = cluster.getMember(0);
    starveNode(head, 60);
    setCommitLag(BACKLOG_ENTRY_COUNT);
    cluster.waitUntil(1000, () -> !cluster.getMember(0).equals(head));

    setCommitLag(BACKLOG_ENTRY_COUNT);
    cluster.runFor(300);
    setCommitLag(0);
    cluster.runFor(2000);

    assertThat(cluster.getMemberIds()).contains(head.id);
  }

  @Test
  void movesStarvedHeadThatItsPeersFindSlowDespiteItsBacklog() {
    startBusyLog(7);
    ModelNode head = cluster.getMember(0);
    head.setStealPercent(42);
    head.hasBacklog = true;
    cluster.runFor(1000);
    assertThat(cluster.getChanges()).isEmpty();

    head.slowness = Suspicion.Slowness.PRESENT;

    cluster.waitUntil(200, () -> !cluster.getMember(0).equals(head));
  }

  @Test
  void replacesFailedMemberWithItsStarvedStandbyInsteadOfCopying() {
    startBusyLog(6);
    ModelNode standby = cluster.getNode(listStandbyIds(cluster.getLog()).getFirst());
    standby.setStealPercent(60);
    cluster.runFor(1000);
    cluster.copiedBytes = 0;

    cluster.getMember(1).killProcess();
    cluster.runFor(30_000);

    assertThat(cluster.getMemberIds()).hasSize(3).contains(standby.id);
    assertThat(cluster.copiedBytes).isZero();
  }

  @Test
  void changesNothingForBriefWaitsWhileManyHostsSteal() {
    startBusyLogAmongStealingHosts();
    starveNode(cluster.getMember(0), 60);
    starveNode(cluster.getMember(1), 60);

    for (int count = 0; count < 20; count++) {
      setCommitLag(BACKLOG_ENTRY_COUNT);
      cluster.runFor(400);
      setCommitLag(0);
      cluster.runFor(200);
    }

    assertThat(cluster.getChanges()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void endsLastingWaitWithoutACopyWhileManyHostsSteal(int memberIndex) {
    startBusyLogAmongStealingHosts();
    ModelNode starved = cluster.getMember(memberIndex);
    starveNode(starved, 60);

    setCommitLag(BACKLOG_ENTRY_COUNT);

    cluster.waitUntil(700, () -> !cluster.getMember(memberIndex).equals(starved));
    assertThat(cluster.getMemberIds()).hasSize(3);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void keepsRoleIfNoOtherNodeLosesFarLess(int memberIndex) {
    startBusyLogAmongStealingHosts();
    starveNode(cluster.getMember(memberIndex), 45);

    setCommitLag(BACKLOG_ENTRY_COUNT);
    cluster.runFor(2500);

    assertThat(cluster.getChanges()).isEmpty();
  }

  @Test
  void recruitsTheSpareWithTheLeastStolenTime() {
    startBusyLog(12);
    ModelNode standby = cluster.getNode(listStandbyIds(cluster.getLog()).getFirst());
    ModelNode quietSpare =
        cluster.nodes.stream()
            .filter(node -> !node.equals(standby) && !cluster.getMemberIds().contains(node.id))
            .findFirst()
            .orElseThrow();
    cluster.nodes.forEach(node -> node.setStealPercent(node.equals(quietSpare) ? 5 : 30));
    standby.killProcess();
    cluster.runFor(1000);

    cluster.getMember(1).killProcess();
    cluster.runFor(3000);

    assertThat(cluster.getMemberIds()).contains(quietSpare.id);
  }

  @Test
  void readmitsStarvedFollowerIfThereIsNoOtherNode() {
    startBusyLog(3);
    ModelNode starved = cluster.getMember(2);
    starveNode(starved, 60);
    setCommitLag(BACKLOG_ENTRY_COUNT);
    cluster.waitUntil(300, () -> !cluster.getMemberIds().contains(starved.id));
    setCommitLag(0);

    cluster.runFor(4000);
    assertThat(cluster.getMemberIds()).hasSize(2);
    cluster.waitUntil(2000, () -> cluster.getMemberIds().contains(starved.id));
  }

  @Test
  void replacesFailedMemberWithASpareIfItsStarvedStandbyDelaysAppends() {
    startBusyLog(6);
    ModelNode standby = cluster.getNode(listStandbyIds(cluster.getLog()).getFirst());
    starveNode(standby, 60);
    cluster.runFor(1000);

    cluster.getMember(1).killProcess();
    long lateMs = 0;
    for (int elapsedMs = 0; elapsedMs < 30_000; elapsedMs += 50) {
      boolean isMember = cluster.getMemberIds().contains(standby.id);
      setCommitLag(isMember ? BACKLOG_ENTRY_COUNT : 0);
      lateMs += isMember ? 50 : 0;
      cluster.runFor(50);
    }

    assertThat(cluster.getMemberIds()).hasSize(3).doesNotContain(standby.id);
    assertThat(lateMs).isLessThanOrEqualTo(300);
  }

  /** 3,000 entries are a wait of 150 ms, and 20,000 one of a second. */
  @ParameterizedTest
  @CsvSource({"3000, 300", "20000, 0"})
  void shortensChainOnlyForALastingWaitWhileManyHostsSteal(int lagEntryCount, long toleratedMs) {
    startBusyLog(3);
    cluster.nodes.forEach(node -> node.setStealPercent(25));
    ModelNode starved = cluster.getMember(2);
    starveNode(starved, 60);
    setCommitLag(lagEntryCount);
    cluster.runFor(toleratedMs);
    assertThat(cluster.getChanges()).isEmpty();
    cluster.waitUntil(300, () -> !cluster.getMemberIds().contains(starved.id));
    setCommitLag(0);

    cluster.runFor(4000);
    assertThat(cluster.getMemberIds()).hasSize(2);
    cluster.waitUntil(2000, () -> cluster.getMemberIds().contains(starved.id));
  }

  @Test
  void placesNewLogsOnStarvedNodesToo() {
    cluster = new ModelCluster(12);
    cluster.nodes.subList(0, 5).forEach(node -> node.setStealPercent(60));
    cluster.runFor(300);

    cluster.createTopic(48);

    assertThat(cluster.nodes).allMatch(node -> node.replicas.size() == 12);
  }

  @Test
  void movesStarvedHeadWhoseAppendsKeepWaitingForAdmission() {
    startBusyLogAmongStealingHosts();
    ModelNode head = cluster.getMember(0);
    starveNode(head, 60);

    head.hasBacklog = true;

    cluster.waitUntil(4500, () -> !cluster.getMember(0).equals(head));
  }

  @ParameterizedTest
  @CsvSource({"25, true", "35, false"})
  void swapsSlowFollowerUnlessCommonStealExplainsIt(int stealPercent, boolean expectedSwap) {
    startBusyLogAmongStealingHosts();
    ModelNode follower = cluster.getMember(1);
    follower.setStealPercent(stealPercent);
    cluster.runFor(300);

    follower.slowness = Suspicion.Slowness.PRESENT;
    cluster.runFor(2000);

    assertThat(!cluster.getMemberIds().contains(follower.id)).isEqualTo(expectedSwap);
  }

  @Test
  void blamesTheStarvedEndOfABrokenLink() {
    startBusyLogAmongStealingHosts();
    ModelNode head = cluster.getMember(0);
    ModelNode middle = cluster.getMember(1);
    head.setStealPercent(60);
    cluster.runFor(300);

    cluster.cutLink(head, middle);
    cluster.runFor(1000);

    assertThat(cluster.getMemberIds()).contains(middle.id).doesNotContain(head.id);
  }

  /** Four swaps of running members start a backoff of 16 s. */
  private void startLongBackoff() {
    for (int count = 0; count < 4; count++) {
      swapSlowFollower(5000);
    }
    cluster.runFor(1000);
  }

  private void swapSlowFollower(long timeoutMs) {
    ModelNode slow = cluster.getMember(1);
    slow.slowness = Suspicion.Slowness.PRESENT;
    cluster.waitUntil(timeoutMs, () -> !cluster.getMemberIds().contains(slow.id));
    slow.slowness = Suspicion.Slowness.NONE;
    cluster.runFor(200);
  }

  private void startBusyLogAmongStealingHosts() {
    startBusyLog(7);
    cluster.nodes.forEach(node -> node.setStealPercent(25));
  }

  private void startBusyLog(int nodeCount) {
    startCluster(nodeCount, 20_000);
    cluster.runFor(60_000);
    // No node is relaxed enough for the balancer to relieve a saturated head.
    cluster.nodes.forEach(node -> node.setUtilization(4, 10, 62));
  }

  /** The stolen time saturates {@code node}. */
  private static void starveNode(ModelNode node, int stealPercent) {
    node.setUtilization(4, 10, 85);
    node.setStealPercent(stealPercent);
  }

  private void setCommitLag(int entryCount) {
    cluster.getMember(0).replicas.get(0).commitLag = entryCount;
    cluster.getMember(0).hasBacklog = entryCount > 0;
  }
}
