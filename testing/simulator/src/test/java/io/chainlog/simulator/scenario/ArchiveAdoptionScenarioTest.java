package io.chainlog.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import io.chainlog.archive.store.MemoryObjectStore;
import io.chainlog.cluster.OffsetRange;
import io.chainlog.cluster.OffsetReservation;
import io.chainlog.cluster.admin.AdminResponse;
import io.chainlog.controller.planning.OffsetLimit;
import io.chainlog.protocol.Response;
import io.chainlog.simulator.cluster.ClusterShape;
import io.chainlog.simulator.cluster.SimulatedCluster;
import io.chainlog.simulator.cluster.SimulatedNode;
import io.chainlog.simulator.invariant.CommittedEntry;
import io.chainlog.simulator.invariant.PromiseViolationError;
import io.chainlog.storage.memory.MemoryDirectory;
import io.chainlog.testkit.ExpectedFailure;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.RepeatedTest;
import org.junit.jupiter.api.RepetitionInfo;

/** An adoption finds replicas that are shorter than the archive. */
class ArchiveAdoptionScenarioTest extends ArchivedScenario {
  /** One node has a catalog and no replica. */
  @Override
  void startChain(int chainLength) {
    cluster =
        new SimulatedCluster(loop, new ClusterShape(5, 3, 1, chainLength, 2, 200_000, 1_000_000));
    startCluster();
  }

  @RepeatedTest(SEED_COUNT)
  void recoversTheEntriesThatWereArchivedAfterABackup() {
    List<MemoryDirectory> backups = copyDisks();
    appendEntries(10);
    restartNode(nodeA);
    archiveEntries(10);

    operator.expectBackup();
    adoptDisks(backups);

    assertResumption();
  }

  @RepeatedTest(SEED_COUNT)
  void noticesABackupThatTheOperatorDoesNotDeclare() {
    List<MemoryDirectory> backups = copyDisks();
    archiveEntries(10);

    adoptDisks(backups);

    assertResumption();
  }

  @RepeatedTest(SEED_COUNT)
  void noticesSnapshotsOfAllDisksAtAColdStart() {
    List<MemoryDirectory> backups = copyDisks();
    int commandCount = cluster.getConsensus().getCommandCount();
    archiveEntries(10);

    startFromSnapshots(backups, commandCount);

    assertResumption();
  }

  /** The start after the snapshots continues the archive in a history that they do not know. */
  @RepeatedTest(1)
  @ExpectedFailure(bug = "backup-offsets", message = "the start on the snapshots")
  void noticesSnapshotsOfAStoppedClusterAtAColdStart() {
    archiveEntries(10);
    List<MemoryDirectory> backups = copyDisks();
    int commandCount = cluster.getConsensus().getCommandCount();
    cluster.getNodes().forEach(SimulatedNode::losePower);
    cluster.getNodes().forEach(client::closeConnection);
    // The clocks of restarted processes differ by up to 4 s.
    runFor(5_000);
    cluster.getConsensus().rollBackLog(commandCount);
    assertRecovery();
    archiveEntries(10);

    startFromSnapshots(backups, commandCount);

    assertThat(catchThrowableOfType(PromiseViolationError.class, () -> runFor(30_000)))
        .as("the start on the snapshots")
        .isNull();
    assertResumption();
  }

  @RepeatedTest(SEED_COUNT)
  void resumesAfterAPowerLossWhileTheStoreIsDown() {
    archiveEntries(10);
    List<MemoryDirectory> disks = copyDisks();
    cluster.getBucket().setStalled(true);

    startFromSnapshots(disks, cluster.getConsensus().getCommandCount());

    assertThat(appendEntry(createRequestId())).isEqualTo(13);
  }

  private void startFromSnapshots(List<MemoryDirectory> disks, int commandCount) {
    losePower();
    for (int index = 0; index < disks.size(); index++) {
      cluster.getNodes().get(index).rollBackDisk(disks.get(index).copySyncedState());
    }
    cluster.getConsensus().rollBackLog(commandCount);
    cluster.getNodes().forEach(SimulatedNode::startProcess);
  }

  @RepeatedTest(SEED_COUNT)
  void learnsOfAnExpiryAfterTheBackup(RepetitionInfo repetition) {
    List<MemoryDirectory> earlierBackups = copyDisks();
    archiveEntries(10);
    runFor(5);
    archiveAndTrim(10);
    boolean isBackupComplete = repetition.getCurrentRepetition() % 2 == 0;
    List<MemoryDirectory> backups = isBackupComplete ? copyDisks() : earlierBackups;
    runFor(1_000);
    archive.expireEntries(
        log.getEntry(13).batch().getTimestampMs(),
        request -> sendAdminRequest(request) instanceof AdminResponse.Result);
    operator.expectBackup();

    adoptDisks(backups);
    assertRecovery();

    var range = (Response.OffsetRange) waitForResponse(queryOffsetRange(getMembers().getFirst()));
    assertThat(range.startOffset()).isEqualTo(13);
  }

  /** Only the archive shows that the last entry of the one backup has committed. */
  @RepeatedTest(SEED_COUNT)
  void hidesNoEntryThatTheArchiveHas() {
    List<MemoryDirectory> backups = new ArrayList<>(copyDisks());
    appendEntries(1);
    backups.set(cluster.getNodes().indexOf(nodeA), nodeA.getDirectory().copySyncedState());
    archiveEntries(0);
    operator.expectBackup();

    adoptDisks(backups);

    assertResumption();
  }

