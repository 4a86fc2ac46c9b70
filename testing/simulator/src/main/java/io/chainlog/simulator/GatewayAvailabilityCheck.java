package io.chainlog.simulator;

import io.chainlog.simulator.cluster.Operator;
import io.chainlog.simulator.cluster.SimulatedCluster;
import io.chainlog.simulator.cluster.SimulatedGateway;
import io.chainlog.simulator.cluster.SimulatedNode;
import io.chainlog.simulator.fault.GatewayLinkFault;
import io.chainlog.simulator.runtime.EventLoop;
import io.chainlog.simulator.workload.SimulatedWorkload;
import java.util.Arrays;
import java.util.List;

/** Requires service for every client while a gateway's links stay faulty and a path remains. */
final class GatewayAvailabilityCheck {
  /** A head keeps its role for its first 5 s, whoever does not reach it. */
  private static final long SETTLING_NANOS = EventLoop.convertMillis(6_000);

  private static final long TIMEOUT_NANOS = EventLoop.convertMillis(5_000);

  private final SimulatedCluster cluster;
  private final Operator operator;
  private final SimulatedWorkload workload;

  GatewayAvailabilityCheck(
      SimulatedCluster cluster, Operator operator, SimulatedWorkload workload) {
    this.cluster = cluster;
    this.operator = operator;
    this.workload = workload;
  }

  void checkLinkFault() {
    EventLoop loop = cluster.getLoop();
    List<SimulatedGateway> gateways = cluster.getGateways();
    var recovery = new RecoveryCheck(cluster, operator);
    recovery.waitUntil(
        () ->
            cluster.areAllNodesReady()
                && operator.areChainsWhole()
                && !operator.isHaltPending()
                && gateways.stream().allMatch(each -> each.isListedAmong(gateways.size())),
        () -> "a node, a gateway or the controllers are not ready");
    workload.startLoad();
    recovery.runFor(SETTLING_NANOS);
    // A log with one member has no other head.
    boolean canMoveHeads =
        cluster.getChains().stream().allMatch(chain -> chain.members().size() > 1);
    List<GatewayLinkFault> faults =
        Arrays.stream(GatewayLinkFault.values())
            .filter(fault -> fault.needsOtherGateway() ? gateways.size() > 1 : canMoveHeads)
            .toList();
    if (faults.isEmpty()) {
      return;
    }
    GatewayLinkFault fault = loop.drawElement(faults);
    String gateway = loop.drawElement(gateways).getName();
    SimulatedNode node = cluster.getMembers(loop.drawElement(cluster.getChains())).getFirst();
    String description = "%s of %s with %s".formatted(fault, gateway, node);
    loop.writeTrace(() -> "FAULT permanent " + description);
    cluster.getNetwork().blockMessages(fault.createRule(gateway, node.getName()));
    recovery.runFor(EventLoop.convertMillis(loop.getRandom().nextInt(3_000)));
    workload.stopLoad();
    workload.submitFinalAppends();
    new RecoveryCheck(cluster, operator, List.of(), TIMEOUT_NANOS)
        .waitUntil(
            workload::isFinished, () -> description + ", and clients still wait: " + workload);
  }
}
