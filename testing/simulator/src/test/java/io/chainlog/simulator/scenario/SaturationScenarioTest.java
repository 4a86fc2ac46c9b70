package io.chainlog.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.chainlog.simulator.cluster.ClusterShape;
import io.chainlog.simulator.cluster.CostModel;
import io.chainlog.simulator.cluster.SimulatedCluster;
import io.chainlog.simulator.workload.Fleet;
import io.chainlog.storage.StorageOptions;
import io.chainlog.testkit.ExpectedFailure;
import org.junit.jupiter.api.RepeatedTest;
import org.junit.jupiter.api.RepetitionInfo;

/** Hundreds of devices with the client library, on nodes whose work takes processor time. */
class SaturationScenarioTest extends Scenario {
  private static final int DEVICE_COUNT = 500;

  /** Appends a second at which the head is saturated if each has its own read and write. */
  private static final int UNBATCHED_CAPACITY = 2_500;

  /** The same if a backlog lets appends share them. */
  private static final int BATCHED_CAPACITY = 8_400;

  private static final int NORMAL_RATE = UNBATCHED_CAPACITY * 6 / 10;

  /** About four fifths of what the normal rate needs. */
  private static final int NARROW_BYTES_PER_SECOND = 200_000;

  private Fleet fleet;

  @RepeatedTest(1)
  void drainsTheBacklogOfAnOutage() {
    startFleet();

    assertThat(fleet.runOutage(NORMAL_RATE, 3_000).backlogCount()).isGreaterThan(4_000);

    assertThat(fleet.runLoad(NORMAL_RATE, 8_000).backlogCount()).isLessThan(NORMAL_RATE / 2);
    assertRecovery();
  }

  @RepeatedTest(3)
  void drainsTheBacklogOfAnOutageAtSeventyPercentLoad() {
    startFleet();
    int rate = BATCHED_CAPACITY * 7 / 10;
    fleet.runOutage(rate, 3_000);

    assertThat(fleet.runLoad(rate, 10_000).backlogCount()).as("backlog").isLessThan(rate);
    fleet.runLoad(rate, 2_000);
    assertThat(fleet.runLoad(rate, 2_000).maxWaitMs())
        .as("longest wait after the drain")
        .isLessThan(1_000);
  }

  /** The timeout is 1.5 times the 6 s that the backlog and the handshakes need. */
  @RepeatedTest(1)
  @ExpectedFailure(bug = "saturated-reconnect", message = "longest wait after the drain")
  void drainsTheBacklogOfTheBusiestDevicesWithinNineSeconds() {
    startFleet();
    int rate = BATCHED_CAPACITY * 7 / 10;
    fleet.runOutage(rate, 3_000);
    fleet.runLoad(rate, 9_000);

    assertThat(fleet.runLoad(rate, 2_000).maxWaitMs())
        .as("longest wait after the drain")
        .isLessThan(1_000);
  }

  @RepeatedTest(1)
  void lowersTheCostOfAnAppendUnderABacklog() {
    startFleet();
    Fleet.Period normal = fleet.runLoad(NORMAL_RATE, 1_000);

    Fleet.Period overload = fleet.runLoad(3 * UNBATCHED_CAPACITY, 4_000);

    assertThat(overload.busyNanos() / overload.acknowledgedCount())
        .isPositive()
        .isLessThan(normal.busyNanos() / normal.acknowledgedCount() / 2);
    assertThat(overload.acknowledgedCount() / 4).isGreaterThan(UNBATCHED_CAPACITY * 3L / 2);
  }

  @RepeatedTest(1)
  void replacesAHeadWhoseInboundLinkCannotCarryTheLoad() {
    startFleet();
    var narrowHead = getMembers().getFirst();

    network.setInboundBandwidth(narrowHead.getName(), 100_000);
    fleet.runLoad(NORMAL_RATE, 8_000);

    assertThat(getMembers().getFirst()).isNotEqualTo(narrowHead);
    assertThat(fleet.runLoad(NORMAL_RATE, 2_000).backlogCount()).isLessThan(NORMAL_RATE / 2);
  }

  @RepeatedTest(3)
  void replacesAHeadWhoseLinkIsSlightlyTooNarrowForItsClients() {
    startFleet();
    fleet.runLoad(NORMAL_RATE, 4_000);
    var narrowHead = getMembers().getFirst();

    network.setInboundBandwidth(narrowHead.getName(), NARROW_BYTES_PER_SECOND);
    fleet.runLoad(NORMAL_RATE, 3_000);

    assertThat(getMembers().getFirst()).isNotEqualTo(narrowHead);
  }

  @RepeatedTest(3)
  void keepsTheChainThroughALongOverloadAndThenReplacesACutOffHead() {
    startFleet();
    fleet.runLoad(3 * UNBATCHED_CAPACITY, 12_000);
    fleet.runLoad(NORMAL_RATE, 3_000);
    assertThat(getChain().epoch()).as("epochs without a fault of a node").isEqualTo(1);
    String headId = getMembers().getFirst().getName();

    network.blockMessages((from, to, _) -> from.startsWith("device") && to.equals(headId));
    fleet.runLoad(NORMAL_RATE, 2_000);

    assertThat(getMembers().getFirst().getName()).isNotEqualTo(headId);
  }

  @RepeatedTest(3)
  void removesAMemberThatStopsDuringAnOverload(RepetitionInfo repetition) {
    startFleet();
    fleet.runLoad(3 * UNBATCHED_CAPACITY, 3_000);
    var paused = getMembers().get(repetition.getCurrentRepetition() % 3);

    paused.pauseProcess();
    fleet.runLoad(3 * UNBATCHED_CAPACITY, 150);

    assertThat(getMembers()).doesNotContain(paused);
  }

  @RepeatedTest(10)
  void keepsTheChainThroughAReconnectAndAnOverload() {
    startFleet();

    fleet.runOutage(NORMAL_RATE, 3_000);
    fleet.runLoad(NORMAL_RATE, 3_000);
    fleet.runLoad(3 * UNBATCHED_CAPACITY, 2_000);

    assertThat(getChain().epoch()).as("epochs without a fault of a node").isEqualTo(1);
  }

  private void startFleet() {
    cluster = new SimulatedCluster(loop, new ClusterShape(4, 3, 1, 3, 2, 200_000, 1_000_000));
    cluster.setCostModel(CostModel.createMeasuredCosts(1).multiplyCosts(8));
    cluster.setStorageOptions(
        new StorageOptions(4 << 20, 2_000, 16 << 20, 350_000, 16 << 20, 1 << 20, 512 << 10));
    startCluster();
    // The timeouts fall from their values at startup, and then the devices connect gradually.
    runFor(6_000);
    fleet = new Fleet(cluster, DEVICE_COUNT);
    fleet.runLoad(NORMAL_RATE / 8, 8_000);
    fleet.runLoad(NORMAL_RATE, 1_000);
  }
}
