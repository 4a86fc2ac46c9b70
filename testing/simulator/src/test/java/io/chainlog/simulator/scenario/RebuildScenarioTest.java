package io.chainlog.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.chainlog.client.LogName;
import io.chainlog.client.LogRange;
import io.chainlog.client.checkpoint.CheckpointStatus;
import io.chainlog.client.core.ClientCore;
import io.chainlog.cluster.ChainMember;
import io.chainlog.cluster.EpochHistory;
import io.chainlog.cluster.OffsetRange;
import io.chainlog.cluster.OffsetRanges;
import io.chainlog.cluster.PeerMessage;
import io.chainlog.cluster.admin.AdminRequest;
import io.chainlog.cluster.admin.AdminResponse;
import io.chainlog.protocol.Response;
import io.chainlog.simulator.cluster.NodeProcess;
import io.chainlog.simulator.cluster.Operator;
import io.chainlog.simulator.cluster.SimulatedNode;
import io.chainlog.simulator.invariant.RequestKey;
import io.chainlog.simulator.runtime.Network;
import io.chainlog.simulator.workload.ClientMachine;
import io.chainlog.simulator.workload.Payloads;
import io.chainlog.storage.format.StoreFile;
import io.chainlog.testkit.ExpectedFailure;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.RepeatedTest;

/** Replicas from {@code node rebuild}, whose first markers were in deleted files. */
class RebuildScenarioTest extends Scenario {
  private static final byte[] LOST_ENTRY =
      Payloads.encodeEntry(new RequestKey("retrying-client", 0), 0);
  private static final AdminRequest RANGE_ACCEPTANCE =
      new AdminRequest.AcceptDataLoss(Operator.TOPIC, 0, Long.MAX_VALUE, Long.MAX_VALUE, false);

  @RepeatedTest(SEED_COUNT)
  void admitsRebuiltReplicaOfTrimmedLogWithTermsOfHead() throws IOException {
    startChain(3);
    createTrimmedHistory();
    for (int count = loop.getRandom().nextInt(5); count > 0; count--) {
      restartNode(loop.drawElement(getMembers()));
      appendEntries(loop.getRandom().nextInt(3) * 40);
      assertRecovery();
    }
    SimulatedNode rebuilt = loop.drawElement(getMembers());
    sendAppend(getMembers().getFirst(), createRequestId());
    runFor(loop.getRandom().nextInt(4));

    rebuildStore(rebuilt);
    appendEntries(loop.getRandom().nextInt(3) * 40);
    waitUntil("the rebuilt replica serves", () -> isListedAs(rebuilt, ChainMember.State.SERVING));
    appendEntries(1);
    List<EpochHistory.Marker> expected = listTermStarts(getMembers().getFirst());
    rebuilt.losePower();
    rebuilt.startProcess();

    assertThat(listTermStarts(rebuilt)).isEqualTo(expected);
    assertRecovery();
  }

  @RepeatedTest(SEED_COUNT)
  void refusesRebuiltReplicaWithAnotherBatchInSameEpoch() throws IOException {
    startChain(3);
    createTrimmedHistory();
    SimulatedNode rebuilt = getMembers().getLast();
    operator.expectDivergence();
    changeChecksumsInQueries(rebuilt);

    rebuildStore(rebuilt);

    waitUntil("the replica has diverged", () -> operator.listDivergedNodes().contains(rebuilt));
    assertThat(getMembers()).doesNotContain(rebuilt);
  }

  @RepeatedTest(SEED_COUNT)
  void admitsIntactHolderBehindRebuiltHead() throws IOException {
    startChain(2);
    createTrimmedHistory();
    resumeFromRebuiltReplica();

    nodeA.startProcess();
    runFor(3000);
    operator.sendRequest(new AdminRequest.SetChainLength(Operator.TOPIC, 3, 2, false));
    cluster.setChainLength(3, 2);
    waitUntil("the holder serves", () -> isListedAs(nodeA, ChainMember.State.SERVING));
    nodeA.losePower();
    nodeA.startProcess();
    runFor(90_000);

    assertThat(operator.listDivergedNodes()).as("diverged nodes").isEmpty();
    assertRecovery();
  }

