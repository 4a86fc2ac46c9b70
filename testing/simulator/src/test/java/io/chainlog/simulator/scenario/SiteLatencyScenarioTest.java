package io.chainlog.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.chainlog.cluster.ChainConfiguration;
import io.chainlog.protocol.Request;
import io.chainlog.simulator.cluster.ClusterShape;
import io.chainlog.simulator.cluster.SimulatedCluster;
import io.chainlog.simulator.cluster.SimulatedNode;
import io.chainlog.simulator.runtime.EventLoop;
import io.chainlog.simulator.runtime.Network;
import java.util.List;
import org.junit.jupiter.api.RepeatedTest;

/** Six busy logs on three sites of two nodes, with a round trip of 10 ms between the sites. */
class SiteLatencyScenarioTest extends LoadScenario {
  private static final int LOG_COUNT = 6;

  @RepeatedTest(LOAD_SEED_COUNT)
  void removesNobodyWhileTheLinksToOneSiteHaveJitter() {
    startSites();
    List<Long> epochs = listEpochs();

    runLoad(6_000, this::useAllLogs);

    assertThat(listEpochs()).isEqualTo(epochs).containsOnly(1L);
  }

  @RepeatedTest(LOAD_SEED_COUNT)
  void removesPausedMemberInAnotherSite() {
    startSites();
    SimulatedNode paused = getMembers().getLast();

    paused.pauseProcess();

    assertThat(runLoad(500, this::useAllLogs)).isLessThan(300);
    assertThat(getMembers()).doesNotContain(paused);
  }

  private void startSites() {
    cluster =
        new SimulatedCluster(loop, new ClusterShape(6, 3, LOG_COUNT, 3, 2, 200_000, 1_000_000));
    cluster.setSites(List.of("east", "west", "north"));
    Network.Rule crossesSites =
        (from, to, _) ->
            SimulatedCluster.isNode(from)
                && SimulatedCluster.isNode(to)
                && !cluster.getSite(from).equals(cluster.getSite(to));
    cluster.getNetwork().delayMessages(crossesSites, EventLoop.convertMillis(5));
    // The link of one site queues packets for 30 ms, twice a second.
    cluster
        .getNetwork()
        .delayMessages(
            (from, to, message) ->
                crossesSites.matchesMessage(from, to, message)
                    && (cluster.getSite(from).equals("north")
                        || cluster.getSite(to).equals("north"))
                    && loop.getNowNanos() / EventLoop.convertMillis(50) % 10 == 0,
            EventLoop.convertMillis(30));
    startCluster();
    runLoad(6_000, this::useAllLogs);
  }

  private void useAllLogs(int elapsedMs) {
    if (elapsedMs % 50 == 0) {
      ChainConfiguration chain = cluster.getChains().get(elapsedMs / 50 % LOG_COUNT);
      client.sendRequest(
          cluster.getMembers(chain).getFirst(),
          id -> new Request.GetOffsetRange(id, chain.logId()));
    }
  }

  private List<Long> listEpochs() {
    return cluster.getChains().stream().map(ChainConfiguration::epoch).toList();
  }
}
