package io.chainlog.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.chainlog.cluster.PollReply;
import io.chainlog.protocol.EntryFormat;
import io.chainlog.protocol.Request;
import io.chainlog.protocol.Response;
import io.chainlog.simulator.cluster.SimulatedNode;
import io.chainlog.simulator.invariant.RequestKey;
import io.chainlog.simulator.runtime.Network;
import io.chainlog.simulator.workload.ClientMachine;
import io.chainlog.simulator.workload.Device;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.RepeatedTest;

/** An append that ended as unknown commits before its client's later appends or never (P7). */
class AbandonedAppendScenarioTest extends Scenario {
  private static final String DEVICE_ID = "device";

  /** The ids are 7, 9 and 5, so neither a lower nor a higher id identifies the delayed one. */
  private static final List<Long> REQUEST_IDS = List.of(7L, 9L, 5L);

  private static final RequestKey DELAYED_KEY = new RequestKey(DEVICE_ID, REQUEST_IDS.get(1));

  private ClientMachine machine;
  private Device device;
  private Network.Rule delay;

  @RepeatedTest(SEED_COUNT)
  void refusesADelayedAppendOfAReplacedConnection() {
    startChain(3);
    abandonDelayedAppend();
    machine.resetAllConnections();
    appendUntilAcknowledged();

    assertDelayedAppendIsRefused();
  }

  @RepeatedTest(SEED_COUNT)
  void refusesADelayedAppendWhenItsNodeIsHeadAgain() {
    startChain(3);
    abandonDelayedAppend();
    moveHeadFrom(nodeA);
    appendUntilAcknowledged();
    while (!getMembers().getFirst().equals(nodeA)) {
      moveHeadFrom(getMembers().getFirst());
    }

    assertDelayedAppendIsRefused();
  }

  @RepeatedTest(SEED_COUNT)
  void refusesAnEpochThatTheHeadDoesNotKnowUntilItCannotBeNew() {
    startChain(3);
    client.sendRequest(
        nodeA, id -> new Request.DeclareStream(id, LOG_ID, getChain().epoch() + 100, 0));

    assertThat(waitForResponse(sendAppend(nodeA, createRequestId())))
        .isInstanceOf(Response.Refused.class);
    runFor(5000);
    assertThat(waitForResponse(sendAppend(nodeA, createRequestId())))
        .isInstanceOf(Response.Acknowledged.class);
  }

  @RepeatedTest(SEED_COUNT)
  void refusesAnUnknownEpochUntilTheHeadsTableIsConfirmed() {
    startChain(3);
    Network.Rule outage = network.blockMessages((_, _, message) -> message instanceof PollReply);
    client.sendRequest(
        nodeA, id -> new Request.DeclareStream(id, LOG_ID, getChain().epoch() + 100, 0));
    runFor(5000);

    var response = sendAppend(nodeA, createRequestId());
    runFor(10);
    network.removeRule(outage);

    assertThat(waitForResponse(response)).isInstanceOf(Response.Refused.class);
  }

  private void abandonDelayedAppend() {
    machine = new ClientMachine(cluster, "device-machine", Duration.ofMillis(300));
    device = new Device(cluster, machine, DEVICE_ID, 0, index -> REQUEST_IDS.get((int) index));
    appendUntilAcknowledged();
    delay =
        network.blockMessages(
            (_, _, message) ->
                message instanceof Request.Append append
                    && EntryFormat.getClientId(append.entry(), 0).equals(DEVICE_ID)
                    && EntryFormat.getRequestId(append.entry(), 0) == DELAYED_KEY.requestId());
    device.submitAppend();
    waitUntil("the delayed append has timed out", () -> device.getPendingCount() == 0);
  }

  private void appendUntilAcknowledged() {
    int acknowledgedCount = device.getAcknowledgedCount();
    device.submitAppend();
    waitUntil(
        "the append is acknowledged", () -> device.getAcknowledgedCount() > acknowledgedCount);
  }

  private void moveHeadFrom(SimulatedNode head) {
    head.pauseProcess();
    waitUntil(
        "another node is the head",
        () -> !getMembers().isEmpty() && !getMembers().getFirst().equals(head));
    head.resumeProcess();
    waitUntil("the former head is a member", () -> getMembers().size() == 3);
    waitUntil("the chain is whole", operator::areChainsWhole);
  }

  private void assertDelayedAppendIsRefused() {
    network.removeRule(delay);
    runFor(1000);
    assertThat(log.findEntry(DELAYED_KEY)).isNull();
    assertRecovery();
  }
}
