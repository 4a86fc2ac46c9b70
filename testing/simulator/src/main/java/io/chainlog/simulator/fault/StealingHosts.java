package io.chainlog.simulator.fault;

import io.chainlog.simulator.cluster.NodeProcess;
import io.chainlog.simulator.cluster.SimulatedCluster;
import io.chainlog.simulator.cluster.SimulatedNode;
import io.chainlog.simulator.runtime.EventLoop;
import io.chainlog.simulator.runtime.StolenTime;

/**
 * Oversubscribed hosts, which steal processor time from the nodes of a cluster with a cost model.
 * See {@code journal/stolen-time.md}.
 */
public final class StealingHosts {
  /** A scheduler's time slice. */
  private static final long MEAN_SLICE_NANOS = EventLoop.convertMillis(3);

  private static final long MIN_PERIOD_MS = 2_000;
  private static final long MAX_PERIOD_MS = 60_000;

  private final SimulatedCluster cluster;
  private final EventLoop loop;

  public StealingHosts(SimulatedCluster cluster) {
    this.cluster = cluster;
    loop = cluster.getLoop();
  }

  /**
   * From now on, each node loses 40 to 80% in a period with {@code starvationProbability}, and
   * otherwise 10 to 20%. Periods last from seconds to a minute.
   */
  public void startStealing(double starvationProbability) {
    cluster.getNodes().forEach(node -> startPeriod(node, starvationProbability));
  }

  /** Applies to the node's running process. */
  public void setStealPercent(SimulatedNode node, int percent) {
    loop.writeTrace(() -> "FAULT " + node + " stealPercent=" + percent);
    NodeProcess process = node.findProcess();
    if (process != null) {
      process.setStolenTime(new StolenTime(percent, MEAN_SLICE_NANOS));
    }
  }

  private void startPeriod(SimulatedNode node, double starvationProbability) {
    setStealPercent(
        node,
        loop.drawChance(starvationProbability)
            ? loop.getRandom().nextInt(40, 81)
            : loop.getRandom().nextInt(10, 21));
    loop.schedule(
        EventLoop.convertMillis(loop.drawLogUniform(MIN_PERIOD_MS, MAX_PERIOD_MS)),
        () -> startPeriod(node, starvationProbability));
  }
}
