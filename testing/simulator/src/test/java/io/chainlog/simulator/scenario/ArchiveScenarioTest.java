package io.chainlog.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.chainlog.cluster.OffsetReservation;
import io.chainlog.cluster.admin.AdminRequest;
import io.chainlog.simulator.cluster.SimulatedNode;
import io.chainlog.storage.memory.MemoryDirectory;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.RepeatedTest;

/** Archivers across changes of a log's history. */
class ArchiveScenarioTest extends ArchivedScenario {
  @BeforeEach
  void startTrims() {
    archive.setTrimming(true);
  }

  @RepeatedTest(SEED_COUNT)
  void continuesAfterTheLossOfAnArchivedEnd() {
    MemoryDirectory oldDisk = nodeA.getDirectory().copySyncedState();
    appendEntries(2);
    waitUntil("the archive is complete", archive::isComplete);
    runFor(100);
    cluster.getNodes().forEach(SimulatedNode::losePower);
    runFor(1_000);
    nodeA.rollBackDisk(oldDisk);
    nodeB.wipeDisk();
    nodeC.wipeDisk();

    cluster.getNodes().forEach(SimulatedNode::startProcess);
    runFor(3_000);
    operator.sendRequest(new AdminRequest.DeclareNodeLost(nodeB.getName(), false));
    operator.sendRequest(new AdminRequest.DeclareNodeLost(nodeC.getName(), false));
    runFor(3_000);
    operator.acceptLostEnd(0, 5, 0);

    assertThat(appendEntry(createRequestId())).isEqualTo(OffsetReservation.DEFAULT_STEP);
    assertCompleteArchive();
  }

  @RepeatedTest(SEED_COUNT)
  void continuesATrimmedLogAfterTheControllersAreLost() {
    appendEntries(20);
    waitUntil(
        "the log is trimmed to its last entry",
        () -> log.getTrimOffset() == log.getCommitOffset() - 1);
    runFor(2_000);
    operator.setAdoptsNodeState(true);
    cluster.getConsensus().restoreLog(0);
    appendEntries(5);

    assertCompleteArchive();
  }

  private void assertCompleteArchive() {
    waitUntil("the archive is complete", archive::isComplete);
    waitUntil(
        "the log is trimmed to its last entry",
        () -> log.getTrimOffset() == log.getCommitOffset() - 1);
    runFor(100);
    archive.checkAndRemoveArchive();
  }
}
