package io.chainlog.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.chainlog.cluster.ChainConfiguration;
import io.chainlog.cluster.ChainMember;
import io.chainlog.cluster.LogPosition;
import io.chainlog.cluster.OffsetRange;
import io.chainlog.cluster.OffsetRanges;
import io.chainlog.cluster.PeerMessage;
import io.chainlog.cluster.PollReply;
import io.chainlog.cluster.TrimBoundary;
import io.chainlog.cluster.admin.AdminRequest;
import io.chainlog.cluster.admin.AdminResponse;
import io.chainlog.protocol.ErrorCode;
import io.chainlog.protocol.LostRangeMessage;
import io.chainlog.protocol.Request;
import io.chainlog.protocol.Response;
import io.chainlog.simulator.cluster.NodeProcess;
import io.chainlog.simulator.cluster.Operator;
import io.chainlog.simulator.cluster.SimulatedNode;
import io.chainlog.simulator.runtime.EventLoop;
import io.chainlog.simulator.runtime.Network;
import io.chainlog.testkit.ExpectedFailure;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.RepeatedTest;
import org.junit.jupiter.api.RepetitionInfo;

/** Ranges without an intact copy, and deletion orders whose reason has ended. */
class DataLossScenarioTest extends Scenario {
  @RepeatedTest(SEED_COUNT)
  void servesNoLostEntryFromRemovedNodeWithOutdatedTable() {
    startChain(2);
    runFor(3_000);
    isolateFromServers(nodeB);
    giveUpFirstEntries();

    assertThat(readFirstEntry(nodeB)).isInstanceOf(Response.Refused.class);
    assertThat(
            waitForResponse(
                client.sendRequest(nodeB, id -> new Request.Subscribe(id, LOG_ID, 0, 1000))))
        .isInstanceOf(Response.Refused.class);
  }

  @RepeatedTest(SEED_COUNT)
  void pushesNoLostEntryToRunningSubscriptionOfRemovedNode() {
    startChain(2);
    runFor(3_000);
    var subscriptionIds = new ArrayList<Integer>();
    List<Response> responses =
        client.sendRequest(
            nodeB,
            id -> {
              subscriptionIds.add(id);
              return new Request.Subscribe(id, LOG_ID, 0, 0);
            });
    runFor(500);
    nodeB.pauseProcess();
    isolateFromServers(nodeB);
    giveUpFirstEntries();

    client.sendRequest(
        nodeB, _ -> new Request.GrantCredit(subscriptionIds.getFirst(), LOG_ID, 1000));
    runFor(100);
    nodeB.resumeProcess();
    runFor(3_000);

    assertThat(responses)
        .noneMatch(
            response ->
                response instanceof Response.Entries entries && !entries.batches().isEmpty());
    assertThat(responses.getLast()).isInstanceOf(Response.Refused.class);
  }

  @RepeatedTest(SEED_COUNT)
  void reportsNoLossWhileLeaseOfRemovedNodeLasts() {
    startChain(2);
    runFor(3_000);
    var lost = new OffsetRange(0, 3);
    isolateFromServers(nodeB);
    nodeA.getProcess().submitTask(() -> getReplica(nodeA).discardRange(lost));
    log.recordDestruction(List.of(lost));
    runFor(1_500);
    assertThat(acceptLoss(lost.countEntries(), false)).isInstanceOf(AdminResponse.Result.class);
    cluster.addNode();
    waitUntil("the chain is whole", operator::areChainsWhole);

    assertThat(readLostEntry(nodeA, 0).toString()).contains("OFFSET_LOST");
    assertThat(readFirstEntry(nodeB)).isInstanceOf(Response.Refused.class);
  }

  @RepeatedTest(SEED_COUNT)
  void servesOldEntriesWithEitherTheControllersOrAllMembers() {
    startChain(2);
    isolateFromControllers(nodeA);
    isolateFromControllers(nodeB);
    runFor(10_000);
    assertThat(readFirstEntry(nodeA)).isInstanceOf(Response.Entries.class);
    runFor(10_000);
    List<Response> pushes =
        client.sendRequest(nodeA, id -> new Request.Subscribe(id, LOG_ID, 0, 1000));
    assertThat(((Response.Entries) waitForResponse(pushes)).batches()).isNotEmpty();

    network.healNetwork();
    assertRecovery();
    nodeB.crashProcess();
    runFor(10_000);
    assertThat(readFirstEntry(nodeA)).isInstanceOf(Response.Entries.class);
  }

