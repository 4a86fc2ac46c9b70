package io.chainlog.simulator.fault;

import io.chainlog.simulator.cluster.SimulatedCluster;
import io.chainlog.simulator.cluster.SimulatedController;
import io.chainlog.simulator.cluster.SimulatedNode;
import io.chainlog.simulator.runtime.EventLoop;
import java.util.ArrayList;
import java.util.List;

/** Draws the machines that faults affect. */
final class FaultTargets {
  private final SimulatedCluster cluster;
  private final EventLoop loop;
  private final List<String> clientMachines;

  FaultTargets(SimulatedCluster cluster, List<String> clientMachines) {
    this.cluster = cluster;
    this.loop = cluster.getLoop();
    this.clientMachines = clientMachines;
  }

  /** Prefers members, and among them heads. */
  SimulatedNode drawNode() {
    List<SimulatedNode> members = cluster.getMembers(loop.drawElement(cluster.getChains()));
    if (members.isEmpty() || loop.drawChance(0.25)) {
      return loop.drawElement(cluster.getNodes());
    }
    return loop.drawChance(0.2) ? members.getFirst() : loop.drawElement(members);
  }

  SimulatedController drawController() {
    var consensus = cluster.getConsensus();
    return loop.drawChance(0.6)
        ? consensus.getLeader()
        : loop.drawElement(consensus.getControllers());
  }

  String drawMachine() {
    return loop.drawChance(0.6) ? drawNode().getName() : loop.drawElement(listMachines());
  }

  List<String> listMachines() {
    var machines = new ArrayList<>(clientMachines);
    cluster.getNodes().forEach(node -> machines.add(node.getName()));
    cluster.getConsensus().getControllers().forEach(each -> machines.add(each.getName()));
    return machines;
  }

  boolean isClient(String machine) {
    return clientMachines.contains(machine);
  }
}
