package io.chainlog.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.RepeatedTest;

/** A log's wait is bounded while hosts steal processor time, and only useful changes are made. */
class StolenTimeScenarioTest extends StolenTimeScenario {
  @RepeatedTest(1)
  void changesNothingWhileAllHostsStealLittle() {
    startLoadedCluster(12, 8, 3_000);

    assertThat(runLoad(5_000)).isLessThan(300);
    assertThat(removalCount).isZero();
    assertThat(nodeA.getProcess().getUtilization().stealPercent()).isBetween(5, 39);
  }
}
