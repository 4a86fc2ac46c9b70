package io.chainlog.cluster;

/**
 * The median of the wall clocks of the cluster's hosts, which no single wrong clock can move.
 *
 * @param timeMs milliseconds since 1970
 * @param hostCount the number of hosts behind it, up to {@link #QUORUM}, or 0 if it is unknown
 */
public record ClusterTime(long timeMs, int hostCount) {
  public static final ClusterTime UNKNOWN = new ClusterTime(0, 0);

  /** Unknown too, but a host that has not voted yet can break the tie. */
  public static final ClusterTime PENDING = new ClusterTime(-1, 0);

  /** The number of hosts that outvotes one wrong clock. */
  public static final int QUORUM = 3;

  /** A wall clock that differs from the cluster time by more is skewed. */
  public static final long MAX_SKEW_MS = 1000;

  /**
   * Of two medians that differ by at most this, the earlier one counts, although it may be slow.
   */
  public static final long MAX_DISAGREEMENT_MS = 5 * MAX_SKEW_MS;

  public boolean isKnown() {
    return hostCount > 0;
  }
}
