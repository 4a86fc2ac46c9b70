package io.chainlog.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.chainlog.client.LogName;
import io.chainlog.client.NewEntry;
import io.chainlog.cluster.ChainMember;
import io.chainlog.cluster.PeerMessage;
import io.chainlog.cluster.admin.AdminRequest;
import io.chainlog.protocol.EntryFormat;
import io.chainlog.protocol.ErrorCode;
import io.chainlog.protocol.Request;
import io.chainlog.protocol.Response;
import io.chainlog.simulator.cluster.Operator;
import io.chainlog.simulator.cluster.SimulatedNode;
import io.chainlog.simulator.invariant.RequestKey;
import io.chainlog.simulator.runtime.EventLoop;
import io.chainlog.simulator.runtime.Network;
import io.chainlog.simulator.workload.Payloads;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import org.junit.jupiter.api.RepeatedTest;
import org.junit.jupiter.api.RepetitionInfo;

/** Deduplication in the chain {@code [A, D, E]}, whose members D and E have not copied the log. */
class SyncingHeadScenarioTest extends Scenario {
  private SimulatedNode nodeD;
  private SimulatedNode nodeE;
  private Network.Rule copyBlocker;

  /** An id that lies between the ids from before the join, and that the log lacks. */
  private long unusedId;

  @RepeatedTest(SEED_COUNT)
  void dropsHeldAppendsOfClosedConnection() {
    replaceBothFollowers(SyncingHeadScenarioTest::isExactIdPage);
    pauseCompleteHead();
    long commitOffset = log.getCommitOffset();
    sendAppend(getHead(), 1);
    sendAppend(getHead(), createRequestId());
    runFor(100);
    client.closeConnection(getHead());

    assertThat(appendEntry(createRequestId())).isEqualTo(commitOffset);
  }

  @RepeatedTest(SEED_COUNT)
  void replacesPausedHeadAsFastAsOnAWholeChain(RepetitionInfo repetition) {
    replaceBothFollowers(_ -> false);
    network.removeRule(copyBlocker);
    long wholeChainNanos = measureFailoverNanos();
    assertThat(isListedAs(getHead(), ChainMember.State.SERVING)).isTrue();
    createLoop(repetition);
    replaceBothFollowers(_ -> false);

    // The scenario's client repeats an append every 50 ms.
    assertThat(measureFailoverNanos()).isLessThan(wholeChainNanos + EventLoop.convertMillis(60));
    assertThat(isListedAs(getHead(), ChainMember.State.SYNCING)).isTrue();
    assertThat(appendEntry(unusedId)).isEqualTo(log.getCommitOffset() - 1);
    assertRecovery();
  }

  @RepeatedTest(SEED_COUNT)
  void servesReadsOfHeldEntriesOnly() {
    replaceBothFollowers(_ -> false);
    pauseCompleteHead();
    long lastOffset = log.getCommitOffset() - 1;

    assertThat(readEntry(lastOffset)).isInstanceOf(Response.Entries.class);
    assertRefusal(readEntry(0), ErrorCode.NOT_SERVING);
    assertThat(
            waitForResponse(
                client.sendRequest(
                    getHead(), id -> new Request.GetHighestRequestId(id, LOG_ID, CLIENT_ID))))
        .isInstanceOf(Response.QueryResult.class);
  }

  @RepeatedTest(SEED_COUNT)
  void holdsBackOnlyTheRetryUntilAHolderReportsItsOffset() {
    replaceBothFollowers(SyncingHeadScenarioTest::isExactIdPage);
    pauseCompleteHead();

    List<Response> retry = sendAppend(getHead(), 1);
    List<Response> other =
        sendEntry(getHead(), Payloads.encodeEntry(new RequestKey("other", 1), 0));
    assertThat(waitForResponse(other)).isInstanceOf(Response.Acknowledged.class);
    runFor(3_000);
    assertThat(retry).noneMatch(Response.Acknowledged.class::isInstance);

    nodeA.resumeProcess();
    assertThat(appendEntry(1)).isEqualTo(1);
    assertThat(appendEntry(unusedId)).isEqualTo(log.getCommitOffset() - 1);
    assertThat(getReplica(nodeD).getMissingRanges()).isNotEmpty();
  }

