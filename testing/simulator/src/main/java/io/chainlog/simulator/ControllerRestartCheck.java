package io.chainlog.simulator;

import io.chainlog.client.ClientOptions;
import io.chainlog.cluster.NodeIdentity;
import io.chainlog.cluster.admin.AdminRequest;
import io.chainlog.simulator.cluster.ConsensusModel;
import io.chainlog.simulator.cluster.Operator;
import io.chainlog.simulator.cluster.SimulatedCluster;
import io.chainlog.simulator.cluster.SimulatedController;
import io.chainlog.simulator.cluster.SimulatedNode;
import io.chainlog.simulator.runtime.EventLoop;
import io.chainlog.simulator.runtime.Network;
import io.chainlog.simulator.workload.ClientMachine;
import io.chainlog.simulator.workload.Device;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;

/** Restarts all controllers while a minority of the nodes is down. One instance runs one check. */
public final class ControllerRestartCheck {
  private static final long TIMEOUT_NANOS = EventLoop.convertMillis(20_000);

  /** Longer than a failover and the report of its epoch. */
  private static final long SETTLING_NANOS = EventLoop.convertMillis(6_000);

  private final SimulatedCluster cluster;
  private final Operator operator;
  private final EventLoop loop;
  private final ConsensusModel consensus;

  public ControllerRestartCheck(SimulatedCluster cluster, Operator operator) {
    this.cluster = cluster;
    this.operator = operator;
    loop = cluster.getLoop();
    consensus = cluster.getConsensus();
  }

  /** A sole member waits after each crash, and a diverged replica needs an operator. */
  boolean isApplicable() {
    return cluster.getShape().minChainLength() > 1 && operator.listDivergedNodes().isEmpty();
  }

  /**
   * Requires that every log with a surviving member acknowledges again after one request. If the
   * other nodes have kept running, a log without a dead member or standby needs none.
   */
  public void checkDeadNodesStopOnlyTheirLogs() {
    List<SimulatedNode> deadNodes = drawMinority(loop.getRandom().nextInt(1, 3));
    operator.setRepairsLogs(false);
    if (loop.drawChance(0.5)) {
      deadNodes.forEach(SimulatedNode::losePower);
      loop.runFor(SETTLING_NANOS);
    }
    List<List<SimulatedNode>> members =
        cluster.getChains().stream().map(cluster::getMembers).toList();
    List<List<String>> learnerIds =
        cluster.getChains().stream()
            .map(chain -> chain.learners().stream().map(NodeIdentity::nodeId).toList())
            .toList();
    List<String> deadNodeIds = deadNodes.stream().map(SimulatedNode::getName).toList();
    deadNodes.forEach(SimulatedNode::losePower);
    loop.writeTrace(() -> "FAULT restart of the controllers without " + deadNodes);
    consensus.getControllers().forEach(controller -> controller.crashProcess(true));
    boolean restartsNodes = loop.drawChance(0.7);
    if (restartsNodes) {
      cluster.getNodes().forEach(SimulatedNode::losePower);
    }
    loop.runFor(EventLoop.convertMillis(loop.drawLogUniform(1, 5_000)));
    consensus.getControllers().forEach(SimulatedController::startProcess);

    var independentLogs =
        IntStream.range(0, members.size())
            .filter(index -> Collections.disjoint(members.get(index), deadNodes))
            .filter(index -> Collections.disjoint(learnerIds.get(index), deadNodeIds));
    if (restartsNodes) {
      new RecoveryCheck(cluster, operator, deadNodes, TIMEOUT_NANOS)
          .waitUntil(
              operator::isResumptionAdvised, () -> "status names no resumption: " + operator);
    } else {
      requireAcknowledgements("independent", independentLogs, deadNodes);
    }
    new RecoveryCheck(cluster, operator, deadNodes, TIMEOUT_NANOS).runFor(SETTLING_NANOS);
    operator.sendRequest(new AdminRequest.ResumeAllLogs(false));
    var survivingLogs =
        IntStream.range(0, members.size())
            .filter(index -> !deadNodes.containsAll(members.get(index)));
    requireAcknowledgements("resumed", survivingLogs, deadNodes);
    operator.setRepairsLogs(true);
  }

