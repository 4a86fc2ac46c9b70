package io.chainlog.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.chainlog.client.AppendResult;
import io.chainlog.client.LogName;
import io.chainlog.cluster.PeerMessage;
import io.chainlog.cluster.admin.AdminRequest;
import io.chainlog.protocol.ErrorCode;
import io.chainlog.protocol.Request;
import io.chainlog.protocol.Response;
import io.chainlog.simulator.cluster.Operator;
import io.chainlog.simulator.cluster.SimulatedNode;
import io.chainlog.simulator.invariant.RequestKey;
import io.chainlog.simulator.workload.ClientMachine;
import io.chainlog.simulator.workload.Payloads;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.RepeatedTest;

/** Retries, and the results that a client gets for them. */
class DeduplicationScenarioTest extends Scenario {
  @RepeatedTest(SEED_COUNT)
  void returnsOriginalOffsetOfCommittedEntryAtNewHead() {
    startChain(3);
    long requestId = createRequestId();
    dropMessagesTo(nodeA, PeerMessage.Commit.class);
    List<Response> lostResponses = sendAppend(nodeA, requestId);
    waitUntil("the entry has committed", () -> log.getCommitOffset() == 4);

    nodeA.crashProcess();

    assertThat(appendEntry(requestId)).isEqualTo(3);
    assertThat(lostResponses).isEmpty();
    assertThat(log.getCommitOffset()).isEqualTo(4);
    assertRecovery();
  }

  @RepeatedTest(SEED_COUNT)
  void answersRetryOfEntryInFlightOnlyAfterItCommits() {
    startChain(3);
    long requestId = createRequestId();
    dropRecordsFrom(nodeB);
    sendAppend(nodeA, requestId);
    waitUntilDurable(nodeB, 4);
    List<Response> atOldHead = sendAppend(nodeA, requestId);
    runFor(50);
    nodeA.crashProcess();
    waitUntil("B is the head", () -> nodeB.getProcess().isActingHead(LOG_ID));
    List<Response> atNewHead = sendAppend(nodeB, requestId);
    runFor(200);
    assertThat(atOldHead).isEmpty();
    assertThat(atNewHead).isEmpty();

    network.healNetwork();

    assertThat(((Response.Acknowledged) waitForResponse(atNewHead)).offset()).isEqualTo(3);
    assertRecovery();
  }

  @RepeatedTest(SEED_COUNT)
  void findsOldRequestsAfterAllMembersWereReplaced() {
    startChain(3);
    long skippedId = createRequestId();
    appendEntries(1_000);
    operator.setRepairsLogs(true);
    for (SimulatedNode node : List.of(nodeA, nodeB, nodeC)) {
      node.destroyMachine();
      cluster.addNode();
      assertRecovery();
    }
    long endOffset = log.getCommitOffset();

    assertThat(appendEntry(0)).isZero();
    assertThat(appendEntry(skippedId + 1)).isEqualTo(3);
    assertThat(appendEntry(skippedId)).isEqualTo(endOffset);
  }

  @RepeatedTest(SEED_COUNT)
  void forgetsTruncatedRequestWhenItsNodeIsHeadAgain() {
    startChain(3);
    long requestId = createRequestId();
    dropRecordsFrom(nodeA);
    sendAppend(nodeA, requestId);
    waitUntilDurable(nodeA, 4);
    isolateFromServers(nodeA);
    appendEntries(1);
    assertRecovery();
    nodeB.crashProcess();
    nodeC.crashProcess();
    nodeB.startProcess();
    appendEntries(1);
    long endOffset = log.getCommitOffset();

    assertThat(getMembers().getFirst()).isEqualTo(nodeA);
    assertThat(appendEntry(requestId)).isEqualTo(endOffset);
    assertRecovery();
  }

  @RepeatedTest(SEED_COUNT)
  void refusesReusedIdOnlyAfterTheOriginalCommits() {
    startChain(3);
    long requestId = createRequestId();
    dropRecordsFrom(nodeA);
    sendAppend(nodeA, requestId);
    List<Response> responses =
        sendEntry(nodeA, Payloads.encodeEntry(new RequestKey(CLIENT_ID, requestId), 1));
    runFor(200);
    assertThat(responses).isEmpty();

    network.healNetwork();

    assertThat(((Response.Refused) waitForResponse(responses)).code())
        .isEqualTo(ErrorCode.REQUEST_ID_REUSED);
  }

