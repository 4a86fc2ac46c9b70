package io.chainlog.simulator.fault;

import io.chainlog.simulator.cluster.SimulatedCluster;
import io.chainlog.simulator.cluster.SimulatedGateway;
import io.chainlog.simulator.runtime.EventLoop;
import io.chainlog.simulator.runtime.Network;
import java.util.List;

/** Injects faults of the gateways, beside the {@link FaultKind}s. */
final class GatewayFaults {
  private enum Kind {
    CRASH,
    POWER_LOSS,
    GRACEFUL_STOP,
    PAUSE,
    ISOLATION,
    ISOLATION_FROM_ONE_MACHINE,
    ISOLATION_FROM_CONTROLLERS,
    LINK_FAULT
  }

  private final SimulatedCluster cluster;
  private final EventLoop loop;
  private final FaultTimeline timeline;
  private final FaultTargets targets;
  private final Partitions partitions;

  GatewayFaults(
      SimulatedCluster cluster,
      FaultTimeline timeline,
      FaultTargets targets,
      Partitions partitions) {
    this.cluster = cluster;
    this.loop = cluster.getLoop();
    this.timeline = timeline;
    this.targets = targets;
    this.partitions = partitions;
  }

  void injectFault() {
    SimulatedGateway gateway = loop.drawElement(cluster.getGateways());
    String name = gateway.getName();
    Kind kind = loop.drawChance(0.3) ? Kind.LINK_FAULT : loop.drawElement(List.of(Kind.values()));
    loop.writeTrace(() -> "FAULT " + kind + " of " + name);
    switch (kind) {
      case CRASH -> timeline.injectTemporarily(gateway::crashProcess, gateway::startProcess);
      case POWER_LOSS -> timeline.injectTemporarily(gateway::losePower, gateway::startProcess);
      case GRACEFUL_STOP ->
          timeline.injectTemporarily(
              gateway::stopGracefully,
              () -> {
                gateway.crashProcess();
                gateway.startProcess();
              });
      case PAUSE -> timeline.injectTemporarily(gateway::pauseProcess, gateway::resumeProcess);
      case ISOLATION -> partitions.applyRule(Network.matchMachine(name));
      case ISOLATION_FROM_ONE_MACHINE -> {
        String other = targets.drawMachine();
        partitions.applyRule(
            loop.drawChance(0.5) ? Network.matchLink(name, other) : Network.matchLink(other, name));
      }
      case ISOLATION_FROM_CONTROLLERS -> partitions.isolateFromControllers(name);
      case LINK_FAULT -> {
        GatewayLinkFault fault = loop.drawElement(List.of(GatewayLinkFault.values()));
        String node = targets.drawNode().getName();
        loop.writeTrace(() -> "FAULT " + fault + " with " + node);
        partitions.applyRule(fault.createRule(name, node));
      }
    }
  }
}
