package io.chainlog.simulator.fault;

import io.chainlog.simulator.cluster.SimulatedCluster;
import io.chainlog.simulator.cluster.SimulatedNode;
import io.chainlog.simulator.runtime.EventLoop;

/**
 * The delays of healthy virtual machines. Each kind starts at random times on each node, and its
 * duration has a Pareto distribution that ends at the longest one measured on such machines.
 */
public final class MachineNoise {
  private record Kind(double meanIntervalMs, double minDurationMs, double maxDurationMs) {}

  private static final Kind PAUSE = new Kind(700, 2, 30);
  private static final Kind SYNC_STALL = new Kind(2_000, 5, 70);

  /** Each task of the disk takes up to {@link #SLOW_DISK_NANOS}. */
  private static final Kind SLOW_DISK = new Kind(10_000, 300, 1_500);

  private static final long SLOW_DISK_NANOS = EventLoop.convertMillis(10);
  private static final double PARETO_SHAPE = 1.1;

  private final SimulatedCluster cluster;
  private final EventLoop loop;
  private boolean isStopped;

  private MachineNoise(SimulatedCluster cluster) {
    this.cluster = cluster;
    loop = cluster.getLoop();
  }

  public static MachineNoise startNoise(SimulatedCluster cluster) {
    var noise = new MachineNoise(cluster);
    for (SimulatedNode node : cluster.getNodes()) {
      noise.scheduleDelay(PAUSE, node::pauseProcess, node::resumeProcess);
      noise.scheduleDelay(SYNC_STALL, node::stallDisk, node::restoreDisk);
      noise.scheduleDelay(
          SLOW_DISK, () -> node.setDiskLatencyNanos(SLOW_DISK_NANOS), node::restoreDisk);
    }
    return noise;
  }

  /** Also ends the present delays. */
  public void stopNoise() {
    isStopped = true;
    cluster.getNodes().forEach(SimulatedNode::resumeProcess);
    cluster.getNodes().forEach(SimulatedNode::restoreDisk);
  }

  private void scheduleDelay(Kind kind, Runnable startDelay, Runnable endDelay) {
    // The least interval keeps two delays from merging into one above the maximum.
    double intervalMs =
        kind.maxDurationMs() - kind.meanIntervalMs() * StrictMath.log(drawFraction());
    double durationMs =
        Math.min(
            kind.maxDurationMs(),
            kind.minDurationMs() / StrictMath.pow(drawFraction(), 1 / PARETO_SHAPE));
    scheduleStep(intervalMs, startDelay);
    scheduleStep(
        intervalMs + durationMs,
        () -> {
          endDelay.run();
          scheduleDelay(kind, startDelay, endDelay);
        });
  }

  private void scheduleStep(double delayMs, Runnable step) {
    loop.schedule(
        (long) (delayMs * 1e6),
        () -> {
          if (!isStopped) {
            step.run();
          }
        });
  }

  /** Returns a number above 0 and at most 1. */
  private double drawFraction() {
    return 1 - loop.getRandom().nextDouble();
  }
}