  /** The predecessor is in the log, but the append before it is not (P7). */
  @RepeatedTest(SEED_COUNT)
  void holdsBackTheSuccessorOfADuplicateThatFollowsADroppedAppend() {
    startChain(3);
    long duplicateId = createRequestId();
    appendEntry(duplicateId);
    long missingId = createRequestId();
    long droppedId = createRequestId();
    long successorId = createRequestId();

    List<Response> dropped = sendLinkedAppend(nodeA, droppedId, missingId);
    List<Response> duplicate = sendLinkedAppend(nodeA, duplicateId, droppedId);
    List<Response> successor = sendLinkedAppend(nodeA, successorId, duplicateId);

    assertRefusal(dropped, ErrorCode.PREDECESSOR_MISSING);
    assertThat(waitForResponse(duplicate)).isInstanceOf(Response.Acknowledged.class);
    assertRefusal(successor, ErrorCode.PREDECESSOR_MISSING);
    sendAppend(nodeA, droppedId);
    assertThat(waitForResponse(sendLinkedAppend(nodeA, successorId, droppedId)))
        .isInstanceOf(Response.Acknowledged.class);
  }

  @RepeatedTest(SEED_COUNT)
  void holdsBackTheSuccessorOfAnAppendThatArrivedBeforeTheNodeWasHead() {
    startChain(3);
    long duplicateId = createRequestId();
    appendEntry(duplicateId);
    assertRefusal(sendAppend(nodeB, createRequestId()), ErrorCode.NOT_HEAD);
    nodeA.crashProcess();
    waitUntil("B is the head", () -> nodeB.getProcess().isActingHead(LOG_ID));

    List<Response> successor = sendLinkedAppend(nodeB, createRequestId(), duplicateId);

    assertRefusal(successor, ErrorCode.PREDECESSOR_MISSING);
  }

  private List<Response> sendLinkedAppend(SimulatedNode node, long requestId, long previousId) {
    byte[] entry = Payloads.encodeEntry(new RequestKey(CLIENT_ID, requestId), 0);
    return client.sendRequest(node, id -> new Request.Append(id, LOG_ID, previousId, entry));
  }

  private void assertRefusal(List<Response> responses, ErrorCode expectedCode) {
    assertThat(waitForResponse(responses))
        .isInstanceOfSatisfying(
            Response.Refused.class, refused -> assertThat(refused.code()).isEqualTo(expectedCode));
  }

  /** The expired request may follow a dropped append, which its successor must not pass (P7). */
  @RepeatedTest(SEED_COUNT)
  void refusesAppendWhosePredecessorHasExpired() {
    startChain(3);
    long expiredId = createRequestId();
    appendEntries(3);
    runFor(500); // The controller refuses a trim past the commit offset of the last poll.
    operator.sendRequest(new AdminRequest.TrimLog(Operator.TOPIC, 0, 4, false));
    waitUntil("the head has trimmed", () -> getReplica(nodeA).getStartOffset() == 4);
    byte[] entry = Payloads.encodeEntry(new RequestKey(CLIENT_ID, createRequestId()), 0);

    List<Response> responses =
        client.sendRequest(nodeA, id -> new Request.Append(id, LOG_ID, expiredId, entry));

    assertThat(waitForResponse(responses))
        .isInstanceOfSatisfying(
            Response.Refused.class,
            refused -> assertThat(refused.code()).isEqualTo(ErrorCode.PREDECESSOR_MISSING));
  }

  @RepeatedTest(SEED_COUNT)
  void reportsRefusedAndUnknownAppendsWithoutAnOffset() {
    startChain(2);
    var results = new ArrayList<AppendResult>();
    var library =
        new ClientMachine(cluster, "device-machine", Duration.ofMillis(300))
            .createClient(CLIENT_ID);
    var logName = new LogName(Operator.TOPIC, 0);
    library.append(logName, 0, new byte[] {9}, results::add);
    waitUntil("the reused id has a result", () -> results.size() == 1);
    dropRecordsFrom(nodeA);

    library.append(logName, createRequestId(), new byte[] {9}, results::add);

    waitUntil("the late append has a result", () -> results.size() == 2);
    assertThat(results)
        .extracting(AppendResult::status)
        .containsExactly(AppendResult.Status.REFUSED, AppendResult.Status.UNKNOWN);
    assertThat(results).allMatch(result -> result.offset() == -1);
  }
}
