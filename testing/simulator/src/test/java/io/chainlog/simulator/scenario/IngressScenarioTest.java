package io.chainlog.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.chainlog.client.ClientOptions;
import io.chainlog.client.LogName;
import io.chainlog.client.core.ClientCore;
import io.chainlog.cluster.PeerMessage;
import io.chainlog.protocol.Request;
import io.chainlog.replication.ingress.IngressPolicy;
import io.chainlog.simulator.cluster.ClusterShape;
import io.chainlog.simulator.cluster.Operator;
import io.chainlog.simulator.cluster.SimulatedCluster;
import io.chainlog.simulator.cluster.SimulatedNode;
import io.chainlog.simulator.invariant.RequestKey;
import io.chainlog.simulator.workload.ClientMachine;
import io.chainlog.simulator.workload.Payloads;
import java.util.ArrayList;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.RepeatedTest;

/** How the clients of a busy log spread over ingresses and leave them. All times are simulated. */
class IngressScenarioTest extends Scenario {
  private static final int LOAD_SEED_COUNT = 2;
  private static final int DEVICE_COUNT = 30;
  private static final int APPEND_INTERVAL_MS = 8;
  private static final LogName LOG = new LogName(Operator.TOPIC, 0);

  private final List<ClientMachine> machines = new ArrayList<>();
  private final List<ClientCore> devices = new ArrayList<>();

  /** The receiver of each append request since the last call of {@link #runLoad}. */
  private final Map<Object, String> receivers = new IdentityHashMap<>();

  private final long[] appendCounts = new long[DEVICE_COUNT];
  private SimulatedNode standby;
  private int forwardCount;
  private int pendingCount;
  private long maxWaitNanos;

  @RepeatedTest(LOAD_SEED_COUNT)
  void movesAllClientsOffTheHeadAndResendsNothing() {
    startLoad(50, true);

    runLoad(4_000);

    assertThat(computeShare(nodeA)).isZero();
    for (SimulatedNode ingress : List.of(nodeB, nodeC, standby)) {
      assertThat(computeShare(ingress)).isBetween(0.2, 0.5);
    }
    assertThat(countResends()).isZero();
  }

  @RepeatedTest(LOAD_SEED_COUNT)
  void keepsAShareAtTheHeadWithoutAStandby() {
    startLoad(50, false);

    runLoad(4_000);

    assertThat(computeShare(nodeA)).isBetween(0.1, 0.4);
  }

  @RepeatedTest(LOAD_SEED_COUNT)
  void hidesTheLossOfTheHeadFromClients() {
    startLoad(50, true);

    nodeA.pauseProcess();

    assertThat(runLoad(3_000)).isLessThan(100);
    assertThat(countResends()).isZero();
  }

  @RepeatedTest(LOAD_SEED_COUNT)
  void recallsTheClientsOfASilentIngress() {
    startLoad(50, true);

    for (SimulatedNode ingress : List.of(standby, nodeB)) {
      ingress.pauseProcess();
      assertThat(runLoad(1_000)).isLessThan(150);
      ingress.resumeProcess();
      runLoad(10_000);
    }

    runLoad(1_000);
    assertThat(computeShare(nodeA)).isZero();
  }

  @RepeatedTest(LOAD_SEED_COUNT)
  void leavesACrashedIngressAtOnce() {
    startLoad(50, true);

    standby.crashProcess();

    assertThat(runLoad(1_000)).isLessThan(20);
  }

  @RepeatedTest(LOAD_SEED_COUNT)
  void leavesAnIngressThatOnlyClientsCannotReach() {
    startLoad(50, true);

    network.blockMessages(
        (from, to, _) -> from.startsWith("machine") && to.equals(nodeC.getName()));

    assertThat(runLoad(5_000)).isLessThan(700);
    assertThat(runLoad(5_000)).isLessThan(20);
  }

  @RepeatedTest(LOAD_SEED_COUNT)
  void keepsTheIngressesWhenAllClientsReconnect() {
    startLoad(50, true);

    devices.forEach(ClientCore::dropConnections);
    runLoad(300);

    assertThat(computeShare(nodeA)).isLessThan(0.1);
  }

  @RepeatedTest(LOAD_SEED_COUNT)
  void usesOnlyTheHeadBelowTheRateAndAfterTheLoadHasEnded() {
    startLoad(300, true);
    assertThat(forwardCount).isZero();
    for (int round = 0; round < 6; round++) {
      runLoad(1_000, 4);
    }
    assertThat(computeShare(nodeA)).isLessThan(0.1);

    runFor(12_000);
    forwardCount = 0;
    runLoad(1_000);

    assertThat(computeShare(nodeA)).isEqualTo(1);
    assertThat(forwardCount).isZero();
  }

  private void startLoad(int minAppendsPerSecond, boolean hasStandby) {
    cluster = new SimulatedCluster(loop, ClusterShape.createSingleLogShape(3));
    cluster.setIngressPolicy(new IngressPolicy(minAppendsPerSecond, DEVICE_COUNT / 2));
    startCluster();
    standby = hasStandby ? cluster.addNode() : null;
    if (hasStandby) {
      cluster.addNode();
    }
    network.dropMessages(
        (_, to, message) -> {
          if (message instanceof Request.Append) {
            receivers.put(message, to);
          }
          forwardCount += message instanceof PeerMessage.Forward ? 1 : 0;
          return false;
        });
    for (int index = 0; index < DEVICE_COUNT; index++) {
      machines.add(new ClientMachine(cluster, "machine" + index, ClientOptions.UNLIMITED_TIMEOUT));
      devices.add(machines.getLast().createClient("device" + index));
    }
    runFor(6_000);
    runLoad(12_000);
    if (hasStandby) {
      standby = cluster.getNode(getChain().learners().getFirst().nodeId());
    }
  }

  private long runLoad(int durationMs) {
    return runLoad(durationMs, 1);
  }

  /** Returns the longest wait for an acknowledgement in milliseconds. */
  private long runLoad(int durationMs, int appendsPerInterval) {
    receivers.clear();
    maxWaitNanos = 0;
    for (int elapsedMs = 0; elapsedMs < durationMs; elapsedMs += APPEND_INTERVAL_MS) {
      IntStream.range(0, appendsPerInterval).forEach(_ -> submitAppend());
      runFor(APPEND_INTERVAL_MS);
    }
    waitUntil("all appends are acknowledged", () -> pendingCount == 0);
    return maxWaitNanos / 1_000_000;
  }

  private void submitAppend() {
    int index = loop.getRandom().nextInt(DEVICE_COUNT);
    var key = new RequestKey("device" + index, appendCounts[index]++);
    long startNanos = loop.getNowNanos();
    cluster.getChecker().recordSubmission(LOG_ID, key);
    pendingCount++;
    devices
        .get(index)
        .append(
            LOG,
            key.requestId(),
            Payloads.createPayload(key, 0),
            result -> {
              pendingCount -= result.isAcknowledged() ? 1 : 0;
              maxWaitNanos = Math.max(maxWaitNanos, loop.getNowNanos() - startNanos);
            });
  }

  private double computeShare(SimulatedNode node) {
    return (double) Collections.frequency(receivers.values(), node.getName()) / receivers.size();
  }

  private long countResends() {
    return machines.stream().mapToLong(ClientMachine::getResendCount).sum();
  }
}