  @RepeatedTest(SEED_COUNT)
  void admitsIntactHolderWhoseLastBatchIsTrimmedBehindRebuiltHead() throws IOException {
    startChain(2);
    createTrimmedHistory();
    resumeFromRebuiltReplica();
    appendEntries(5);
    runFor(2000);
    operator.sendRequest(
        new AdminRequest.TrimLog(Operator.TOPIC, 0, log.getCommitOffset() - 1, false));
    runFor(5000);

    nodeA.startProcess();
    runFor(3000);
    operator.sendRequest(new AdminRequest.SetChainLength(Operator.TOPIC, 3, 2, false));
    cluster.setChainLength(3, 2);
    runFor(20_000);

    assertThat(operator.listDivergedNodes()).as("diverged nodes").isEmpty();
    assertRecovery();
  }

  @RepeatedTest(1)
  @ExpectedFailure(bug = "trimmed-holder-behind-rebuilt-head", message = "diverged nodes")
  void admitsIntactHolderOfEpochThatRebuiltHeadHasTrimmed() throws IOException {
    startChain(3);
    runFor(2000);
    nodeC.crashProcess();
    operator.sendRequest(new AdminRequest.SetChainLength(Operator.TOPIC, 2, 2, false));
    cluster.setChainLength(2, 2);
    waitForMembers(nodeA, nodeB);
    restartNode(nodeA);
    waitForMembers(nodeB, nodeA);
    appendAndTrimEntries();
    operator.sendRequest(new AdminRequest.DeclareNodeLost(nodeC.getName(), false));
    resumeFromRebuiltReplica();

    nodeC.startProcess();
    runFor(3000);
    operator.sendRequest(new AdminRequest.SetChainLength(Operator.TOPIC, 3, 2, false));
    cluster.setChainLength(3, 2);
    runFor(20_000);

    assertThat(operator.listDivergedNodes()).as("diverged nodes").isEmpty();
  }

  @RepeatedTest(SEED_COUNT)
  void refusesHolderWithAnotherBatchBehindRebuiltHead() throws IOException {
    startChain(2);
    createTrimmedHistory();
    resumeFromRebuiltReplica();
    changeChecksumsInQueries(nodeA);

    nodeA.startProcess();
    runFor(3000);
    operator.sendRequest(new AdminRequest.SetChainLength(Operator.TOPIC, 3, 2, false));

    waitUntil("the holder has diverged", () -> operator.listDivergedNodes().contains(nodeA));
    assertThat(getMembers()).doesNotContain(nodeA);
  }

  @RepeatedTest(SEED_COUNT)
  void copiesEntriesOfUnprovenEpochsFromHolderWithLaterBatch() throws IOException {
    startChain(3);
    createTerms();
    long firstKeptOffset = log.getCommitOffset();
    appendPastCache();
    runFor(2000);
    List<SimulatedNode> members = getMembers();
    members.getLast().crashProcess();
    appendEntries(5);

    resumeWithoutOldFiles(members, firstKeptOffset);

    assertRecovery();
    assertThat(log.getLostRanges()).isEmpty();
    assertThat(operator.listDivergedNodes()).isEmpty();
  }

  @RepeatedTest(SEED_COUNT)
  void copiesCommittedEntriesFromHolderThatSharesNoProvenEpoch() throws IOException {
    startChain(3);
    createTerms();
    runFor(2000);
    long holderEndOffset = log.getCommitOffset();
    List<SimulatedNode> members = getMembers();
    members.getLast().crashProcess();
    appendPastCache();
    restartNode(members.getFirst());
    appendPastCache();
    long firstKeptOffset = log.getCommitOffset();
    appendPastCache();
    log.recordDestruction(List.of(new OffsetRange(holderEndOffset, log.getCommitOffset())));

    resumeWithoutOldFiles(members, firstKeptOffset);

    assertRecovery();
    assertThat(log.getLostRanges().getFirst().fromOffset()).isEqualTo(holderEndOffset);
    assertThat(operator.listDivergedNodes()).isEmpty();
  }

  @RepeatedTest(SEED_COUNT)
  void repeatsTheCorrectionAfterTheRebuiltReferenceLosesPower() throws IOException {
    startChain(3);
    createTerms();
    long firstKeptOffset = log.getCommitOffset();
    appendPastCache();
    runFor(2000);
    List<SimulatedNode> members = getMembers();
    members.getLast().crashProcess();
    appendEntries(5);
    SimulatedNode rebuilt = members.get(1);
    resumeWithoutOldFiles(members, firstKeptOffset);
    long missingCount = OffsetRanges.countEntries(getReplica(rebuilt).getMissingRanges());
    waitUntil(
        "the copy has begun",
        () ->
            missingCount == 0
                || OffsetRanges.countEntries(getReplica(rebuilt).getMissingRanges())
                    < missingCount);

    rebuilt.losePower();
    rebuilt.startProcess();
    runFor(10_000);
    // Until an epoch is active, the rebuilt replica's end counts as damaged.
    operator.acceptLostEnd(0, log.getCommitOffset(), 0);

    assertRecovery();
    assertThat(log.getLostRanges()).isEmpty();
    assertThat(operator.listDivergedNodes()).isEmpty();
  }

