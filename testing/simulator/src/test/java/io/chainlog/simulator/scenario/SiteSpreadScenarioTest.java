package io.chainlog.simulator.scenario;

import io.chainlog.simulator.RecoveryCheck;
import io.chainlog.simulator.SiteSpreadCheck;
import io.chainlog.simulator.cluster.ClusterShape;
import io.chainlog.simulator.cluster.SimulatedCluster;
import io.chainlog.simulator.fault.SiteFault;
import java.util.List;
import org.junit.jupiter.api.RepeatedTest;

/** Two logs with standbys on eight nodes, whose sites fail in turn without a pause for moves. */
class SiteSpreadScenarioTest extends Scenario {
  private static final List<String> SITES = List.of("east", "west", "north");

  @RepeatedTest(40)
  void spreadsEveryChainAfterSitesHaveFailedInTurn() {
    cluster = new SimulatedCluster(loop, new ClusterShape(8, 3, 2, 3, 2, 1_000_000, 1_000_000));
    cluster.setSites(SITES);
    startCluster();
    appendForSeconds(5);
    for (int count = 0; count < 4; count++) {
      var fault = new SiteFault(cluster, loop.drawElement(SITES));
      fault.startRandomFault();
      appendForSeconds(3);
      fault.endFault();
      new RecoveryCheck(cluster, operator).waitUntilChainsAreWhole();
      appendForSeconds(loop.getRandom().nextInt(1, 5));
    }

    new SiteSpreadCheck(cluster, operator).waitUntilChainsAreSpread();
    assertRecovery();
  }

  private void appendForSeconds(int seconds) {
    for (int count = 0; count < 5 * seconds; count++) {
      appendEntries(1);
      runFor(200);
    }
  }
}
