package io.chainlog.client.core;

import static io.chainlog.client.testing.SimulatedNetwork.HEAD;
import static io.chainlog.client.testing.SimulatedNetwork.MIDDLE;
import static io.chainlog.client.testing.SimulatedNetwork.TAIL;
import static io.chainlog.client.testing.SimulatedNetwork.appendText;
import static org.assertj.core.api.Assertions.assertThat;

import io.chainlog.client.AppendResult;
import io.chainlog.client.ClientOptions;
import io.chainlog.client.testing.SimulatedNetwork;
import io.chainlog.testkit.ExpectedFailure;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** The longest wait of direct clients that lose their head and its successor without a reset. */
class SilentMembersTest {
  private static final int DEVICE_COUNT = 200;
  private static final long MAX_WAIT_MS = 1000;

  /** As long as a failover takes if the controller leader is silent too. */
  private static final long FAILOVER_MS = 400;

  private static final String BOOTSTRAP =
      String.join(",", HEAD, MIDDLE, TAIL, "d:1", "e:1", "f:1", "g:1", "h:1", "i:1");

  private final SimulatedNetwork network = new SimulatedNetwork();
  private final List<ClientCore> devices =
      IntStream.range(0, DEVICE_COUNT)
          .mapToObj(
              index ->
                  network
                      .createGroup(ClientOptions.builder(BOOTSTRAP), index)
                      .createClient("d" + index, ""))
          .toList();

  @Test
  void learnsTheRouteFromThePollAtTheTail() {
    connectDevices(16_000);

    assertThat(measureFailoverMs(List.of(TAIL, "d:1"), HEAD, MIDDLE)).isLessThan(FAILOVER_MS + 10);
  }

  @Test
  void connectsToTheTailIfItHasNoStandbyConnectionYet() {
    connectDevices(100);

    assertThat(measureFailoverMs(List.of(TAIL, "d:1"), HEAD, MIDDLE)).isLessThan(MAX_WAIT_MS);
  }

  @Test
  void connectsToTheTailIfItsOtherConnectionsHaveEnded() {
    connectDevices(16_000);
    devices.forEach(ClientCore::dropConnections);

    assertThat(measureFailoverMs(List.of(TAIL, "d:1"), HEAD, MIDDLE)).isLessThan(MAX_WAIT_MS);
  }

  @Test
  @ExpectedFailure(bug = "frozen-head-at-reconnect", message = "longest wait")
  void connectsToTheTailIfFrozenMembersAcceptItsSockets() {
    connectDevices(16_000);
    devices.forEach(ClientCore::dropConnections);
    network.frozenAddresses.addAll(List.of(HEAD, MIDDLE));

    assertThat(measureFailoverMs(List.of(TAIL, "d:1"))).as("longest wait").isLessThan(MAX_WAIT_MS);
  }

  /** Nodes announce no change of the tail to appenders. */
  @Test
  void asksAnotherNodeIfItsTailHasCrashedEarlier() {
    connectDevices(16_000);
    network.crashNode(TAIL);
    network.scheduler.advanceMillis(3000);

    assertThat(measureFailoverMs(List.of("d:1", "e:1"), HEAD, MIDDLE)).isLessThan(MAX_WAIT_MS);
  }

  @Test
  void asksAnotherNodeIfAllMembersThatItKnowsAreSilent() {
    connectDevices(16_000);

    assertThat(measureFailoverMs(List.of("d:1", "e:1"), HEAD, MIDDLE, TAIL))
        .isLessThan(MAX_WAIT_MS);
  }

  @Test
  void skipsASilentNodeOutsideTheRoute() {
    connectDevices(16_000);

    assertThat(measureFailoverMs(List.of("d:1", "e:1"), HEAD, MIDDLE, TAIL, "f:1"))
        .isLessThan(MAX_WAIT_MS);
  }

  @Test
  void opensNoConnectionDuringABacklog() {
    connectDevices(16_000);
    int connectionCount = network.getOpenedConnectionCount();

    network.cluster.stallChain();
    var results = devices.stream().map(device -> appendText(device, 1, "p")).toList();
    network.scheduler.advanceMillis(3000);

    assertThat(results).noneMatch(result -> result.isDone());
    assertThat(network.getOpenedConnectionCount()).isEqualTo(connectionCount);
  }

  private void connectDevices(long idleMs) {
    network.awaitAll(devices.stream().map(device -> appendText(device, 0, "p")).toList());
    network.scheduler.advanceMillis(idleMs);
  }

  private long measureFailoverMs(List<String> nextMembers, String... silentAddresses) {
    network.silentAddresses.addAll(List.of(silentAddresses));
    var results = devices.stream().map(device -> appendText(device, 1, "p")).toList();
    network.scheduler.advanceMillis(FAILOVER_MS);
    network.cluster.startEpoch(nextMembers, /* keepsUncommitted= */ false);
    long waitMs = FAILOVER_MS + network.awaitAll(results);
    assertThat(results).map(result -> result.join()).allMatch(AppendResult::isAcknowledged);
    return waitMs;
  }
}
