package io.chainlog.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.chainlog.simulator.cluster.ClusterShape;
import io.chainlog.simulator.cluster.SimulatedCluster;
import io.chainlog.simulator.cluster.SimulatedNode;
import io.chainlog.simulator.fault.SiteFault;
import io.chainlog.simulator.runtime.EventLoop;
import java.util.List;
import org.junit.jupiter.api.RepeatedTest;

/** A chain of three in three sites, with three nodes and one controller in each. */
class SiteScenarioTest extends Scenario {
  private static final List<String> SITES = List.of("east", "west", "north");

  private void startSites() {
    cluster = new SimulatedCluster(loop, new ClusterShape(9, 3, 1, 3, 2, 1_000_000, 1_000_000));
    cluster.setSites(SITES);
    startCluster();
  }

  @RepeatedTest(SEED_COUNT)
  void acknowledgesNothingInOneSiteAndSurvivesItsDestruction() {
    startSites();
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
    startSites();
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
    startSites();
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
    startSites();
    createFault(nodeA).cutPower();
    appendEntries(20);
    getMembers().forEach(Scenario::restartNode);
    appendEntries(1);
    assertRecovery();
  }

  private SiteFault createFault(SimulatedNode node) {
    return new SiteFault(cluster, cluster.getSite(node.getName()));
  }
}
