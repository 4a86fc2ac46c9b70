package io.chainlog.simulator.scenario;

import io.chainlog.cluster.ChainConfiguration;
import io.chainlog.simulator.cluster.ClusterShape;
import io.chainlog.simulator.cluster.CostModel;
import io.chainlog.simulator.cluster.SimulatedCluster;
import io.chainlog.simulator.cluster.SimulatedNode;
import io.chainlog.simulator.fault.StealingHosts;
import io.chainlog.simulator.workload.Fleet;
import io.chainlog.storage.StorageOptions;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Uneven logs behind gateways, on nodes whose hosts steal processor time. An entry costs 25 times
 * as much as on a real node, so that a low rate loads the core threads as the peak rate does.
 */
abstract class StolenTimeScenario extends GatewayScenario {
  static final int USUAL_STEAL_PERCENT = 15;

  StealingHosts hosts;
  Fleet fleet;
  int removalCount;
  int handoverCount;
  private final Map<Integer, List<SimulatedNode>> membersByLogId = new HashMap<>();
  private int appendsPerSecond;

  /** Runs the load until the timeouts and the nodes' averages have settled. */
  void startLoadedCluster(int nodeCount, int logCount, int rate) {
    appendsPerSecond = rate;
    cluster =
        new SimulatedCluster(
            loop, new ClusterShape(nodeCount, 3, logCount, 3, 2, 1_000_000, 2_000_000));
    cluster.setCostModel(new CostModel(2, 360_000, 10_000, 10_000, 2_000, 150_000, 300_000, 6_000));
    cluster.setStorageOptions(
        new StorageOptions(4 << 20, 2_000, 16 << 20, 350_000, 16 << 20, 1 << 20, 512 << 10));
    startCluster();
    startGateways(2);
    hosts = new StealingHosts(cluster);
    cluster.getNodes().forEach(node -> hosts.setStealPercent(node, USUAL_STEAL_PERCENT));
    fleet = new Fleet(cluster, 12 * logCount);
    runFor(5_000);
    runLoad(6_000);
    cluster.getChains().forEach(this::countChanges);
    cluster.addEpochListener(this::countChanges);
  }

  /** Returns the worst wait of an append that was acknowledged meanwhile, in milliseconds. */
  long runLoad(long durationMs) {
    return fleet.runLoad(appendsPerSecond, durationMs).maxWaitMs();
  }

  private void countChanges(ChainConfiguration chain) {
    List<SimulatedNode> members = cluster.getMembers(chain);
    List<SimulatedNode> previous = membersByLogId.put(chain.logId(), members);
    if (previous != null && !previous.isEmpty() && !members.isEmpty()) {
      removalCount += (int) previous.stream().filter(node -> !members.contains(node)).count();
      handoverCount += members.indexOf(previous.getFirst()) > 0 ? 1 : 0;
    }
  }
}
