package io.chainlog.controller;

import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;
import static org.assertj.core.api.Assertions.assertThat;

import io.chainlog.cluster.admin.AdminRequest;
import io.chainlog.cluster.admin.AdminResponse;
import io.chainlog.cluster.admin.LogStatus;
import io.chainlog.cluster.admin.NodeStatus;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** Heads and replicas follow the logs' work and the nodes' capacity. */
class LoadBalanceTest extends LoadFixture {
  @Test
  void movesHeadOfBusyLogToMemberWithMostCores() {
    startCluster(3, 20_000);
    ModelNode largeNode = cluster.getMember(2);
    largeNode.setUtilization(8, 10, 0);
    cluster.runFor(300_000);
    assertThat(listHeadIds()).containsExactly(largeNode.id);
    assertThat(listPlannedChanges()).hasSize(1);
  }

  @Test
  void promotesStandbyWithMoreCoresToHead() {
    startCluster(3, 20_000);
    ModelNode largeNode = addNode(8);
    cluster.runFor(300_000);
    assertThat(listHeadIds()).containsExactly(largeNode.id);
    assertThat(cluster.getLog().epoch()).isLessThanOrEqualTo(4);
    assertThat(listStandbyIds(cluster.getLog())).hasSize(1);
  }

  @Test
  void separatesBusyHeadsAlthoughCountsAreEqual() {
    startCluster(3, 0, 0, 0, 0, 0, 0);
    List<String> headIds = listHeadIds();
    int[] busyLogIds =
        IntStream.range(0, 6).filter(logId -> headIds.get(logId).equals("n0")).toArray();
    IntStream.of(busyLogIds).forEach(logId -> cluster.appendRatesByLogId.put(logId, 5000L));
    cluster.runFor(120_000);
    assertThat(IntStream.of(busyLogIds).mapToObj(listHeadIds()::get))
        .hasSize(2)
        .doesNotHaveDuplicates();
    assertThat(cluster.getStatus().nodes()).allMatch(node -> node.headCount() == 2);
  }

  @Test
  void movesHeadForItsWorkOnlyAfterItsBacklog() {
    startCluster(3, 20_000);
    cluster.getMember(2).setUtilization(8, 10, 0);
    cluster.getMember(0).hasBacklog = true;
    cluster.runFor(60_000);
    assertThat(listPlannedChanges()).isEmpty();

    cluster.getMember(0).hasBacklog = false;
    cluster.runFor(3000);
    assertThat(listPlannedChanges()).hasSize(1);
  }

  @Test
  void givesEveryBusyLogAStandbyAndItsFinalHeadSoonAfterTheLoadStarts() {
    startCluster(70, new long[64]);
    cluster.runFor(15_000);
    long[] rates = createSkewedRates(150_000);
    IntStream.range(0, 64).forEach(logId -> cluster.appendRatesByLogId.put(logId, rates[logId]));
    cluster.runFor(35_000);
    assertThat(cluster.getStatus().logs()).allMatch(log -> listStandbyIds(log).size() == 1);
    int changeCount = listPlannedChanges().size();

    long[] peakRates = createSkewedRates(400_000);
    IntStream.range(0, 64)
        .forEach(logId -> cluster.appendRatesByLogId.put(logId, peakRates[logId]));
    cluster.nodes.forEach(node -> node.setUtilization(4, 40, 0));
    cluster.runFor(60_000);
    assertThat(listPlannedChanges()).hasSize(changeCount);
  }

  @Test
  void movesHeadAtPeakOnlyIfItLacksHeadroom() {
    startCluster(3, 20_000);
    cluster.getMember(0).setUtilization(4, 55, 0);
    cluster.getMember(2).setUtilization(8, 10, 0);
    cluster.runFor(60_000);
    assertThat(listPlannedChanges()).isEmpty();

    cluster.getMember(0).setUtilization(4, 75, 0);
    cluster.runFor(3000);
    assertThat(listPlannedChanges()).hasSize(1);
  }

  @Test
  void restoresTheCountsAfterAFailureOnlyOffPeak() {
    startCluster(12, LongStream.generate(() -> 1000).limit(48).toArray());
    cluster.nodes.forEach(node -> node.setUtilization(4, 55, 0));
    cluster.runFor(15_000);
    ModelNode paused = cluster.getMember(0);
    paused.paused = true;
    // The copies start after 10 s.
    cluster.runFor(13_500);
    paused.paused = false;
    cluster.runFor(60_000);
    int changeCount = cluster.getChanges().size();
    assertThat(sumOverMembers(paused.id, _ -> 1)).isZero();

    cluster.nodes.forEach(node -> node.setUtilization(4, 20, 0));
    cluster.runFor(60_000);
    assertThat(cluster.getChanges()).hasSizeGreaterThan(changeCount);
    assertThat(sumOverMembers(paused.id, _ -> 1)).isGreaterThan(8);
  }