  @RepeatedTest(SEED_COUNT)
  void copiesRequestIdsOfLostRangeFromHolderBeforeGivingThemUp() {
    SimulatedNode nodeD = replaceTailWithoutCopy();
    OffsetRange lost = getReplica(nodeD).getMissingRanges().getFirst();
    // This node gets no replica. It stores the catalog that E needs to become a member.
    SimulatedNode witness = cluster.addNode();
    dropMessagesTo(witness, PeerMessage.class);
    runFor(500);
    operator.sendRequest(new AdminRequest.DrainNode(witness.getName(), false));
    SimulatedNode nodeE = cluster.addNode();
    // E registers while most nodes are up, and receives no entry until they are down.
    Network.Rule peerBlocker = dropMessagesTo(nodeE, PeerMessage.class);
    runFor(500);
    nodeA.crashProcess();
    nodeB.crashProcess();
    network.removeRule(peerBlocker);
    dropMessagesTo(nodeE, PeerMessage.ClientPageReply.class);
    waitUntil("E is a member", () -> isListedAs(nodeE, ChainMember.State.SYNCING));
    runFor(1_000);
    // E gets the longer log, which makes it the reference.
    long endOffset = getReplica(nodeE).getEndOffset();
    nodeD.stallDisk();
    sendAppend(nodeD, createRequestId());
    waitUntilDurable(nodeE, endOffset + 1);
    nodeD.losePower();
    dropRecordsFrom(nodeE);
    nodeD.restoreDisk();
    nodeD.startProcess();
    restartNode(nodeE);
    waitForLostRange(lost);
    assertThat(getMembers().getFirst()).isEqualTo(nodeE);

    assertThat(acceptLoss(lost.countEntries(), false).toString())
        .contains("node %s has request ids".formatted(nodeD.getName()));
    runFor(5_000);
    network.healNetwork();
    runFor(3_000);
    assertThat(acceptLoss(lost.countEntries(), false)).isInstanceOf(AdminResponse.Result.class);
    cluster.addNode();
    assertRecovery();

    assertThat(waitForResponse(sendAppend(getMembers().getFirst(), 4)).toString())
        .contains("REQUEST_EXPIRED");
  }

  @RepeatedTest(SEED_COUNT)
  void givesUpOnlyTheRangeThatNoHolderHas() {
    SimulatedNode nodeD = replaceTailWithoutCopy();
    long joinOffset = getReplica(nodeD).getMissingRanges().getLast().toOffset();
    long lateRequestId = createRequestId();
    long lateOffset = appendEntry(lateRequestId);
    loseCompleteMembers();
    nodeC.startProcess();
    var lost = new OffsetRange(3, joinOffset);
    waitForLostRange(lost);

    assertThat(acceptLoss(0, true).toString()).contains("offsets 3 to " + (joinOffset - 1));
    assertThat(acceptLoss(lost.countEntries() - 1, false))
        .isInstanceOf(AdminResponse.Failure.class);
    assertThat(acceptLoss(lost.countEntries(), false)).isInstanceOf(AdminResponse.Result.class);
    assertRecovery();

    assertThat(log.getLostRanges()).containsExactly(lost);
    assertThat(appendEntry(lateRequestId)).isEqualTo(lateOffset);
    cluster.getNodes().forEach(SimulatedNode::losePower);
    assertRecovery();
    for (SimulatedNode member : getMembers()) {
      assertThat(((Response.Entries) readEntries(member, 0)).batches().getLast().getEndOffset())
          .isEqualTo(3);
      assertThat(readLostEntry(member, 4).toString())
          .contains("OFFSET_LOST", "offsets 3 to " + (joinOffset - 1));
      assertThat(readEntries(member, joinOffset)).isInstanceOf(Response.Entries.class);
    }
    assertThat(waitForResponse(sendAppend(getMembers().getFirst(), 4)).toString())
        .contains("REQUEST_EXPIRED");
  }

