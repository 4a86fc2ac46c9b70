package io.chainlog.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.chainlog.cluster.ClusterVersion;
import io.chainlog.cluster.NodeIdentity;
import io.chainlog.cluster.PeerMessage;
import io.chainlog.cluster.ReplicaReport;
import io.chainlog.cluster.admin.AdminRequest;
import io.chainlog.cluster.admin.AdminResponse;
import io.chainlog.protocol.LogGap;
import io.chainlog.protocol.Request;
import io.chainlog.protocol.Response;
import io.chainlog.simulator.cluster.ClusterShape;
import io.chainlog.simulator.cluster.Operator;
import io.chainlog.simulator.cluster.SimulatedCluster;
import io.chainlog.simulator.cluster.SimulatedNode;
import io.chainlog.storage.memory.MemoryDirectory;
import io.chainlog.testkit.ExpectedFailure;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.RepeatedTest;
import org.junit.jupiter.api.RepetitionInfo;

/** A log that resumes from a former member serves its committed entries, and no others. */
class UnconfirmedEntryScenarioTest extends Scenario {
  private long unconfirmedRequestId;

  /** Leaves an entry at {@code offset} that only the head has. */
  private void storeOnlyOnHead(long offset) {
    dropRecordsFrom(nodeA);
    unconfirmedRequestId = createRequestId();
    sendAppend(nodeA, unconfirmedRequestId);
    waitUntilDurable(nodeA, offset + 1);
  }

  private void replaceEntryOfHead(long offset) {
    waitForMembers(nodeB, nodeC);
    assertThat(appendEntry(createRequestId())).isEqualTo(offset);
    runFor(1_000);
  }

  private void wipeLaterChain(long lostOffset) {
    List.of(nodeB, nodeC).forEach(SimulatedNode::wipeDisk);
    log.recordLostEnd(lostOffset);
    cluster.getNodes().forEach(SimulatedNode::startProcess);
    network.healNetwork();
    runFor(3_000);
  }

  private void acceptLostEnd(long resumeOffset) {
    long epoch = getChain().epoch();
    operator.acceptLostEnd(0, resumeOffset, 0);
    waitUntil("the loss is accepted", () -> getChain().epoch() > epoch);
  }

  private void assertEntryIsHidden(long offset) {
    assertEntryIsHidden(nodeA, offset);
  }

  private void assertEntryIsHidden(SimulatedNode survivor, long offset) {
    assertRecovery();
    runFor(4_000);
    cluster.getNodes().forEach(client::closeConnection);
    for (SimulatedNode member : getMembers()) {
      var range = (Response.OffsetRange) waitForResponse(queryOffsetRange(member));
      assertThat(range.gaps().getFirst().fromOffset()).isEqualTo(offset);
      assertThat(range.gaps()).allMatch(gap -> gap.kind() == LogGap.Kind.END);
      Response response =
          waitForResponse(
              client.sendRequest(member, id -> new Request.Read(id, LOG_ID, offset, 1, 1000)));
      assertThat(response.toString()).contains("OFFSET_LOST");
    }
    assertThat(getReplica(survivor).listEntryRanges(offset + 1).getLast().toOffset())
        .as("the end of the entries on the disk")
        .isEqualTo(offset + 1);
    assertThat(
            waitForResponse(sendAppend(getMembers().getFirst(), unconfirmedRequestId)).toString())
        .contains("REQUEST_UNDECIDABLE");
  }

  @RepeatedTest(SEED_COUNT)
  void hidesTheEntryThatTheLostChainHasReplaced() {
    startChain(3);
    runFor(2_000);
    storeOnlyOnHead(3);
    isolateFromServers(nodeA);
    replaceEntryOfHead(3);
    wipeLaterChain(3);

    acceptLostEnd(3);

    assertEntryIsHidden(3);
    operator.setAdoptsNodeState(true);
    cluster.getNodes().forEach(SimulatedNode::losePower);
    cluster.getConsensus().restoreLog(0);
    assertEntryIsHidden(3);
  }

  /**
   * Only the recorded terms show that the entries above its stored commit offset have committed.
   */
  @RepeatedTest(SEED_COUNT)
  void keepsTheAcknowledgedEntriesOfACrashedHead() {
    startChain(3);
    runFor(2_000);
    appendEntries(1);
    nodeA.losePower();
    replaceEntryOfHead(4);
    wipeLaterChain(4);
    assertThat(getReplica(nodeA).getCommitOffset()).isEqualTo(3);

    acceptLostEnd(4);

    assertRecovery();
  }

