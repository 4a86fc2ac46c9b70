package io.chainlog.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.chainlog.client.AppendResult;
import io.chainlog.client.LogName;
import io.chainlog.client.core.ClientCore;
import io.chainlog.protocol.Request;
import io.chainlog.protocol.Response;
import io.chainlog.simulator.cluster.ClusterShape;
import io.chainlog.simulator.cluster.Operator;
import io.chainlog.simulator.cluster.SimulatedCluster;
import io.chainlog.simulator.cluster.SimulatedController;
import io.chainlog.simulator.cluster.SimulatedGateway;
import io.chainlog.simulator.cluster.SimulatedNode;
import io.chainlog.simulator.runtime.EventLoop;
import io.chainlog.simulator.runtime.Network;
import io.chainlog.simulator.workload.ClientMachine;
import io.chainlog.simulator.workload.Fleet;
import io.chainlog.testkit.ExpectedFailure;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.RepeatedTest;

/** The waits and the traffic of devices that use gateways, in simulated time. */
class GatewayFailoverScenarioTest extends GatewayScenario {
  private static final int LOAD_SEED_COUNT = 2;
  private static final int DEVICE_COUNT = 60;
  private static final int GATEWAY_COUNT = 4;
  private static final int APPENDS_PER_SECOND = 400;
  private static final long MAX_WAIT_MS = 300;

  private Fleet fleet;

  private void startFleet() {
    cluster = new SimulatedCluster(loop, new ClusterShape(4, 3, 1, 3, 2, 200_000, 1_000_000));
    startCluster();
    startGateways(GATEWAY_COUNT);
    fleet = new Fleet(cluster, DEVICE_COUNT);
    IntStream.range(0, DEVICE_COUNT).forEach(fleet::reconnectDevice);
    // The devices connect to their spares within 5 s.
    fleet.runLoad(APPENDS_PER_SECOND / 8, 7_000);
    fleet.runLoad(APPENDS_PER_SECOND, 1_000);
  }

  private Fleet.Period runFault(Runnable fault, long maxWaitMs) {
    loop.schedule(EventLoop.convertMillis(100), fault);
    Fleet.Period period = fleet.runLoad(APPENDS_PER_SECOND, maxWaitMs + 1_000);
    runFor(100);
    assertThat(period.maxWaitMs()).isLessThanOrEqualTo(maxWaitMs);
    assertThat(fleet.runLoad(APPENDS_PER_SECOND, 0).backlogCount()).isZero();
    return period;
  }

  @RepeatedTest(LOAD_SEED_COUNT)
  void hidesAPausedHeadFromTheDevices() {
    startFleet();
    Fleet.Period period = runFault(() -> getMembers().getFirst().pauseProcess(), MAX_WAIT_MS);

    assertThat(period.epochCount()).isPositive();
    assertThat(period.resendCount()).isZero();
    assertThat(period.connectionCount()).isZero();
  }

  @RepeatedTest(LOAD_SEED_COUNT)
  void keepsTheDevicesWhileNoGatewayReachesTheHead() {
    startFleet();
    cluster.getConsensus().getControllers().forEach(SimulatedController::pauseProcess);
    getMembers().getFirst().pauseProcess();

    assertThat(fleet.runLoad(APPENDS_PER_SECOND, 2_000).resendCount()).isZero();
  }

  @RepeatedTest(LOAD_SEED_COUNT)
  void choosesEachSpareInAnotherSite() {
    cluster = new SimulatedCluster(loop, ClusterShape.createSingleLogShape(3));
    cluster.setSites(List.of("east", "west", "north"));
    startCluster();
    startGateways(6);
    Map<String, String> sitesByAddress =
        cluster.getGateways().stream()
            .collect(
                Collectors.toMap(
                    each -> SimulatedCluster.formatAddress(each.getName()),
                    SimulatedGateway::getSiteLabel));
    for (int index = 0; index < 30; index++) {
      client.closeConnection(gateway.getName());
      var answer =
          (Response.Route)
              waitForResponse(
                  client.sendRequest(gateway.getName(), id -> new Request.GetRoute(id, LOG_ID)));

      assertThat(answer.route().addresses())
          .map(sitesByAddress::get)
          .hasSize(2)
          .doesNotHaveDuplicates();
    }
  }

