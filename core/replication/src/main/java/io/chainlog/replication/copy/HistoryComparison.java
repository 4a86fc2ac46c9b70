package io.chainlog.replication.copy;

import io.chainlog.cluster.LogPosition;
import io.chainlog.storage.LogStore;

/**
 * Compares two replicas by single positions. An epoch has one head process, so two replicas whose
 * entries at one offset have the same epoch are identical up to that offset.
 */
public final class HistoryComparison {
  private HistoryComparison() {}

  /** Returns {@code offset} with the epoch of the entry before it. */
  public static LogPosition getPositionAt(LogStore log, long offset) {
    return new LogPosition(log.getEpochHistory().getEpochAt(offset - 1), offset);
  }

  /**
   * Returns the end of the prefix that {@code log} shares with a replica that contains {@code
   * position}, or 0 if {@code log} has no entry of that epoch's term.
   */
  public static long findCommonOffset(LogStore log, LogPosition position) {
    return log.getEpochHistory().findCommonOffset(position, log.getEndOffset());
  }
}