  @RepeatedTest(SEED_COUNT)
  void keepsTheAcknowledgedEntriesOfACrashedTail() {
    startChain(3);
    runFor(2_000);
    appendEntries(1);
    nodeC.losePower();
    waitForMembers(nodeA, nodeB);
    appendEntries(1);
    List.of(nodeA, nodeB).forEach(SimulatedNode::wipeDisk);
    log.recordLostEnd(4);
    cluster.getNodes().forEach(SimulatedNode::startProcess);
    runFor(3_000);

    acceptLostEnd(4);

    assertRecovery();
  }

  /**
   * In odd repetitions the later epoch is not recorded as active, so it only may have committed.
   */
  @RepeatedTest(SEED_COUNT)
  void hidesTheEntryThatARestartedTailHasCopiedFromTheHead(RepetitionInfo repetition) {
    startChain(3);
    restartNode(nodeC);
    assertRecovery();
    operator.sendRequest(new AdminRequest.SetChainLength(Operator.TOPIC, 3, 3, false));
    cluster.setChainLength(3, 3);
    runFor(5_000);
    assertThat(getMembers()).containsExactly(nodeA, nodeB, nodeC);
    long offset = log.getCommitOffset();
    network.dropMessages(
        (_, to, message) -> to.equals(nodeB.getName()) && message instanceof PeerMessage.Replicate);
    unconfirmedRequestId = createRequestId();
    sendAppend(nodeA, unconfirmedRequestId);
    waitUntilDurable(nodeA, offset + 1);
    restartNode(nodeC);
    waitUntil("the tail is a learner", () -> !getChain().learners().isEmpty());
    waitUntilDurable(nodeC, offset + 1);
    List.of(nodeA, nodeC).forEach(SimulatedNode::losePower);
    waitUntil("the middle leads", () -> getMembers().indexOf(nodeB) == 0);
    network.healNetwork();
    if (repetition.getCurrentRepetition() % 2 == 0) {
      cluster.addNode();
      cluster.addNode();
      runFor(5_000);
      operator.sendRequest(new AdminRequest.DeclareNodeLost(nodeA.getName(), false));
      assertThat(appendEntry(createRequestId())).isEqualTo(offset);
      runFor(1_000);
    }
    cluster.getNodes().stream()
        .filter(node -> !node.equals(nodeC))
        .forEach(SimulatedNode::wipeDisk);
    log.recordLostEnd(offset);
    cluster.getNodes().forEach(SimulatedNode::startProcess);
    runFor(3_000);

    acceptLostEnd(offset);

    assertEntryIsHidden(nodeC, offset);
  }

  private void startChainBeforeFinalization() {
    cluster = new SimulatedCluster(loop, ClusterShape.createSingleLogShape(3));
    cluster.getVersions().setInitialVersion(ClusterVersion.RELEASE_1_2);
    startCluster();
    runFor(2_000);
  }

  @RepeatedTest(SEED_COUNT)
  void hidesTheReplacedEntryBeforeTheFinalization() {
    startChainBeforeFinalization();
    storeOnlyOnHead(3);
    isolateFromServers(nodeA);
    replaceEntryOfHead(3);
    wipeLaterChain(3);

    acceptLostEnd(3);

    assertEntryIsHidden(3);
  }

  @RepeatedTest(SEED_COUNT)
  void keepsTheEntriesOfACrashedHeadBeforeTheFinalization() {
    startChainBeforeFinalization();
    appendEntries(1);
    nodeA.losePower();
    replaceEntryOfHead(4);
    wipeLaterChain(4);
    assertThat(getReplica(nodeA).getCommitOffset()).isEqualTo(3);

    acceptLostEnd(0);

    assertRecovery();
  }

  @RepeatedTest(SEED_COUNT)
  void keepsTheEntriesOfACrashedTailBeforeTheFinalization() {
    startChainBeforeFinalization();
    appendEntries(1);
    nodeC.losePower();
    waitForMembers(nodeA, nodeB);
    appendEntries(1);
    List.of(nodeA, nodeB).forEach(SimulatedNode::wipeDisk);
    log.recordLostEnd(4);
    cluster.getNodes().forEach(SimulatedNode::startProcess);
    runFor(3_000);

    acceptLostEnd(0);

    assertRecovery();
  }