  @RepeatedTest(LOAD_SEED_COUNT)
  void movesTheDevicesWithoutASpareWhoseLastAppendWasSlow() {
    startFleet();
    cluster.getNodes().forEach(SimulatedNode::pauseProcess);
    IntStream.range(0, DEVICE_COUNT).forEach(fleet::reconnectDevice);
    runFor(900);
    cluster.getNodes().forEach(SimulatedNode::resumeProcess);
    runFor(300);
    gateway.pauseProcess();
    IntStream.range(0, DEVICE_COUNT).forEach(fleet::reconnectDevice);

    runFault(() -> {}, MAX_WAIT_MS);
  }

  @RepeatedTest(LOAD_SEED_COUNT)
  void followsANewHeadWithoutTheControllers() {
    startFleet();
    Runnable fault =
        () -> {
          network.blockMessages(
              (from, to, _) ->
                  SimulatedCluster.isController(from) && SimulatedCluster.isGateway(to));
          getMembers().getFirst().crashProcess();
        };

    assertThat(runFault(fault, MAX_WAIT_MS).resendCount()).isZero();
  }

  @RepeatedTest(LOAD_SEED_COUNT)
  void movesTheDevicesOfAPausedGatewayToAllOthers() {
    startFleet();
    List<Long> takeoverCounts = listTakeoverCounts();

    assertThat(runFault(gateway::pauseProcess, MAX_WAIT_MS).epochCount()).isZero();
    for (int index = 1; index < GATEWAY_COUNT; index++) {
      assertThat(listTakeoverCounts().get(index)).isGreaterThan(takeoverCounts.get(index));
    }
  }

  @RepeatedTest(LOAD_SEED_COUNT)
  void movesTheDevicesThatReconnectToAPausedGateway() {
    startFleet();
    Runnable fault =
        () -> {
          gateway.pauseProcess();
          IntStream.range(0, DEVICE_COUNT / 2).forEach(fleet::reconnectDevice);
        };

    runFault(fault, MAX_WAIT_MS);
  }

  @RepeatedTest(4)
  void movesTheDevicesOfAPausedGatewayAfterFalseSuspicions() {
    startFleet();
    fleet.startReconnects(200);
    for (int round = 0; round < 12; round++) {
      SimulatedGateway paused = loop.drawElement(cluster.getGateways());
      paused.pauseProcess();
      loop.schedule(EventLoop.convertMillis(120), paused::resumeProcess);
      fleet.runLoad(APPENDS_PER_SECOND / 2, 200 + loop.getRandom().nextInt(2_500));
    }

    runFault(gateway::pauseProcess, MAX_WAIT_MS);
  }

  @RepeatedTest(1)
  void spreadsTheMovesOfManyIdleDevices() {
    startChain(3);
    startGateways(3);
    int deviceCount = 900;
    fleet = new Fleet(cluster, deviceCount);
    IntStream.range(0, deviceCount).forEach(fleet::reconnectDevice);
    runFor(7_000);
    var requests = new ArrayList<Object>();
    network.blockMessages(
        (from, _, message) -> {
          if (from.startsWith("device") && message instanceof Request.WatchRoute) {
            requests.add(message);
          }
          return false;
        });
    gateway.pauseProcess();

    fleet.runLoad(APPENDS_PER_SECOND, 150);
    assertThat(requests).hasSizeBetween(1, deviceCount / 4);
    assertThat(fleet.runLoad(APPENDS_PER_SECOND, 1_000).maxWaitMs()).isLessThan(MAX_WAIT_MS);
  }

  @RepeatedTest(LOAD_SEED_COUNT)
  void keepsTheDevicesWhileAllGatewaysAreSlow() {
    startFleet();
    network.delayMessages(
        (_, to, _) -> SimulatedCluster.isGateway(to), EventLoop.convertMillis(80));

    assertThat(fleet.runLoad(APPENDS_PER_SECOND, 3_000).resendCount()).isZero();
  }

  @RepeatedTest(1)
  void returnsNoDeviceToAGatewayThatKeepsPausing() {
    startFleet();
    repeatPause(gateway);
    // The devices return once, and the next pause is a relapse.
    fleet.runLoad(APPENDS_PER_SECOND, 20_000);

    assertThat(fleet.runLoad(APPENDS_PER_SECOND / 4, 15_000).maxWaitMs()).isLessThan(50);
  }

