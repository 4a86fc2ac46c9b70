package io.chainlog.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.chainlog.cluster.PeerMessage;
import io.chainlog.protocol.Response;
import io.chainlog.simulator.runtime.Network;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.RepeatedTest;

/** The appends that wait at a head until it can admit them. */
class BacklogScenarioTest extends Scenario {
  @RepeatedTest(2)
  void replicatesTheOldestOfABacklogBeforeItAdmitsTheRest() {
    startChain(3);
    long firstOffset = log.getCommitOffset();
    Network.Rule delay =
        network.blockMessages(
            (_, to, message) ->
                to.equals(nodeB.getName()) && message instanceof PeerMessage.Follow);
    nodeA.crashProcess();
    waitForMembers(nodeB, nodeC);
    runFor(20);

    List<List<Response>> responses =
        LongStream.range(0, 1_000).mapToObj(_ -> sendAppend(nodeB, createRequestId())).toList();
    runFor(50);
    network.removeRule(delay);
    waitUntil(
        "all are acknowledged", () -> responses.stream().allMatch(Scenario::hasAcknowledgement));

    assertThat(log.getEntry(firstOffset).batch().getEntryCount()).isBetween(2, 256);
  }
}
