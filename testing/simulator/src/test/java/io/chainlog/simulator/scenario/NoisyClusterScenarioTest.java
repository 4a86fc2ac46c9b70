package io.chainlog.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.chainlog.simulator.cluster.SimulatedNode;
import io.chainlog.simulator.fault.HeavyTailedNoise;
import io.chainlog.testkit.ExpectedFailure;
import java.util.List;
import org.junit.jupiter.api.RepeatedTest;

/** Each test stops the noise before its faults, so that no random delay adds to theirs. */
class NoisyClusterScenarioTest extends NoisyClusterScenario {
  @RepeatedTest(2)
  void keepsMembersThroughDelaysThatNoiseExplainsAndReplacesFaultyOnesWithin300Ms() {
    learnNoise();

    for (int memberIndex = 0; memberIndex < 3; memberIndex++) {
      List<SimulatedNode> members = getMembers();
      measureFault(memberIndex, SimulatedNode::pauseProcess, 100);
      measureFault(memberIndex, SimulatedNode::stallDisk, 100);
      assertThat(getMembers()).containsExactlyInAnyOrderElementsOf(members);
    }

    assertThat(measureFault(0, SimulatedNode::pauseProcess, 1_000)).isLessThan(300);
    runLoad(2_000);
    assertThat(measureFault(1, SimulatedNode::pauseProcess, 1_000)).isLessThan(300);
    runLoad(2_000);
    assertThat(measureFault(1, SimulatedNode::stallDisk, 1_000)).isLessThan(300);
    runLoad(2_000);
    assertThat(measureFault(0, SimulatedNode::crashProcess, 1_000)).isLessThan(100);
  }

  @RepeatedTest(1)
  @ExpectedFailure(bug = "removals-on-busy-hosts", message = "removals of healthy members")
  void keepsMembersThroughHeavyTailedDelays() {
    startNoisyCluster(8);

    runLoad(15_000);

    assertThat(falseRemovals).as("removals of healthy members").isEmpty();
  }

  @RepeatedTest(2)
  void keepsTheToleranceWhileNodesHaveNoSyncs() {
    learnNoise();
    List<SimulatedNode> members = getMembers();

    for (int elapsedMs = 0; elapsedMs < 4_000; elapsedMs += 10) {
      queryOffsetRange(members.getFirst());
      if (elapsedMs == 3_000) {
        members.get(1).pauseProcess();
      } else if (elapsedMs == 3_050) {
        members.get(1).resumeProcess();
      }
      runFor(10);
      assertThat(getMembers()).containsAll(members);
    }
  }

  @RepeatedTest(2)
  void learnsNoToleranceFromFaultsOfAQuietCluster() {
    startNoisyCluster(0);
    runLoad(3_000);

    for (int faultIndex = 0; faultIndex < 5; faultIndex++) {
      assertThat(measureFault(faultIndex % 2, SimulatedNode::pauseProcess, 400))
          .as("worst wait at faultIndex=%d", faultIndex)
          .isLessThan(130);
      runLoad(5_000);
    }
    assertThat(falseRemovals).isEmpty();
  }

  /** The timeouts forget the noise within 10 s, so only the learned tolerance remains. */
  private void learnNoise() {
    startNoisyCluster(8, noisyCluster -> new HeavyTailedNoise(noisyCluster, /* tailShape= */ 2.4));
    runLoad(15_000);
    noise.stopNoise();
    runLoad(12_000);
  }
}
