package io.chainlog.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.chainlog.cluster.ChainConfiguration;
import io.chainlog.cluster.OffsetRange;
import io.chainlog.cluster.OffsetReservation;
import io.chainlog.cluster.PeerMessage;
import io.chainlog.cluster.admin.AdminRequest;
import io.chainlog.protocol.DeletedOffsetMessage;
import io.chainlog.protocol.ErrorCode;
import io.chainlog.protocol.LogGap;
import io.chainlog.protocol.LostEndMessage;
import io.chainlog.protocol.RecordBatch;
import io.chainlog.protocol.Request;
import io.chainlog.protocol.Response;
import io.chainlog.simulator.cluster.ClusterShape;
import io.chainlog.simulator.cluster.Operator;
import io.chainlog.simulator.cluster.SimulatedCluster;
import io.chainlog.simulator.cluster.SimulatedNode;
import io.chainlog.simulator.fault.RecordDamage;
import io.chainlog.simulator.invariant.RequestKey;
import io.chainlog.simulator.runtime.Network;
import io.chainlog.simulator.workload.Payloads;
import io.chainlog.storage.LogStore;
import io.chainlog.storage.memory.MemoryDirectory;
import io.chainlog.testkit.ExpectedFailure;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.RepeatedTest;

/** No offset is assigned twice after a loss, an adoption or the deletion of a topic. */
class OffsetReuseScenarioTest extends Scenario {
  private static final long STEP = OffsetReservation.DEFAULT_STEP;

  @RepeatedTest(SEED_COUNT)
  void resumesAfterAGapWhenTheOnlyDiskIsOld() {
    leaveOldDiskOfHead();

    acceptLostEnd();

    assertThat(appendEntry(createRequestId())).isEqualTo(STEP);
    assertRecovery();
    cluster.getNodes().forEach(SimulatedNode::losePower);
    assertRecovery();
    runFor(4_000);
    for (SimulatedNode member : getMembers()) {
      var range = (Response.OffsetRange) waitForResponse(queryOffsetRange(member));
      assertThat(range.gaps()).containsExactly(new LogGap(3, STEP, LogGap.Kind.END));
      assertThat(readOffset(member, LOG_ID, 3).toString())
          .contains("OFFSET_LOST", LostEndMessage.formatMessage(3, STEP));
    }
  }

  @RepeatedTest(SEED_COUNT)
  void resumesWithoutAGapOnceTheOperatorTrustsTheOnlyDisk() {
    startChain(2);
    nodeA.losePower();
    nodeB.wipeDisk();
    cluster.getNodes().forEach(SimulatedNode::startProcess);
    runFor(3_000);
    operator.sendRequest(new AdminRequest.DeclareNodeLost(nodeB.getName(), false));
    assertAppendsWait();
    assertThat(operator.getLogs().getFirst().resolution())
        .contains("log accept-data-loss", "log resume");

    operator.sendRequest(new AdminRequest.ResumeLog(Operator.TOPIC, 0, false));

    assertThat(appendEntry(createRequestId())).isEqualTo(3);
  }

  @RepeatedTest(SEED_COUNT)
  void leavesAGapIfOnlyTheLostDiskKnewALowerMinimumChainLength() {
    startChain(3);
    runFor(2_000);
    List.of(nodeB, nodeC).forEach(SimulatedNode::losePower);

    loseSoleMemberAndControllers();

    assertThat(appendEntry(createRequestId())).isGreaterThan(STEP);
  }

  /** The two nodes equal those of a cluster that has lost only the head and the controllers. */
  @RepeatedTest(1)
  @ExpectedFailure(bug = "minimum-lowered-in-partition", message = "the resume offset")
  void leavesAGapIfRunningNodesHaveMissedALowerMinimumChainLength() {
    startChain(3);
    runFor(2_000);
    List.of(nodeB, nodeC).forEach(this::isolateFromServers);

    loseSoleMemberAndControllers();

    assertThat(getReplica(nodeB).getEndOffset()).as("the resume offset").isGreaterThan(STEP);
  }

  private void loseSoleMemberAndControllers() {
    operator.sendRequest(new AdminRequest.SetChainLength(Operator.TOPIC, 3, 1, false));
    cluster.setChainLength(3, 1);
    waitForMembers(nodeA);
    appendEntries(5);
    nodeA.wipeDisk();
    log.recordLostEnd(3);
    operator.setAdoptsNodeState(true);
    cluster.getConsensus().restoreLog(0);
    network.healNetwork();
    cluster.getNodes().forEach(SimulatedNode::startProcess);
    cluster.getNodes().forEach(client::closeConnection);
    runFor(30_000);
  }