  @RepeatedTest(SEED_COUNT)
  void comparesAWholeGroupThatOnlyAHolderHas() {
    startChain(3);
    Response original = sendGroup(5);
    appendPastCache();
    nodeB.destroyMachine();
    nodeC.destroyMachine();
    joinTwoMembers(_ -> false);
    pauseCompleteHead();
    isolateFromControllers(nodeA);
    nodeA.resumeProcess();
    assertThat(getReplica(getHead()).getMissingRanges()).isNotEmpty();

    assertThat(List.of(original, sendGroup(5)))
        .allSatisfy(
            response ->
                assertThat(response)
                    .isInstanceOfSatisfying(
                        Response.Acknowledged.class,
                        acknowledged -> assertThat(acknowledged.offset()).isEqualTo(3)));
    assertRefusal(sendGroup(6), ErrorCode.REQUEST_ID_REUSED);
  }

  @RepeatedTest(SEED_COUNT)
  void keepsEpochWhileOnlyCompleteMemberHasFullDisk() {
    startChain(2);
    appendPastCache();
    blockCopies();
    network.dropMessages((_, _, message) -> isExactIdPage(message));
    nodeB.wipeDisk();
    nodeB.startProcess();
    waitUntil("nodeB has rejoined", () -> isListedAs(nodeB, ChainMember.State.SYNCING));
    runFor(3_000);
    long epoch = getChain().epoch();

    nodeA.fillDisk(100_000);
    runFor(5_000);

    assertThat(getMembers()).containsExactly(nodeA, nodeB);
    assertThat(getChain().epoch()).isEqualTo(epoch);
    assertRecovery();
  }

  /** E can ask only D, whose index lacks the entries from before its own join. */
  @RepeatedTest(SEED_COUNT)
  void waitsWithoutTheHighestIdsOfEverySkippedEntry() {
    replaceBothFollowers(PeerMessage.ClientPageReply.class::isInstance);
    nodeA.pauseProcess();
    network.healNetwork();

    assertAppendsWait();
    assertThat(getReplica(nodeE).hasHighestRequestIds()).isFalse();
    assertRecovery();
  }

  /** The ids that E imported at its join must not count for the second skip. */
  @RepeatedTest(SEED_COUNT)
  void needsAnotherImportAfterASecondSkip() {
    replaceBothFollowers(_ -> false);
    nodeE.pauseProcess();
    waitForMembers(nodeA, nodeD);
    long skippedId = createRequestId();
    long offset = appendEntry(skippedId);
    appendPastCache();
    Network.Rule pageBlocker = dropMessagesTo(nodeE, PeerMessage.ClientPageReply.class);
    nodeE.resumeProcess();
    waitForMembers(nodeA, nodeD, nodeE);
    appendEntries(1);
    assertThat(getReplica(nodeE).hasHighestRequestIds()).isFalse();

    network.removeRule(pageBlocker);
    waitUntil("E has imported the ids", () -> getReplica(nodeE).hasHighestRequestIds());
    pauseCompleteHead();

    assertThat(appendEntry(skippedId)).isEqualTo(offset);
    assertRecovery();
  }

  @RepeatedTest(SEED_COUNT)
  void keepsIdsThatCommitWhileAnOlderPageIsInTransit() {
    replaceBothFollowers(PeerMessage.ClientPageReply.class::isInstance);
    network.healNetwork();
    blockCopies();
    Network.Rule delay =
        network.blockMessages((_, _, message) -> message instanceof PeerMessage.ClientPageReply);
    runFor(2_500);
    long requestId = createRequestId();
    long offset = appendEntry(requestId);
    network.removeRule(delay);
    waitUntil("D has imported the ids", () -> getReplica(nodeD).hasHighestRequestIds());
    nodeA.pauseProcess();

    assertThat(appendEntry(requestId)).isEqualTo(offset);
  }

