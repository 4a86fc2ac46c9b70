package io.chainlog.controller.state;

import io.chainlog.cluster.LogPosition;

/** An operator's decision that the log resumes at {@code resumePosition} in {@code epoch}. */
public record DataLoss(long epoch, LogPosition resumePosition) {
  /** Returns whether a replica that ends at {@code position} holds entries that were given up. */
  public boolean hasDiscarded(LogPosition position) {
    return position.epoch() < epoch && resumePosition.isBefore(position);
  }
}
