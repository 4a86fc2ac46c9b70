package io.chainlog.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.chainlog.cluster.ChainConfiguration;
import io.chainlog.cluster.ChainMember;
import io.chainlog.cluster.OffsetRange;
import io.chainlog.cluster.PeerMessage;
import io.chainlog.cluster.admin.AdminRequest;
import io.chainlog.simulator.cluster.ClusterShape;
import io.chainlog.simulator.cluster.Operator;
import io.chainlog.simulator.cluster.SimulatedCluster;
import io.chainlog.simulator.cluster.SimulatedNode;
import java.util.List;
import org.junit.jupiter.api.RepeatedTest;

/** Retention by age on a log with an accepted loss. */
class GapRetentionScenarioTest extends Scenario {
  @RepeatedTest(SEED_COUNT)
  void keepsUncopiedEntriesBeforeGapAtEndOfLog() {
    startChain(3);
    operator.sendRequest(
        new AdminRequest.SetRetention(Operator.TOPIC, 0, Operator.LONG_RETENTION_MS, false));
    runFor(3_000);
    nodeC.crashProcess();
    appendPastCache();
    SimulatedNode nodeD = cluster.addNode();
    network.dropMessages((_, _, message) -> message instanceof PeerMessage.FetchReply);
    waitUntil("D is a member", () -> isListedAs(nodeD, ChainMember.State.SYNCING));
    runFor(1_000);
    log.recordDestruction(List.of(new OffsetRange(3, log.getCommitOffset())));
    for (SimulatedNode node : List.of(nodeA, nodeB)) {
      node.wipeDisk();
      node.startProcess();
    }
    nodeC.startProcess();
    runFor(3_000);
    long lastEntryTimestampMs = getReplica(nodeD).getLastTimestampMs();

    operator.setRepairsLogs(true);
    operator.setRevertsMaintenance(true);
    waitUntil(
        "D has stored the gap",
        () -> getReplica(nodeD).getMissingRanges().equals(List.of(new OffsetRange(0, 3))));
    runFor(5_000);

    assertThat(getChain().trimOffset()).isZero();
    // A replica of an earlier release has no timestamp for the entries that it skipped.
    assertThat(getReplica(nodeD).getLastTimestampMs())
        .as("timestamp of the gap")
        .isGreaterThan(lastEntryTimestampMs);
    assertRecovery();
  }

  /** Otherwise the age limit would trim the gap, and so reset the readers before it. */
  @RepeatedTest(SEED_COUNT)
  void writesTheGapOfALostEndOnlyWithATimestamp() {
    cluster = new SimulatedCluster(loop, ClusterShape.createSingleLogShape(2));
    cluster.startProcesses();
    cluster.getNodes().getFirst().setWallClockStepMs(-3_600_000);
    operator = new Operator(cluster);
    operator.setRepairsLogs(false);
    waitUntil("the chain is whole", operator::areChainsWhole);
    SimulatedNode survivor = getMembers().getFirst();
    getMembers().getLast().wipeDisk();
    survivor.losePower();
    cluster.getNodes().forEach(SimulatedNode::startProcess);
    waitUntil("the log is fenced", () -> getChain().mode() == ChainConfiguration.Mode.FENCED);
    runFor(200);

    operator.acceptLostEnd(0, 0, 0);
    waitUntil("the head has the gap", () -> getReplica(survivor).getEndOffset() > 0);

    assertThat(getReplica(survivor).getLastTimestampMs()).as("timestamp of the gap").isPositive();
  }
}