  @RepeatedTest(SEED_COUNT)
  void acknowledgesRetryThatLacksTheProducerIdOfTheStoredEntry() {
    startChain(3);
    byte[] clientId = "writer".getBytes(StandardCharsets.UTF_8);
    NewEntry entry = NewEntry.of(new LogName(Operator.TOPIC, 0), new byte[10]).withRequestId(0);
    var stored =
        (Response.Acknowledged)
            waitForResponse(sendEntry(nodeA, entry.withProducerId(7).encodeEntry(clientId)));
    appendPastCache();
    nodeB.destroyMachine();
    nodeC.destroyMachine();
    joinTwoMembers(_ -> false);
    pauseCompleteHead();
    nodeA.resumeProcess();

    assertThat(waitForResponse(sendEntry(getHead(), entry.encodeEntry(clientId))))
        .isInstanceOfSatisfying(
            Response.Acknowledged.class,
            retry -> assertThat(retry.offset()).isEqualTo(stored.offset()));
  }

  @RepeatedTest(SEED_COUNT)
  void transfersNoEntryThatTheLookupDoesNotCompare() {
    startChain(3);
    byte[] clientId = "large".getBytes(StandardCharsets.UTF_8);
    var stored =
        (Response.Acknowledged)
            waitForResponse(
                sendEntry(nodeA, EntryFormat.encodeEntry(clientId, 0, new byte[2_000])));
    appendPastCache();
    nodeB.destroyMachine();
    nodeC.destroyMachine();
    var replyBytes = new ArrayList<Integer>();
    joinTwoMembers(
        message -> {
          if (message instanceof PeerMessage.LookupReply reply && reply.entry() != null) {
            replyBytes.add(reply.entry().getByteCount());
          }
          return false;
        });
    pauseCompleteHead();
    nodeA.resumeProcess();
    SimulatedNode head = getHead();

    assertThat(
            waitForResponse(
                client.sendRequest(head, id -> new Request.FindRequest(id, LOG_ID, "large", 0))))
        .isInstanceOfSatisfying(
            Response.QueryResult.class,
            result -> assertThat(result.value()).isEqualTo(stored.offset()));
    assertRefusal(
        waitForResponse(sendEntry(head, EntryFormat.encodeEntry(clientId, 0, new byte[1]))),
        ErrorCode.REQUEST_ID_REUSED);
    assertThat(replyBytes).isNotEmpty().allMatch(byteCount -> byteCount < 100);
  }

  @RepeatedTest(SEED_COUNT)
  void searchesRangeThatIsCopiedDuringTheLookup() {
    replaceBothFollowers(SyncingHeadScenarioTest::isExactIdPage);
    pauseCompleteHead();
    Network.Rule delay =
        network.blockMessages(
            (from, _, message) ->
                message instanceof PeerMessage.LookupReply && !from.equals(nodeA.getName()));
    dropMessagesTo(nodeA, PeerMessage.Lookup.class);
    isolateFromControllers(nodeA);
    SimulatedNode head = getHead();
    sendAppend(head, 1);
    runFor(50);

    nodeA.resumeProcess();
    network.removeRule(copyBlocker);
    waitUntil("the head has the entries", () -> getReplica(head).getMissingRanges().isEmpty());
    network.removeRule(delay);

    assertThat(appendEntry(1)).isEqualTo(1);
  }

