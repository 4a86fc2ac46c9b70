package io.chainlog.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.chainlog.cluster.PeerMessage;
import io.chainlog.cluster.admin.AdminRequest;
import io.chainlog.simulator.cluster.ClusterShape;
import io.chainlog.simulator.cluster.SimulatedCluster;
import io.chainlog.simulator.cluster.SimulatedNode;
import io.chainlog.simulator.fault.SiteFault;
import io.chainlog.simulator.runtime.EventLoop;
import java.util.HashMap;
import java.util.List;
import org.junit.jupiter.api.RepeatedTest;

/** A chain of three in three sites, with one controller in each. */
class SiteScenarioTest extends Scenario {
  private static final List<String> SITES = List.of("east", "west", "north");

  private void startSites(int nodeCount) {
    cluster =
        new SimulatedCluster(loop, new ClusterShape(nodeCount, 3, 1, 3, 2, 1_000_000, 1_000_000));
    cluster.setSites(SITES);
    startCluster();
  }

  @RepeatedTest(SEED_COUNT)
  void acknowledgesNothingInOneSiteAndSurvivesItsDestruction() {
    startSites(9);
    List<SimulatedNode> headSite = createFault(nodeA).getNodes();
    List<SimulatedNode> others =
        cluster.getNodes().stream().filter(node -> !headSite.contains(node)).toList();
    others.forEach(SimulatedNode::pauseProcess);
    assertAppendsWait();

    headSite.forEach(SimulatedNode::wipeDisk);
    others.forEach(SimulatedNode::resumeProcess);
    appendEntries(3);
    assertRecovery();
  }

  @RepeatedTest(SEED_COUNT)
  void appendsWhileSitesFailInTurn() {
    startSites(9);
    for (String site : SITES) {
      var fault = new SiteFault(cluster, site);
      fault.startRandomFault();
      appendEntries(20);
      fault.endFault();
      assertRecovery();
      waitUntil(
          "the chain spans all sites",
          () ->
              getMembers().stream().map(node -> cluster.getSite(node.getName())).distinct().count()
                      == 3
                  && operator.areChainsWhole());
    }
  }

  @RepeatedTest(SEED_COUNT)
  void replacesLastMemberOfSecondSiteDuringOutage() {
    startSites(9);
    createFault(nodeA).cutNetwork(/* keepsClients= */ true);
    appendPastCache();
    SimulatedNode last = getMembers().contains(nodeB) && loop.drawChance(0.5) ? nodeB : nodeC;
    last.losePower();

    long startNanos = loop.getNowNanos();
    appendEntries(1);
    assertThat(loop.getNowNanos() - startNanos).isLessThan(EventLoop.convertMillis(2000));
    assertRecovery();
  }

  @RepeatedTest(SEED_COUNT)
  void recoversRestartedChainDuringOutage() {
    startSites(9);
    createFault(nodeA).cutPower();
    appendEntries(20);
    getMembers().forEach(Scenario::restartNode);
    appendEntries(1);
    assertRecovery();
  }

  @RepeatedTest(SEED_COUNT)
  void copiesMostlyFromOwnSite() {
    startSites(3);
    appendEntries(400);
    var fetchCounts = new HashMap<Boolean, Integer>();
    network.dropMessages(
        (from, to, message) -> {
          if (message instanceof PeerMessage.Fetch) {
            fetchCounts.merge(cluster.getSite(from).equals(cluster.getSite(to)), 1, Integer::sum);
          }
          return false;
        });

    cluster.addNodeInSite(cluster.getSite(nodeC.getName()));
    operator.sendRequest(new AdminRequest.DrainNode(nodeC.getName(), false));
    waitUntil("the replica has moved", () -> !getMembers().contains(nodeC));

    assertThat(fetchCounts.getOrDefault(true, 0))
        .isGreaterThan(2 * fetchCounts.getOrDefault(false, 0));
  }

  private SiteFault createFault(SimulatedNode node) {
    return new SiteFault(cluster, cluster.getSite(node.getName()));
  }
}
