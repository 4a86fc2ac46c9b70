package io.chainlog.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.chainlog.cluster.ChainConfiguration;
import io.chainlog.cluster.PeerMessage;
import io.chainlog.protocol.Request;
import io.chainlog.simulator.cluster.ClusterShape;
import io.chainlog.simulator.cluster.SimulatedCluster;
import io.chainlog.simulator.cluster.SimulatedNode;
import io.chainlog.simulator.runtime.EventLoop;
import io.chainlog.simulator.runtime.Network;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.RepeatedTest;

/** Leases that cover several logs of one head. */
class SharedLeaseScenarioTest extends Scenario {
  private static final int LOG_COUNT = 18;

  @RepeatedTest(SEED_COUNT)
  void keepsTheLeasesOfAllLogsWithoutRenewingEach() {
    startBusyLogs(250);
    var messages = new ArrayList<Object>();
    network.dropMessages((_, _, message) -> !messages.add(message));

    for (int elapsedMs = 0; elapsedMs < 1_500; elapsedMs++) {
      runFor(1);
      assertThat(cluster.getChains())
          .allMatch(chain -> getHead(chain).getProcess().isActingHead(chain.logId()));
    }

    assertThat(messages)
        .hasAtLeastOneElementOfType(PeerMessage.LeaseReply.class)
        .noneMatch(
            message ->
                message instanceof PeerMessage.Heartbeat heartbeat && heartbeat.leaseMs() > 0);
  }

  /** The former head goes on renewing, and the invariants fail if two heads act at once. */
  @RepeatedTest(2 * SEED_COUNT)
  void endsTheLeaseOfHeadThatDoesNotLearnOfItsRemoval() {
    startBusyLogs(250);

    isolateFromControllers(nodeA);

    waitForMembers(nodeB, nodeC);
    assertThat(nodeA.getProcess().isActingHead(LOG_ID)).isTrue();
    appendEntries(1);
    assertThat(nodeA.getProcess().isActingHead(LOG_ID)).isFalse();
    assertRecovery();
  }

  @RepeatedTest(SEED_COUNT)
  void gainsNoTimeFromDelayedReply() {
    startBusyLogs(250);
    Network.Rule delay =
        network.blockMessages(
            (_, to, message) ->
                to.equals(nodeA.getName()) && message instanceof PeerMessage.LeaseReply);
    isolateFromControllers(nodeA);
    waitForMembers(nodeB, nodeC);
    appendEntries(1);

    network.removeRule(delay);

    for (int elapsedMs = 0; elapsedMs < 500; elapsedMs++) {
      runFor(1);
      assertThat(nodeA.getProcess().isActingHead(LOG_ID)).isFalse();
    }
    assertRecovery();
  }

  @RepeatedTest(SEED_COUNT)
  void replacesCrashedHeadOfAllItsLogsWithinOneSparseLease() {
    startBusyLogs(8);
    List<Integer> logIds =
        cluster.getChains().stream()
            .filter(chain -> getHead(chain).equals(nodeA))
            .map(ChainConfiguration::logId)
            .toList();
    assertThat(logIds).hasSizeGreaterThan(2);

    nodeA.crashProcess();
    waitForMembers(nodeB, nodeC);
    runFor(100);

    assertThat(logIds)
        .allMatch(
            logId ->
                nodeB.getProcess().isActingHead(logId) || nodeC.getProcess().isActingHead(logId));
    assertRecovery();
  }

  private void startBusyLogs(long failureTimeoutMs) {
    cluster =
        new SimulatedCluster(loop, new ClusterShape(3, 3, LOG_COUNT, 3, 2, 200_000, 1_000_000));
    cluster.setMinimumFailureTimeoutNanos(EventLoop.convertMillis(failureTimeoutMs));
    startCluster();
    for (ChainConfiguration chain : cluster.getChains()) {
      repeatRouteQuery(getHead(chain), chain.logId());
    }
    runFor(1_500);
  }

  private void repeatRouteQuery(SimulatedNode node, int logId) {
    client.sendRequest(node, id -> new Request.GetRoute(id, logId));
    if (getHead(cluster.getChains().get(logId)).equals(node)) {
      loop.schedule(EventLoop.convertMillis(500), () -> repeatRouteQuery(node, logId));
    }
  }

  private SimulatedNode getHead(ChainConfiguration chain) {
    return cluster.getMembers(chain).getFirst();
  }
}