  @RepeatedTest(SEED_COUNT)
  void countsNoTrimmedGapInTheLagOfACheckpoint() throws IOException {
    startChain(2);
    createTrimmedHistory();
    long checkpointOffset = log.getCommitOffset();
    resumeFromRebuiltReplica();
    appendEntries(5);
    runFor(2000);
    ClientCore reader =
        new ClientMachine(cluster, "reader", Duration.ofMinutes(2)).createClient("reader");
    assertThat(queryLag(reader, checkpointOffset)).isEqualTo(6);

    operator.sendRequest(
        new AdminRequest.TrimLog(Operator.TOPIC, 0, log.getCommitOffset() - 1, false));
    runFor(5000);

    assertThat(queryLag(reader, checkpointOffset)).as("lag after the trim").isEqualTo(6);
  }

  @RepeatedTest(SEED_COUNT)
  void keepsRequestIdsOfUnreachableHolderBehindRebuiltReference() throws IOException {
    reachHolderOfRequestIds();

    operator.sendRequest(RANGE_ACCEPTANCE);
    waitUntil("a range is given up", () -> !log.getLostRanges().isEmpty());
    runFor(10_000);

    assertRetryIsExpired();
  }

  @RepeatedTest(SEED_COUNT)
  void waitsForRequestIdsOfHolderWhoseLinkFailsAtTheAcceptance() throws IOException {
    SimulatedNode holder = reachHolderOfRequestIds();

    dropPeerMessagesFrom(holder);
    operator.sendRequest(RANGE_ACCEPTANCE);
    waitUntil("a range is given up", () -> !log.getLostRanges().isEmpty());
    runFor(20_000);
    String resolution = operator.getLogs().getFirst().resolution();
    network.healNetwork();
    runFor(10_000);

    assertRetryIsExpired();
    assertThat(resolution).contains(holder.getName());
  }

  @RepeatedTest(SEED_COUNT)
  void givesUpRequestIdsOfHolderThatStopsAfterTheAcceptance() throws IOException {
    SimulatedNode holder = reachHolderOfRequestIds();

    dropPeerMessagesFrom(holder);
    operator.sendRequest(RANGE_ACCEPTANCE);
    waitUntil("a range is given up", () -> !log.getLostRanges().isEmpty());
    holder.crashProcess();

    appendEntries(1);
  }

  private Network.Rule dropPeerMessagesFrom(SimulatedNode node) {
    return network.dropMessages(
        (from, _, message) -> from.equals(node.getName()) && message instanceof PeerMessage);
  }

  private void assertRetryIsExpired() {
    assertThat(waitForResponse(sendEntry(getMembers().getFirst(), LOST_ENTRY)).toString())
        .contains("REQUEST_EXPIRED");
  }

  /**
   * Returns the only holder of the request ids of a range without a copy. The rebuilt reference has
   * just reached it, after a refused acceptance.
   */
  private SimulatedNode reachHolderOfRequestIds() throws IOException {
    startChain(3);
    runFor(3000);
    nodeC.wipeDisk();
    appendEntries(1);
    assertThat(waitForResponse(sendEntry(nodeA, LOST_ENTRY)))
        .isInstanceOf(Response.Acknowledged.class);
    appendEntries(200);
    long firstKeptOffset = log.getCommitOffset();
    appendPastCache();
    // The holder imports the request ids, but copies no old entry.
    SimulatedNode holder = cluster.addNode();
    dropMessagesTo(holder, PeerMessage.FetchReply.class);
    waitUntil("the holder is a member", () -> isListedAs(holder, ChainMember.State.SYNCING));
    appendEntries(5);
    runFor(3000);
    assertThat(getReplica(holder).hasHighestRequestIds()).isTrue();
    holder.crashProcess();
    appendEntries(5);
    log.recordDestruction(List.of(new OffsetRange(0, firstKeptOffset)));

    Network.Rule holderBlocker = dropPeerMessagesFrom(holder);
    Network.Rule copyBlocker = dropMessagesTo(nodeC, PeerMessage.class);
    nodeC.startProcess();
    runFor(2000);
    nodeA.wipeDisk();
    for (String name : nodeB.getDirectory().listFiles()) {
      StoreFile file = StoreFile.parseName(name);
      if (file != null && file.isClientRun()) {
        nodeB.getDirectory().deleteFile(name);
      }
    }
    StoreRebuilds.rebuildStore(nodeB, firstKeptOffset, loop.getRandom());
    log.recordRebuiltHead();
    List.of(nodeA, holder).forEach(SimulatedNode::startProcess);
    runFor(10_000);
    operator.acceptLostEnd(0, log.getCommitOffset(), Long.MAX_VALUE);
    network.removeRule(copyBlocker);
    runFor(10_000);
    var answers = new ArrayList<AdminResponse>();
    operator.sendRequest(RANGE_ACCEPTANCE, answers::add);
    runFor(10_000);
    assertThat(answers.toString()).contains("node %s has request ids".formatted(holder.getName()));
    assertThat(log.getLostRanges()).isEmpty();

    network.removeRule(holderBlocker);
    runFor(3000);
    return holder;
  }