  /** Returns the rates of 64 logs, of which the busiest has eight times that of the last. */
  private static long[] createSkewedRates(long totalRate) {
    double totalWeight =
        IntStream.rangeClosed(1, 64).mapToDouble(rank -> 1 / Math.sqrt(rank)).sum();
    return IntStream.rangeClosed(1, 64)
        .mapToLong(rank -> (long) ((double) totalRate / Math.sqrt(rank) / totalWeight))
        .toArray();
  }

  @Test
  void movesHeadOnceAwayFromSaturatedNode() {
    startCluster(3, 20_000);
    cluster.runFor(30_000);
    ModelNode firstHead = cluster.getMember(0);
    firstHead.setUtilization(4, 40, 55);
    cluster.waitUntil(5000, () -> !cluster.getMember(0).equals(firstHead));

    // The other load follows the head, as the kernel's work for its sockets does.
    firstHead.setUtilization(4, 10, 0);
    cluster.getMember(0).setUtilization(4, 40, 55);
    cluster.runFor(500_000);
    assertThat(listPlannedChanges()).hasSize(1);
  }

  @Test
  void movesHeadOnceForLastingBacklogBelowSaturation() {
    startCluster(3, 20_000);
    ModelNode firstHead = cluster.getMember(0);
    firstHead.setUtilization(4, 23, 58);
    cluster.runFor(30_000);
    firstHead.hasBacklog = true;
    cluster.runFor(1500);
    firstHead.hasBacklog = false;
    cluster.runFor(10_000);
    assertThat(listPlannedChanges()).isEmpty();

    firstHead.hasBacklog = true;
    cluster.waitUntil(6000, () -> !cluster.getMember(0).equals(firstHead));
    firstHead.hasBacklog = false;
    firstHead.setUtilization(4, 10, 0);
    cluster.getMember(0).setUtilization(4, 23, 58);
    cluster.getMember(0).hasBacklog = true;
    cluster.runFor(120_000);
    assertThat(listPlannedChanges()).hasSize(1);
  }

  @Test
  void keepsHeadWithBacklogWhoseKernelWorkMakesEqualNodesLookBetter() {
    startCluster(3, 20_000);
    cluster.nodes.forEach(node -> node.setUtilization(8, 20, 15));
    ModelNode head = cluster.getMember(0);
    head.hasBacklog = true;
    head.setUtilization(8, 20, 30);
    cluster.runFor(30_000);
    head.setUtilization(8, 45, 45);
    cluster.runFor(30_000);
    assertThat(listPlannedChanges()).isEmpty();
  }

  @Test
  void keepsHeadThatWouldSaturateEveryMember() {
    startCluster(3, 20_000);
    cluster.getMember(0).setUtilization(4, 100, 0);
    cluster.getMember(0).hasBacklog = true;
    cluster.runFor(120_000);
    assertThat(listPlannedChanges()).isEmpty();
  }

  @Test
  void movesNoHeadToLargerNodeThatAnotherProgramOccupies() {
    startCluster(3, 20_000);
    cluster.getMember(0).setUtilization(4, 60, 0);
    cluster.getMember(1).setUtilization(8, 10, 65);
    cluster.runFor(120_000);
    assertThat(listPlannedChanges()).isEmpty();
  }

  @Test
  void prefersSuccessorWithMoreCores() {
    assertThirdMemberSucceeds(4, 0, 8);
  }

  @Test
  void prefersSuccessorThatIsNotSaturated() {
    assertThirdMemberSucceeds(4, 80, 4);
  }

  private void assertThirdMemberSucceeds(
      int secondCoreCount, int secondForeignPercent, int thirdCoreCount) {
    startCluster(3, 20_000);
    ModelNode third = cluster.getMember(2);
    cluster.getMember(0).setUtilization(8, 10, 0);
    cluster.getMember(1).setUtilization(secondCoreCount, 10, secondForeignPercent);
    third.setUtilization(thirdCoreCount, 10, 0);
    cluster.runFor(5000);
    cluster.getMember(0).killProcess();
    cluster.runFor(500);
    assertThat(cluster.getMember(0)).isEqualTo(third);
  }

