package io.chainlog.client.core;

import static io.chainlog.client.testing.SimulatedNetwork.appendText;
import static io.chainlog.client.testing.SimulatedNetwork.createOptions;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.chainlog.client.testing.SimulatedNetwork;
import io.chainlog.protocol.Request;
import io.chainlog.testkit.ExpectedFailure;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The handshakes and resends of many devices after they have all lost their network. */
class ReconnectStormTest {
  private static final int DEVICE_COUNT = 200;

  private final SimulatedNetwork network = new SimulatedNetwork();
  private final List<ClientCore> devices =
      IntStream.range(0, DEVICE_COUNT)
          .mapToObj(
              index -> network.createGroup(createOptions(), index).createClient("d" + index, ""))
          .toList();
  private int initialConnectionCount;

  @BeforeEach
  void openStandbyConnections() {
    appendOnAllDevices(0);
    network.scheduler.advanceMillis(11_000);
    initialConnectionCount = network.getOpenedConnectionCount();
    network.cluster.received.clear();
  }

  /** Returns the simulated milliseconds until the last result. */
  private long appendOnAllDevices(long requestId) {
    return network.awaitAll(
        devices.stream().map(device -> appendText(device, requestId, "p")).toList());
  }

  private int countNewConnections() {
    return network.getOpenedConnectionCount() - initialConnectionCount;
  }

  /** Requests beside the appends take capacity from nodes that are already behind. */
  @Test
  void backsOffItsOtherRequestsWhileABacklogLasts() {
    network.cluster.stallChain();
    var results = devices.stream().map(device -> appendText(device, 1, "p")).toList();
    network.scheduler.advanceMillis(2000);
    int earlyCount = countRequestsDuring(2000);
    network.scheduler.advanceMillis(26_000);

    assertThat(results).noneMatch(CompletableFuture::isDone);
    assertThat(countRequestsDuring(2000))
        .as("reports and pings after a wait of 30 s")
        .isLessThan(earlyCount / 2);
  }

  private int countRequestsDuring(long durationMs) {
    network.cluster.received.clear();
    network.scheduler.advanceMillis(durationMs);
    return network.cluster.received.size();
  }

  @Test
  void spreadsStandbyConnectionsAfterSlowReconnections() {
    network.handshakeQueueNanos = MILLISECONDS.toNanos(1000);
    devices.forEach(ClientCore::dropConnections);
    appendOnAllDevices(1);
    network.handshakeQueueNanos = 0;

    // Each device has tried the successor, in case the head was frozen.
    assertThat(countNewConnections()).isEqualTo(2 * DEVICE_COUNT);
    network.scheduler.advanceMillis(6000);
    assertThat(countNewConnections()).isLessThan(2 * DEVICE_COUNT + DEVICE_COUNT / 5);
    network.scheduler.advanceMillis(45_000);
    assertThat(countNewConnections()).isEqualTo(3 * DEVICE_COUNT);
  }

  @Test
  void connectsOnlyToTheHeadAfterAnOutageThatBrokeAllConnections() {
    network.startOutage(MILLISECONDS.toNanos(3000));
    var results = devices.stream().map(device -> appendText(device, 1, "p")).toList();
    network.scheduler.advanceMillis(3000 - 1);
    network.handshakeQueueNanos = MILLISECONDS.toNanos(2000);
    network.cluster.getMembers().forEach(network::resetConnections);
    network.awaitAll(results);

    assertThat(countNewConnections()).isEqualTo(DEVICE_COUNT);
  }

  @Test
  void leavesAHeadThatFrozeDuringTheOutage() {
    assertThat(measureWaitAtHeadThatFrozeInOutageMs()).isLessThan(6500);
  }

  @Test
  @ExpectedFailure(bug = "frozen-head-at-reconnect", message = "longest wait")
  void leavesAHeadThatFrozeDuringTheOutageWithinASecond() {
    assertThat(measureWaitAtHeadThatFrozeInOutageMs()).as("longest wait").isLessThan(1000);
  }

  private long measureWaitAtHeadThatFrozeInOutageMs() {
    network.startOutage(MILLISECONDS.toNanos(3000));
    var results = devices.stream().map(device -> appendText(device, 1, "p")).toList();
    network.scheduler.advanceMillis(3000 - 1);
    network.frozenAddresses.add(SimulatedNetwork.HEAD);
    network.cluster.getMembers().forEach(network::resetConnections);
    network.scheduler.advanceMillis(10);
    network.cluster.startEpoch(List.of(SimulatedNetwork.MIDDLE, SimulatedNetwork.TAIL), true);
    long waitMs = network.awaitAll(results);
    assertThat(results).allMatch(result -> result.join().isAcknowledged());
    return waitMs;
  }

