package io.chainlog.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.chainlog.cluster.OffsetRange;
import io.chainlog.simulator.cluster.SimulatedNode;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.RepeatedTest;

/** A log that resumes from a rebuilt replica and its archive. */
class ArchivedRebuildScenarioTest extends ArchivedScenario {
  @RepeatedTest(SEED_COUNT)
  void copiesEntriesOfUnprovenEpochsFromArchive() throws IOException {
    for (int count = 0; count < 3; count++) {
      appendEntries(20);
      restartNode(getMembers().getFirst());
      assertRecovery();
    }
    appendPastCache();
    long firstKeptOffset = log.getCommitOffset();
    archiveEntries(5);
    runFor(2000);
    List<SimulatedNode> members = getMembers();
    log.recordLossOfReplicas(new OffsetRange(0, firstKeptOffset));
    members.get(0).wipeDisk();
    members.get(1).wipeDisk();
    StoreRebuilds.rebuildStore(members.get(2), firstKeptOffset, loop.getRandom());
    members.forEach(SimulatedNode::startProcess);
    runFor(10_000);

    operator.acceptLostEnd(0, log.getCommitOffset(), 0);

    assertRecovery();
    assertThat(log.getLostRanges()).isEmpty();
  }
}
