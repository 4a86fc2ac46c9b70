package io.chainlog.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.chainlog.cluster.memory.MemoryBudget;
import io.chainlog.protocol.EntryFormat;
import io.chainlog.protocol.RecordBatch;
import io.chainlog.protocol.Request;
import io.chainlog.protocol.Response;
import io.chainlog.simulator.workload.WireClient;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.RepeatedTest;

/**
 * A device's appends beside other work on machines of limited capacity. All times are simulated.
 */
class OverloadScenarioTest extends Scenario {
  private static final int REPETITION_COUNT = 3;
  private static final int LINK_BYTES_PER_SECOND = 30_000_000;
  private static final int LARGE_PAYLOAD_BYTES = 40_000;

  private final List<List<Response>> bulkResponses = new ArrayList<>();

  @RepeatedTest(REPETITION_COUNT)
  void keepsGoodputAndServesALightClientAtFourTimesSaturation() {
    startChain(3);
    network.setBandwidth(nodeA.getName(), LINK_BYTES_PER_SECOND);
    nodeA.setInputCostNanos(20_000);
    var heavyClient = new WireClient(cluster, "heavy");

    // Goodput counts from a full pipeline, because nothing commits during the first round trip.
    assertThat(measureMaxWaitMs(300, () -> sendLargeAppends(heavyClient, 3))).isLessThan(100);
    long earlierCount = countBulkAcknowledgements();
    assertThat(measureMaxWaitMs(1000, () -> sendLargeAppends(heavyClient, 3))).isLessThan(100);

    assertThat((countBulkAcknowledgements() - earlierCount) * LARGE_PAYLOAD_BYTES)
        .isGreaterThan(LINK_BYTES_PER_SECOND / 100 * 95);
  }

  @RepeatedTest(REPETITION_COUNT)
  void reachesFullGoodputInTheFirstSecondOfSaturation() {
    startChain(3);
    network.setBandwidth(nodeA.getName(), LINK_BYTES_PER_SECOND);
    nodeA.setInputCostNanos(20_000);
    var heavyClient = new WireClient(cluster, "heavy");

    measureMaxWaitMs(1000, () -> sendLargeAppends(heavyClient, 3));

    assertThat(countBulkAcknowledgements() * LARGE_PAYLOAD_BYTES)
        .isGreaterThan(LINK_BYTES_PER_SECOND / 100 * 95);
  }

  @RepeatedTest(REPETITION_COUNT)
  void replaysLeaveTheChainLinkItsBandwidth() {
    startChain(3);
    var heavyClient = new WireClient(cluster, "heavy");
    measureMaxWaitMs(500, () -> sendLargeAppends(heavyClient, 1));

    network.setBandwidth(nodeB.getName(), 2 * LINK_BYTES_PER_SECOND);
    List<List<Response>> replays =
        IntStream.range(0, 2)
            .mapToObj(index -> subscribeToLog(index, 0, Integer.MAX_VALUE))
            .toList();

    long maxWaitMs = measureMaxWaitMs(1500, () -> sendLargeAppends(heavyClient, 1));

    assertThat(maxWaitMs).isLessThan(150);
    runFor(100);
    assertThat(bulkResponses.stream().filter(Scenario::hasAcknowledgement).count())
        .isEqualTo(bulkResponses.size());
    assertThat(getMembers()).containsExactly(nodeA, nodeB, nodeC);
    assertThat(replays)
        .allSatisfy(responses -> assertThat(countBytes(responses)).isGreaterThan(2_000_000));
  }

  @RepeatedTest(REPETITION_COUNT)
  void lateTailingReaderCatchesUpBesideReplaysAfterCongestion() {
    startChain(3);
    var heavyClient = new WireClient(cluster, "heavy");
    sendTenMegabytesPerSecond(heavyClient, 800);
    runFor(11_000);
    long recentOffset = getReplica(nodeB).getCommitOffset();
    sendTenMegabytesPerSecond(heavyClient, 400);
    network.setBandwidth(nodeB.getName(), LINK_BYTES_PER_SECOND / 3);
    IntStream.range(0, 3).forEach(index -> subscribeToLog(index, 0, Integer.MAX_VALUE));
    List<Response> lateReader = subscribeToLog(3, recentOffset, Integer.MAX_VALUE);
    sendTenMegabytesPerSecond(heavyClient, 300);

    network.setBandwidth(nodeB.getName(), 2 * LINK_BYTES_PER_SECOND);
    sendTenMegabytesPerSecond(heavyClient, 1000);

    // The reader is at most 100 ms behind the 17 MB since its start offset.
    assertThat(countBytes(lateReader)).isGreaterThan(16_000_000);
  }