  @Test
  void leavesAFrozenHeadSoonAfterAReconnectionWithoutOutage() {
    network.handshakeQueueNanos = MILLISECONDS.toNanos(60_000);
    network.cluster.getMembers().forEach(network::resetConnections);
    network.scheduler.advanceMillis(100);
    var result = appendText(devices.get(0), 1, "p");
    network.scheduler.advanceMillis(10);
    network.handshakeQueueNanos = 0;
    network.cluster.startEpoch(List.of(SimulatedNetwork.MIDDLE, SimulatedNetwork.TAIL), true);

    assertThat(network.scheduler.runUntil(result::isDone)).isLessThan(300);
    assertThat(result.join().isAcknowledged()).isTrue();
  }

  @Test
  void leavesAFrozenHeadSoonAfterAReconnectionThatFollowsASlowAppend() {
    waitInQueue(1, 900);
    network.handshakeQueueNanos = MILLISECONDS.toNanos(60_000);
    network.cluster.getMembers().forEach(network::resetConnections);
    network.scheduler.advanceMillis(100);
    var result = appendText(devices.get(0), 2, "p");
    network.scheduler.advanceMillis(10);
    network.handshakeQueueNanos = 0;
    network.cluster.startEpoch(List.of(SimulatedNetwork.MIDDLE, SimulatedNetwork.TAIL), true);

    assertThat(network.scheduler.runUntil(result::isDone)).isLessThan(300);
    assertThat(result.join().isAcknowledged()).isTrue();
  }

  @Test
  void sendsAlmostNothingElseDuringWaitsThatAQueueExplains() {
    waitInQueue(1, 1500);
    network.cluster.received.clear();

    for (int requestId = 2; requestId < 10; requestId++) {
      waitInQueue(requestId, 1500);
    }

    assertThat(countNewConnections()).isZero();
    assertThat(network.cluster.countRequests(Request.Ping.class)).isZero();
    assertThat(network.cluster.countRequests(Request.ReportLateAppend.class))
        .as("one report in 4 s")
        .isBetween(2L * DEVICE_COUNT, 3L * DEVICE_COUNT);
  }

  @Test
  void reportsAGrowingQueueAgainWhenItReachesHalfASecond() {
    waitInQueue(1, 100);
    waitInQueue(2, 180);
    waitInQueue(3, 330);
    network.cluster.received.clear();

    waitInQueue(4, 600);

    assertThat(network.cluster.countRequests(Request.ReportLateAppend.class))
        .isEqualTo(DEVICE_COUNT);
  }

  @Test
  void keepsConnectionsWhoseQueueGrowsBeyondTheSilenceTimeout() {
    waitInQueue(1, 2500);
    waitInQueue(2, 4500);
    waitInQueue(3, 8000);

    assertThat(countNewConnections()).isZero();
    assertThat(network.cluster.countRequests(Request.Append.class)).isEqualTo(3 * DEVICE_COUNT);
  }

  @Test
  void reportsPromptlyAgainOnceTheQueueHasDrained() {
    waitInQueue(1, 3000);
    IntStream.range(2, 30).forEach(this::appendOnAllDevices);
    network.cluster.received.clear();

    network.cluster.stallChain();
    var results = devices.stream().map(device -> appendText(device, 30, "p")).toList();
    network.scheduler.advanceMillis(30);

    assertThat(results).noneMatch(CompletableFuture::isDone);
    assertThat(network.cluster.countRequests(Request.ReportLateAppend.class))
        .isEqualTo(DEVICE_COUNT);
  }

  /** Appends on all devices, while the nodes answer nothing for {@code queueMs}. */
  private void waitInQueue(long requestId, long queueMs) {
    network.startOutage(MILLISECONDS.toNanos(queueMs));
    appendOnAllDevices(requestId);
    network.scheduler.advanceMillis(5);
  }

  @Test
  void connectsToTheSuccessorSoonAfterAFastReconnection() {
    devices.forEach(ClientCore::dropConnections);
    appendOnAllDevices(1);
    network.scheduler.advanceMillis(110);

    assertThat(network.cluster.received)
        .filteredOn(item -> item.request() instanceof Request.WatchRoute)
        .filteredOn(item -> item.address().equals(SimulatedNetwork.MIDDLE))
        .hasSize(DEVICE_COUNT);
  }

  @Test
  void keepsItsConnectionsThroughAnOutageOfAllNodes() {
    network.startOutage(MILLISECONDS.toNanos(5000));

    assertThat(appendOnAllDevices(1)).isLessThan(5010);
    assertThat(countNewConnections()).isZero();
    assertThat(network.cluster.countRequests(Request.Append.class)).isEqualTo(DEVICE_COUNT);
    assertThat(network.cluster.countRequests(Request.ReportLateAppend.class))
        .isLessThanOrEqualTo(6L * DEVICE_COUNT);
  }

  @Test
  void replacesConnectionsThatAnOutageOfAllNodesHasBroken() {
    network.silentAddresses.addAll(network.cluster.getMembers());
    var result = appendText(devices.get(0), 1, "p");
    network.scheduler.advanceMillis(2000);
    network.silentAddresses.clear();

    assertThat(network.scheduler.runUntil(result::isDone)).isLessThan(5000);
    assertThat(result.join().isAcknowledged()).isTrue();
  }
}