  @RepeatedTest(SEED_COUNT)
  void keepsReturningReplicaThatHoldsRangeWhichWasGivenUp() {
    SimulatedNode nodeD = replaceTailWithoutCopy();
    OffsetRange lost = getReplica(nodeD).getMissingRanges().getFirst();
    loseCompleteMembers();
    waitForLostRange(lost);
    assertThat(acceptLoss(lost.countEntries(), false).toString())
        .contains(nodeC.getName() + " is not up");
    waitUntil("the chain is whole", operator::areChainsWhole);

    nodeC.startProcess();
    runFor(70_000);

    assertThat(getReplica(nodeC).getEndOffset()).isEqualTo(3);
    assertThat(operator.getLogs().getFirst().otherReplicas().toString()).contains("DIVERGED");
  }

  @RepeatedTest(SEED_COUNT)
  void servesNoLostEntryThatMemberRegainsDuringTheAcceptance(RepetitionInfo repetition) {
    SimulatedNode nodeD = replaceTailWithoutCopy();
    OffsetRange lost = getReplica(nodeD).getMissingRanges().getFirst();
    loseCompleteMembers();
    waitForLostRange(lost);
    SimulatedNode member = getMembers().get(repetition.getCurrentRepetition() % 3);
    acceptLoss(lost.countEntries(), false);
    runFor(repetition.getCurrentRepetition() * 4L);
    member.pauseProcess();
    nodeC.startProcess();
    runFor(300);
    member.resumeProcess();

    assertRecovery();

    assertMembersRefuse(lost);
  }

  @RepeatedTest(SEED_COUNT)
  void servesNoLostEntryThatNewMemberCopiesFromReturnedHolder() {
    assertMembersRefuse(regainLostRangeOnTail());
  }

  @RepeatedTest(SEED_COUNT)
  void servesNoLostEntryAfterLossOfTheChainTable() {
    OffsetRange lost = regainLostRangeOnTail();
    operator.setAdoptsNodeState(true);

    cluster.getConsensus().restoreLog(0);
    cluster.getNodes().forEach(Scenario::restartNode);
    runFor(2_000);
    assertRecovery();

    assertMembersRefuse(lost);
  }

  @RepeatedTest(SEED_COUNT)
  @ExpectedFailure(bug = "last-entries-of-sole-survivor", message = "hidden entries")
  void servesNoLostEntryAfterAdoptionOfOnlyTheMemberThatHasRegainedIt() {
    OffsetRange lost = regainLostRangeOnTail();

    Throwable failure = catchThrowable(() -> checkAdoptionOfOnlyTheTail(lost));

    assertThat(String.valueOf(failure)).as("hidden entries").doesNotContain("hid the committed");
    assertThat(failure).isNull();
  }

  @RepeatedTest(SEED_COUNT)
  void servesNoLostEntryAfterAdoptionOfOnlyAMemberThatHasStoredItsCommitOffset() {
    OffsetRange lost = regainLostRangeOnTail();
    runFor(2_000);
    checkAdoptionOfOnlyTheTail(lost);
  }

  private void checkAdoptionOfOnlyTheTail(OffsetRange lost) {
    SimulatedNode tail = getMembers().getLast();
    operator.setAdoptsNodeState(true);

    cluster.getNodes().forEach(SimulatedNode::crashProcess);
    cluster.getNodes().stream().filter(node -> !node.equals(tail)).forEach(SimulatedNode::wipeDisk);
    cluster.getConsensus().restoreLog(0);
    assertRecovery();

    assertThat(readLostEntry(tail, lost.fromOffset()).toString()).contains("OFFSET_LOST");
  }

  @RepeatedTest(SEED_COUNT)
  void keepsLastCopyOfLostRangeOnDrainedMember() {
    OffsetRange lost = regainLostRangeOnTail();
    SimulatedNode tail = getMembers().getLast();
    nodeC.crashProcess();
    network.dropMessages(
        (from, _, message) ->
            from.equals(tail.getName()) && message instanceof PeerMessage.FetchReply);
    cluster.addNode();

    operator.sendRequest(new AdminRequest.DrainNode(tail.getName(), false));
    runFor(70_000);

    assertThat(getMembers()).doesNotContain(tail);
    assertThat(getReplica(tail).getMissingRanges()).isEmpty();
    assertThat(operator.getLogs().getFirst().otherReplicas())
        .anyMatch(
            replica ->
                replica.toString().contains(tail.getName())
                    && replica.toString().contains("DIVERGED"));
    assertMembersRefuse(lost);
  }

