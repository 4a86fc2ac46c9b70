package io.chainlog.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.chainlog.cluster.ChainMember;
import io.chainlog.protocol.ErrorCode;
import io.chainlog.protocol.Request;
import io.chainlog.protocol.Response;
import io.chainlog.simulator.cluster.SimulatedNode;
import io.chainlog.simulator.invariant.RequestKey;
import io.chainlog.simulator.workload.Payloads;
import java.util.List;
import org.junit.jupiter.api.RepeatedTest;

/** Atomic groups of entries. */
class GroupAppendScenarioTest extends Scenario {
  private static final String PRODUCER = "producer";

  @RepeatedTest(SEED_COUNT)
  void returnsTheFirstOffsetToEveryRetryAtAnyHead() {
    startChain(3);
    List<Response> original = sendGroup(nodeA, -1, 0, 5);
    List<Response> concurrentRetry = sendGroup(nodeA, -1, 0, 5);
    assertThat(waitForOffset(original)).isEqualTo(3);
    assertThat(waitForOffset(concurrentRetry)).isEqualTo(3);

    nodeA.crashProcess();
    waitUntil(
        "another node is the head",
        () ->
            !getMembers().isEmpty()
                && getMembers().getFirst().isRunning()
                && getMembers().getFirst().getProcess().isActingHead(LOG_ID));

    assertThat(waitForOffset(sendGroup(getMembers().getFirst(), -1, 0, 5))).isEqualTo(3);
    assertThat(original).hasSize(1);
    assertThat(log.getCommitOffset()).isEqualTo(8);
  }

  @RepeatedTest(SEED_COUNT)
  void admitsAGroupAsSoonAsItsPredecessorIsInTheLog() {
    startChain(3);
    waitForOffset(sendGroup(nodeA, -1, 0, 2));

    assertThat(waitForErrorCode(sendGroup(nodeA, 3, 4, 2)))
        .isEqualTo(ErrorCode.PREDECESSOR_MISSING);
    assertThat(waitForOffset(sendGroup(nodeA, 1, 2, 2))).isEqualTo(5);
    assertThat(waitForOffset(sendGroup(nodeA, 3, 4, 2))).isEqualTo(7);
  }

  @RepeatedTest(SEED_COUNT)
  void refusesAGroupThatOverlapsAnother() {
    startChain(3);
    sendGroup(nodeA, -1, 10, 3);

    assertThat(waitForErrorCode(sendGroup(nodeA, -1, 8, 3))).isEqualTo(ErrorCode.REQUEST_ID_REUSED);
    assertThat(waitForErrorCode(sendGroup(nodeA, -1, 7, 4))).isEqualTo(ErrorCode.REQUEST_ID_REUSED);
    assertThat(waitForErrorCode(sendGroup(nodeA, -1, 10, 4)))
        .isEqualTo(ErrorCode.REQUEST_ID_REUSED);
    assertThat(((Response.Refused) waitForResponse(sendGroup(nodeA, -1, 8, 3))).message())
        .contains("has a request id of this group");
    assertThat(waitForOffset(sendGroup(nodeA, -1, 7, 3))).isEqualTo(6);
  }

  @RepeatedTest(SEED_COUNT)
  void refusesAConditionalGroupAfterAHigherIdOfItsClient() {
    startChain(3);
    waitForOffset(sendConditionalGroup(nodeA, -1, 0));

    // Whichever arrives second finds the other, normally while that is uncommitted.
    List<Response> first = sendConditionalGroup(nodeA, 1, 100);
    List<Response> second = sendConditionalGroup(nodeA, 1, 200);
    assertThat(List.of(waitForResponse(first), waitForResponse(second)))
        .filteredOn(Response.Acknowledged.class::isInstance)
        .hasSize(1);
    assertThat(waitForErrorCode(sendConditionalGroup(nodeA, 99, 2)))
        .isEqualTo(ErrorCode.PREDECESSOR_MISSING);

    // A restarted head has no cached ids.
    List<SimulatedNode> members = getMembers();
    members.forEach(SimulatedNode::crashProcess);
    members.forEach(SimulatedNode::startProcess);
    waitUntil(
        "the restarted nodes serve",
        () ->
            members.stream().allMatch(node -> isListedAs(node, ChainMember.State.SERVING))
                && operator.areChainsWhole());
    SimulatedNode head = getMembers().getFirst();
    assertThat(waitForErrorCode(sendConditionalGroup(head, 99, 2)))
        .isEqualTo(ErrorCode.PREDECESSOR_MISSING);
    assertThat(waitForOffset(sendConditionalGroup(head, -1, 0))).as("a retry").isEqualTo(3);
    assertThat(waitForOffset(sendConditionalGroup(head, 201, 300))).isEqualTo(7);
  }

  private List<Response> sendConditionalGroup(
      SimulatedNode node, long maxPriorRequestId, long firstRequestId) {
    byte[] entries = Payloads.encodeGroup(new RequestKey(PRODUCER, firstRequestId), 2);
    return client.sendRequest(
        node,
        id ->
            new Request.AppendGroup(id, LOG_ID, Request.NO_REQUEST_ID, maxPriorRequestId, entries));
  }

  private List<Response> sendGroup(
      SimulatedNode node, long previousRequestId, long firstRequestId, int entryCount) {
    byte[] entries = Payloads.encodeGroup(new RequestKey(PRODUCER, firstRequestId), entryCount);
    return client.sendRequest(
        node, id -> new Request.AppendGroup(id, LOG_ID, previousRequestId, entries));
  }

  private long waitForOffset(List<Response> responses) {
    return ((Response.Acknowledged) waitForResponse(responses)).offset();
  }

  private ErrorCode waitForErrorCode(List<Response> responses) {
    return ((Response.Refused) waitForResponse(responses)).code();
  }
}
