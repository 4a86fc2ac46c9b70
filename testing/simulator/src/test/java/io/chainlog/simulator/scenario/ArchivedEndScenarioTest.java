package io.chainlog.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.chainlog.cluster.OffsetRange;
import io.chainlog.cluster.OffsetReservation;
import io.chainlog.cluster.admin.AdminRequest;
import io.chainlog.cluster.admin.AdminResponse;
import io.chainlog.protocol.LogGap;
import io.chainlog.protocol.Response;
import io.chainlog.simulator.cluster.Operator;
import io.chainlog.simulator.cluster.SimulatedNode;
import io.chainlog.simulator.invariant.RequestKey;
import io.chainlog.simulator.workload.Payloads;
import io.chainlog.storage.memory.MemoryDirectory;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.RepeatedTest;

/** The replicas lose an end of the log that the archive has. */
class ArchivedEndScenarioTest extends ArchivedScenario {
  @RepeatedTest(SEED_COUNT)
  void resumesAfterTheArchivedEntriesOfLaterEpochs() {
    MemoryDirectory oldDisk = nodeA.getDirectory().copySyncedState();
    appendEntries(10);
    changeHead();
    archiveEntries(10);
    loseEnd(oldDisk);

    assertThat(previewLoss()).asString().contains("recovers offsets 3 to 22 from the archive");
    operator.acceptLostEnd(0, 23, 0);

    assertResumption(23);
  }

  @RepeatedTest(SEED_COUNT)
  void resumesWithoutAnyReplicaAndKeepsTheIdsOfTrimmedEntries() {
    appendEntries(10);
    changeHead();
    archiveAndTrim(10);
    archiveEntries(10);
    loseEnd(null);

    operator.acceptLostEnd(0, 33, 0);

    assertResumption(33);
    assertThat(getReplica(getMembers().getFirst()).getStartOffset()).isEqualTo(22);
  }

  @RepeatedTest(SEED_COUNT)
  void replacesAnUncommittedSuffixByTheArchivedEntries() {
    dropRecordsFrom(nodeA);
    sendEntry(nodeA, Payloads.encodeEntry(new RequestKey("other-client", 0), 0));
    waitUntilDurable(nodeA, 4);
    nodeA.losePower();
    MemoryDirectory oldDisk = nodeA.getDirectory().copySyncedState();
    archiveEntries(10);
    network.healNetwork();
    loseEnd(oldDisk);

    operator.acceptLostEnd(0, 13, 0);

    assertResumption(13);
  }

  @RepeatedTest(SEED_COUNT)
  void resumesNoLowerAfterTheReferenceRestartsDuringAnOutageOfTheStore() {
    MemoryDirectory oldDisk = nodeA.getDirectory().copySyncedState();
    archiveEntries(10);
    loseEnd(oldDisk);
    cluster.getBucket().setStalled(true);
    operator.acceptLostEnd(0, 13, 0);
    assertAppendsWait();
    assertThat(operator.getLogs().getFirst().waitReason()).contains("from the archive");
    restartNode(nodeA);
    assertAppendsWait();

    cluster.getBucket().setStalled(false);
    operator.acceptLostEnd(0, 13, 0);

    assertResumption(13);
  }

  @RepeatedTest(SEED_COUNT)
  void givesUpTheArchivedEndOnlyWithTheArchive() {
    MemoryDirectory oldDisk = nodeA.getDirectory().copySyncedState();
    archiveEntries(10);
    loseEnd(oldDisk);
    cluster.getBucket().setFailureProbability(1);
    operator.acceptLostEnd(0, 13, 0);
    runFor(3_000);
    assertThat(previewLoss()).asString().contains("is recovering its end from the archive");

    sendAdminRequest(new AdminRequest.SetArchive(Operator.TOPIC, "", false, false));
    log.recordLostEnd(3);
    operator.acceptLostEnd(0, 3, 0);

    assertThat(appendEntry(5)).isGreaterThanOrEqualTo(OffsetReservation.DEFAULT_STEP);

    // The new history shares the old objects, and must show the request only once.
    sendAdminRequest(new AdminRequest.SetArchive(Operator.TOPIC, "s3://simulated", false, false));
    waitUntil("the archive is complete", archive::isComplete);
    archive.checkAndRemoveArchive();
  }

  @RepeatedTest(SEED_COUNT)
  void passesATrimmedGapAndASecondLostEnd() {
    archiveEntries(10);
    loseEnd(null);
    operator.acceptLostEnd(0, 13, 0);
    archiveAndTrim(10);
    long endOffset = log.getCommitOffset();
    SimulatedNode head = getMembers().getFirst();
    assertThat(((Response.OffsetRange) waitForResponse(queryOffsetRange(head))).gaps())
        .containsExactly(new LogGap(13, OffsetReservation.DEFAULT_STEP, LogGap.Kind.END));
    loseEnd(null);

    operator.acceptLostEnd(0, endOffset, 0);

    assertThat(appendEntry(5)).isEqualTo(5);
    assertThat(appendEntry(15)).isEqualTo(OffsetReservation.DEFAULT_STEP + 2);
    assertRecovery();
  }

  private void changeHead() {
    restartNode(nodeA);
    waitUntil("another node is head", () -> getMembers().indexOf(nodeA) > 0);
    waitUntil("the chain is whole", operator::areChainsWhole);
  }

  /** Leaves only {@code oldDisk}, in {@code nodeA}. */
  private void loseEnd(@Nullable MemoryDirectory oldDisk) {
    runFor(100);
    cluster.getNodes().forEach(SimulatedNode::losePower);
    // A power loss closes no socket, and the client would send its next request into a dead one.
    cluster.getNodes().forEach(client::closeConnection);
    runFor(1_000);
    log.recordLossOfReplicas(new OffsetRange(0, log.getCommitOffset()));
    cluster.getNodes().forEach(SimulatedNode::wipeDisk);
    cluster.getNodes().forEach(client::closeConnection);
    if (oldDisk != null) {
      nodeA.rollBackDisk(oldDisk);
    }
    cluster.getNodes().forEach(SimulatedNode::startProcess);
    runFor(3_000);
    for (SimulatedNode node : cluster.getNodes()) {
      if (oldDisk == null || !node.equals(nodeA)) {
        sendAdminRequest(new AdminRequest.DeclareNodeLost(node.getName(), false));
      }
    }
    runFor(3_000);
  }

  private AdminResponse previewLoss() {
    return sendAdminRequest(new AdminRequest.AcceptDataLoss(Operator.TOPIC, 0, 0, 0, true));
  }

  /** The invariants fail if a request that is sent again gets a second offset. */
  private void assertResumption(long endOffset) {
    assertThat(appendEntry(createRequestId()))
        .isGreaterThanOrEqualTo(OffsetReservation.DEFAULT_STEP);
    for (long requestId = 0; requestId < endOffset; requestId++) {
      assertThat(appendEntry(requestId)).isEqualTo(requestId);
    }
    assertRecovery();
    List<Response> pushes = subscribeFromStart(getMembers().getLast());
    waitUntil("the subscriber is at the gap", () -> countEntries(pushes) == endOffset);
    waitUntil("the archive is complete", archive::isComplete);
    archive.checkAndRemoveArchive();
  }
}
