package io.chainlog.replication.chain;

/** The last run of consecutive epochs whose markers this process has appended as head of a log. */
public final class HeadTerm {
  private long lastEpoch = -1;
  private boolean active;

  /** Any epoch in between may have had another head, or a fence that changed this log. */
  boolean isContinuedBy(long epoch) {
    return epoch == lastEpoch + 1;
  }

  void recordMarker(long epoch) {
    active &= isContinuedBy(epoch);
    lastEpoch = epoch;
  }

  void recordActivation(long epoch) {
    active |= epoch == lastEpoch;
  }

  /** Returns whether one of its markers has committed. */
  boolean isActive() {
    return active;
  }
}
