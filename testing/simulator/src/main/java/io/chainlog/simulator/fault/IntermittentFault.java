package io.chainlog.simulator.fault;

import io.chainlog.simulator.cluster.SimulatedCluster;
import io.chainlog.simulator.cluster.SimulatedNode;
import io.chainlog.simulator.runtime.EventLoop;
import io.chainlog.simulator.runtime.Network;

/** A fault of one node that recurs for the rest of a run, beside a {@link PermanentFault}. */
public enum IntermittentFault {
  PAUSES,
  DISK_STALLS,
  ISOLATIONS;

  /** Starts the fault with a random period, and a duty cycle of up to a half. */
  public void injectFault(SimulatedCluster cluster, SimulatedNode node) {
    EventLoop loop = cluster.getLoop();
    long periodNanos = EventLoop.convertMillis(loop.drawLogUniform(100, 2_000));
    repeatFault(cluster, node, loop.getRandom().nextLong(periodNanos / 2), periodNanos);
  }

  private void repeatFault(
      SimulatedCluster cluster, SimulatedNode node, long durationNanos, long periodNanos) {
    EventLoop loop = cluster.getLoop();
    loop.writeTrace(() -> "FAULT intermittent " + this + " on " + node);
    loop.schedule(durationNanos, startFault(cluster.getNetwork(), node));
    loop.schedule(periodNanos, () -> repeatFault(cluster, node, durationNanos, periodNanos));
  }

  /** Returns the action that ends the fault. */
  private Runnable startFault(Network network, SimulatedNode node) {
    return switch (this) {
      case PAUSES -> {
        node.pauseProcess();
        yield node::resumeProcess;
      }
      case DISK_STALLS -> {
        node.stallDisk();
        yield node::restoreDisk;
      }
      case ISOLATIONS -> {
        Network.Rule rule = network.blockMessages(Network.matchMachine(node.getName()));
        yield () -> network.removeRule(rule);
      }
    };
  }
}
