package io.chainlog.storage.engine;

import java.io.IOException;
import java.util.HexFormat;
import java.util.List;

/**
 * Orders the stores of different disks by the epochs of their logs, which only rise in a cluster.
 */
final class StoreOrder {
  private StoreOrder() {}

  /** Returns the id of the store that is later than all others, or throws if there is none. */
  static long findLatestStorageId(List<StoreState> states) throws IOException {
    for (StoreState state : states) {
      if (states.stream().allMatch(other -> other.equals(state) || isLater(state, other))) {
        return state.storageId;
      }
    }
    throw new IOException(
        ("the data directory has stores of storageIds=%s, and their epochs do not show which is"
                + " current; move away all files whose names start with the other ids")
            .formatted(
                states.stream()
                    .map(state -> HexFormat.of().toHexDigits(state.storageId))
                    .toList()));
  }

  /** Returns whether any log of {@code state} has an epoch that {@code other} has not reached. */
  static boolean hasLaterLog(StoreState state, StoreState other) {
    return state.logs.values().stream()
        .anyMatch(
            log -> {
              LogState otherLog = other.logs.get(log.logId);
              return log.history.getLastEpoch()
                  > (otherLog == null ? 0 : otherLog.history.getLastEpoch());
            });
  }

  /**
   * A new disk's replica has a low epoch until it has joined, so a log that only {@code other} has
   * may be the newest.
   */
  static boolean isLater(StoreState state, StoreState other) {
    boolean hasHigherEpoch = false;
    for (LogState otherLog : other.logs.values()) {
      LogState log = state.logs.get(otherLog.logId);
      long otherEpoch = otherLog.history.getLastEpoch();
      if (otherEpoch == 0) {
        continue;
      }
      int order = log == null ? -1 : Long.compare(log.history.getLastEpoch(), otherEpoch);
      if (order < 0) {
        return false;
      }
      hasHigherEpoch |= order > 0;
    }
    return hasHigherEpoch && state.clusterId == other.clusterId;
  }
}
