package io.chainlog.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.chainlog.protocol.Request;
import io.chainlog.simulator.cluster.ClusterShape;
import io.chainlog.simulator.cluster.SimulatedCluster;
import io.chainlog.simulator.runtime.EventLoop;
import io.chainlog.storage.StorageOptions;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.RepeatedTest;

/** Three tailing readers of a log of 27 MB/s, with round trips of 6 to 20 ms and a standby. */
class DeliveryScenarioTest extends Scenario {
  private static final int REPETITION_COUNT = 3;
  private static final long LOG_BYTES_PER_SECOND = 27_000_000;
  private static final long UPLINK_BYTES_PER_SECOND = 250_000_000;

  /** The node of each subscription so far. */
  private final List<String> subscribedNodes = new ArrayList<>();

  private BusyLogReaders load;

  @RepeatedTest(REPETITION_COUNT)
  void keepsTheMemberOfAReaderThatPausesRepeatedly() {
    startReaders(3_000_000, 0);
    List<String> earlierNodes = List.copyOf(subscribedNodes);

    for (int pause = 0; pause < 3; pause++) {
      load.getReaders()
          .forEach(reader -> reader.machine.pauseProcess(EventLoop.convertMillis(600)));
      runFor(900);
    }

    assertThat(subscribedNodes).isEqualTo(earlierNodes);
    assertThat(load.getMaxDeliveryMs()).isLessThan(700);
    assertThat(load.getMaxAppendMs()).isLessThan(50);
  }

  @RepeatedTest(REPETITION_COUNT)
  void leavesAMemberThatDeliversBelowTheRateOfTheLog() {
    startReaders(3_000_000, 0);
    String slowNode = subscribedNodes.getLast();

    network.delayMessages(
        (from, to, _) -> from.equals(slowNode) && to.startsWith("reader"),
        EventLoop.convertMillis(250));
    runFor(3000);

    assertThat(load.getMaxDeliveryMs()).isLessThan(1000);
  }

  @RepeatedTest(REPETITION_COUNT)
  void delaysReadersNoMoreThanAppendsWhenTheHeadFreezes() {
    startReaders(3_000_000, 0);
    nodeA.pauseProcess();

    assertDeliveryFollowsAppends();
  }

  @RepeatedTest(REPETITION_COUNT)
  void delaysReadersNoMoreThanAppendsWhenTheirMemberLosesPower() {
    startReaders(3_000_000, 0);
    cluster.getNode(subscribedNodes.getLast()).losePower();

    assertDeliveryFollowsAppends();
  }

  @RepeatedTest(REPETITION_COUNT)
  void catchesUpThroughAGatewayAtTwiceTheRateOfTheLog() {
    startReaders(5_000_000, 3);

    load.getReaders().forEach(reader -> reader.machine.pauseProcess(EventLoop.convertMillis(1000)));
    runFor(1900);

    assertThat(load.getMaxLagMs()).isLessThan(150);
  }

  private void startReaders(long latencyNanos, int gatewayCount) {
    cluster = new SimulatedCluster(loop, new ClusterShape(4, 3, 1, 3, 2, latencyNanos, 1_000_000));
    cluster.setStorageOptions(
        new StorageOptions(16 << 20, 2_000, 16 << 20, 350_000, 16 << 20, 1 << 20, 512 << 10));
    startCluster();
    for (int index = 0; index < gatewayCount; index++) {
      cluster.addGateway();
    }
    runFor(3000);
    cluster
        .getNodes()
        .forEach(node -> network.setBandwidth(node.getName(), UPLINK_BYTES_PER_SECOND));
    network.blockMessages(
        (_, to, message) -> {
          if (message instanceof Request.Subscribe) {
            subscribedNodes.add(to);
          }
          return false;
        });
    load = new BusyLogReaders(cluster, LOG_BYTES_PER_SECOND);
    for (int index = 0; index < 3; index++) {
      load.startReader(log.getCommitOffset());
    }
    runFor(700);
    load.resetLatencies();
  }

  private void assertDeliveryFollowsAppends() {
    runFor(1000);

    assertThat(load.getMaxDeliveryMs()).isLessThan(load.getMaxAppendMs() + 50);
  }
}