  @RepeatedTest(SEED_COUNT)
  void givesUpNoLongerReplicaThatRunsButHasNotLearnedOfTheFence() {
    startChain(3);
    nodeB.crashProcess();
    appendEntries(3);
    nodeA.wipeDisk();
    nodeC.crashProcess();
    List.of(nodeA, nodeB).forEach(SimulatedNode::startProcess);
    runFor(5_000);
    dropMessagesTo(nodeC, PollReply.class);
    nodeC.startProcess();
    var leader = cluster.getConsensus().getLeader();
    waitUntil(
        "the leader has a report of C",
        () -> !leader.listReportedReplicas(nodeC.getProcess().getIdentity()).isEmpty());
    runFor(20);

    assertThat(acceptLoss(0, true))
        .isInstanceOfSatisfying(
            AdminResponse.Failure.class,
            failure -> assertThat(failure.message()).contains(nodeC + " has a longer replica"));
    operator.setRepairsLogs(true);
    assertRecovery();
  }

  @RepeatedTest(SEED_COUNT)
  void countsNoTrimmedOffsetAsLost() {
    SimulatedNode nodeD = replaceTailWithoutCopy();
    OffsetRange missing = getReplica(nodeD).getMissingRanges().getFirst();
    nodeD.pauseProcess();
    operator.sendRequest(new AdminRequest.TrimLog(Operator.TOPIC, 0, 10, false));
    waitUntil("the trim has committed", () -> getChain().trimOffset() == 10);
    loseCompleteMembers();
    nodeD.resumeProcess();
    log.recordDestruction(List.of(missing));
    runFor(5_000);

    assertThat(acceptLoss(0, true).toString())
        .contains("gives up %d entries".formatted(missing.toOffset() - 10), "offsets 10 to ");
    assertThat(acceptLoss(missing.toOffset() - 10, false)).isInstanceOf(AdminResponse.Result.class);
    assertRecovery();
  }

  @RepeatedTest(SEED_COUNT)
  void keepsReplicaThatWasDownWhenItsRangeWasGivenUpInTheSameEpoch() {
    startChain(2);
    runFor(3_000);
    long epoch = getChain().epoch();
    nodeB.crashProcess();
    var lost = new OffsetRange(0, 3);
    nodeA.getProcess().submitTask(() -> getReplica(nodeA).discardRange(lost));
    log.recordDestruction(List.of(lost));
    runFor(3_000);
    assertThat(getChain().epoch()).isEqualTo(epoch);
    assertThat(acceptLoss(lost.countEntries(), false)).isInstanceOf(AdminResponse.Result.class);
    cluster.addNode();
    waitUntil("the chain is whole", operator::areChainsWhole);

    nodeB.startProcess();
    operator.sendRequest(new AdminRequest.DrainNode(nodeB.getName(), false));
    runFor(70_000);

    assertThat(getReplica(nodeB)).isNotNull();
    assertThat(operator.getLogs().getFirst().otherReplicas().toString()).contains("DIVERGED");
  }

  @RepeatedTest(SEED_COUNT)
  void ignoresDeletionOrderThatArrivesAfterTheMembersLostTheirDisks() {
    orderDeletionOnTail();
    nodeC.pauseProcess();
    runFor(50);
    List<SimulatedNode> members = getMembers();
    members.forEach(SimulatedNode::wipeDisk);
    isolateFromControllers(nodeC);
    nodeC.resumeProcess();
    runFor(5_000);

    assertThat(nodeC.getProcess().getCore().getTable().findChain(LOG_ID).repairs().deletions())
        .isNotEmpty();
    assertThat(getReplica(nodeC).getEndOffset()).isEqualTo(3);
  }

  @RepeatedTest(SEED_COUNT)
  void resumesFromDrainedNodeThatStoppedJustBeforeItsDeletionOrder() {
    orderDeletionOnTail();
    nodeC.crashProcess();
    getMembers().forEach(SimulatedNode::wipeDisk);
    nodeC.startProcess();
    runFor(15_000);

    assertThat(getReplica(nodeC).getEndOffset()).isEqualTo(3);
    operator.setRepairsLogs(true);
    operator.setRevertsMaintenance(true);
    assertRecovery();
  }

