package io.chainlog.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.chainlog.cluster.ChainConfiguration;
import io.chainlog.simulator.cluster.SimulatedNode;
import io.chainlog.simulator.fault.RecordDamage;
import io.chainlog.storage.memory.MemoryDirectory;
import java.util.HashMap;
import org.junit.jupiter.api.RepeatedTest;

/** Faults after an adoption has chosen the end of a log, and before an epoch is active. */
class AdoptionWitnessScenarioTest extends Scenario {
  @RepeatedTest(SEED_COUNT)
  void resumesWithoutOperatorAfterAllWitnessesRestart() {
    startChain(2);
    adoptUntilChainIsPlanned();

    cluster.getNodes().forEach(SimulatedNode::losePower);

    assertResumptionWithoutOperator();
  }

  @RepeatedTest(SEED_COUNT)
  void resumesWithoutOperatorAfterOneWitnessLosesItsLastEntry() {
    startChain(2);
    adoptUntilChainIsPlanned();

    cluster.getNodes().forEach(SimulatedNode::losePower);
    RecordDamage.damageEntry(
        nodeB.getDirectory(), LOG_ID, log.getCommitOffset() - 1, loop.getRandom());
    nodeB.recordEntryDamage();

    assertResumptionWithoutOperator();
  }

  @RepeatedTest(SEED_COUNT)
  void waitsIfNoWitnessStillHasTheChosenEnd() {
    startChain(2);
    var oldImages = new HashMap<SimulatedNode, MemoryDirectory>();
    cluster.getNodes().forEach(node -> oldImages.put(node, node.getDirectory().copySyncedState()));
    appendEntries(3);
    adoptUntilChainIsPlanned();

    for (SimulatedNode node : cluster.getNodes()) {
      node.rollBackDisk(oldImages.get(node));
      node.startProcess();
    }

    assertAppendsWait();
    assertThat(getChain().mode()).isEqualTo(ChainConfiguration.Mode.FENCED);
  }

  private void adoptUntilChainIsPlanned() {
    long formerEpoch = getChain().epoch();
    operator.setAdoptsNodeState(true);
    cluster.getConsensus().restoreLog(0);
    cluster.getNodes().forEach(Scenario::restartNode);
    waitUntil(
        "the adopted log has a chain",
        () ->
            cluster.getChains().stream()
                .anyMatch(
                    chain ->
                        chain.epoch() > formerEpoch
                            && chain.mode() == ChainConfiguration.Mode.RUNNING));
    operator.setAdoptsNodeState(false);
  }

  /** The operator of {@link #assertRecovery} would run a command that status names. */
  private void assertResumptionWithoutOperator() {
    cluster.getNodes().forEach(SimulatedNode::startProcess);
    appendEntries(1);
    assertRecovery();
  }
}