  /**
   * Leaves offset 3 above all stored commit offsets, and cuts the power in a recovered epoch whose
   * marker only its head has.
   */
  private void losePowerDuringRecovery(int chainLength) {
    startChain(chainLength);
    runFor(2_000);
    appendEntries(1);
    long epoch = getChain().epoch();
    List<SimulatedNode> members = getMembers();
    members.forEach(SimulatedNode::losePower);
    dropRecordsFrom(nodeA);
    members.forEach(SimulatedNode::startProcess);
    waitUntil(
        "the log has recovered", () -> getChain().epoch() > epoch && getMembers().equals(members));
    members.forEach(SimulatedNode::losePower);
    network.healNetwork();
  }

  @RepeatedTest(SEED_COUNT)
  void keepsTheEntriesThatARestartedHeadHad() {
    losePowerDuringRecovery(2);
    nodeA.wipeDisk();
    cluster.getNodes().forEach(SimulatedNode::startProcess);
    runFor(3_000);
    assertThat(getReplica(nodeB).getCommitOffset()).isEqualTo(3);

    acceptLostEnd(0);

    assertRecovery();
  }

  /** Most catalogs are lost, so the restart of the controllers requires an adoption. */
  @RepeatedTest(SEED_COUNT)
  void keepsTheEntriesThatARestartedHeadHadInAnAdoption() {
    losePowerDuringRecovery(3);
    List.of(nodeA, nodeB).forEach(SimulatedNode::wipeDisk);
    operator.setAdoptsNodeState(true);
    restartControllers();

    assertRecovery();
  }

  /** The controllers choose the new head from reports that lack offset 3. */
  @RepeatedTest(SEED_COUNT)
  void keepsTheEntriesOfACurrentDiskThatLacksTheMarkerOfItsLastEpoch() {
    startChain(3);
    nodeC.losePower();
    waitForMembers(nodeA, nodeB);
    runFor(2_000);
    var firstReports = new HashMap<NodeIdentity, List<ReplicaReport>>();
    cluster.setPollFilter(
        poll ->
            poll.withReports(
                poll.suspicions(),
                firstReports.computeIfAbsent(poll.node().identity(), _ -> poll.replicas())));
    runFor(1_000);
    appendEntries(1);
    nodeA.losePower();
    waitForMembers(nodeB, nodeA);
    cluster.setPollFilter(poll -> poll);
    cluster.getNodes().forEach(SimulatedNode::losePower);
    network.healNetwork();
    List.of(nodeB, nodeC).forEach(SimulatedNode::wipeDisk);
    operator.setAdoptsNodeState(true);
    restartControllers();

    assertRecovery();
  }

  private void waitUntilLogIsBelowCommitOffset() {
    waitUntil(
        "the adopted log waits",
        () ->
            operator.getLogs().stream()
                .anyMatch(status -> status.waitReason().contains("below the commit offset")));
  }

  private void restartControllers() {
    cluster.getConsensus().rollBackLog(cluster.getConsensus().getCommandCount());
  }

  @RepeatedTest(SEED_COUNT)
  void keepsTheEntriesThatRestoredControllersKnowAsCommitted() {
    startChain(3);
    runFor(2_000);
    appendEntries(1);
    nodeA.losePower();
    replaceEntryOfHead(4);
    operator.setAdoptsNodeState(true);
    cluster.getNodes().forEach(SimulatedNode::losePower);
    cluster.getConsensus().restoreLog(cluster.getConsensus().getCommandCount());

    wipeLaterChain(4);
    waitUntilLogIsBelowCommitOffset();
    acceptLostEnd(0);

    assertRecovery();
    assertThat(getChain().repairs().acceptedLosses().getFirst().fromOffset()).isEqualTo(4);
  }