  private long queryLag(ClientCore reader, long checkpointOffset) {
    CompletableFuture<LogRange> range = reader.getOffsetRange(new LogName(Operator.TOPIC, 0));
    waitUntil("the range has arrived", range::isDone);
    return new CheckpointStatus(OptionalLong.of(checkpointOffset), range.join()).getLag();
  }

  private void createTerms() {
    for (int count = 0; count < 3; count++) {
      appendEntries(20);
      restartNode(loop.drawElement(getMembers()));
      assertRecovery();
    }
  }

  /** The last of {@code members} is the stopped holder. */
  private void resumeWithoutOldFiles(List<SimulatedNode> members, long firstKeptOffset)
      throws IOException {
    runFor(2000);
    members.getFirst().wipeDisk();
    StoreRebuilds.rebuildStore(members.get(1), firstKeptOffset, loop.getRandom());
    log.recordRebuiltHead();
    members.forEach(SimulatedNode::startProcess);
    runFor(10_000);
    operator.acceptLostEnd(0, log.getCommitOffset(), Long.MAX_VALUE);
  }

  private void resumeFromRebuiltReplica() throws IOException {
    operator.expectDivergence();
    nodeA.crashProcess();
    rebuildStore(nodeB);
    log.recordRebuiltHead();
    cluster.addNode();
    runFor(5000);
    operator.sendRequest(new AdminRequest.DeclareNodeLost(nodeA.getName(), false));
    runFor(5000);
    operator.acceptLostEnd(0, log.getCommitOffset(), 0);
    appendEntries(1);
  }

  private void changeChecksumsInQueries(SimulatedNode sender) {
    network.dropMessages(
        (_, to, message) -> {
          if (message instanceof PeerMessage.HistoryQuery query) {
            deliverWithOtherChecksum(sender, cluster.getNode(to).getProcess(), query);
          }
          return message instanceof PeerMessage.HistoryQuery;
        });
  }

  private static void deliverWithOtherChecksum(
      SimulatedNode sender, NodeProcess receiver, PeerMessage.HistoryQuery query) {
    var changed =
        new PeerMessage.HistoryQuery(
            query.logId(),
            query.epoch(),
            query.afterEpoch(),
            query.batchOffset(),
            query.batchChecksum() + 1);
    receiver.submitTask(
        () -> receiver.getCore().handlePeerMessage(sender.getProcess().getIdentity(), changed));
  }

  private void createTrimmedHistory() {
    restartNode(nodeA);
    assertRecovery();
    appendAndTrimEntries();
  }

  private void appendAndTrimEntries() {
    appendPastCache();
    appendPastCache();
    runFor(2000);
    operator.sendRequest(new AdminRequest.TrimLog(Operator.TOPIC, 0, 190, false));
    waitUntil("the head has trimmed", () -> getReplica(nodeB).getStartOffset() == 190);
    runFor(30_000);
  }

  private void rebuildStore(SimulatedNode node) throws IOException {
    StoreRebuilds.rebuildStore(node, 0, loop.getRandom());
  }

  private List<EpochHistory.Marker> listTermStarts(SimulatedNode node) {
    return getReplica(node).getEpochHistory().listMarkersAfter(0).stream()
        .filter(marker -> !marker.continuesTerm())
        .toList();
  }
}
