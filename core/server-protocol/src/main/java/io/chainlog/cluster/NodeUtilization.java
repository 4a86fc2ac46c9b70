package io.chainlog.cluster;

/**
 * A node's processors and their use, averaged over a few seconds.
 *
 * @param coreCount the processors that the process may use, or 0 if nothing was measured
 * @param usedMillicores what the process used
 * @param idleMillicores what it could have used in addition. Other processes, interrupts and the
 *     host of a virtual machine took the rest.
 * @param coreThreadPercent the share of time in which the thread that owns all replicas ran, or
 *     waited for the host of its virtual machine
 * @param stealPercent the share of the demanded processor time that this host withheld
 */
public record NodeUtilization(
    int coreCount,
    int usedMillicores,
    int idleMillicores,
    int coreThreadPercent,
    int stealPercent) {
  public static final NodeUtilization UNKNOWN = new NodeUtilization(0, 0, 0, 0, 0);

  /** Healthy virtual machines lose up to a third of their time for minutes. */
  public static final int MIN_STARVED_PERCENT = 40;

  /** Returns the share of the processors that was not idle. */
  public int computeProcessorPercent() {
    return coreCount == 0 ? 0 : 100 - idleMillicores / (10 * coreCount);
  }

  /** Returns the utilization of the bottleneck: the processors or the core thread. */
  public int computePercent() {
    return Math.max(computeProcessorPercent(), coreThreadPercent);
  }
}