  private void repeatPause(SimulatedGateway paused) {
    paused.pauseProcess();
    loop.schedule(EventLoop.convertMillis(700), paused::resumeProcess);
    loop.schedule(EventLoop.convertMillis(17_000), () -> repeatPause(paused));
  }

  @RepeatedTest(LOAD_SEED_COUNT)
  void movesTheDevicesThatCannotConnectToTheirGateway() {
    startFleet();
    Runnable fault =
        () -> {
          network.blockMessages(
              (from, to, _) -> from.startsWith("device") && to.equals(gateway.getName()));
          IntStream.range(0, DEVICE_COUNT).forEach(fleet::reconnectDevice);
        };

    runFault(fault, MAX_WAIT_MS);
  }

  @RepeatedTest(SEED_COUNT)
  void letsASlowUploadFinish() {
    assertThat(countAttemptsOfSlowUpload()).isLessThanOrEqualTo(3);
  }

  @RepeatedTest(1)
  @ExpectedFailure(bug = "slow-upload-restarts", message = "attempts of the upload")
  void restartsNoSlowUpload() {
    assertThat(countAttemptsOfSlowUpload()).as("attempts of the upload").isEqualTo(1);
  }

  private int countAttemptsOfSlowUpload() {
    startChain(3);
    startGateways(2);
    var machine = new ClientMachine(cluster, "truck", Duration.ofMinutes(2));
    ClientCore truck = machine.createClient("truck");
    var results = new ArrayList<AppendResult>();
    truck.append(new LogName(Operator.TOPIC, 0), 0, new byte[1], results::add);
    runFor(6_000);
    network.setBandwidth(machine.getName(), 100_000);
    truck.append(new LogName(Operator.TOPIC, 0), 1, new byte[250_000], results::add);
    runFor(20_000);

    assertThat(results).hasSize(2).allMatch(AppendResult::isAcknowledged);
    return results.getLast().attemptCount();
  }

  @RepeatedTest(LOAD_SEED_COUNT)
  void movesTheDevicesOfAGatewayWithoutPower() {
    startFleet();
    runFault(gateway::losePower, MAX_WAIT_MS);
  }

  @RepeatedTest(LOAD_SEED_COUNT)
  void movesTheDevicesOfAStoppingGatewayWithoutADelay() {
    startFleet();
    runFault(gateway::stopGracefully, 30);
  }

  @RepeatedTest(LOAD_SEED_COUNT)
  void movesTheDevicesOfAGatewayThatDoesNotReachTheHead() {
    startFleet();
    Runnable fault =
        () ->
            network.blockMessages(
                Network.matchLink(gateway.getName(), getMembers().getFirst().getName()));

    assertThat(runFault(fault, MAX_WAIT_MS).epochCount()).isZero();
  }

  @RepeatedTest(LOAD_SEED_COUNT)
  void returnsTheDevicesOfACrashedGatewayAfterItsRestart() {
    startFleet();
    runFault(gateway::crashProcess, 50);
    gateway.startProcess();

    assertThat(fleet.runLoad(APPENDS_PER_SECOND / 8, 30_000).maxWaitMs()).isLessThan(50);
    long appendCount = gateway.getCounts().appendCount();
    Fleet.Period period = fleet.runLoad(APPENDS_PER_SECOND, 2_000);
    assertThat(gateway.getCounts().appendCount() - appendCount)
        .isGreaterThan(period.acknowledgedCount() / GATEWAY_COUNT / 3);
    assertThat(period.resendCount()).isZero();
  }

  @RepeatedTest(LOAD_SEED_COUNT)
  void continuesASubscriptionWhenItsMemberIsLost() {
    startChain(3);
    startGateways(1);
    var subscribedNodes = new ArrayList<String>();
    network.blockMessages(
        (_, to, message) -> {
          if (message instanceof Request.Subscribe && SimulatedCluster.isNode(to)) {
            subscribedNodes.add(to);
          }
          return false;
        });
    List<Response> responses =
        client.sendRequest(gateway.getName(), id -> new Request.Subscribe(id, LOG_ID, 0, 1 << 20));
    waitForResponse(responses);
    cluster.getNode(subscribedNodes.getFirst()).pauseProcess();
    appendEntries(3);
    runFor(200);

    assertThat(
            responses.stream()
                .flatMap(response -> ((Response.Entries) response).batches().stream())
                .flatMapToLong(
                    batch -> LongStream.range(batch.getFirstOffset(), batch.getEndOffset()))
                .boxed())
        .containsExactly(0L, 1L, 2L, 3L, 4L, 5L);
  }

