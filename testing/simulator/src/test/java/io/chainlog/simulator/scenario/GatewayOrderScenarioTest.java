package io.chainlog.simulator.scenario;

import static io.chainlog.protocol.Request.NO_REQUEST_ID;
import static org.assertj.core.api.Assertions.assertThat;

import io.chainlog.cluster.admin.AdminRequest;
import io.chainlog.protocol.EntryFormat;
import io.chainlog.protocol.ErrorCode;
import io.chainlog.protocol.Request;
import io.chainlog.protocol.Response;
import io.chainlog.simulator.cluster.Operator;
import io.chainlog.simulator.cluster.SimulatedCluster;
import io.chainlog.simulator.cluster.SimulatedNode;
import io.chainlog.simulator.invariant.CommittedEntry;
import io.chainlog.simulator.invariant.RequestKey;
import io.chainlog.simulator.runtime.Network;
import io.chainlog.simulator.workload.ClientMachine;
import io.chainlog.simulator.workload.Device;
import io.chainlog.simulator.workload.WireClient;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.LongStream;
import org.junit.jupiter.api.RepeatedTest;

/** The rules G2 to G7 of a gateway, and P7 for an append that a gateway delays. */
class GatewayOrderScenarioTest extends GatewayScenario {
  /** The ids 0 to 2 are committed at the start. */
  private static final long NEW_ID = 10;

  @RepeatedTest(SEED_COUNT)
  void keepsARefusalAlthoughAnotherConnectionOfTheClientResumes() {
    startChain(3);
    startGateways(1);
    var formerConnection = new WireClient(cluster, "former-connection");
    gateway.pauseProcess();
    List<Response> reuse = forwardAppend(client, 0, NO_REQUEST_ID, 1);
    runFor(10);
    forwardAppend(formerConnection, 2, NO_REQUEST_ID, 0);
    runFor(10);
    forwardAppend(client, 1, 0, 0);
    List<Response> successor = forwardAppend(client, NEW_ID, 1, 0);
    runFor(10);
    gateway.resumeProcess();

    assertRefused(reuse, ErrorCode.REQUEST_ID_REUSED);
    assertRefused(successor, ErrorCode.PREDECESSOR_MISSING);
    assertThat(isCommitted(NEW_ID)).isFalse();
  }

  @RepeatedTest(SEED_COUNT)
  void remembersARefusalAfterItsStreamHasEnded() {
    startChain(3);
    startGateways(1);
    assertRefused(forwardAppend(client, 0, NO_REQUEST_ID, 1), ErrorCode.REQUEST_ID_REUSED);

    assertRefused(forwardAppend(client, NEW_ID, 0, 0), ErrorCode.PREDECESSOR_MISSING);
    assertThat(waitForResponse(forwardAppend(client, NEW_ID, NO_REQUEST_ID, 0)))
        .isInstanceOf(Response.Acknowledged.class);
  }

  @RepeatedTest(SEED_COUNT)
  void repeatsAStreamInOrderAtTheNextHead() {
    startChain(3);
    startGateways(1);
    nodeA.pauseProcess();
    var results = new ArrayList<List<Response>>();
    for (long id = NEW_ID; id < NEW_ID + 50; id++) {
      results.add(forwardAppend(client, id, id == NEW_ID ? NO_REQUEST_ID : id - 1, 0));
    }

    assertThat(
            results.stream().map(each -> ((Response.Acknowledged) waitForResponse(each)).offset()))
        .containsExactlyElementsOf(LongStream.range(3, 53).boxed().toList());
    assertThat(gateway.getCounts().repeatCount()).isPositive();
    assertThat(gateway.getCounts().heldBytes()).isZero();
  }

  @RepeatedTest(SEED_COUNT)
  void repeatsNothingBehindARefusal() {
    startChain(3);
    startGateways(1);
    network.blockMessages(
        (from, _, message) ->
            from.equals(nodeA.getName())
                && message instanceof Response.Refused refusal
                && refusal.code() == ErrorCode.PREDECESSOR_MISSING);
    gateway.pauseProcess();
    List<Response> reuse = forwardAppend(client, 0, NO_REQUEST_ID, 1);
    List<Response> successor = forwardAppend(client, NEW_ID, 0, 0);
    runFor(10);
    gateway.resumeProcess();
    assertRefused(reuse, ErrorCode.REQUEST_ID_REUSED);
    nodeA.losePower();

    assertThat(waitForResponse(successor)).isInstanceOf(Response.OutcomeUnknown.class);
    runFor(1_000);
    assertThat(isCommitted(NEW_ID)).isFalse();
  }