  @RepeatedTest(SEED_COUNT)
  void deletesSurplusReplicaOnlyAfterEveryMemberConfirmsItsCopy() {
    orderDeletionOnTail();
    Network.Rule rule =
        network.dropMessages(
            (from, _, message) ->
                from.equals(nodeB.getName()) && message instanceof PeerMessage.RangeReport);
    runFor(5_000);
    assertThat(getReplica(nodeC)).isNotNull();

    network.removeRule(rule);
    waitUntil("C has deleted its replica", () -> getReplica(nodeC) == null);
    waitUntil("the order has ended", () -> getChain().repairs().deletions().isEmpty());
  }

  @RepeatedTest(SEED_COUNT)
  void stopsPlanningWhileAllMembersAreDown() {
    startChain(3);
    for (int count = 0; count < 5; count++) {
      cluster.addNode();
    }
    runFor(1_000);
    getMembers().forEach(SimulatedNode::crashProcess);
    runFor(15_000);
    ChainConfiguration chain = getChain();

    assertThat(loop.runUntil(() -> !getChain().equals(chain), EventLoop.convertMillis(15_000)))
        .isFalse();
  }

  @RepeatedTest(SEED_COUNT)
  void keepsOrderedReplicaWhoseHistoryTheMembersLack() {
    orderDeletionOnTail();
    operator.expectDivergence();
    dropMessagesTo(nodeC, PeerMessage.RangeReport.class);
    network.dropMessages(
        (_, to, message) -> {
          if (message instanceof PeerMessage.RangeQuery query) {
            reportOtherHistory(cluster.getNode(to), nodeC, query.queryId());
          }
          return false;
        });
    runFor(5_000);
    network.healNetwork();
    runFor(15_000);

    assertThat(getReplica(nodeC).getEndOffset()).isEqualTo(3);
    assertThat(operator.getLogs().getFirst().otherReplicas().toString()).contains("DIVERGED");
  }

  @RepeatedTest(SEED_COUNT)
  void importsNoStartOffsetOfAnotherHistory() {
    SimulatedNode nodeD = replaceTailWithoutCopy();
    reportOtherHistory(nodeB, nodeD, 0);
    runFor(1_000);

    assertThat(getReplica(nodeD).getStartOffset()).isZero();
  }

  @RepeatedTest(SEED_COUNT)
  void copiesRangeWithFewestHoldersFirst() {
    SimulatedNode nodeD = replaceTailWithoutCopy();
    nodeC.startProcess();
    dropMessagesTo(nodeC, PeerMessage.FetchReply.class);
    dropMessagesTo(nodeD, PeerMessage.RangeReport.class);
    runFor(12_000);
    network.healNetwork();
    var offsets = new ArrayList<Long>();
    network.dropMessages(
        (from, _, message) -> {
          if (from.equals(nodeD.getName()) && message instanceof PeerMessage.Fetch fetch) {
            offsets.add(fetch.fromOffset());
          }
          return false;
        });
    waitUntil("D has copied the log", () -> getReplica(nodeD).getMissingRanges().isEmpty());

    assertThat(offsets).startsWith(3L);
    // The first three entries can be several batches.
    assertThat(offsets.stream().dropWhile(offset -> offset >= 3).toList())
        .startsWith(0L)
        .allMatch(offset -> offset < 3);
  }

  /** Delivers the report of an active member whose entries all have an unknown epoch. */
  private void reportOtherHistory(SimulatedNode sender, SimulatedNode receiver, long queryId) {
    var position = new LogPosition(1_000, 90);
    var report =
        new PeerMessage.RangeReport(
            LOG_ID,
            getChain().epoch(),
            queryId,
            0,
            50,
            position,
            position,
            position.epoch(),
            List.of(),
            List.of(),
            false,
            position.offset(),
            TrimBoundary.UNKNOWN,
            List.of(),
            0);
    NodeProcess process = receiver.getProcess();
    loop.schedule(
        0,
        () ->
            process.submitTask(
                () ->
                    process
                        .getCore()
                        .handlePeerMessage(sender.getProcess().getIdentity(), report)));
  }

