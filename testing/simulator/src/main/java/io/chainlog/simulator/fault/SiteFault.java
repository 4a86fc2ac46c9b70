package io.chainlog.simulator.fault;

import io.chainlog.simulator.cluster.SimulatedCluster;
import io.chainlog.simulator.cluster.SimulatedController;
import io.chainlog.simulator.cluster.SimulatedGateway;
import io.chainlog.simulator.cluster.SimulatedNode;
import io.chainlog.simulator.invariant.RareState;
import io.chainlog.simulator.runtime.Network;
import java.util.List;

/** A fault of all nodes and controllers of one site, and optionally of its gateways. */
public final class SiteFault {
  private final SimulatedCluster cluster;
  private final String site;
  private final List<SimulatedNode> nodes;
  private final List<SimulatedController> controllers;
  private List<SimulatedGateway> gateways = List.of();
  private Runnable undo = () -> {};

  public SiteFault(SimulatedCluster cluster, String site) {
    this.cluster = cluster;
    this.site = site;
    nodes = cluster.getNodes().stream().filter(node -> isInSite(node.getName())).toList();
    controllers =
        cluster.getConsensus().getControllers().stream()
            .filter(controller -> isInSite(controller.getName()))
            .toList();
  }

  public List<SimulatedNode> getNodes() {
    return nodes;
  }

  /** Returns whether logs can commit, and clients can bootstrap, without the site. */
  public boolean isTolerable(List<SimulatedNode> divergedNodes) {
    List<SimulatedNode> survivors =
        cluster.getNodes().stream()
            .filter(node -> node.isRunning() && !nodes.contains(node))
            .toList();
    return cluster.getShape().minChainLength() > 1
        && cluster.isQuorum(
            survivors.stream().filter(node -> !divergedNodes.contains(node)).toList())
        && cluster.getNodes().subList(0, cluster.getShape().nodeCount()).stream()
            .anyMatch(survivors::contains);
  }

  /** Returns whether each chain has a member in another site. */
  public boolean sparesEveryChain() {
    return cluster.getChains().stream()
        .noneMatch(chain -> nodes.containsAll(cluster.getMembers(chain)));
  }

  /** Extends the fault to the gateways of the site, unless it has all of them. */
  public SiteFault includeGateways() {
    List<SimulatedGateway> local =
        cluster.getGateways().stream().filter(each -> each.getSiteLabel().equals(site)).toList();
    gateways = local.size() < cluster.getGateways().size() ? local : List.of();
    return this;
  }

  public void startRandomFault() {
    cluster.countState(RareState.SITE_FAILURE);
    if (!cluster.getGateways().isEmpty() && cluster.getLoop().drawChance(0.7)) {
      includeGateways();
    }
    if (cluster.getLoop().drawChance(0.5)) {
      cutPower();
    } else {
      cutNetwork(/* keepsClients= */ cluster.getLoop().drawChance(0.5));
    }
  }

  public void cutPower() {
    cluster.getLoop().writeTrace(() -> "FAULT power loss in site " + site);
    nodes.forEach(SimulatedNode::losePower);
    gateways.forEach(SimulatedGateway::losePower);
    controllers.forEach(controller -> controller.crashProcess(true));
    undo =
        () -> {
          nodes.forEach(SimulatedNode::startProcess);
          gateways.forEach(SimulatedGateway::startProcess);
          controllers.forEach(SimulatedController::startProcess);
        };
  }

  /** Its servers still reach each other, and with {@code keepsClients} also the clients. */
  public void cutNetwork(boolean keepsClients) {
    cluster.getLoop().writeTrace(() -> "FAULT isolation of site " + site);
    Network.Rule rule =
        cluster
            .getNetwork()
            .dropMessages(
                (from, to, _) ->
                    isInSite(from) != isInSite(to)
                        && !(keepsClients && (isClient(from) || isClient(to))));
    undo = () -> cluster.getNetwork().removeRule(rule);
  }

  public void endFault() {
    undo.run();
  }

  private boolean isInSite(String machine) {
    return cluster.getSite(machine).equals(site)
        || (!gateways.isEmpty()
            && gateways.stream().anyMatch(each -> each.getName().equals(machine)));
  }

  /** Unless the fault includes gateways, they count as clients of all sites. */
  private boolean isClient(String machine) {
    return cluster.getSite(machine).isEmpty()
        && (gateways.isEmpty() || !SimulatedCluster.isGateway(machine));
  }
}