  @RepeatedTest(SEED_COUNT)
  void leavesNoGapIfTheArchiveHasNoLaterEntry() {
    archiveEntries(10);
    runFor(2_000);

    adoptDisks(copyDisks());

    assertThat(appendEntry(createRequestId())).isEqualTo(13);
  }

  @RepeatedTest(SEED_COUNT)
  void recoversTheGapAndTheTrimOfAnEarlierRestoreOfTheSameBackup() {
    List<MemoryDirectory> backups = copyDisks();
    operator.expectBackup();
    for (int restoreIndex = 0; restoreIndex < 2; restoreIndex++) {
      if (restoreIndex == 0) {
        archiveAndTrim(10);
      } else {
        archiveEntries(10);
      }
      runFor(30_000);
      adoptDisks(backups);
    }

    assertResumption(30 * OffsetLimit.OFFSETS_PER_SECOND);
  }

  @RepeatedTest(SEED_COUNT)
  void recoversALogOfWhichNoNodeHasAReplica() {
    waitUntil("the archive is set", archive::isEnabled);
    int commandCount = cluster.getConsensus().getCommandCount();
    archiveAndTrim(10);
    archiveEntries(10);
    runFor(2_000);
    List<SimulatedNode> holders =
        cluster.getNodes().stream().filter(node -> getReplica(node) != null).toList();
    losePower();
    holders.forEach(SimulatedNode::wipeDisk);
    startAdoption(commandCount);
    waitUntil(
        "the log waits for an operator",
        () ->
            operator.getLogs().stream()
                .anyMatch(status -> status.resolution().contains("accept-data-loss")));

    operator.acceptLostEnd(0, 0, 0);

    assertResumption();
  }

  @RepeatedTest(SEED_COUNT)
  void waitsForTheStoreAndSurvivesRestartsMeanwhile() {
    List<MemoryDirectory> backups = copyDisks();
    archiveEntries(10);
    cluster.getBucket().setStalled(true);
    operator.expectBackup();
    adoptDisks(backups);
    assertAppendsWait();
    assertThat(operator.getLogs().getFirst().waitReason()).contains("from the archive");

    cluster.getBucket().setStalled(false);
    waitUntil("the extension is ordered", () -> getChain().repairs().archivePosition() != null);
    runFor(loop.getRandom().nextInt(200));
    operator.setRepairsLogs(true);
    restartNode(getMembers().getFirst());

    assertResumption();
  }

  @RepeatedTest(SEED_COUNT)
  void repeatsTheSearchInASecondAdoption() {
    List<MemoryDirectory> backups = copyDisks();
    archiveEntries(10);
    cluster.getBucket().setStalled(true);
    operator.expectBackup();
    adoptDisks(backups);
    assertAppendsWait();

    cluster.getConsensus().restoreLog(0);
    assertAppendsWait();
    cluster.getBucket().setStalled(false);

    assertResumption();
  }

  /** Waits until the catalogs name the archive. */
  private List<MemoryDirectory> copyDisks() {
    waitUntil("the archive is set", archive::isEnabled);
    runFor(2_000);
    return cluster.getNodes().stream().map(node -> node.getDirectory().copySyncedState()).toList();
  }

  /** The new history forks at the trim offset, and conflicts with the old one until its upload. */
  @RepeatedTest(SEED_COUNT)
  void replacesADamagedObjectThatStartsAtTheTrimOffset() {
    archiveEntries(10);
    archiveAndTrim(1);
    String key = findObjectKey(getChain().trimOffset());
    MemoryObjectStore store = cluster.getBucket().getStore();
    cluster.getNodes().forEach(SimulatedNode::losePower);
    cluster.getNodes().forEach(client::closeConnection);
    byte[] content = store.deleteObject(key);
    content[20] ^= 1;
    store.createObject(key, List.of(content));

    startAdoption(0);
    assertRecovery();

    waitUntil("the archive is complete", archive::isComplete);
    assertThat(findObjectKey(13)).isNotEqualTo(key);
    assertSubscriberGetsAllEntries(getMembers().getFirst());
  }

  private void adoptDisks(List<MemoryDirectory> disks) {
    losePower();
    for (int index = 0; index < disks.size(); index++) {
      cluster.getNodes().get(index).rollBackDisk(disks.get(index).copySyncedState());
    }
    startAdoption(0);
  }

  private void losePower() {
    cluster.getNodes().forEach(SimulatedNode::losePower);
    cluster.getNodes().forEach(client::closeConnection);
    log.recordLossOfReplicas(new OffsetRange(0, log.getCommitOffset()));
  }

  private void startAdoption(int commandCount) {
    operator.setAdoptsNodeState(true);
    cluster.getConsensus().restoreLog(commandCount);
    cluster.getNodes().forEach(SimulatedNode::startProcess);
  }

  private void assertResumption() {
    assertResumption(OffsetReservation.DEFAULT_STEP / 2);
  }

  /** The invariants fail if a request that is sent again gets a second offset. */
  private void assertResumption(long minGapSize) {
    List<CommittedEntry> entries = List.copyOf(log.getEntries());
    assertThat(appendEntry(createRequestId()))
        .isGreaterThan(entries.getLast().offset() + minGapSize);
    for (CommittedEntry entry : entries) {
      assertThat(appendEntry(entry.key().requestId())).isEqualTo(entry.offset());
    }
    assertRecovery();
    waitUntil("the archive is complete", archive::isComplete);
    archive.checkAndRemoveArchive();
  }
}