  /** Returns an accepted loss whose first three entries the tail has then copied from C. */
  private OffsetRange regainLostRangeOnTail() {
    SimulatedNode nodeD = replaceTailWithoutCopy();
    OffsetRange lost = getReplica(nodeD).getMissingRanges().getFirst();
    loseCompleteMembers();
    waitForLostRange(lost);
    acceptLoss(lost.countEntries(), false);
    assertRecovery();
    nodeC.startProcess();
    runFor(1_000);
    SimulatedNode tail = getMembers().getLast();
    network.dropMessages(
        (from, _, message) ->
            !from.equals(nodeC.getName()) && message instanceof PeerMessage.RangeReport);
    tail.wipeDisk();
    tail.startProcess();
    runFor(5_000);
    assertRecovery();
    assertThat(getReplica(getMembers().getLast()).getGapRanges())
        .containsExactly(new OffsetRange(3, lost.toOffset()));
    return lost;
  }

  /** Loses the three entries of A, while B is unreachable. */
  private void giveUpFirstEntries() {
    var lost = new OffsetRange(0, 3);
    nodeA.getProcess().submitTask(() -> getReplica(nodeA).discardRange(lost));
    log.recordDestruction(List.of(lost));
    runFor(15_000);
    assertThat(acceptLoss(lost.countEntries(), false)).isInstanceOf(AdminResponse.Result.class);
    cluster.addNode();
    waitUntil("the chain is whole", operator::areChainsWhole);
    assertMembersRefuse(lost);
  }

  private Response readFirstEntry(SimulatedNode node) {
    return waitForResponse(
        client.sendRequest(node, id -> new Request.Read(id, LOG_ID, 0, 1, 1000)));
  }

  /** Repeats the read for up to 4 s of {@code NOT_SERVING}, while read leases expire. */
  private Response readLostEntry(SimulatedNode member, long offset) {
    Response response = readEntries(member, offset);
    for (int count = 0;
        count < 320
            && response instanceof Response.Refused refused
            && refused.code() == ErrorCode.NOT_SERVING;
        count++) {
      runFor(10);
      response = readEntries(member, offset);
    }
    return response;
  }

  private void assertMembersRefuse(OffsetRange lost) {
    String message = LostRangeMessage.formatMessage(lost.fromOffset(), lost.toOffset());
    for (SimulatedNode member : getMembers()) {
      assertThat(readLostEntry(member, lost.fromOffset()).toString())
          .contains("OFFSET_LOST", message);
      assertThat(
              waitForResponse(
                      client.sendRequest(
                          member,
                          id -> new Request.FindRequest(id, LOG_ID, CLIENT_ID, lost.fromOffset())))
                  .toString())
          .contains("REQUEST_EXPIRED");
    }
  }

  private void orderDeletionOnTail() {
    startChain(3);
    cluster.addNode();
    operator.sendRequest(new AdminRequest.DrainNode(nodeC.getName(), false));
    waitUntil("C is ordered to delete", () -> !getChain().repairs().deletions().isEmpty());
  }

  /** Stops C with three entries, and returns its replacement, which has copied nothing. */
  private SimulatedNode replaceTailWithoutCopy() {
    startChain(3);
    runFor(3_000);
    nodeC.crashProcess();
    appendPastCache();
    SimulatedNode nodeD = cluster.addNode();
    dropMessagesTo(nodeD, PeerMessage.FetchReply.class);
    waitUntil("D is a member", () -> isListedAs(nodeD, ChainMember.State.SYNCING));
    appendEntries(5);
    runFor(1_000);
    return nodeD;
  }

  private void loseCompleteMembers() {
    for (SimulatedNode node : List.of(nodeA, nodeB)) {
      node.wipeDisk();
      node.startProcess();
    }
    runFor(100);
    network.healNetwork();
  }

  private void waitForLostRange(OffsetRange range) {
    log.recordDestruction(List.of(range));
    String reason = "intact copy of offsets " + OffsetRanges.formatRanges(List.of(range));
    waitUntil(
        "status names the range",
        () -> operator.getLogs().getFirst().waitReason().endsWith(reason));
    runFor(3_000);
  }

  private AdminResponse acceptLoss(long maxLostEntries, boolean preview) {
    var responses = new ArrayList<AdminResponse>();
    operator.sendRequest(
        new AdminRequest.AcceptDataLoss(Operator.TOPIC, 0, Long.MAX_VALUE, maxLostEntries, preview),
        responses::add);
    waitUntil("the controller has answered", () -> !responses.isEmpty());
    return responses.getFirst();
  }

  private Response readEntries(SimulatedNode node, long fromOffset) {
    return waitForResponse(
        client.sendRequest(node, id -> new Request.Read(id, LOG_ID, fromOffset, 1000, 1 << 20)));
  }
}
