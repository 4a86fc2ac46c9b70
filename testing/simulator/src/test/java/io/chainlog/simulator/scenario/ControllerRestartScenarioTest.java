package io.chainlog.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.chainlog.cluster.ChainConfiguration;
import io.chainlog.cluster.admin.AdminRequest;
import io.chainlog.protocol.Request;
import io.chainlog.protocol.Response;
import io.chainlog.simulator.cluster.Operator;
import io.chainlog.simulator.cluster.SimulatedController;
import io.chainlog.simulator.cluster.SimulatedNode;
import io.chainlog.simulator.invariant.RequestKey;
import io.chainlog.simulator.workload.Payloads;
import io.chainlog.storage.LogStore;
import io.chainlog.storage.memory.MemoryDirectory;
import io.chainlog.testkit.ExpectedFailure;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.junit.jupiter.api.RepeatedTest;

/** Restarts and rollbacks of all controllers while a minority of the nodes is down. */
class ControllerRestartScenarioTest extends Scenario {
  /** The log's append rate has decayed to 0, so none of the new nodes becomes its standby. */
  private List<SimulatedNode> addNodes(int nodeCount) {
    runFor(15_000);
    List<SimulatedNode> nodes = Stream.generate(cluster::addNode).limit(nodeCount).toList();
    runFor(2000);
    return nodes;
  }

  private SimulatedNode addStandby() {
    SimulatedNode standby = addNodes(1).getFirst();
    while (getChain().learners().isEmpty()) {
      appendEntries(10);
      runFor(100);
    }
    runFor(1000);
    return standby;
  }

  private void cutPower(List<SimulatedNode> deadNodes) {
    List<SimulatedController> controllers = cluster.getConsensus().getControllers();
    controllers.forEach(controller -> controller.crashProcess(true));
    cluster.getNodes().forEach(SimulatedNode::losePower);
    controllers.forEach(SimulatedController::startProcess);
    startNodesExcept(deadNodes);
  }

  private void resumeAllLogs() {
    waitUntil("status names the command", operator::isResumptionAdvised);
    operator.sendRequest(new AdminRequest.ResumeAllLogs(false));
  }

  private void startNodesExcept(List<SimulatedNode> deadNodes) {
    cluster.getNodes().stream()
        .filter(node -> !deadNodes.contains(node))
        .forEach(SimulatedNode::startProcess);
  }

  @RepeatedTest(SEED_COUNT)
  void resumesOnRequestAfterPowerLossWithoutNodesOutsideChain() {
    startChain(3);
    List<SimulatedNode> spares = addNodes(2);

    cutPower(spares);
    resumeAllLogs();

    assertThat(appendEntry(createRequestId())).isEqualTo(3);
    assertRecovery();
  }

  @RepeatedTest(SEED_COUNT)
  void resumesLogOfDeadMemberOnRequestAndReadmitsThatMember() {
    startChain(3);
    addNodes(1);
    cutPower(List.of(nodeB));
    assertAppendsWait();
    assertThat(operator.getLogs().getFirst().resolution()).contains("chainlog log resume");

    operator.sendRequest(new AdminRequest.ResumeAllLogs(false));

    assertThat(appendEntry(createRequestId())).isEqualTo(3);
    assertRecovery();
  }

  @RepeatedTest(SEED_COUNT)
  void readmitsHeadWithUncommittedEntryAfterResumption() {
    startChain(3);
    runFor(20_000);
    dropRecordsFrom(nodeA);
    sendAppend(nodeA, createRequestId());
    waitUntilDurable(nodeA, 4);
    cutPower(List.of(nodeA));
    network.healNetwork();
    runFor(20_000);

    resumeAllLogs();

    assertThat(appendEntry(createRequestId())).isEqualTo(3);
    assertRecovery();
  }

  @RepeatedTest(SEED_COUNT)
  void keepsLastEntryOfHeadThatRejoinsAfterResumptionFromSnapshots() {
    resumeFromSnapshotsWithoutHead(/* snapshotAgeMs= */ 15_000);

    assertReturningHeadKeepsItsEntry();
  }

  /** The chain is whole again, so the former head gets a deletion order instead of a role. */
  @RepeatedTest(SEED_COUNT)
  void keepsLastEntryOfSurplusReplicaAfterResumptionFromSnapshots() {
    resumeFromSnapshotsWithoutHead(/* snapshotAgeMs= */ 15_000);
    cluster.addNode();
    waitUntil("the chain is whole", () -> getMembers().size() == 3 && operator.areChainsWhole());

    assertReturningHeadKeepsItsEntry();
  }

  /** Most nodes keep running, so the halt ends by itself, and only the log waits. */
  @RepeatedTest(SEED_COUNT)
  void keepsLastEntryOfHeadAfterResumptionOfOneLogFromSnapshots() {
    startChain(3);
    addNodes(4);
    rollBackAllButHead(/* snapshotAgeMs= */ 15_000);
    runFor(10_000);
    assertThat(operator.isResumptionAdvised()).as("the halt awaits the command").isFalse();
    operator.sendRequest(new AdminRequest.ResumeLog(Operator.TOPIC, 0, false));
    waitUntil("the chain is whole", operator::areChainsWhole);

    assertReturningHeadKeepsItsEntry();
  }

