package io.chainlog.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.chainlog.client.ChainlogException;
import io.chainlog.client.LogEntry;
import io.chainlog.client.LogName;
import io.chainlog.client.StartPosition;
import io.chainlog.client.SubscriptionListener;
import io.chainlog.simulator.cluster.ClusterShape;
import io.chainlog.simulator.cluster.Operator;
import io.chainlog.simulator.cluster.SimulatedCluster;
import io.chainlog.simulator.cluster.SimulatedGateway;
import io.chainlog.simulator.fault.HeavyTailedNoise;
import io.chainlog.simulator.fault.SiteFault;
import io.chainlog.simulator.runtime.EventLoop;
import io.chainlog.simulator.runtime.Network;
import io.chainlog.simulator.workload.ClientMachine;
import io.chainlog.simulator.workload.Fleet;
import io.chainlog.storage.StorageOptions;
import io.chainlog.testkit.ExpectedFailure;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.RepeatedTest;
import org.junit.jupiter.api.RepetitionInfo;

/**
 * Devices and readers of nine gateways, with hops of 2 to 4 ms and TCP's retransmission backoff.
 */
class GatewayOutageScenarioTest extends GatewayScenario {
  private static final int LOAD_SEED_COUNT = 3;
  private static final int GATEWAY_COUNT = 9;
  private static final int DEVICE_COUNT = 90;
  private static final int READER_COUNT = 16;
  private static final int LOG_COUNT = 2;
  private static final int APPENDS_PER_SECOND = 500;
  private static final List<String> SITES = List.of("east", "west", "north");

  private final List<GapRecorder> readers = new ArrayList<>();
  private final List<ChainlogException> readerErrors = new ArrayList<>();
  private Fleet fleet;
  private long readerConnectDelayMs;

  /** Records the longest time between two entries. */
  private final class GapRecorder implements SubscriptionListener {
    long entryNanos;
    long maxGapNanos;

    @Override
    public void handleEntry(LogEntry entry) {
      recordGap();
    }

    @Override
    public void handleError(ChainlogException error) {
      readerErrors.add(error);
    }

    void recordGap() {
      maxGapNanos = Math.max(maxGapNanos, loop.getNowNanos() - entryNanos);
      entryNanos = loop.getNowNanos();
    }
  }

  private void startFleet(List<String> sites, int gatewayCount) {
    cluster =
        new SimulatedCluster(loop, new ClusterShape(6, 3, LOG_COUNT, 3, 2, 2_000_000, 2_000_000));
    cluster.setSites(sites);
    cluster.setStorageOptions(
        new StorageOptions(4 << 20, 2_000, 16 << 20, 350_000, 16 << 20, 1 << 20, 512 << 10));
    startCluster();
    if (gatewayCount > 0) {
      startGateways(gatewayCount);
    }
    fleet = new Fleet(cluster, DEVICE_COUNT);
    for (int index = 0; index < DEVICE_COUNT; index++) {
      network.enableRetransmissionBackoff("device" + index);
      fleet.reconnectDevice(index);
    }
    if (readerConnectDelayMs > 0) {
      long endNanos = loop.getNowNanos() + EventLoop.convertMillis(3_000);
      network.delayMessages(
          (_, to, message) ->
              to.startsWith("device-reader")
                  && Network.SYN.equals(message)
                  && loop.getNowNanos() < endNanos,
          EventLoop.convertMillis(readerConnectDelayMs));
    }
    for (int index = 0; index < READER_COUNT; index++) {
      var machine =
          new ClientMachine(
              cluster,
              "device-reader" + index,
              Duration.ofMinutes(2),
              /* usesGateways= */ index % 4 != 0);
      network.enableRetransmissionBackoff(machine.getName());
      readers.add(new GapRecorder());
      machine
          .createClient("reader")
          .subscribe(
              new LogName(Operator.TOPIC, index / 4 % LOG_COUNT),
              StartPosition.atOffset(0),
              readers.getLast());
    }
    // The devices connect to their spares within 5 s.
    fleet.runLoad(APPENDS_PER_SECOND / 8, 7_000);
    fleet.runLoad(APPENDS_PER_SECOND, 1_000);
  }

  private Fleet.Period assertWaits(long maxWaitMs, long durationMs) {
    readers.forEach(GapRecorder::recordGap);
    readers.forEach(reader -> reader.maxGapNanos = 0);
    Fleet.Period period = fleet.runLoad(APPENDS_PER_SECOND, durationMs);
    readers.forEach(GapRecorder::recordGap);
    long maxGapMs =
        readers.stream().mapToLong(reader -> reader.maxGapNanos).max().orElseThrow() / 1_000_000;
    assertThat(period.maxWaitMs()).as("the longest append").isLessThanOrEqualTo(maxWaitMs);
    assertThat(maxGapMs).as("the longest gap of a reader").isLessThanOrEqualTo(maxWaitMs);
    assertThat(readerErrors).isEmpty();
    runFor(300);
    assertThat(fleet.runLoad(APPENDS_PER_SECOND, 0).backlogCount()).isZero();
    return period;
  }

  private void scheduleFault(long delayMs, Runnable fault) {
    loop.schedule(EventLoop.convertMillis(delayMs), fault);
  }

  private long countTakeovers() {
    return cluster.getGateways().stream().mapToLong(each -> each.getCounts().takeoverCount()).sum();
  }

