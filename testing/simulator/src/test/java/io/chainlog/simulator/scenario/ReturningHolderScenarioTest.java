package io.chainlog.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.chainlog.simulator.cluster.ClusterShape;
import io.chainlog.simulator.cluster.SimulatedCluster;
import io.chainlog.simulator.cluster.SimulatedNode;
import io.chainlog.simulator.fault.HeavyTailedNoise;
import io.chainlog.simulator.runtime.EventLoop;
import io.chainlog.simulator.workload.Fleet;
import io.chainlog.storage.StorageOptions;
import java.util.List;
import org.junit.jupiter.api.RepeatedTest;
import org.junit.jupiter.api.RepetitionInfo;

/** A log of about 50 MB with a standby and two spares, on noisy machines that all return. */
class ReturningHolderScenarioTest extends Scenario {
  private static final int APPENDS_PER_SECOND = 120;

  @RepeatedTest(4)
  void copiesNothingToASpareAfterFaultsInTurn(RepetitionInfo repetition) {
    Fleet fleet = startLog(/* hasSites= */ repetition.getCurrentRepetition() % 2 == 0);
    List<SimulatedNode> holders = getChain().holders().stream().map(cluster::getNode).toList();
    assertThat(holders).hasSize(4);
    var noise = new HeavyTailedNoise(cluster);
    noise.startNoise(2);

    for (int count = 0; count < 12; count++) {
      SimulatedNode node = loop.drawElement(holders);
      switch (count % 3) {
        case 0 -> node.pauseProcess();
        case 1 -> node.stallDisk();
        default -> node.setDiskLatencyNanos(EventLoop.convertMillis(80));
      }
      fleet.runLoad(APPENDS_PER_SECOND, loop.drawElement(List.of(600, 2_000, 6_000)));
      node.resumeProcess();
      node.restoreDisk();
      fleet.runLoad(APPENDS_PER_SECOND, loop.drawElement(List.of(100, 1_000, 4_000)));
      assertSparesHoldLittle(holders);
    }
    noise.stopNoise();
    for (int count = 0; count < 90; count++) {
      fleet.runLoad(APPENDS_PER_SECOND, 1_000);
      assertSparesHoldLittle(holders);
    }

    assertThat(getMembers()).hasSize(3).isSubsetOf(holders);
    assertRecovery();
  }

  private void assertSparesHoldLittle(List<SimulatedNode> holders) {
    for (SimulatedNode node : cluster.getNodes()) {
      if (!holders.contains(node) && getReplica(node) != null) {
        assertThat(getReplica(node).getStoredBytes()).as("bytes on %s", node).isLessThan(5 << 20);
      }
    }
  }

  private Fleet startLog(boolean hasSites) {
    cluster = new SimulatedCluster(loop, new ClusterShape(6, 3, 1, 3, 2, 1_000_000, 2_000_000));
    cluster.setSites(hasSites ? List.of("east", "west", "north") : List.of());
    cluster.setStorageOptions(
        new StorageOptions(16 << 20, 2_000, 1 << 20, 350_000, 16 << 20, 1 << 20, 512 << 10));
    startCluster();
    var fleet = new Fleet(cluster, 4);
    fleet.setPayloadBytes(64_000);
    fleet.runLoad(APPENDS_PER_SECOND, 7_000);
    runFor(2_000);
    fleet.setPayloadBytes(100);
    fleet.runLoad(APPENDS_PER_SECOND, 5_000);
    return fleet;
  }
}
