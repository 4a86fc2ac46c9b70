package io.chainlog.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.chainlog.simulator.cluster.SimulatedNode;
import org.junit.jupiter.api.RepeatedTest;

class NoisyClusterScenarioTest extends NoisyClusterScenario {
  @RepeatedTest(3)
  void replacesFaultyMembersUnderNoise() {
    startNoisyCluster(1);
    runLoad(15_000);
    long noFaultMs = runLoad(25_000);
    long frozenHeadMs = measureFault(0, SimulatedNode::pauseProcess, 2_000);
    runLoad(5_000);
    long frozenMiddleMs = measureFault(1, SimulatedNode::pauseProcess, 2_000);
    runLoad(5_000);
    long crashedHeadMs = measureFault(0, SimulatedNode::crashProcess, 2_000);
    System.out.printf(
        "falseRemovalCount=%d noFaultMs=%d frozenHeadMs=%d frozenMiddleMs=%d crashedHeadMs=%d%n",
        falseRemovals.size(), noFaultMs, frozenHeadMs, frozenMiddleMs, crashedHeadMs);

    assertThat(frozenHeadMs).isLessThan(2_000);
    assertThat(frozenMiddleMs).isLessThan(2_000);
    assertThat(crashedHeadMs).isLessThan(2_000);
  }
}
