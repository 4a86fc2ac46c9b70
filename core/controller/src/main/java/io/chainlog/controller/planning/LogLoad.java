package io.chainlog.controller.planning;

import io.chainlog.cluster.ReplicaReport;

/**
 * What one replica of a log costs its node. The unit of work is relative, so it is compared only
 * between logs and nodes, and never with a capacity.
 *
 * @param work the appends a second, with large entries weighted, averaged over about 10 s
 * @param busyMs for how long the work has been significant
 * @param hasLastingBacklog whether its head has reported a backlog for several seconds
 * @param hasLeftSaturatedHead whether its head has recently moved for saturation or a backlog
 */
public record LogLoad(
    long work,
    long storedBytes,
    long busyMs,
    boolean hasLastingBacklog,
    boolean hasLeftSaturatedHead) {
  public static final LogLoad NONE = new LogLoad(0, 0, 0, false, false);

  /** A lower rate is mostly sampling noise, and pays for no epoch. */
  public static final long MIN_SIGNIFICANT_WORK = 100;

  /** A head also serves the clients' sockets, and works about three times as much as a follower. */
  private static final int EXTRA_HEAD_FACTOR = 2;

  /** The payload that costs about as much as the fixed part of an append. */
  private static final int BYTES_PER_APPEND = 4096;

  /** Returns the work of the last second. */
  public static long measureWork(ReplicaReport report) {
    return report.appendsPerSecond() + report.appendBytesPerSecond() / BYTES_PER_APPEND;
  }

  boolean isSignificant() {
    return work >= MIN_SIGNIFICANT_WORK;
  }

  /** Returns what the head does in addition to {@code work}. */
  long getHeadWork() {
    return EXTRA_HEAD_FACTOR * work;
  }
}
