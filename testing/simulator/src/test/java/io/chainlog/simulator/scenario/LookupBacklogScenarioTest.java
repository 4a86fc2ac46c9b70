package io.chainlog.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.chainlog.cluster.PeerMessage;
import io.chainlog.protocol.Response;
import io.chainlog.simulator.invariant.RequestKey;
import io.chainlog.simulator.runtime.Network;
import io.chainlog.simulator.workload.Payloads;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.RepeatedTest;

/** Appends that wait for a head's client index add no further lookups. */
class LookupBacklogScenarioTest extends Scenario {
  private static final int REPETITION_COUNT = 5;

  /** An id below its client's highest needs a lookup. */
  private static final long HIGH_ID = 9;

  private static final long LOW_ID = 5;

  /** The lookups for which the head has asked other holders. */
  private final Set<Long> lookupIds = new HashSet<>();

  private Network.Rule replyLoss;

  @RepeatedTest(REPETITION_COUNT)
  void asksOtherHoldersAboutFewOfManyLateLookups() {
    int clientCount = 200;
    stallLookups(clientCount);
    List<List<Response>> responses = sendAppends(clientCount, LOW_ID);
    runFor(600);

    assertThat(lookupIds).hasSizeBetween(1, 8);
    resumeLookupsUntilAcknowledged(responses);
  }

  @RepeatedTest(REPETITION_COUNT)
  void keepsOneLookupForResendsOnNewConnections() {
    stallLookups(1);
    for (int resendCount = 0; resendCount < 6; resendCount++) {
      sendAppends(1, LOW_ID);
      runFor(60);
      client.closeConnection(nodeA);
      runFor(40);
    }

    assertThat(lookupIds).hasSize(1);
    resumeLookupsUntilAcknowledged(sendAppends(1, LOW_ID));
  }

  private void stallLookups(int clientCount) {
    startChain(3);
    waitUntilAcknowledged(sendAppends(clientCount, HIGH_ID));
    // The head stays while its disk has nothing to sync.
    runFor(10_000);
    nodeA.stallDisk();
    replyLoss =
        network.dropMessages(
            (_, _, message) -> {
              if (message instanceof PeerMessage.Lookup lookup) {
                lookupIds.add(lookup.lookupId());
              }
              return message instanceof PeerMessage.LookupReply;
            });
  }

  private void resumeLookupsUntilAcknowledged(List<List<Response>> responses) {
    network.removeRule(replyLoss);
    nodeA.restoreDisk();
    waitUntilAcknowledged(responses);
  }

  private void waitUntilAcknowledged(List<List<Response>> responses) {
    waitUntil(
        "all appends are acknowledged",
        () -> responses.stream().allMatch(Scenario::hasAcknowledgement));
  }

  private List<List<Response>> sendAppends(int clientCount, long requestId) {
    return IntStream.range(0, clientCount)
        .mapToObj(
            index ->
                sendEntry(
                    nodeA, Payloads.encodeEntry(new RequestKey("device" + index, requestId), 0)))
        .toList();
  }
}
