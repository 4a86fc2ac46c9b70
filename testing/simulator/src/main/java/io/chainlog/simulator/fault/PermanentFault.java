package io.chainlog.simulator.fault;

import io.chainlog.simulator.cluster.SimulatedCluster;
import io.chainlog.simulator.cluster.SimulatedNode;
import io.chainlog.simulator.runtime.EventLoop;
import io.chainlog.simulator.runtime.Network;
import java.util.List;

/**
 * A fault of one member that is never undone. Healing every fault would hide a controller that
 * removes the wrong member or keeps choosing the faulty one.
 */
public enum PermanentFault {
  POWER_LOSS,
  PAUSE,
  STALLED_DISK,
  FULL_DISK,
  NO_OUTBOUND_TRAFFIC,
  NO_INBOUND_TRAFFIC,
  NO_TRAFFIC_FROM_CONTROLLERS,
  NO_TRAFFIC_TO_NODES,
  NO_TRAFFIC_FROM_NODES,
  NO_TRAFFIC_TO_CONTROLLERS,
  NO_TRAFFIC_FROM_CLIENTS,
  NO_TRAFFIC_TO_ONE_NODE;

  /** Returns whether logs can commit, and clients can bootstrap, without any one node. */
  public static boolean isTolerable(SimulatedCluster cluster, List<SimulatedNode> divergedNodes) {
    List<SimulatedNode> bootstrapNodes =
        cluster.getNodes().subList(0, cluster.getShape().nodeCount());
    List<SimulatedNode> usableNodes =
        listLiveNodes(cluster).stream().filter(node -> !divergedNodes.contains(node)).toList();
    return !usableNodes.isEmpty()
        && usableNodes.stream()
            .allMatch(
                faulty ->
                    cluster.isQuorum(
                        usableNodes.stream().filter(node -> !node.equals(faulty)).toList()))
        && bootstrapNodes.stream().filter(SimulatedNode::isRunning).count() > 1;
  }

  /** Injects this fault into a random member, and returns that member. */
  public SimulatedNode injectFault(SimulatedCluster cluster) {
    EventLoop loop = cluster.getLoop();
    Network network = cluster.getNetwork();
    SimulatedNode node =
        loop.drawElement(cluster.getMembers(loop.drawElement(cluster.getChains())));
    String name = node.getName();
    loop.writeTrace(() -> "FAULT permanent " + this + " on " + name);
    switch (this) {
      case POWER_LOSS -> node.losePower();
      case PAUSE -> node.pauseProcess();
      case STALLED_DISK -> node.stallDisk();
      case FULL_DISK -> node.fillDisk(loop.drawLogUniform(1, 1 << 20) - 1);
      case NO_OUTBOUND_TRAFFIC -> network.dropMessages((from, _, _) -> from.equals(name));

      case NO_INBOUND_TRAFFIC -> network.dropMessages((_, to, _) -> to.equals(name));
      case NO_TRAFFIC_FROM_CONTROLLERS ->
          network.dropMessages(
              (from, to, _) -> to.equals(name) && SimulatedCluster.isController(from));
      case NO_TRAFFIC_TO_NODES ->
          network.dropMessages((from, to, _) -> from.equals(name) && SimulatedCluster.isNode(to));
      case NO_TRAFFIC_FROM_NODES ->
          network.dropMessages((from, to, _) -> to.equals(name) && SimulatedCluster.isNode(from));
      case NO_TRAFFIC_FROM_CLIENTS ->
          network.dropMessages(
              (from, to, _) ->
                  to.equals(name)
                      && !SimulatedCluster.isNode(from)
                      && !SimulatedCluster.isController(from));
      case NO_TRAFFIC_TO_CONTROLLERS -> dropPolls(cluster, name);

      case NO_TRAFFIC_TO_ONE_NODE ->
          network.dropMessages(
              Network.matchLink(name, loop.drawElement(listLiveNodes(cluster)).getName()));
    }
    return node;
  }

  private static void dropPolls(SimulatedCluster cluster, String name) {
    cluster
        .getNetwork()
        .dropMessages((from, to, _) -> from.equals(name) && SimulatedCluster.isController(to));
  }

  private static List<SimulatedNode> listLiveNodes(SimulatedCluster cluster) {
    return cluster.getNodes().stream().filter(SimulatedNode::isRunning).toList();
  }
}