  /**
   * Lets a minority continue the logs, and rolls the controllers back while only the other nodes
   * run. The invariants then require that no offset is assigned twice, and that nothing is lost
   * once the minority has returned.
   */
  public void rollBackBehindMinority() {
    List<SimulatedNode> minority = drawMinority(Math.max(2, cluster.getShape().minChainLength()));
    operator.setRepairsLogs(false);
    operator.setAdoptsNodeState(true);
    int commandCount = consensus.getCommandCount();
    Network network = cluster.getNetwork();
    for (SimulatedNode node : cluster.getNodes()) {
      if (minority.contains(node)) {
        continue;
      }
      if (loop.drawChance(0.3)) {
        node.losePower();
      } else {
        network.dropMessages(Network.matchMachine(node.getName()));
      }
    }
    loop.runFor(EventLoop.convertMillis(loop.drawLogUniform(2_000, 10_000)));

    loop.writeTrace(() -> "FAULT rollback of the controllers behind " + minority);
    minority.forEach(loop.drawChance(0.7) ? SimulatedNode::losePower : SimulatedNode::pauseProcess);
    int lostCommandCount = consensus.getCommandCount() - commandCount;
    consensus.rollBackLog(
        commandCount + (loop.drawChance(0.7) ? 0 : loop.getRandom().nextInt(lostCommandCount + 1)));
    // No message of the lost history is still in flight when the other nodes return.
    loop.runFor(EventLoop.convertMillis(100));
    network.healNetwork();
    new RecoveryCheck(cluster, operator, minority, TIMEOUT_NANOS).runFor(2 * SETTLING_NANOS);

    minority.forEach(SimulatedNode::resumeProcess);
    new RecoveryCheck(cluster, operator).runFor(SETTLING_NANOS);
    operator.setRepairsLogs(true);
  }

  /**
   * Adds nodes until {@code size} of them are a minority, and returns that many. The first node
   * that clients know is not among them.
   */
  private List<SimulatedNode> drawMinority(int size) {
    while (listIntactNodes().size() - size < cluster.getShape().chainLength()
        || 2 * (listIntactNodes().size() - size) <= cluster.getNodes().size()) {
      cluster.addNode();
    }
    // An election replaces the catalogs that earlier faults have damaged.
    consensus.electOtherLeader();
    var recovery = new RecoveryCheck(cluster, operator);
    recovery.runFor(SETTLING_NANOS);
    recovery.waitUntil(
        () -> cluster.areAllNodesReady() && operator.areChainsWhole() && !operator.isHaltPending(),
        () -> "a node or the controllers are not ready");
    var candidates = new ArrayList<>(listIntactNodes());
    candidates.removeFirst();
    Collections.shuffle(candidates, loop.getRandom());
    return List.copyOf(candidates.subList(0, size));
  }

  private List<SimulatedNode> listIntactNodes() {
    return cluster.getNodes().stream().filter(node -> !node.isDestroyed()).toList();
  }

  private void requireAcknowledgements(
      String kind, IntStream logIndexes, List<SimulatedNode> deadNodes) {
    var machine = new ClientMachine(cluster, kind + "-client", ClientOptions.UNLIMITED_TIMEOUT);
    List<Device> devices =
        logIndexes
            .mapToObj(index -> new Device(cluster, machine, kind + index, index, number -> number))
            .toList();
    devices.forEach(Device::submitUnexpiredAppend);
    new RecoveryCheck(cluster, operator, deadNodes, TIMEOUT_NANOS)
        .waitUntil(
            () -> devices.stream().allMatch(device -> device.getAcknowledgedCount() == 1),
            () -> "%s logs wait while %s are dead: %s".formatted(kind, deadNodes, devices));
  }
}
