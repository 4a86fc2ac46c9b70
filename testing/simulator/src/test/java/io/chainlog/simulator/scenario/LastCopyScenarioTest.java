package io.chainlog.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.chainlog.cluster.OffsetRange;
import io.chainlog.cluster.Poll;
import io.chainlog.cluster.admin.AdminRequest;
import io.chainlog.cluster.admin.AdminResponse;
import io.chainlog.simulator.cluster.Operator;
import io.chainlog.simulator.cluster.SimulatedNode;
import io.chainlog.simulator.fault.RecordDamage;
import io.chainlog.storage.memory.MemoryDirectory;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.RepeatedTest;

/** Read errors and damage on several disks lose nothing while one intact copy exists. */
class LastCopyScenarioTest extends Scenario {
  @RepeatedTest(SEED_COUNT)
  void keepsOnlyCompleteCopyThroughReadErrors() {
    startChain(3);
    appendPastCache();
    failReads(nodeA);
    for (SimulatedNode node : List.of(nodeB, nodeC)) {
      node.wipeDisk();
      node.startProcess();
    }
    waitUntil("nodeA lacks a range", () -> !getReplica(nodeA).getMissingRanges().isEmpty());
    runFor(10_000);

    nodeA.getDirectory().setReadFault(MemoryDirectory.ReadFault.NONE);
    assertRecovery();
  }

  @RepeatedTest(SEED_COUNT)
  void keepsAllEntriesThroughReadErrorsAtStartOfEveryMember() {
    startChain(3);
    appendPastCache();
    for (SimulatedNode node : cluster.getNodes()) {
      failReads(node);
      restartNode(node);
    }
    runFor(10_000);

    cluster
        .getNodes()
        .forEach(node -> node.getDirectory().setReadFault(MemoryDirectory.ReadFault.NONE));
    assertRecovery();
  }

  @RepeatedTest(3 * SEED_COUNT)
  void waitsForThirdMemberWhenLastEntryIsDamagedOnTwo() {
    startChain(3);
    cluster.getNodes().forEach(SimulatedNode::crashProcess);
    for (SimulatedNode node : List.of(nodeA, nodeB)) {
      RecordDamage.damageEntry(node.getDirectory(), LOG_ID, 2, loop.getRandom());
      node.startProcess();
    }

    assertAppendsWait();
    assertRecovery();
  }

  @RepeatedTest(SEED_COUNT)
  void namesNodeWithReadErrorsAndKeepsItsFilesAfterAnAcceptedLoss() {
    startChain(2);
    appendPastCache();
    failReads(nodeA);
    nodeB.wipeDisk();
    nodeB.startProcess();
    waitUntil(
        "status reports a lost range",
        () -> operator.getLogs().getFirst().waitReason().contains("intact copy"));
    var previews = new ArrayList<AdminResponse>();
    operator.sendRequest(
        new AdminRequest.AcceptDataLoss(Operator.TOPIC, LOG_ID, 0, 0, true), previews::add);
    waitUntil("the preview has arrived", () -> !previews.isEmpty());

    assertThat(operator.getLogs().getFirst().resolution())
        .contains("end any read errors on " + nodeA.getName() + " and wait");
    assertThat(previews.getFirst().toString())
        .contains("Node " + nodeA.getName() + " has unreadable");

    // LastCopyIsKept fails the test if the node then deletes one of the files.
    runFor(10_000);
    log.recordDestruction(getReplica(nodeA).getMissingRanges());
    operator.sendRequest(
        new AdminRequest.AcceptDataLoss(Operator.TOPIC, LOG_ID, 0, Long.MAX_VALUE, false));
    waitUntil("nodeA has a gap", () -> !getReplica(nodeA).getGapRanges().isEmpty());
    nodeA.getDirectory().setReadFault(MemoryDirectory.ReadFault.NONE);
    runFor(10_000);
    restartNode(nodeA);
    runFor(10_000);
    assertRecovery();
  }

  @RepeatedTest(SEED_COUNT)
  void acceptsNoLossOfRangeThatNodeHasRegainedButNotYetReported() {
    startChain(2);
    appendPastCache();
    failReads(nodeA);
    nodeB.wipeDisk();
    nodeB.startProcess();
    waitUntil(
        "status names read errors",
        () -> operator.getLogs().getFirst().resolution().contains("read errors"));
    // The operator gives up ranges only after a fault has destroyed a part of the log.
    log.recordDestruction(List.of(new OffsetRange(0, 1)));
    operator.setRepairsLogs(true);
    operator.setRevertsMaintenance(true);
    network.dropMessages(
        (_, _, message) -> message instanceof Poll && !getReplica(nodeA).hasSuspectFiles());

    nodeA.getDirectory().setReadFault(MemoryDirectory.ReadFault.NONE);
    waitUntil("nodeA has regained its ranges", () -> !getReplica(nodeA).hasSuspectFiles());
    runFor(300);

    assertRecovery();
    assertThat(log.getLostRanges()).isEmpty();
  }

  private static void failReads(SimulatedNode node) {
    node.getDirectory()
        .setReadFault(
            (name, _, _) -> {
              if (name.endsWith(".data")) {
                throw new IOException(SimulatedNode.READ_ERROR_MESSAGE);
              }
            });
  }
}