  /**
   * The first head has other, uncommitted entries at the offset of the request, and answers the
   * lookup.
   */
  @RepeatedTest(SEED_COUNT)
  void takesNoEvidenceFromTheStaleSuffixOfAFormerMember() {
    startChain(3);
    SimulatedNode staleNode = nodeA;
    long uncommittedId = createRequestId() + 1_000;
    dropRecordsFrom(staleNode);
    sendAppend(staleNode, uncommittedId);
    waitUntilDurable(staleNode, 4);
    staleNode.crashProcess();
    long requestId = createRequestId();
    assertThat(appendEntry(requestId)).isEqualTo(3);
    appendPastCache();
    network.dropMessages(
        (_, to, message) ->
            to.equals(staleNode.getName())
                && message instanceof PeerMessage
                && !(message instanceof PeerMessage.RequestIdMessage));
    nodeA = getHead();
    getMembers().get(1).destroyMachine();
    joinTwoMembers(SyncingHeadScenarioTest::isExactIdPage);
    staleNode.startProcess();
    pauseCompleteHead();

    byte[] entry = Payloads.encodeEntry(new RequestKey(CLIENT_ID, uncommittedId + 1), 0);
    assertRefusal(
        waitForResponse(
            client.sendRequest(
                getHead(), id -> new Request.Append(id, LOG_ID, uncommittedId, entry))),
        ErrorCode.PREDECESSOR_MISSING);
    List<Response> retry = sendAppend(getHead(), requestId);
    runFor(3_000);
    assertThat(retry).noneMatch(Response.Acknowledged.class::isInstance);
    assertRecovery();
  }

  @RepeatedTest(SEED_COUNT)
  void expiresOnlyTheTrimmedIdsThatItNeverHeld() {
    replaceBothFollowers(_ -> false);
    long trimOffset = log.getCommitOffset();
    runFor(500); // The controller refuses a trim past the commit offset of the last poll.
    operator.sendRequest(new AdminRequest.TrimLog(Operator.TOPIC, 0, trimOffset, false));
    waitUntil("D has trimmed", () -> getReplica(nodeD).getStartOffset() == trimOffset);
    nodeA.destroyMachine();
    appendEntries(1);

    assertRefusal(waitForResponse(sendAppend(getHead(), 1)), ErrorCode.REQUEST_EXPIRED);
    assertThat(appendEntry(unusedId)).isEqualTo(trimOffset + 1);
  }

  private void replaceBothFollowers(Predicate<Object> isDropped) {
    startChain(3);
    unusedId = createRequestId();
    appendPastCache();
    nodeB.destroyMachine();
    nodeC.destroyMachine();
    joinTwoMembers(isDropped);
  }

  private void joinTwoMembers(Predicate<Object> isDropped) {
    blockCopies();
    network.dropMessages((_, _, message) -> isDropped.test(message));
    List<SimulatedNode> spares = List.of(cluster.addNode(), cluster.addNode());
    declareLostUntil("both spares are members", () -> getMembers().containsAll(spares));
    nodeD = getMembers().get(1);
    nodeE = getMembers().get(2);
    runFor(2_000);
    appendEntries(1);
  }

  private void blockCopies() {
    copyBlocker =
        network.dropMessages((_, _, message) -> message instanceof PeerMessage.FetchReply);
  }

  private long measureFailoverNanos() {
    for (int count = 0; count < 300; count++) {
      runFor(10);
      appendEntries(1);
    }
    nodeA.pauseProcess();
    long startNanos = loop.getNowNanos();
    appendEntries(1);
    return loop.getNowNanos() - startNanos;
  }

  private void pauseCompleteHead() {
    nodeA.pauseProcess();
    appendEntries(1);
    assertThat(isListedAs(getHead(), ChainMember.State.SYNCING)).isTrue();
  }

  private SimulatedNode getHead() {
    return getMembers().getFirst();
  }

  private Response sendGroup(int entryCount) {
    byte[] entries = Payloads.encodeGroup(new RequestKey("producer", 0), entryCount);
    return waitForResponse(
        client.sendRequest(
            getHead(), id -> new Request.AppendGroup(id, LOG_ID, Request.NO_REQUEST_ID, entries)));
  }

  private Response readEntry(long offset) {
    return waitForResponse(
        client.sendRequest(getHead(), id -> new Request.Read(id, LOG_ID, offset, 1, 1_000)));
  }

  private static boolean isExactIdPage(Object message) {
    return message instanceof PeerMessage.ClientPageReply reply && reply.exact();
  }

  private static void assertRefusal(Response response, ErrorCode expectedCode) {
    assertThat(response)
        .isInstanceOfSatisfying(
            Response.Refused.class, refused -> assertThat(refused.code()).isEqualTo(expectedCode));
  }
}