  @Test
  void spreadsHeadsOfLostNodeOverManySuccessors() {
    Map<String, Long> gainedCounts = countHeadsGainedFromLostNode(10);
    assertThat(gainedCounts).doesNotContainKey("n7").hasSizeGreaterThanOrEqualTo(5);
    assertThat(gainedCounts.values()).allMatch(count -> count <= 2);
  }

  @Test
  void splitsHeadsOfLostNodeEvenlyOverItsCopyset() {
    assertThat(countHeadsGainedFromLostNode(30).values()).containsExactlyInAnyOrder(3L, 4L);
  }

  /**
   * Kills n7, which heads seven busy logs as every node does, and counts them by their next head.
   */
  private Map<String, Long> countHeadsGainedFromLostNode(int nodeCount) {
    startCluster(nodeCount, LongStream.generate(() -> 1000).limit(7L * nodeCount).toArray());
    cluster.runFor(3000);
    List<String> formerHeadIds = listHeadIds();
    cluster.getNode("n7").killProcess();
    cluster.runFor(500);
    List<String> headIds = listHeadIds();
    return IntStream.range(0, headIds.size())
        .filter(logId -> formerHeadIds.get(logId).equals("n7"))
        .mapToObj(headIds::get)
        .collect(groupingBy(nodeId -> nodeId, counting()));
  }

  @Test
  void settlesUnderUnevenAndNoisyRates() {
    long[] meanRates = LongStream.rangeClosed(1, 24).map(rank -> 20_000 / rank).toArray();
    startCluster(9, meanRates);
    cluster.nodes.subList(0, 3).forEach(node -> node.setUtilization(8, 10, 0));
    var random = new Random(1);
    int settledCount = 0;
    for (int second = 0; second < 300; second++) {
      for (int logId = 0; logId < meanRates.length; logId++) {
        cluster.appendRatesByLogId.put(
            logId, (long) ((double) meanRates[logId] * random.nextDouble(0.8, 1.2)));
      }
      cluster.runFor(1000);
      settledCount = second == 180 ? cluster.getChanges().size() : settledCount;
    }
    assertThat(cluster.getChanges()).hasSize(settledCount);
    assertThat(listHeadIds().subList(1, 8)).doesNotContain(listHeadIds().getFirst());
  }

  @Test
  void rebalanceGivesNewNodeItsShareOfBusyReplicas() {
    startCluster(5, LongStream.range(0, 24).map(logId -> logId < 12 ? 0 : 50).toArray());
    addNode(4);
    rebalanceUntilDone();
    assertSharesAreEven(LogStatus::appendsPerSecond);
    assertSharesAreEven(_ -> 1);
  }

  @Test
  void rebalanceGivesNewNodeItsShareOfBytes() {
    startCluster(5, new long[24]);
    cluster.nodes.forEach(
        node -> node.replicas.tailMap(12).values().forEach(replica -> replica.storedBytes *= 10));
    addNode(4);
    rebalanceUntilDone();
    assertSharesAreEven(LogStatus::storedBytes);
  }

  @Test
  void rebalanceGivesMoreWorkToNodeWithMoreCores() {
    startCluster(7, LongStream.range(0, 28).map(logId -> logId % 2 * 50).toArray());
    ModelNode largeNode = addNode(8);
    rebalanceUntilDone();
    // Its share is 8 of 36 cores, or 9.3 of 42 busy replicas. Each other node's is 4.7.
    assertThat(sumOverMembers(largeNode.id, LogStatus::appendsPerSecond) / 50).isBetween(8L, 10L);
  }

  private void rebalanceUntilDone() {
    cluster.runFor(30_000);
    for (int round = 0; ; round++) {
      assertThat(round).as("rounds of the rebalance").isLessThan(4);
      var result = (AdminResponse.Result) cluster.sendAdmin(new AdminRequest.Rebalance(false));
      if (result.effects().getFirst().startsWith("No move")) {
        return;
      }
      cluster.runFor(15_000);
    }
  }

  private void assertSharesAreEven(ToLongFunction<LogStatus> amount) {
    List<NodeStatus> nodes = cluster.getStatus().nodes();
    long mean = 3 * cluster.getStatus().logs().stream().mapToLong(amount).sum() / nodes.size();
    assertThat(nodes)
        .allSatisfy(
            node ->
                assertThat(sumOverMembers(node.id(), amount))
                    .isBetween(mean * 4 / 5, mean * 6 / 5));
  }

  private long sumOverMembers(String nodeId, ToLongFunction<LogStatus> amount) {
    return cluster.getStatus().logs().stream()
        .filter(log -> listMemberIds(log).contains(nodeId))
        .mapToLong(amount)
        .sum();
  }
}
