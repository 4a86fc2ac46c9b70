package io.chainlog.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.chainlog.simulator.cluster.SimulatedNode;
import org.junit.jupiter.api.RepeatedTest;

class StolenTimeToleranceScenarioTest extends StolenTimeScenario {
  @RepeatedTest(2)
  void keepsAMemberThroughTheFirstPauseOnHostsThatSteal() {
    startLoadedCluster(4, 1, 500);
    SimulatedNode middle = getMembers().get(1);

    middle.pauseProcess();
    runLoad(70);
    middle.resumeProcess();
    runLoad(500);

    assertThat(removalCount).isZero();
  }
}
