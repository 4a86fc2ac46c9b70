package io.chainlog.simulator;

import io.chainlog.cluster.ChainConfiguration;
import io.chainlog.simulator.cluster.Operator;
import io.chainlog.simulator.cluster.SimulatedCluster;
import io.chainlog.simulator.cluster.SimulatedNode;
import io.chainlog.simulator.runtime.EventLoop;
import java.util.List;
import java.util.stream.Stream;

/** Requires that, once the faults have ended, every chain spans as many sites as it can. */
public final class SiteSpreadCheck {
  /** A slow node's 20 s without a planned role, 10 s for a steady node, and time for the moves. */
  private static final long TIMEOUT_NANOS = EventLoop.convertMillis(45_000);

  private final SimulatedCluster cluster;
  private final Operator operator;

  public SiteSpreadCheck(SimulatedCluster cluster, Operator operator) {
    this.cluster = cluster;
    this.operator = operator;
  }

  public void waitUntilChainsAreSpread() {
    new RecoveryCheck(cluster, operator, List.of(), TIMEOUT_NANOS)
        .waitUntil(
            () -> cluster.getChains().stream().allMatch(this::isSpread),
            () -> "a chain has two members in one site, although another site has none");
  }

  private boolean isSpread(ChainConfiguration chain) {
    List<SimulatedNode> divergedNodes = operator.listDivergedNodes();
    long usableSiteCount =
        countSites(
            cluster.getNodes().stream()
                .filter(node -> !node.isDestroyed() && !divergedNodes.contains(node)));
    return countSites(cluster.getMembers(chain).stream())
        >= Math.min(usableSiteCount, chain.members().size());
  }

  private long countSites(Stream<SimulatedNode> nodes) {
    return nodes.map(node -> cluster.getSite(node.getName())).distinct().count();
  }
}