  @RepeatedTest(SEED_COUNT)
  void answersNoReadBeforeTheGapHasCommitted() {
    leaveOldDiskOfHead();
    Network.Rule rule = dropGaps();
    acceptLostEnd();
    var queries = new ArrayList<List<Response>>();
    for (int round = 0; round < 40; round++) {
      cluster.getNodes().forEach(node -> queries.add(queryOffsetRange(node)));
      runFor(100);
    }

    assertThat(queries.stream().flatMap(List::stream))
        .isNotEmpty()
        .allMatch(Response.Refused.class::isInstance);

    network.removeRule(rule);
    assertThat(appendEntry(createRequestId())).isEqualTo(STEP);
  }

  @RepeatedTest(SEED_COUNT)
  void keepsAnAcceptedGapThatNoDiskHasWhenTheControllersAreLost() {
    leaveOldDiskOfHead();
    network.dropMessages((_, _, message) -> message instanceof PeerMessage.Follow);
    acceptLostEnd();
    runFor(2_000);
    assertThat(getReplica(nodeA).getEndOffset()).isEqualTo(3);

    operator.setAdoptsNodeState(true);
    cluster.getConsensus().restoreLog(0);
    network.healNetwork();

    assertThat(appendEntry(createRequestId())).isEqualTo(STEP);
    assertRecovery();
  }

  @RepeatedTest(SEED_COUNT)
  void leavesAGapInAnAdoptionThatGivesUpAWholeChain() {
    startChain(3);
    runFor(2_000);
    nodeC.crashProcess();
    waitForMembers(nodeA, nodeB);
    appendEntries(5);
    nodeA.wipeDisk();
    nodeB.wipeDisk();
    log.recordLostEnd(3);

    operator.setAdoptsNodeState(true);
    cluster.getConsensus().restoreLog(0);
    cluster.getNodes().forEach(SimulatedNode::startProcess);

    assertThat(appendEntry(createRequestId()))
        .isEqualTo(STEP + OffsetReservation.UNKNOWN_OFFSET_COUNT);
    assertRecovery();
  }

  private List<MemoryDirectory> createBackup() {
    runFor(2_000);
    return cluster.getNodes().stream().map(node -> node.getDirectory().copySyncedState()).toList();
  }

  private void restoreBackup(List<MemoryDirectory> backup) {
    List<SimulatedNode> nodes = cluster.getNodes();
    nodes.forEach(SimulatedNode::losePower);
    for (int index = 0; index < nodes.size(); index++) {
      nodes.get(index).rollBackDisk(backup.get(index).copySyncedState());
    }
    log.recordLostEnd(3);

    operator.expectBackup();
    cluster.getConsensus().restoreLog(0);
    nodes.forEach(SimulatedNode::startProcess);
  }

  @RepeatedTest(SEED_COUNT)
  void continuesAboveTheGapOfALossSinceAnEarlierRestore() {
    startChain(2);
    List<MemoryDirectory> backup = createBackup();
    operator.setAdoptsNodeState(true);
    restoreBackup(backup);
    long firstOffset = appendEntry(createRequestId());
    runFor(2_000);
    nodeA.losePower();
    nodeB.wipeDisk();
    cluster.getNodes().forEach(SimulatedNode::startProcess);
    runFor(3_000);
    operator.sendRequest(new AdminRequest.DeclareNodeLost(nodeB.getName(), false));
    runFor(3_000);
    acceptLostEnd();
    long lostOffset = appendEntry(createRequestId());
    assertThat(lostOffset).isGreaterThan(firstOffset + 1);
    runFor(5_000);

    restoreBackup(backup);

    assertThat(appendEntry(createRequestId())).isGreaterThan(lostOffset);
  }