  @RepeatedTest(SEED_COUNT)
  void reportsAFailureAfterAnUnansweredAttemptAsUnknown() {
    startChain(3);
    startGateways(1);
    network.blockMessages(
        (from, to, _) -> SimulatedCluster.isNode(from) && to.equals(gateway.getName()));

    assertThat(waitForResponse(forwardAppend(client, NEW_ID, NO_REQUEST_ID, 0)))
        .isInstanceOf(Response.OutcomeUnknown.class);
    assertThat(isCommitted(NEW_ID)).isTrue();
    assertRefused(forwardAppend(client, NEW_ID + 1, NO_REQUEST_ID, 0), ErrorCode.UNAVAILABLE);
  }

  @RepeatedTest(SEED_COUNT)
  void repeatsNothingOfAClosedConnection() {
    startChain(3);
    startGateways(1);
    nodeA.losePower();
    forwardAppend(client, NEW_ID, NO_REQUEST_ID, 0);
    client.closeConnection(gateway.getName());
    waitForMembers(nodeB, nodeC);
    runFor(2_000);

    assertThat(isCommitted(NEW_ID)).isFalse();
    assertThat(gateway.getCounts().heldBytes()).isZero();
  }

  @RepeatedTest(SEED_COUNT)
  void failsHeldAppendsWhenTheirTopicIsDeleted() {
    startChain(3);
    startGateways(1);
    cluster.getNodes().forEach(SimulatedNode::stallDisk);
    network.blockMessages(
        (from, to, _) -> SimulatedCluster.isNode(from) && to.equals(gateway.getName()));
    List<Response> held = forwardAppend(client, NEW_ID, NO_REQUEST_ID, 0);
    runFor(10);
    operator.sendRequest(new AdminRequest.DeleteTopic(Operator.TOPIC, false));
    runFor(1_000);

    assertThat(held).singleElement().isInstanceOf(Response.OutcomeUnknown.class);
    assertRefused(forwardAppend(client, NEW_ID, NO_REQUEST_ID, 0), ErrorCode.UNKNOWN_TOPIC);
  }

  @RepeatedTest(SEED_COUNT)
  void resolvesNoTopicThatANodeHasReportedAsDeleted() {
    startChain(3);
    startGateways(1);
    waitForResponse(forwardAppend(client, NEW_ID, NO_REQUEST_ID, 0));
    network.blockMessages(
        (from, to, _) -> SimulatedCluster.isController(from) && to.equals(gateway.getName()));
    operator.sendRequest(new AdminRequest.DeleteTopic(Operator.TOPIC, false));
    runFor(1_500);

    assertRefused(
        client.sendRequest(gateway.getName(), id -> new Request.GetTopic(id, Operator.TOPIC)),
        ErrorCode.UNAVAILABLE);
  }

  @RepeatedTest(3)
  void resolvesNoDeletedTopicThatNoDeviceHasUsedHere() {
    startChain(3);
    startGateways(1);
    network.blockMessages(
        (from, to, _) -> SimulatedCluster.isController(from) && to.equals(gateway.getName()));
    runFor(4_000);
    assertThat(waitForResponse(lookUpTopic())).isInstanceOf(Response.Topic.class);

    operator.sendRequest(new AdminRequest.DeleteTopic(Operator.TOPIC, false));
    runFor(1_500);

    assertRefused(lookUpTopic(), ErrorCode.UNAVAILABLE);
  }

  private List<Response> lookUpTopic() {
    return client.sendRequest(gateway.getName(), id -> new Request.GetTopic(id, Operator.TOPIC));
  }

  @RepeatedTest(3)
  void holdsABulkSenderWithinItsCreditAndServesOthers() {
    startChain(3);
    cluster.setGatewayHeldBytes(64 << 20);
    startGateways(1);
    var forwardedBytes = new long[1];
    Network.Rule stall =
        network.blockMessages(
            (from, _, message) -> {
              if (from.equals(gateway.getName()) && message instanceof Request.Append append) {
                forwardedBytes[0] += append.entry().length;
              }
              return from.equals(nodeA.getName()) && message instanceof Response.Acknowledged;
            });
    var results = new ArrayList<List<Response>>();
    byte[] payload = new byte[256 << 10];
    for (long id = 0; id < 80; id++) {
      byte[] entry = EntryFormat.encodeEntry("bulk".getBytes(StandardCharsets.UTF_8), id, payload);
      results.add(
          client.sendRequest(
              gateway.getName(),
              correlationId -> new Request.Append(correlationId, LOG_ID, NO_REQUEST_ID, entry)));
    }
    assertRefused(results.getLast(), ErrorCode.OVERLOADED);
    assertThat(waitForResponse(client.sendRequest(gateway.getName(), Request.Ping::new)))
        .isInstanceOf(Response.Pong.class);
    forwardAppend(client, NEW_ID, NO_REQUEST_ID, 0);
    waitUntil("the sparse append has passed the held ones", () -> isCommitted(NEW_ID));
    assertThat(forwardedBytes[0]).isBetween(1L << 20, 5L << 20);

    network.removeRule(stall);
    assertThat(waitForResponse(results.get(60))).isInstanceOf(Response.Acknowledged.class);
  }

