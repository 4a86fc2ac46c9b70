package io.chainlog.controller.planning;

import io.chainlog.cluster.NodeDelay;
import java.util.stream.Stream;

/**
 * What clients would wait for the replacement of one member. A delay that has lasted for some time
 * is expected to last about as long again, so a member stays until its delay reaches that cost. See
 * {@code journal/change-cost.md}.
 */
record ChangeCost(long durationMs) {
  /**
   * The syncs and round trips in sequence that a change takes: the poll, the controllers' commit,
   * the new table, each member's handshake with its predecessor, the standby's lag and the marker.
   */
  private static final int STEP_COUNT = 8;

  /** The rate at which the appends that queue up during those steps take as long again. */
  private static final long DOUBLING_APPENDS_PER_SECOND = 10_000;

  /** A change up to this cost is no worse than the noise of an idle machine. */
  private static final long NEGLIGIBLE_COST_MS = 12;

  /** A mean delay affects every append, so this fraction of the one-time cost outweighs it. */
  private static final int COST_PER_MEAN_DELAY = 3;

  /** Uses the median of the other replicas, so that {@code leaving} cannot raise its own cost. */
  static ChangeCost estimateCost(ChainView view, ReplicaView leaving) {
    long[] stepsMicros =
        Stream.concat(view.getRegisteredMembers().stream(), view.getRegisteredLearners().stream())
            .filter(replica -> !replica.isSameNode(leaving))
            .map(replica -> replica.node().getDelay())
            .filter(delay -> !delay.equals(NodeDelay.UNKNOWN))
            .mapToLong(delay -> (long) delay.syncMicros() + delay.roundTripMicros())
            .sorted()
            .toArray();
    long stepMicros = stepsMicros.length == 0 ? 0 : stepsMicros[(stepsMicros.length - 1) / 2];
    double backlogFactor = 1 + (double) view.getAppendsPerSecond() / DOUBLING_APPENDS_PER_SECOND;
    return new ChangeCost((long) (STEP_COUNT * stepMicros * backlogFactor / 1000));
  }

  /** The limit is low, because the whole wait for a frozen member adds to that for its change. */
  long getToleratedSilenceMs() {
    return Math.min(durationMs, Timeouts.MAX_STOPPED_MS / 2);
  }

  /** A stalled disk resumes far more often than a silent node. */
  long getToleratedDiskStallMs() {
    return 2 * getToleratedSilenceMs();
  }

  /** Returns the mean delay from which a slow member is worth a change. */
  long getToleratedMeanMs() {
    return (getToleratedSilenceMs() - NEGLIGIBLE_COST_MS) / COST_PER_MEAN_DELAY;
  }
}
