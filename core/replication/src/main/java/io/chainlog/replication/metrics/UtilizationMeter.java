package io.chainlog.replication.metrics;

import io.chainlog.cluster.NodeUtilization;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Turns cumulative processor times into exponential averages. */
public final class UtilizationMeter {
  public static final long SAMPLE_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

  /** A burst of one second, such as a checkpoint or a compilation, must not look saturated. */
  private static final long AVERAGING_NANOS = TimeUnit.SECONDS.toNanos(3);

  /** The kernel counts in ticks of 10 ms, so a share of less demanded time is mostly rounding. */
  private static final long MIN_DEMANDED_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

  /**
   * Totals since any fixed instant.
   *
   * @param idleNanos summed over the processors on which the process may run
   * @param stealNanos what the host of a virtual machine withheld from those
   */
  public record Sample(
      long timeNanos, long processNanos, long idleNanos, long stealNanos, long coreThreadNanos) {}

  private final int coreCount;
  private @Nullable Sample previous;
  private @Nullable Sample beforePrevious;
  private double usedCores;
  private double idleCores;
  private double coreThreadCores;
  private double stealShare;

  public UtilizationMeter(int coreCount) {
    this.coreCount = coreCount;
    idleCores = coreCount;
  }

  /** Returns the averages with {@code sample}. They start from an idle node. */
  public NodeUtilization recordSample(Sample sample) {
    if (previous != null && sample.timeNanos() > previous.timeNanos()) {
      double elapsedNanos = (double) (sample.timeNanos() - previous.timeNanos());
      double weight = 1 - Math.exp(-elapsedNanos / AVERAGING_NANOS);
      double used = (double) (sample.processNanos() - previous.processNanos()) / elapsedNanos;
      // Under a container's quota, the process cannot use all idle processors.
      double idle =
          Math.min(
              (double) (sample.idleNanos() - previous.idleNanos()) / elapsedNanos,
              coreCount - used);
      double coreThread =
          (double) (sample.coreThreadNanos() - previous.coreThreadNanos()) / elapsedNanos;
      // A node with little work needs two intervals to demand enough time.
      double share =
          Math.max(
              measureStealShare(previous, sample),
              beforePrevious == null ? 0 : measureStealShare(beforePrevious, sample));
      // A host starts to steal suddenly, and its victim must be known before its backlog grows.
      stealShare = Math.max(share, stealShare + weight * (share - stealShare));
      usedCores += weight * (used - usedCores);
      // Whether a starved node is the bottleneck must be as current as its steal.
      double loadWeight = 100 * share >= NodeUtilization.MIN_STARVED_PERCENT ? 1 : weight;
      idleCores += loadWeight * (Math.max(0, idle) - idleCores);
      coreThreadCores +=
          loadWeight * (Math.min(1, coreThread / Math.max(0.01, 1 - share)) - coreThreadCores);
    }
    beforePrevious = previous;
    previous = sample;
    return new NodeUtilization(
        coreCount,
        (int) (1000 * usedCores),
        (int) (1000 * idleCores),
        (int) (100 * coreThreadCores),
        (int) (100 * stealShare));
  }

  private double measureStealShare(Sample first, Sample last) {
    long elapsedNanos = last.timeNanos() - first.timeNanos();
    long stealNanos = last.stealNanos() - first.stealNanos();
    long demandedNanos =
        Math.max(
            stealNanos + last.processNanos() - first.processNanos(),
            coreCount * elapsedNanos - (last.idleNanos() - first.idleNanos()));
    return Math.clamp(
        (double) stealNanos / (double) Math.max(MIN_DEMANDED_NANOS, demandedNanos), 0, 1);
  }
}
