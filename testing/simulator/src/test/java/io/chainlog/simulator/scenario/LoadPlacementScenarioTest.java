package io.chainlog.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.chainlog.simulator.cluster.ClusterShape;
import io.chainlog.simulator.cluster.CostModel;
import io.chainlog.simulator.cluster.SimulatedCluster;
import io.chainlog.simulator.cluster.SimulatedNode;
import io.chainlog.simulator.workload.Fleet;
import io.chainlog.storage.StorageOptions;
import org.junit.jupiter.api.RepeatedTest;

/** The head of a busy log follows the headroom that the nodes measure under the cost model. */
class LoadPlacementScenarioTest extends Scenario {
  private static final int DEVICE_COUNT = 100;

  /** Half of what one core carries. */
  private static final int APPEND_RATE = 300;

  private Fleet fleet;

  @RepeatedTest(2)
  void movesHeadToNodeWithMoreCores() {
    createCluster(1);
    cluster.setCoreCount(2, 4);
    startFleet();

    fleet.runLoad(APPEND_RATE, 20_000);

    assertThat(getMembers().getFirst()).isEqualTo(cluster.getNodes().getLast());
    assertRecovery();
  }

  @RepeatedTest(2)
  void movesHeadOnceAwayFromNodeThatAnotherProgramSaturates() {
    createCluster(2);
    startFleet();
    fleet.runLoad(APPEND_RATE, 8_000);
    SimulatedNode head = getMembers().getFirst();
    long epoch = getChain().epoch();

    head.getProcess().startCompetingThread();
    head.getProcess().startCompetingThread();
    fleet.runLoad(APPEND_RATE, 25_000);

    assertThat(getMembers().getFirst()).isNotEqualTo(head);
    assertThat(getChain().epoch()).isEqualTo(epoch + 1);
    assertRecovery();
  }

  private void createCluster(int coreCount) {
    cluster = new SimulatedCluster(loop, new ClusterShape(3, 3, 1, 3, 2, 200_000, 1_000_000));
    cluster.setCostModel(CostModel.createMeasuredCosts(coreCount).multiplyCosts(8));
    cluster.setStorageOptions(
        new StorageOptions(4 << 20, 2_000, 16 << 20, 350_000, 16 << 20, 1 << 20, 512 << 10));
  }

  private void startFleet() {
    startCluster();
    runFor(6_000);
    fleet = new Fleet(cluster, DEVICE_COUNT);
  }
}
