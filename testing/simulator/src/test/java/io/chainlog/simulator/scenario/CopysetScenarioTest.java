package io.chainlog.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.chainlog.simulator.cluster.ClusterShape;
import io.chainlog.simulator.cluster.SimulatedCluster;
import io.chainlog.simulator.cluster.SimulatedNode;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.RepeatedTest;

/** Eight nodes with six replicas each, whose chains follow a ring. */
class CopysetScenarioTest extends Scenario {
  private static final int NODE_COUNT = 8;

  @RepeatedTest(SEED_COUNT)
  void recoversFromTheLossOfTwoNeighbours() {
    cluster =
        new SimulatedCluster(loop, new ClusterShape(NODE_COUNT, 3, 16, 3, 2, 200_000, 1_000_000));
    startCluster();
    assertThat(
            cluster.getChains().stream()
                .map(chain -> Set.copyOf(cluster.getMembers(chain)))
                .distinct())
        .hasSize(NODE_COUNT);

    List.of(nodeA, nodeB).forEach(SimulatedNode::losePower);
    appendEntries(3);

    assertRecovery();
  }
}