  @RepeatedTest(SEED_COUNT)
  void leavesAGapInEachAdoptionOfABackup() {
    startChain(3);
    List<MemoryDirectory> backup = createBackup();
    operator.setAdoptsNodeState(true);
    for (int restoreIndex = 0; restoreIndex < 2; restoreIndex++) {
      appendEntries(4);
      long lostOffset = appendEntry(createRequestId());
      runFor(30_000);

      restoreBackup(backup);

      assertThat(appendEntry(createRequestId()))
          .isGreaterThan(Math.max(lostOffset, OffsetReservation.UNKNOWN_OFFSET_COUNT));
    }
    assertRecovery();

    // A copy must not divide the trillions of offsets of the gap into stripes.
    appendPastCache();
    SimulatedNode tail = getMembers().getLast();
    var fetchCount = new AtomicInteger();
    network.dropMessages(
        (_, _, message) ->
            message instanceof PeerMessage.Fetch && fetchCount.incrementAndGet() < 0);
    tail.wipeDisk();
    tail.startProcess();
    runFor(2_000);
    waitUntil("the tail has copied the gap", operator::areChainsWhole);
    assertThat(fetchCount.get()).isBetween(1, 1_000);
  }

  @RepeatedTest(SEED_COUNT)
  void leavesNoGapInAnAdoptionThatGivesUpOneOfThreeDisks() {
    startChain(3);
    runFor(2_000);

    adoptWithoutDiskOfHead();

    assertThat(appendEntry(createRequestId())).isEqualTo(3);
  }

  /** The disks equal those in {@link #leavesAGapIfOnlyTheLostDiskKnewALowerMinimumChainLength}. */
  @RepeatedTest(SEED_COUNT)
  void keepsAllEntriesInAnAdoptionThatGivesUpOneOfThreeDisksAfterAPowerLoss() {
    startChain(3);
    runFor(2_000);
    appendEntries(1);
    cluster.getNodes().forEach(SimulatedNode::losePower);

    adoptWithoutDiskOfHead();

    assertRecovery();
    assertThat(getChain().repairs().acceptedLosses().getFirst().fromOffset()).isEqualTo(4);
  }

  private void adoptWithoutDiskOfHead() {
    nodeA.wipeDisk();
    operator.setAdoptsNodeState(true);
    cluster.getConsensus().restoreLog(0);
    cluster.getNodes().forEach(SimulatedNode::startProcess);
  }

  @RepeatedTest(SEED_COUNT)
  void copiesAGapWithoutCountingItsOffsetsAsEntries() {
    leaveOldDiskOfHead();
    acceptLostEnd();
    appendPastCache();
    assertRecovery();
    SimulatedNode tail = getMembers().getLast();
    Network.Rule rule = dropMessagesTo(tail, PeerMessage.FetchReply.class);
    tail.wipeDisk();
    tail.startProcess();
    waitUntil(
        "the tail lacks the gap",
        () -> getReplica(tail) != null && !getReplica(tail).getMissingRanges().isEmpty());

    assertThat(tail.getProcess().getCore().createReports().getFirst().copy().remainingBytes())
        .isLessThan(1 << 20);

    network.removeRule(rule);
    assertRecovery();
    assertThat(getReplica(tail).getGapRanges()).containsExactly(new OffsetRange(3, STEP));
  }

  @RepeatedTest(SEED_COUNT)
  void startsARecreatedTopicAboveTheOffsetsOfTheDeletedOne() {
    startChain(3);
    operator.sendRequest(new AdminRequest.DeleteTopic(Operator.TOPIC, false));
    waitUntil(
        "the topic exists again", () -> operator.areChainsWhole() && getChain().logId() != LOG_ID);
    int logId = getChain().logId();
    SimulatedNode head = getMembers().getFirst();
    byte[] entry = Payloads.encodeEntry(new RequestKey(CLIENT_ID, 0), 0);

    Response response =
        waitForResponse(
            client.sendRequest(
                head, id -> new Request.Append(id, logId, Request.NO_REQUEST_ID, entry)));

    assertThat(((Response.Acknowledged) response).offset()).isEqualTo(STEP);
    var refusal = (Response.Refused) readOffset(head, logId, 1);
    assertThat(refusal.code()).isEqualTo(ErrorCode.OFFSET_TRIMMED);
    assertThat(DeletedOffsetMessage.findFirstOffset(refusal.message())).isEqualTo(STEP);
    assertThat(operator.getLogs().getFirst().startOffset()).isEqualTo(STEP);
  }

