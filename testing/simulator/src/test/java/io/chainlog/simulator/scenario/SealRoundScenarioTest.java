package io.chainlog.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.chainlog.cluster.PeerMessage;
import io.chainlog.protocol.Request;
import io.chainlog.protocol.Response;
import io.chainlog.simulator.cluster.ClusterShape;
import io.chainlog.simulator.cluster.SimulatedCluster;
import io.chainlog.simulator.cluster.SimulatedNode;
import io.chainlog.simulator.invariant.RequestKey;
import io.chainlog.simulator.workload.Payloads;
import io.chainlog.simulator.workload.WireClient;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.RepeatedTest;

/** The batches of a node that heads many logs, on a disk that syncs in 0.2 ms. */
class SealRoundScenarioTest extends Scenario {
  private static final int LOG_COUNT = 36;
  private static final int DURATION_MS = 300;

  @RepeatedTest(2)
  void sealsOneBatchInEachRoundForManyConnections() {
    assertThat(countBatchesOfOneLog(200)).isBetween(DURATION_MS / 4, DURATION_MS / 2);
  }

  @RepeatedTest(2)
  void sealsAtOnceForFewConnections() {
    assertThat(countBatchesOfOneLog(20)).isGreaterThan(DURATION_MS * 9 / 10);
  }

  @RepeatedTest(2)
  void lengthensRoundsWithTheCommitLatency() {
    // A commit takes three hops, so a round is 6 to 20 ms.
    assertThat(countBatchesOfOneLog(200, 4_000_000, 60))
        .isBetween(DURATION_MS / 20, DURATION_MS / 6);
  }

  private int countBatchesOfOneLog(int clientCount) {
    return countBatchesOfOneLog(clientCount, 100_000, 10);
  }

  /** Appends to each log of one head once a millisecond, and expects all answers in time. */
  private int countBatchesOfOneLog(int clientCount, long latencyNanos, int timeoutMs) {
    cluster =
        new SimulatedCluster(loop, new ClusterShape(3, 3, LOG_COUNT, 3, 2, latencyNanos, 200_000));
    startCluster();
    List<WireClient> clients =
        IntStream.range(0, clientCount)
            .mapToObj(index -> new WireClient(cluster, "device" + index))
            .toList();
    appendToLogs(nodeA, clients);
    var firstOffsets = new HashSet<Long>();
    network.dropMessages(
        (_, _, message) -> {
          if (message instanceof PeerMessage.Replicate replicate && replicate.logId() == LOG_ID) {
            firstOffsets.add(replicate.batch().getFirstOffset());
          }
          return false;
        });

    List<List<Response>> responses = appendToLogs(nodeA, clients);
    runFor(timeoutMs);

    assertThat(responses).allMatch(Scenario::hasAcknowledgement);
    return firstOffsets.size();
  }

  private List<List<Response>> appendToLogs(SimulatedNode head, List<WireClient> clients) {
    var responses = new ArrayList<List<Response>>();
    for (int elapsedMs = 0; elapsedMs < DURATION_MS; elapsedMs++) {
      for (var chain : cluster.getChains()) {
        if (cluster.getMembers(chain).getFirst().equals(head)) {
          int index = responses.size() % clients.size();
          byte[] entry =
              Payloads.encodeEntry(new RequestKey("device" + index, createRequestId()), 0);
          responses.add(
              clients
                  .get(index)
                  .sendRequest(
                      head,
                      id -> new Request.Append(id, chain.logId(), Request.NO_REQUEST_ID, entry)));
        }
      }
      runFor(1);
    }
    return responses;
  }
}