  @RepeatedTest(1)
  void sendsOnlyTheAppendsOfADeviceThatUsesManyLogs() {
    int logCount = 16;
    cluster =
        new SimulatedCluster(loop, new ClusterShape(4, 3, logCount, 3, 2, 200_000, 1_000_000));
    startCluster();
    startGateways(GATEWAY_COUNT);
    var machine = new ClientMachine(cluster, "truck", Duration.ofMinutes(2));
    ClientCore truck = machine.createClient("truck");
    truck.append(new LogName(Operator.TOPIC, 0), 0, new byte[1], _ -> {});
    runFor(10_000);
    var requests = new ArrayList<Object>();
    network.blockMessages(
        (from, _, message) -> {
          if (from.equals(machine.getName())) {
            requests.add(message);
          }
          return false;
        });
    for (int index = 1; index < logCount; index++) {
      truck.append(new LogName(Operator.TOPIC, index), index, new byte[1], _ -> {});
      runFor(1_000);
    }

    assertThat(requests).hasSize(logCount - 1).hasOnlyElementsOfType(Request.Append.class);
  }

  @RepeatedTest(1)
  void movesEachDeviceAtMostOnceIfTheHeadIsSilentToAllGateways() {
    startFleet();
    long takeoverCount = sumTakeoverCounts();
    cluster.getConsensus().getControllers().forEach(SimulatedController::pauseProcess);
    String headId = getMembers().getFirst().getName();
    network.blockMessages((from, to, _) -> SimulatedCluster.isGateway(from) && to.equals(headId));

    Fleet.Period period = fleet.runLoad(APPENDS_PER_SECOND, 2_500);

    assertThat(sumTakeoverCounts() - takeoverCount).isLessThanOrEqualTo(DEVICE_COUNT);
    assertThat(period.resendCount()).isLessThan(period.backlogCount() / 2);
  }

  @RepeatedTest(1)
  void keepsTheDevicesWhileTheHeadsQueueGrows() {
    startFleet();
    cluster.getConsensus().getControllers().forEach(SimulatedController::pauseProcess);
    String headId = getMembers().getFirst().getName();

    for (long stallMs = 100; stallMs <= 800; stallMs *= 2) {
      Network.Rule stall =
          network.blockMessages(
              (from, to, _) -> SimulatedCluster.isGateway(from) && to.equals(headId));
      loop.schedule(EventLoop.convertMillis(stallMs), () -> network.removeRule(stall));
      assertThat(fleet.runLoad(APPENDS_PER_SECOND, stallMs + 100).resendCount())
          .as("resends at stallMs=%d", stallMs)
          .isZero();
    }
  }

  @RepeatedTest(1)
  void keepsADeviceWhoseOtherLogsAreAcknowledged() {
    int logCount = 8;
    cluster =
        new SimulatedCluster(loop, new ClusterShape(4, 3, logCount, 3, 2, 200_000, 1_000_000));
    startCluster();
    startGateways(2);
    var machine = new ClientMachine(cluster, "truck", Duration.ofMinutes(2));
    ClientCore truck = machine.createClient("truck");
    truck.append(new LogName(Operator.TOPIC, 0), 0, new byte[1], _ -> {});
    runFor(7_000);
    long resendCount = machine.getResendCount();
    cluster.getConsensus().getControllers().forEach(SimulatedController::pauseProcess);
    getMembers().getLast().pauseProcess();

    var results = new ArrayList<AppendResult>();
    int appendCount = 100;
    for (int index = 1; index <= appendCount; index++) {
      truck.append(new LogName(Operator.TOPIC, index % logCount), index, new byte[1], results::add);
      runFor(25);
    }

    assertThat(results).hasSizeBetween(10, appendCount - 10).allMatch(AppendResult::isAcknowledged);
    assertThat(machine.getResendCount()).isEqualTo(resendCount);
  }

  private long sumTakeoverCounts() {
    return listTakeoverCounts().stream().mapToLong(Long::longValue).sum();
  }

  private List<Long> listTakeoverCounts() {
    return cluster.getGateways().stream().map(each -> each.getCounts().takeoverCount()).toList();
  }
}