  @RepeatedTest(SEED_COUNT)
  void commitsATimedOutAppendBeforeLaterOnesAlthoughItsGatewayDelaysIt() {
    startChain(3);
    startGateways(2);
    var machine = new ClientMachine(cluster, "device-machine", Duration.ofMillis(300));
    var device = new Device(cluster, machine, "device", 0, index -> 100 - index);
    int submittedCount = appendUntilAcknowledged(device);
    runFor(6_000);
    var delayedKey = new RequestKey("device", 100 - submittedCount);
    var blockedGateways = new ArrayList<String>();
    Network.Rule delay =
        network.blockMessages(
            (from, to, message) -> {
              if (blockedGateways.isEmpty() && message instanceof Request.Append) {
                blockedGateways.add(to);
              }
              return from.equals(machine.getName()) && blockedGateways.contains(to);
            });
    device.submitAppend();
    waitUntil("the append has timed out", () -> device.getPendingCount() == 0);
    machine.resetAllConnections();
    appendUntilAcknowledged(device);
    network.removeRule(delay);
    runFor(1_000);

    assertThat(log.findEntry(delayedKey).offset()).isLessThan(log.getCommitOffset() - 1);
  }

  @RepeatedTest(SEED_COUNT)
  void refusesADelayedSuccessorOfATrimmedAppend() {
    assertThat(delayAppendBehindTrimmedOne(1)).isNull();
  }

  @RepeatedTest(SEED_COUNT)
  void completesADelayedAppendWhosePredecessorIsNotTrimmed() {
    assertThat(delayAppendBehindTrimmedOne(2).offset()).isEqualTo(log.getCommitOffset() - 2);
  }

  /**
   * A gateway stores {@code storedCount} appends without an answer. It gets the next one only after
   * the first was trimmed and a later one was acknowledged. Returns the delayed entry, or null.
   */
  private CommittedEntry delayAppendBehindTrimmedOne(int storedCount) {
    startChain(3);
    startGateways(2);
    var machine = new ClientMachine(cluster, "device-machine", Duration.ofMillis(300));
    var nextId = new AtomicLong(100);
    var device = new Device(cluster, machine, "device", 0, _ -> nextId.getAndDecrement());
    appendUntilAcknowledged(device);
    runFor(6_000);
    // The trimmed append has the highest id, which the head knows without a lookup.
    nextId.set(200);
    var trimmedKey = new RequestKey("device", 200);
    var delayedKey = new RequestKey("device", 200 - storedCount);
    var firstAttempts = new HashMap<Long, Object>();
    Network.Rule resends =
        network.dropMessages(
            (from, _, message) ->
                from.equals(machine.getName())
                    && message instanceof Request.Append append
                    && !firstAttempts
                        .computeIfAbsent(EntryFormat.getRequestId(append.entry(), 0), _ -> append)
                        .equals(append));
    Network.Rule delay =
        network.blockMessages(
            (from, _, message) ->
                from.equals(machine.getName())
                    && message instanceof Request.Append append
                    && EntryFormat.getRequestId(append.entry(), 0) == delayedKey.requestId()
                    && firstAttempts
                        .computeIfAbsent(delayedKey.requestId(), _ -> append)
                        .equals(append));
    Network.Rule silence = network.blockMessages((_, to, _) -> to.equals(machine.getName()));
    for (int index = 0; index <= storedCount; index++) {
      device.submitAppend();
      runFor(10);
    }
    waitUntil("the appends have timed out", () -> device.getPendingCount() == 0);
    runFor(500); // The controller refuses a trim past the commit offset of the last poll.
    long trimOffset = log.findEntry(trimmedKey).offset() + 1;
    operator.sendRequest(new AdminRequest.TrimLog(Operator.TOPIC, 0, trimOffset, false));
    waitUntil("the head has trimmed", () -> getReplica(nodeA).getStartOffset() == trimOffset);
    machine.resetAllConnections();
    network.removeRule(resends);
    network.removeRule(silence);
    runFor(5_000);
    appendUntilAcknowledged(device);
    network.removeRule(delay);
    runFor(1_000);
    return log.findEntry(delayedKey);
  }

  /** Returns the number of appends that it has submitted. */
  private int appendUntilAcknowledged(Device device) {
    int acknowledgedCount = device.getAcknowledgedCount();
    int attempt = 0;
    for (; device.getAcknowledgedCount() == acknowledgedCount; attempt++) {
      assertThat(attempt).isLessThan(5);
      device.submitAppend();
      runFor(400);
    }
    return attempt;
  }

  private void assertRefused(List<Response> responses, ErrorCode expectedCode) {
    assertThat(waitForResponse(responses))
        .isInstanceOfSatisfying(
            Response.Refused.class, refusal -> assertThat(refusal.code()).isEqualTo(expectedCode));
  }
}