  /** All disks equal those in {@link #readmitsHeadWithUncommittedEntryAfterResumption}. */
  @RepeatedTest(1)
  @ExpectedFailure(bug = "entries-after-false-resume", message = "the former head's entries")
  void keepsLastEntryOfHeadAfterResumptionFromSnapshotsOfTheLastSeconds() {
    resumeFromSnapshotsWithoutHead(/* snapshotAgeMs= */ 0);

    assertReturningHeadKeepsItsEntry();
  }

  private void resumeFromSnapshotsWithoutHead(long snapshotAgeMs) {
    startChain(3);
    runFor(2000);
    rollBackAllButHead(snapshotAgeMs);
    resumeAllLogs();
    // No append follows, because it would reuse offset 3: the statement is false.
    waitForMembers(nodeB, nodeC);
    runFor(2000);
  }

  /** Leaves the acknowledged offset 3 only on the head, above its stored commit offset. */
  private void rollBackAllButHead(long snapshotAgeMs) {
    int commandCount = cluster.getConsensus().getCommandCount();
    MemoryDirectory middleImage = nodeB.getDirectory().copySyncedState();
    MemoryDirectory tailImage = nodeC.getDirectory().copySyncedState();
    runFor(snapshotAgeMs);
    appendEntries(1);
    List.of(nodeA, nodeB, nodeC).forEach(SimulatedNode::losePower);
    cluster.getNodes().forEach(client::closeConnection);
    nodeB.rollBackDisk(middleImage);
    nodeC.rollBackDisk(tailImage);
    log.recordLostEnd(3);
    operator.expectDivergence();
    cluster.getConsensus().rollBackLog(commandCount);
    startNodesExcept(List.of(nodeA));
  }

  private void assertReturningHeadKeepsItsEntry() {
    nodeA.startProcess();
    runFor(90_000);

    assertThat(getReplica(nodeA))
        .as("the former head's entries")
        .isNotNull()
        .returns(4L, LogStore::getEndOffset);
    assertThat(operator.listDivergedNodes()).containsExactly(nodeA);
  }

  /** The former head keeps running, so the coverage rule alone would let it continue. */
  @RepeatedTest(SEED_COUNT)
  void assignsNoOffsetAgainAfterRollbackBehindMinority() {
    startChain(3);
    List<SimulatedNode> spares = addNodes(2);
    int commandCount = cluster.getConsensus().getCommandCount();
    Stream.of(nodeA, spares.getFirst(), spares.getLast()).forEach(this::isolateFromServers);
    waitForMembers(nodeB, nodeC);
    appendEntries(3);
    Stream.of(nodeB, nodeC).forEach(SimulatedNode::losePower);
    operator.setAdoptsNodeState(true);

    cluster.getConsensus().rollBackLog(commandCount);
    network.healNetwork();
    runFor(15_000);

    assertAppendsWait();
    assertRecovery();
  }

  @RepeatedTest(SEED_COUNT)
  void assignsNoOffsetAgainAfterRollbackOfControllersAndAllFormerMembers() {
    startChain(2);
    addNodes(3);
    int commandCount = cluster.getConsensus().getCommandCount();
    MemoryDirectory image = nodeA.getDirectory().copySyncedState();
    nodeB.losePower();
    appendEntries(3);
    SimulatedNode recruit = getMembers().getLast();
    runFor(1500);
    operator.setAdoptsNodeState(true);

    cluster.getNodes().forEach(SimulatedNode::losePower);
    cluster.getConsensus().rollBackLog(commandCount);
    nodeA.rollBackDisk(image);
    startNodesExcept(List.of(recruit));
    runFor(5000);

    assertAppendsWait();
    assertRecovery();
  }

  /** Most nodes keep their latest catalogs, but none of those has run since the snapshot. */
  @RepeatedTest(SEED_COUNT)
  void assignsNoOffsetAgainAfterRollbackOfEveryNodeThatKnewTheRecruit() {
    startChain(3);
    List<SimulatedNode> spares = addNodes(2);
    int commandCount = cluster.getConsensus().getCommandCount();
    MemoryDirectory image = nodeC.getDirectory().copySyncedState();
    Stream.of(nodeA, nodeB, spares.getLast()).forEach(SimulatedNode::losePower);
    for (int round = 0; round < 10; round++) {
      sendAppend(nodeC, createRequestId());
      runFor(500);
    }

    cluster.getNodes().forEach(SimulatedNode::losePower);
    cluster.getConsensus().rollBackLog(commandCount);
    nodeC.rollBackDisk(image);
    operator.setAdoptsNodeState(true);
    startNodesExcept(List.of(spares.getFirst()));
    resumeAllLogs();

    assertThat(appendEntry(createRequestId())).isEqualTo(3);
    assertRecovery();
  }

  @RepeatedTest(SEED_COUNT)
  void resumesWithoutDeadStandbyIfAllMembersHaveKeptRunning() {
    startChain(3);
    SimulatedNode standby = addStandby();
    List<SimulatedController> controllers = cluster.getConsensus().getControllers();
    controllers.forEach(controller -> controller.crashProcess(true));
    standby.losePower();
    runFor(5000);

    controllers.forEach(SimulatedController::startProcess);

    appendEntries(3);
    assertRecovery();
  }

