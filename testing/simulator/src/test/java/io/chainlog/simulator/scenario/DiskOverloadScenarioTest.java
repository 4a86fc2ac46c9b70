package io.chainlog.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.chainlog.cluster.ChainConfiguration;
import io.chainlog.cluster.admin.AdminRequest;
import io.chainlog.simulator.cluster.ClusterShape;
import io.chainlog.simulator.cluster.CostModel;
import io.chainlog.simulator.cluster.DiskThrottle;
import io.chainlog.simulator.cluster.Operator;
import io.chainlog.simulator.cluster.SimulatedCluster;
import io.chainlog.simulator.cluster.SimulatedNode;
import io.chainlog.simulator.workload.Fleet;
import io.chainlog.storage.StorageOptions;
import io.chainlog.testkit.ExpectedFailure;
import java.util.List;
import org.junit.jupiter.api.RepeatedTest;

/** Eight uneven logs with standbys on 12 nodes, at 1.5 times the rate that capped disks carry. */
class DiskOverloadScenarioTest extends Scenario {
  private static final int CAP_BYTES_PER_SECOND = 3 << 20;
  private static final int PAYLOAD_BYTES = 8_000;
  private static final int CAPACITY_PER_SECOND = 12 * CAP_BYTES_PER_SECOND / 3 / PAYLOAD_BYTES;
  private static final int APPENDS_PER_SECOND = CAPACITY_PER_SECOND * 3 / 2;

  /** The devices take these logs in turn. */
  private static final String LOG_INDEXES = "01234567012345670120";

  private Fleet fleet;

  @RepeatedTest(2)
  void keepsAllMembersAndUsesTheDisks() {
    startFleet();
    List<List<String>> holders = listHolders();
    cluster.getNodes().forEach(DiskOverloadScenarioTest::capDisk);

    Fleet.Period period = fleet.runLoad(APPENDS_PER_SECOND, 6_000);

    assertThat(period.epochCount()).as("epochs").isZero();
    assertThat(period.acknowledgedCount()).isGreaterThan(6L * CAPACITY_PER_SECOND * 8 / 10);
    cluster.getNodes().forEach(SimulatedNode::restoreDisk);
    assertThat(fleet.runLoad(100, 5_000).epochCount()).as("epochs afterwards").isZero();
    assertThat(listHolders()).isEqualTo(holders);
    assertRecovery();
  }

  /** The first disk to reach its cap cannot be told from one that has stalled. */
  @ExpectedFailure(bug = "first-capped-disks-leave", message = "epochs")
  @RepeatedTest(1)
  void keepsAllMembersOnQuietMachinesWithFastDisks() {
    startFleet(/* networkLatencyNanos= */ 200_000, /* diskLatencyNanos= */ 1_000_000);
    cluster.getNodes().forEach(DiskOverloadScenarioTest::capDisk);

    assertThat(fleet.runLoad(APPENDS_PER_SECOND, 2_000).epochCount()).as("epochs").isZero();
  }

  @RepeatedTest(1)
  void removesTheOnlyCappedDisk() {
    startFleet();
    SimulatedNode capped = getMembers().get(1);
    capDisk(capped);

    assertThat(fleet.runLoad(APPENDS_PER_SECOND, 1_500).maxWaitMs()).isLessThan(400);
    assertThat(getMembers()).doesNotContain(capped);
  }

  @RepeatedTest(1)
  void removesAStalledDiskAndACrashedNodeDuringTheOverload() {
    startFleet();
    cluster.getNodes().forEach(DiskOverloadScenarioTest::capDisk);
    fleet.runLoad(APPENDS_PER_SECOND, 2_000);
    SimulatedNode stalled = getMembers().get(1);
    stalled.stallDisk();
    SimulatedNode crashed =
        cluster.getMembers(cluster.getChains().getLast()).stream()
            .filter(node -> !getMembers().contains(node))
            .findFirst()
            .orElseThrow();
    crashed.crashProcess();

    fleet.runLoad(APPENDS_PER_SECOND, 100);
    assertThat(cluster.getMembers(cluster.getChains().getLast())).doesNotContain(crashed);
    fleet.runLoad(APPENDS_PER_SECOND, 7_000);
    assertThat(getMembers()).doesNotContain(stalled);
    assertRecovery();
  }

  /** Such a chain keeps its failed member listed, so its standby looks like any other. */
  @RepeatedTest(1)
  void replacesCrashedMemberOfChainThatCannotShrinkDuringTheOverload() {
    startFleet();
    operator.sendRequest(new AdminRequest.SetChainLength(Operator.TOPIC, 3, 3, false, 0));
    cluster.getNodes().forEach(DiskOverloadScenarioTest::capDisk);
    fleet.runLoad(2 * APPENDS_PER_SECOND, 3_000);
    SimulatedNode crashed = getMembers().get(1);
    crashed.crashProcess();

    fleet.runLoad(2 * APPENDS_PER_SECOND, 2_500);

    assertThat(cluster.getChains()).noneMatch(chain -> cluster.getMembers(chain).contains(crashed));
    assertRecovery();
  }

  private static void capDisk(SimulatedNode node) {
    node.setDiskThrottle(new DiskThrottle(CAP_BYTES_PER_SECOND, CAP_BYTES_PER_SECOND / 2, 100));
  }

  private List<List<String>> listHolders() {
    return cluster.getChains().stream().map(ChainConfiguration::holders).toList();
  }

  private void startFleet() {
    startFleet(/* networkLatencyNanos= */ 1_000_000, /* diskLatencyNanos= */ 2_000_000);
  }

  private void startFleet(long networkLatencyNanos, long diskLatencyNanos) {
    cluster =
        new SimulatedCluster(
            loop, new ClusterShape(12, 3, 8, 3, 2, networkLatencyNanos, diskLatencyNanos));
    cluster.setCostModel(CostModel.createMeasuredCosts(6));
    cluster.setStorageOptions(
        new StorageOptions(16 << 20, 2_000, 4 << 20, 350_000, 16 << 20, 1 << 20, 512 << 10));
    startCluster();
    fleet =
        new Fleet(cluster, 800, index -> LOG_INDEXES.charAt(index % LOG_INDEXES.length()) - '0');
    while (cluster.getChains().stream().anyMatch(chain -> chain.learners().isEmpty())) {
      assertThat(loop.getNowNanos())
          .as("time until all logs have standbys")
          .isLessThan(60_000_000_000L);
      fleet.runLoad(1_500, 1_000);
    }
    fleet.runLoad(1_500, 2_000);
    fleet.setPayloadBytes(PAYLOAD_BYTES);
  }
}