  @RepeatedTest(SEED_COUNT)
  void namesTheEntryThatAnAdoptionHasHiddenInTheNextPreview() {
    startChain(3);
    runFor(2_000);
    storeOnlyOnHead(3);
    isolateFromServers(nodeA);
    replaceEntryOfHead(3);
    appendEntries(1);
    runFor(2_000);
    operator.setAdoptsNodeState(true);
    cluster.getNodes().forEach(SimulatedNode::losePower);
    cluster.getConsensus().restoreLog(cluster.getConsensus().getCommandCount());
    wipeLaterChain(3);
    waitUntilLogIsBelowCommitOffset();

    var previews = new ArrayList<AdminResponse>();
    operator.sendRequest(
        new AdminRequest.AcceptDataLoss(Operator.TOPIC, 0, 0, 0, true), previews::add);
    waitUntil("the preview has arrived", () -> !previews.isEmpty());

    assertThat(previews.toString()).contains("at offset 3.", "gives up offsets 3 to 3");
    acceptLostEnd(3);
    assertEntryIsHidden(3);
  }

  @RepeatedTest(SEED_COUNT)
  void hidesTheReplacedEntryAfterARestoreOfTheControllers() {
    startChain(3);
    runFor(2_000);
    storeOnlyOnHead(3);
    isolateFromServers(nodeA);
    replaceEntryOfHead(3);
    operator.setAdoptsNodeState(true);
    cluster.getNodes().forEach(SimulatedNode::losePower);
    cluster.getConsensus().restoreLog(cluster.getConsensus().getCommandCount());

    wipeLaterChain(3);

    assertEntryIsHidden(3);
  }

  @RepeatedTest(SEED_COUNT)
  void hidesTheReplacedEntryInAnAdoption() {
    startChain(3);
    runFor(2_000);
    storeOnlyOnHead(3);
    isolateFromServers(nodeA);
    replaceEntryOfHead(3);
    operator.setAdoptsNodeState(true);
    cluster.getNodes().forEach(SimulatedNode::losePower);
    cluster.getConsensus().restoreLog(0);

    wipeLaterChain(3);

    assertEntryIsHidden(3);
  }

  /** The entry at offset 3 is above the followers' stored commit offsets, and on every disk. */
  @RepeatedTest(SEED_COUNT)
  void hidesTheEntryThatOnlyTheHeadOfABackupHas() {
    startChain(3);
    runFor(2_000);
    appendEntries(1);
    storeOnlyOnHead(4);
    List<SimulatedNode> nodes = cluster.getNodes();
    List<MemoryDirectory> backup =
        nodes.stream().map(node -> node.getDirectory().copySyncedState()).toList();
    isolateFromServers(nodeA);
    replaceEntryOfHead(4);

    nodes.forEach(SimulatedNode::losePower);
    for (int index = 0; index < nodes.size(); index++) {
      nodes.get(index).rollBackDisk(backup.get(index));
    }
    log.recordLostEnd(4);
    operator.setAdoptsNodeState(true);
    operator.expectBackup();
    cluster.getConsensus().restoreLog(0);
    network.healNetwork();

    assertEntryIsHidden(4);
  }

  /**
   * Leaves an entry on the head, the middle and the standby, and loses the chain that replaces it.
   */
  private long replaceEntryOfStandby(Runnable snapshotTask) {
    SimulatedNode standby = cluster.addNode();
    while (getChain().learners().isEmpty()) {
      appendEntries(10);
      runFor(100);
    }
    // Most nodes must stay up, so that a spare can join the tail.
    IntStream.range(0, 4).forEach(_ -> cluster.addNode());
    runFor(2_000);
    assertThat(getChain().learners()).containsExactly(standby.getProcess().getIdentity());
    long offset = log.getCommitOffset();
    List<SimulatedNode> holders = List.of(nodeA, nodeB, standby);
    holders.forEach(this::isolateFromControllers);
    dropMessagesTo(nodeC, PeerMessage.Replicate.class);
    unconfirmedRequestId = createRequestId();
    sendAppend(nodeA, unconfirmedRequestId);
    waitUntilDurable(nodeB, offset + 1);
    isolateFromServers(nodeC);
    holders.forEach(holder -> waitUntilDurable(holder, offset + 1));
    snapshotTask.run();
    holders.forEach(SimulatedNode::losePower);
    network.healNetwork();
    assertThat(appendEntry(createRequestId())).isEqualTo(offset);
    cluster.getNodes().stream()
        .filter(node -> node.isRunning() && getReplica(node) != null)
        .toList()
        .forEach(SimulatedNode::wipeDisk);
    cluster.getNodes().forEach(SimulatedNode::losePower);
    log.recordLostEnd(offset);
    operator.setAdoptsNodeState(true);
    return offset;
  }