  @RepeatedTest(SEED_COUNT)
  void storesOneBatchBelowATopicThatIsCreatedAfterARestore() {
    startChain(3);
    List<MemoryDirectory> backup = createBackup();
    operator.setAdoptsNodeState(true);
    restoreBackup(backup);
    assertRecovery();

    operator.sendRequest(new AdminRequest.DeleteTopic(Operator.TOPIC, false));
    waitUntil(
        "the topic exists again", () -> operator.areChainsWhole() && getChain().logId() != LOG_ID);

    for (SimulatedNode member : getMembers()) {
      LogStore replica = member.getProcess().findReplica(getChain().logId());
      assertThat(replica.getEndOffset()).isGreaterThan(1000L * Integer.MAX_VALUE);
      assertThat(replica.getStoredBytes()).isEqualTo(RecordBatch.HEADER_BYTES);
    }
  }

  @RepeatedTest(SEED_COUNT)
  void rewritesTheGapBelowARecreatedTopicThatIsDamagedOnEveryDisk() {
    startChain(3);
    operator.sendRequest(new AdminRequest.DeleteTopic(Operator.TOPIC, false));
    waitUntil(
        "the topic exists again", () -> operator.areChainsWhole() && getChain().logId() != LOG_ID);

    assertRepairOfGap(getChain().logId(), new OffsetRange(0, STEP));
  }

  @RepeatedTest(SEED_COUNT)
  void rewritesTheGapOfALostEndThatIsDamagedOnEveryDisk() {
    leaveOldDiskOfHead();
    acceptLostEnd();
    assertRecovery();

    assertRepairOfGap(LOG_ID, new OffsetRange(3, STEP));
  }

  /** No operator acts. The scrubber finds the damage of a batch that no client reads. */
  private void assertRepairOfGap(int logId, OffsetRange gap) {
    runFor(10_000);
    List<SimulatedNode> members = getMembers();
    for (SimulatedNode member : members) {
      RecordDamage.damageEntry(member.getDirectory(), logId, gap.fromOffset(), loop.getRandom());
    }
    members.forEach(Scenario::restartNode);

    runFor(30_000);

    waitUntil("the chain is whole", operator::areChainsWhole);
    for (SimulatedNode member : getMembers()) {
      assertThat(RecordDamage.listBatches(member.getDirectory()))
          .anyMatch(stored -> stored.record().batch().isGap());
      assertThat(member.getProcess().findReplica(logId).getGapRanges()).containsExactly(gap);
    }
  }

  @RepeatedTest(SEED_COUNT)
  void holdsAppendsAtTheEndOfTheReservationUntilItRises() {
    cluster = new SimulatedCluster(loop, ClusterShape.createSingleLogShape(3));
    cluster.setReservationStep(8);
    startCluster();
    cluster.getNodes().forEach(this::isolateFromControllers);
    appendEntries(5);

    List<Response> responses = sendAppend(nodeA, createRequestId());
    runFor(1_000);
    assertThat(responses).isEmpty();

    network.healNetwork();
    assertThat(((Response.Acknowledged) waitForResponse(responses)).offset()).isEqualTo(8);
  }

  /** Leaves three of four acknowledged entries, on a disk that the controllers take for current. */
  private void leaveOldDiskOfHead() {
    startChain(3);
    runFor(2_000);
    MemoryDirectory oldDisk = nodeA.getDirectory().copySyncedState();
    cluster.getNodes().forEach(this::isolateFromControllers);
    appendEntries(1);
    cluster.getNodes().forEach(SimulatedNode::losePower);
    nodeA.rollBackDisk(oldDisk);
    nodeB.wipeDisk();
    nodeC.wipeDisk();
    log.recordLostEnd(3);
    network.healNetwork();
    cluster.getNodes().forEach(SimulatedNode::startProcess);
    runFor(3_000);
    operator.sendRequest(new AdminRequest.DeclareNodeLost(nodeB.getName(), false));
    operator.sendRequest(new AdminRequest.DeclareNodeLost(nodeC.getName(), false));
    runFor(3_000);
    assertThat(operator.getLogs().getFirst().waitReason())
        .contains("only the restarted disk of " + nodeA.getName());
  }

  private void acceptLostEnd() {
    ChainConfiguration chain = getChain();
    operator.acceptLostEnd(0, 3, 0);
    waitUntil("the loss is accepted", () -> getChain().epoch() > chain.epoch());
  }

  private Network.Rule dropGaps() {
    return network.dropMessages(
        (_, _, message) ->
            message instanceof PeerMessage.Replicate replicate && replicate.batch().isGap());
  }

  private Response readOffset(SimulatedNode node, int logId, long offset) {
    return waitForResponse(
        client.sendRequest(node, id -> new Request.Read(id, logId, offset, 1, 1000)));
  }
}
