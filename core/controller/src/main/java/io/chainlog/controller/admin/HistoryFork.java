package io.chainlog.controller.admin;

import io.chainlog.cluster.ChainConfiguration;
import io.chainlog.cluster.ClusterVersion;
import io.chainlog.controller.state.ClusterSettings;
import io.chainlog.controller.state.ClusterState;
import io.chainlog.controller.state.RestoreRecord;

/**
 * Separates what follows a halt from any history that a rollback of the controllers has lost. Two
 * replicas with one epoch count as sharing its entries, so no epoch may be issued in both.
 *
 * <p>No clock is needed for that. A node stores its catalog at each election, and after at most
 * {@link #EPOCHS_PER_CATALOG} epochs of a log, and the version in that catalog keeps it out of any
 * other history. The epochs that it can have without such a version are skipped. The time since the
 * table was recorded is skipped too, so that Kafka's leader epochs rise with each restore of one
 * backup.
 */
public final class HistoryFork {
  public static final int EPOCHS_PER_CATALOG = ChainConfiguration.MIN_HISTORY_EPOCH_GAP / 2;

  /** After this long without a leader, no head admits appends. */
  private static final long MIN_OUTAGE_MS = 3000;

  /** A current log is no backup, and an outage that only one leader's clock shows may be false. */
  private static final long MAX_OUTAGE_MS = 1_000_000;

  private HistoryFork() {}

  /** Returns the table's record after a halt that ends now. */
  static RestoreRecord forkHistory(ClusterState state, long historyId, long clusterTimeMs) {
    // If the recorded time is from a fast clock, the random id separates two restores instead.
    long elapsedMs = clusterTimeMs - state.getRecordedTimeMs();
    long variableCount =
        elapsedMs > 0 && state.getRecordedTimeMs() > 0
            ? elapsedMs
            : Math.floorMod(historyId, MAX_OUTAGE_MS);
    return state
        .getSettings()
        .restore()
        .endHalt(clusterTimeMs)
        .editRecord(
            next -> {
              next.baseEpoch =
                  findHighestEpoch(state)
                      + ChainConfiguration.MIN_HISTORY_EPOCH_GAP
                      + variableCount;
              next.historyId =
                  state.getClusterVersion() >= ClusterVersion.RELEASE_1_2 ? historyId : 0;
            });
  }

  /**
   * Skips one epoch for each millisecond without a leader. This limits the harm if controllers that
   * trust their log were resumed from a snapshot of their memory, which causes no halt.
   */
  public static ClusterSettings skipEpochsOfOutage(ClusterState state, long timeMs) {
    ClusterSettings settings = state.getSettings();
    RestoreRecord restore = settings.restore();
    long outageMs = timeMs - state.getRecordedTimeMs();
    if (outageMs < MIN_OUTAGE_MS || state.getRecordedTimeMs() == 0 || restore.awaitsNodes()) {
      return settings;
    }
    // The recorded time may have stayed behind under the last leader, whose clock may be ahead.
    long skippedCount =
        Math.min(Math.min(outageMs, Math.abs(timeMs - restore.baseEpochTimeMs())), MAX_OUTAGE_MS);
    return settings.withRestore(
        restore.withBaseEpoch(findHighestEpoch(state) + skippedCount, timeMs));
  }

  private static long findHighestEpoch(ClusterState state) {
    return state.getLogs().stream()
        .mapToLong(log -> log.chain().epoch())
        .reduce(state.getSettings().restore().baseEpoch(), Math::max);
  }
}