  /** The members that have kept running were cut off, and know nothing of the later chain. */
  @RepeatedTest(SEED_COUNT)
  void assignsNoOffsetAgainAfterRollbackOfOneMemberThatContinuedWithTheStandby() {
    startChain(3);
    SimulatedNode standby = addStandby();
    int commandCount = cluster.getConsensus().getCommandCount();
    SimulatedNode survivor = getMembers().getLast();
    MemoryDirectory image = survivor.getDirectory().copySyncedState();
    getMembers().subList(0, 2).forEach(this::isolateFromServers);
    waitForMembers(survivor, standby);
    appendEntries(3);
    operator.setAdoptsNodeState(true);

    List.of(survivor, standby).forEach(SimulatedNode::losePower);
    cluster.getConsensus().rollBackLog(commandCount);
    survivor.rollBackDisk(image);
    survivor.startProcess();
    network.healNetwork();
    runFor(15_000);

    assertAppendsWait();
    assertRecovery();
  }

  /** A rollback while that minority is down would let a topic of this name start at offset 0. */
  @RepeatedTest(SEED_COUNT)
  void acknowledgesNothingInTopicThatOnlyMinorityKnows() {
    startChain(3);
    addNodes(2);
    getMembers().forEach(this::isolateFromServers);
    runFor(3000);
    operator.sendRequest(new AdminRequest.CreateTopic("later", 1, 2, 2, 0, 0));
    runFor(1000);
    ChainConfiguration chain = cluster.getChains().getLast();
    assertThat(chain.logId()).isEqualTo(LOG_ID + 1);
    byte[] entry = Payloads.encodeEntry(new RequestKey(CLIENT_ID, createRequestId()), 0);
    Supplier<List<Response>> append =
        () ->
            client.sendRequest(
                cluster.getMembers(cluster.getChains().getLast()).getFirst(),
                id -> new Request.Append(id, chain.logId(), Request.NO_REQUEST_ID, entry));

    List<Response> responses = append.get();
    runFor(5000);
    assertThat(hasAcknowledgement(responses)).isFalse();

    network.healNetwork();
    runFor(5000);
    assertThat(waitForResponse(append.get())).isInstanceOf(Response.Acknowledged.class);
  }

  /** Every running disk is from the snapshot, in which only the standby's role names the risk. */
  @RepeatedTest(SEED_COUNT)
  void assignsNoOffsetAgainAfterRollbackOfAllNodesExceptTheStandby() {
    startChain(3);
    SimulatedNode standby = addStandby();
    int commandCount = cluster.getConsensus().getCommandCount();
    Map<SimulatedNode, MemoryDirectory> images = new LinkedHashMap<>();
    getMembers().forEach(node -> images.put(node, node.getDirectory().copySyncedState()));
    nodeA.losePower();
    waitUntil("the standby has joined", () -> getMembers().contains(standby));
    appendEntries(3);
    operator.setAdoptsNodeState(true);

    cluster.getNodes().forEach(SimulatedNode::losePower);
    cluster.getConsensus().rollBackLog(commandCount);
    images.forEach(SimulatedNode::rollBackDisk);
    startNodesExcept(List.of(standby));
    runFor(5000);

    assertAppendsWait();
    assertRecovery();
  }

  /**
   * The head forwards the marker to its recruit, and loses power before its own sync. The recruit
   * could then lead a chain of which no other disk has a record.
   */
  @RepeatedTest(SEED_COUNT)
  void assignsNoOffsetAgainAfterRollbackOfChainWithoutFormerMember() {
    startChain(2);
    List<SimulatedNode> spares = addNodes(3);
    int commandCount = cluster.getConsensus().getCommandCount();
    MemoryDirectory image = nodeA.getDirectory().copySyncedState();
    SimulatedNode uninformedSpare = spares.getLast();
    uninformedSpare.losePower();
    nodeB.losePower();
    waitUntil("a spare has joined", () -> !getMembers().contains(nodeB));
    nodeA.stallDisk();
    SimulatedNode recruit = getMembers().getLast();
    long epoch = getChain().epoch();
    waitUntil(
        "the recruit has the marker",
        () -> getReplica(recruit).getDurablePosition().epoch() == epoch);
    nodeA.losePower();
    nodeA.restoreDisk();
    for (int round = 0; round < 10; round++) {
      sendAppend(recruit, createRequestId());
      runFor(500);
    }
    String waitReason = operator.getLogs().getFirst().waitReason();
    operator.setAdoptsNodeState(true);

    cluster.getNodes().forEach(SimulatedNode::losePower);
    cluster.getConsensus().rollBackLog(commandCount);
    nodeA.rollBackDisk(image);
    List.of(nodeA, nodeB, uninformedSpare).forEach(SimulatedNode::startProcess);
    resumeAllLogs();
    appendEntries(1);

    assertThat(waitReason).contains("while most nodes are down");
    assertRecovery();
  }
}
