package io.chainlog.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.chainlog.simulator.cluster.SimulatedNode;
import org.junit.jupiter.api.RepeatedTest;

/** A gateway has no disk that could contradict controllers which have lost theirs. */
class GatewayAdoptionScenarioTest extends GatewayScenario {
  @RepeatedTest(SEED_COUNT)
  void takesNoClusterIdFromEmptyControllers() {
    startChain(3);
    long clusterId = nodeA.getProcess().getStore().getClusterId();
    operator.setAdoptsNodeState(true);
    cluster.getNodes().forEach(SimulatedNode::losePower);
    cluster.getConsensus().restoreLog(0);

    cluster.addGateway();
    runFor(3_000);

    var follower = cluster.getGateways().getFirst().findProcess().getFollower();
    assertThat(follower.getClusterId()).as("id with which it greets clients").isZero();
    assertRecovery();
    waitUntil("the gateway has the adopted id", () -> follower.getClusterId() == clusterId);
  }
}