  @RepeatedTest(REPETITION_COUNT)
  void middleWithASmallHeapHoldsLessThanItsHeadAdmits() {
    startChain(3);
    int heapBytes = 2 << 20;
    nodeB.setMaxHeapBytes(heapBytes);
    restartNode(nodeB);
    assertRecovery();
    long limitBytes = new MemoryBudget(heapBytes).getBytes(MemoryBudget.Part.FOLLOWER_BATCHES);

    sendLargeAppends(new WireClient(cluster, "heavy"), 50);

    waitUntil(
        "all appends are acknowledged",
        () -> {
          assertThat(getReplica(nodeB).getUncommittedBytes())
              .isLessThan(limitBytes + RecordBatch.TARGET_BYTES + LARGE_PAYLOAD_BYTES);
          return bulkResponses.stream().allMatch(Scenario::hasAcknowledgement);
        });
  }

  @RepeatedTest(REPETITION_COUNT)
  void boundsTheHeartbeatsOfStalledSubscribersAndResumesThem() {
    startChain(3);
    int readerCount = 5000;
    List<List<Response>> readers =
        IntStream.range(0, readerCount).mapToObj(index -> subscribeToLog(index, 0, 1)).toList();
    var resumedClient = new WireClient(cluster, "resumed");
    List<Response> resumed =
        resumedClient.sendRequest(nodeB, id -> new Request.Subscribe(id, LOG_ID, 0, 1));

    runFor(2500);

    assertThat(readers).allSatisfy(responses -> assertThat(responses).hasSizeBetween(4, 6));
    long stalledBytes = countBytes(resumed);
    resumedClient.sendRequest(nodeB, _ -> new Request.GrantCredit(1, LOG_ID, 1 << 20));
    runFor(200);
    assertThat(countBytes(resumed)).isGreaterThan(stalledBytes);
  }

  /**
   * Runs {@code otherWork} each millisecond, and returns the longest wait of sequential appends.
   */
  private long measureMaxWaitMs(int durationMs, Runnable otherWork) {
    List<Response> responses = sendAppend(nodeA, createRequestId());
    long waitMs = 0;
    long maxWaitMs = 0;
    for (int elapsedMs = 0; elapsedMs < durationMs; elapsedMs++) {
      otherWork.run();
      runFor(1);
      maxWaitMs = Math.max(maxWaitMs, ++waitMs);
      if (hasAcknowledgement(responses)) {
        responses = sendAppend(nodeA, createRequestId());
        waitMs = 0;
      }
    }
    return maxWaitMs;
  }

  private void sendTenMegabytesPerSecond(WireClient sender, int durationMs) {
    for (int elapsedMs = 0; elapsedMs < durationMs; elapsedMs += 4) {
      sendLargeAppends(sender, 1);
      runFor(4);
    }
  }

  private long countBulkAcknowledgements() {
    return bulkResponses.stream().filter(Scenario::hasAcknowledgement).count();
  }

  private void sendLargeAppends(WireClient sender, int appendCount) {
    for (int index = 0; index < appendCount; index++) {
      byte[] entry =
          EntryFormat.encodeEntry(
              new byte[] {'h'}, bulkResponses.size(), new byte[LARGE_PAYLOAD_BYTES]);
      bulkResponses.add(
          sender.sendRequest(
              nodeA, id -> new Request.Append(id, LOG_ID, Request.NO_REQUEST_ID, entry)));
    }
  }

  private List<Response> subscribeToLog(int readerIndex, long fromOffset, int creditBytes) {
    return new WireClient(cluster, "reader-" + readerIndex)
        .sendRequest(nodeB, id -> new Request.Subscribe(id, LOG_ID, fromOffset, creditBytes));
  }

  private static long countBytes(List<Response> responses) {
    return responses.stream()
        .mapToLong(response -> RecordBatch.countBytes(((Response.Entries) response).batches()))
        .sum();
  }
}
