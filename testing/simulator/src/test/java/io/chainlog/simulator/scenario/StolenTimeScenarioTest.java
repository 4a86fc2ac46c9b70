package io.chainlog.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.chainlog.testkit.ExpectedFailure;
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

  @RepeatedTest(2)
  void boundsTheWaitBehindTheStarvedHeadOfTheBusiestLog() {
    startLoadedCluster(12, 8, 4_000);

    hosts.setStealPercent(getMembers().getFirst(), 80);

    assertThat(runLoad(7_000)).isLessThan(1_000);
  }

  @RepeatedTest(1)
  void boundsTheWaitBehindAStarvedNodeWithManyLogs() {
    startLoadedCluster(9, 36, 4_500);

    hosts.setStealPercent(getMembers().getFirst(), 80);

    assertThat(runLoad(7_000)).isLessThan(1_000);
  }

  @RepeatedTest(1)
  @ExpectedFailure(bug = "starved-nodes", message = "longest wait")
  void boundsTheWaitIfAllMembersAreStarvedAtOnce() {
    startLoadedCluster(12, 8, 4_000);

    getMembers().forEach(member -> hosts.setStealPercent(member, 85));

    assertThat(runLoad(5_000)).as("longest wait").isLessThan(1_000);
  }

  @RepeatedTest(1)
  @ExpectedFailure(bug = "starved-nodes", message = "longest wait")
  void boundsTheWaitBehindAHeadThatOtherProgramsStarve() {
    startLoadedCluster(12, 8, 4_000);

    for (int count = 0; count < 7; count++) {
      getMembers().getFirst().getProcess().startCompetingThread();
    }

    assertThat(runLoad(5_000)).as("longest wait").isLessThan(1_000);
  }

  @RepeatedTest(1)
  @ExpectedFailure(bug = "faults-on-busy-hosts", message = "longest wait")
  void replacesAPausedHeadWithin300MsWhileAllHostsSteal() {
    startLoadedCluster(12, 8, 4_000);
    cluster.getNodes().forEach(node -> hosts.setStealPercent(node, 30));
    runLoad(4_000);
    assertThat(runLoad(2_000)).as("wait without a fault").isLessThan(300);

    for (int faultIndex = 0; faultIndex < 4; faultIndex++) {
      var head = getMembers().getFirst();
      head.pauseProcess();
      assertThat(runLoad(3_000)).as("longest wait at faultIndex=%d", faultIndex).isLessThan(300);
      head.resumeProcess();
      runLoad(5_000);
    }
  }

  @RepeatedTest(1)
  void removesNoMemberInAUniformOverload() {
    startLoadedCluster(12, 8, 4_000);

    assertThat(fleet.runLoad(14_000, 3_000).maxWaitMs()).isGreaterThan(1_000);

    assertThat(removalCount + handoverCount).isZero();
  }
}
