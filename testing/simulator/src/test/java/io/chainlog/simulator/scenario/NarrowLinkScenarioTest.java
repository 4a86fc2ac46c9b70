package io.chainlog.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.chainlog.simulator.cluster.ClusterShape;
import io.chainlog.simulator.cluster.SimulatedCluster;
import io.chainlog.simulator.cluster.SimulatedNode;
import io.chainlog.simulator.runtime.EventLoop;
import io.chainlog.simulator.workload.Fleet;
import io.chainlog.storage.StorageOptions;
import io.chainlog.testkit.ExpectedFailure;
import org.junit.jupiter.api.RepeatedTest;

/** A link whose bandwidth is below the load that devices or gateways send through it. */
class NarrowLinkScenarioTest extends GatewayScenario {
  private static final int APPENDS_PER_SECOND = 1_000;

  /** The bandwidth that the load needs, at the mean size of a simulated append. */
  private static final int LOAD_BYTES_PER_SECOND = 205 * APPENDS_PER_SECOND;

  private Fleet fleet;

  @RepeatedTest(3)
  void movesTheHeadAlthoughAllNodesOftenPause() {
    startFleet(/* deviceCount= */ 300, /* gatewayCount= */ 0);
    schedulePause();
    fleet.runLoad(APPENDS_PER_SECOND, 2_000);

    assertHandover("device", /* bandwidthPercent= */ 75, /* maxWaitMs= */ 500);
  }

  @RepeatedTest(2)
  void movesTheHeadOfFewDevices() {
    startFleet(/* deviceCount= */ 30, /* gatewayCount= */ 0);

    assertHandover("device", /* bandwidthPercent= */ 75, /* maxWaitMs= */ 400);
  }

  @RepeatedTest(2)
  void movesTheHeadIfTheCommitRateHardlyFalls() {
    startFleet(/* deviceCount= */ 30, /* gatewayCount= */ 0);

    assertHandover("device", /* bandwidthPercent= */ 90, /* maxWaitMs= */ 900);
  }

  @RepeatedTest(1)
  @ExpectedFailure(bug = "slightly-narrow-link", message = "longest wait")
  void boundsTheWaitOfEightDevicesBehindASlightlyNarrowLink() {
    startFleet(/* deviceCount= */ 8, /* gatewayCount= */ 0);
    String headName = getMembers().getFirst().getName();

    network.addBottleneck(
        (from, to, _) -> from.startsWith("device") && to.equals(headName),
        LOAD_BYTES_PER_SECOND * 95 / 100);

    assertThat(fleet.runLoad(APPENDS_PER_SECOND, 6_000).maxWaitMs())
        .as("longest wait")
        .isLessThan(300);
  }

  @RepeatedTest(2)
  void movesTheHeadBehindAllGateways() {
    startFleet(/* deviceCount= */ 60, /* gatewayCount= */ 3);

    assertHandover("gateway", /* bandwidthPercent= */ 75, /* maxWaitMs= */ 500);
  }

  @RepeatedTest(2)
  void movesTheHeadBehindOneGateway() {
    startFleet(/* deviceCount= */ 60, /* gatewayCount= */ 3);

    assertHandover(gateway.getName(), /* bandwidthPercent= */ 10, /* maxWaitMs= */ 3_000);
  }

  @RepeatedTest(2)
  void keepsTheHeadIfTheLinkOfOneGatewayToAllNodesIsNarrow() {
    startFleet(/* deviceCount= */ 60, /* gatewayCount= */ 3);

    network.addBottleneck(
        (from, to, _) -> from.equals(gateway.getName()) && to.startsWith("node"),
        LOAD_BYTES_PER_SECOND / 10);

    assertThat(fleet.runLoad(APPENDS_PER_SECOND, 6_000).epochCount()).isZero();
  }

  private void assertHandover(String senderPrefix, int bandwidthPercent, long maxWaitMs) {
    SimulatedNode head = getMembers().getFirst();
    network.addBottleneck(
        (from, to, _) -> from.startsWith(senderPrefix) && to.equals(head.getName()),
        LOAD_BYTES_PER_SECOND * bandwidthPercent / 100);

    Fleet.Period period = fleet.runLoad(APPENDS_PER_SECOND, 6_000);

    assertThat(getMembers().getFirst()).as("head").isNotEqualTo(head);
    assertThat(period.maxWaitMs()).as("longest wait").isLessThan(maxWaitMs);
    assertThat(period.epochCount()).as("epoch count").isEqualTo(1);
  }

  /** A busy machine stops all its processes together. */
  private void schedulePause() {
    loop.schedule(
        EventLoop.convertMillis(loop.getRandom().nextInt(100, 400)),
        () -> {
          cluster.getNodes().forEach(SimulatedNode::pauseProcess);
          loop.schedule(
              EventLoop.convertMillis(loop.getRandom().nextInt(10, 80)),
              () -> cluster.getNodes().forEach(SimulatedNode::resumeProcess));
          schedulePause();
        });
  }

  private void startFleet(int deviceCount, int gatewayCount) {
    cluster = new SimulatedCluster(loop, new ClusterShape(3, 3, 1, 3, 2, 200_000, 1_000_000));
    cluster.setStorageOptions(
        new StorageOptions(4 << 20, 2_000, 16 << 20, 350_000, 16 << 20, 1 << 20, 512 << 10));
    startCluster();
    if (gatewayCount > 0) {
      startGateways(gatewayCount);
    }
    fleet = new Fleet(cluster, deviceCount);
    // The devices connect to the followers, and the commit rate becomes the usual one.
    fleet.runLoad(APPENDS_PER_SECOND / 4, 7_000);
    fleet.runLoad(APPENDS_PER_SECOND, 5_000);
  }
}