  @RepeatedTest(SEED_COUNT)
  void keepsTheLastEntryOfABackupWhoseCatalogOmitsAFormerMember() {
    startChain(3);
    runFor(2_000);
    nodeC.losePower();
    runFor(2_000);
    cluster.addNode();

    assertAdoptedBackupKeepsLastEntry();
  }

  /**
   * The former member equals the tail in {@link
   * #hidesTheEntryOfAStandbyIfTheTailIsFromAnOlderBackup}.
   */
  @RepeatedTest(1)
  @ExpectedFailure(bug = "last-entries-of-sole-survivor", message = "the start of the gap")
  void keepsTheLastEntryOfABackupWhoseCatalogNamesAFormerMember() {
    startChain(3);
    cluster.addNode();
    runFor(2_000);
    nodeC.losePower();
    appendEntries(1);
    log.allowLossOfUnconfirmedEntries();

    assertAdoptedBackupKeepsLastEntry();
  }

  private void assertAdoptedBackupKeepsLastEntry() {
    waitUntil(
        "the chain is whole", () -> !getMembers().contains(nodeC) && operator.areChainsWhole());
    runFor(5_000);
    long endOffset = appendEntry(createRequestId()) + 1;
    cluster.getNodes().forEach(SimulatedNode::losePower);
    operator.setAdoptsNodeState(true);
    operator.expectBackup();
    cluster.getConsensus().restoreLog(0);

    assertRecovery();

    assertThat(getChain().repairs().acceptedLosses().getFirst().fromOffset())
        .as("the start of the gap")
        .isEqualTo(endOffset);
  }

  @RepeatedTest(SEED_COUNT)
  void hidesTheEntryThatAStandbyHasInsteadOfTheLostTail() {
    startChain(3);
    long offset = replaceEntryOfStandby(() -> {});

    cluster.getConsensus().restoreLog(0);

    assertEntryIsHidden(offset);
  }

  @RepeatedTest(SEED_COUNT)
  void hidesTheEntryThatAStandbyHasInsteadOfTheTailOfABackup() {
    startChain(3);
    var tailImages = new ArrayList<MemoryDirectory>();
    long offset =
        replaceEntryOfStandby(() -> tailImages.add(nodeC.getDirectory().copySyncedState()));

    nodeC.rollBackDisk(tailImages.getFirst());
    operator.expectBackup();
    cluster.getConsensus().restoreLog(0);

    assertEntryIsHidden(offset);
  }

  @RepeatedTest(SEED_COUNT)
  void hidesTheEntryOfAStandbyIfTheTailIsFromAnOlderBackup() {
    startChain(3);
    runFor(2_000);
    MemoryDirectory tailImage = nodeC.getDirectory().copySyncedState();
    restartNode(nodeC);
    assertRecovery();
    assertThat(getMembers()).containsExactly(nodeA, nodeB, nodeC);
    var images = new LinkedHashMap<SimulatedNode, MemoryDirectory>();
    long offset =
        replaceEntryOfStandby(
            () ->
                cluster
                    .getNodes()
                    .forEach(node -> images.put(node, node.getDirectory().copySyncedState())));

    images.put(nodeC, tailImage);
    images.forEach(SimulatedNode::rollBackDisk);
    operator.expectBackup();
    cluster.getConsensus().restoreLog(0);

    assertEntryIsHidden(offset);
  }

  /** The survivor's disk equals that in {@link #hidesTheReplacedEntryInAnAdoption}. */
  @RepeatedTest(1)
  @ExpectedFailure(bug = "last-entries-of-sole-survivor", message = "offsets that were given up")
  void keepsTheLastAcknowledgedEntryIfOnlyTheHeadOutlastsTheControllers() {
    startChain(3);
    runFor(2_000);
    appendEntries(1);
    operator.setAdoptsNodeState(true);
    cluster.getNodes().forEach(SimulatedNode::losePower);
    cluster.getConsensus().restoreLog(0);
    List.of(nodeB, nodeC).forEach(SimulatedNode::wipeDisk);

    log.allowLossOfUnconfirmedEntries();
    assertRecovery();

    assertThat(log.getLostRanges()).as("offsets that were given up").isEmpty();
  }
}