  private void scheduleSiteCut(String site) {
    scheduleFault(
        100,
        () -> new SiteFault(cluster, site).includeGateways().cutNetwork(/* keepsClients= */ false));
  }

  /** A site without the controller leader, whose election has its own tests. */
  private String findSiteOfFollower(RepetitionInfo repetition) {
    String leaderSite = cluster.getSite(cluster.getConsensus().getLeader().getName());
    return SITES.stream()
        .filter(site -> !site.equals(leaderSite))
        .toList()
        .get(repetition.getCurrentRepetition() % 2);
  }

  @RepeatedTest(LOAD_SEED_COUNT)
  void movesTheClientsOfASiteThatIsCutOff(RepetitionInfo repetition) {
    startFleet(SITES, GATEWAY_COUNT);
    scheduleSiteCut(findSiteOfFollower(repetition));

    assertWaits(500, 4_000);
  }

  @RepeatedTest(LOAD_SEED_COUNT)
  void movesReconnectingDevicesOfASiteThatIsCutOff(RepetitionInfo repetition) {
    startFleet(SITES, GATEWAY_COUNT);
    fleet.startReconnects(10);
    scheduleSiteCut(findSiteOfFollower(repetition));

    assertWaits(500, 4_000);
  }

  /** Without site labels, a twelfth of the clients have both gateways among the lost ones. */
  @RepeatedTest(LOAD_SEED_COUNT)
  void movesTheClientsThatLoseBothGateways() {
    startFleet(List.of(), GATEWAY_COUNT);
    for (SimulatedGateway lost : cluster.getGateways().subList(0, GATEWAY_COUNT / 3)) {
      scheduleFault(100, () -> network.blockMessages(Network.matchMachine(lost.getName())));
    }

    assertWaits(500, 5_000);
  }

  @RepeatedTest(6)
  void resumesSoonAfterAnOutageOfAllClients(RepetitionInfo repetition) {
    int index = repetition.getCurrentRepetition() - 1;
    startFleet(SITES, List.of(GATEWAY_COUNT, 2, 1).get(index % 3));
    assertOutage(List.of(3_000, 1_700, 3_500, 7_000).get(index % 4));
  }

  @RepeatedTest(1)
  @ExpectedFailure(bug = "wait-after-device-outage", message = "the longest append")
  void resumesSoonAfterAnOutageOfDirectClients() {
    startFleet(SITES, /* gatewayCount= */ 0);
    assertOutage(3_500);
  }

  /** The moves after one outage are still under way in the next. */
  @RepeatedTest(LOAD_SEED_COUNT)
  void resumesSoonAfterRepeatedOutages() {
    startFleet(SITES, 6);
    for (int round = 0; round < 4; round++) {
      assertOutage(3_500);
    }
  }

  private void assertOutage(long outageMs) {
    Network.Rule outage = (from, to, _) -> from.startsWith("device") || to.startsWith("device");
    scheduleFault(100, () -> network.blockMessages(outage));
    scheduleFault(100 + outageMs, () -> network.removeRule(outage));

    assertWaits(outageMs + 500, 2 * outageMs + 1_000);
  }

  @RepeatedTest(LOAD_SEED_COUNT)
  void movesTheClientsOfASiteOnNoisyMachines(RepetitionInfo repetition) {
    startFleet(SITES, GATEWAY_COUNT);
    var noise = new HeavyTailedNoise(cluster);
    noise.startNoise(10);
    fleet.runLoad(APPENDS_PER_SECOND, 6_000);
    scheduleFault(100, noise::stopNoise);
    scheduleSiteCut(findSiteOfFollower(repetition));

    assertWaits(500, 2_000);
  }

  @RepeatedTest(LOAD_SEED_COUNT)
  void movesTheClientsOfAFrozenGateway() {
    startFleet(SITES, GATEWAY_COUNT);
    scheduleFault(100, gateway::pauseProcess);

    assertWaits(250, 2_000);
  }

  /** A cold process delays a reader's connects, which are all the round trips that it measures. */
  @RepeatedTest(LOAD_SEED_COUNT)
  void movesTheReadersOfAFrozenGatewayAfterSlowConnects() {
    readerConnectDelayMs = 45;
    movesTheClientsOfAFrozenGateway();
  }

  @RepeatedTest(LOAD_SEED_COUNT)
  void movesFewDevicesForShortPausesAndStillLeavesAFrozenGateway() {
    startFleet(SITES, GATEWAY_COUNT);
    int pauseCount = 40;
    for (int index = 0; index < pauseCount; index++) {
      SimulatedGateway paused = loop.drawElement(cluster.getGateways());
      scheduleFault(750L * index, paused::pauseProcess);
      scheduleFault(750L * index + loop.getRandom().nextInt(50, 200), paused::resumeProcess);
    }
    Fleet.Period period = assertWaits(300, 750L * pauseCount);
    // A rebalance may still give a few devices their preferred spares.
    assertThat(period.connectionCount()).isLessThan(DEVICE_COUNT / 10);
    // A takeover at every pause would move a ninth of the devices each time, and back.
    assertThat(countTakeovers()).isLessThan(pauseCount * DEVICE_COUNT / GATEWAY_COUNT / 3);

    scheduleFault(100, gateway::pauseProcess);
    assertWaits(300, 2_000);
  }
}
