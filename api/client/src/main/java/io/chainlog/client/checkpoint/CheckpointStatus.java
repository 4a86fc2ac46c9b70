package io.chainlog.client.checkpoint;

import io.chainlog.client.LogRange;
import java.util.OptionalLong;

/**
 * A reader's position in one log.
 *
 * @param nextOffset the first offset that the reader has not confirmed; empty if it never saved
 *     one, or if {@code isLost}
 * @param hasHistoryChanged whether the log has another entry than the one that the reader confirmed
 *     last, or ends before it
 * @param isLost whether the checkpoint's newest value was given up, so that loads fail until a
 *     reset
 * @param isUnverifiable whether the entry that the reader confirmed last was given up, trimmed with
 *     its fingerprint, or damaged in the archive, so that a subscription fails with {@code
 *     OFFSET_LOST}, {@code OFFSET_TRIMMED} or {@code ARCHIVE_CORRUPT}
 */
public record CheckpointStatus(
    OptionalLong nextOffset,
    LogRange range,
    boolean hasHistoryChanged,
    boolean isLost,
    boolean isUnverifiable) {
  public CheckpointStatus(OptionalLong nextOffset, LogRange range, boolean hasHistoryChanged) {
    this(nextOffset, range, hasHistoryChanged, false, false);
  }

  public CheckpointStatus(OptionalLong nextOffset, LogRange range) {
    this(nextOffset, range, false);
  }

  /** Returns the number of unconfirmed entries, trimmed ones included. */
  public long getLag() {
    return range.countEntries(nextOffset.orElse(range.startOffset()), range.latestOffset());
  }

  /** Returns the number of unconfirmed entries that were trimmed, which the reader cannot get. */
  public long getTrimmedCount() {
    return Math.max(
        0, range.countEntries(nextOffset.orElse(range.startOffset()), range.startOffset()));
  }
}
