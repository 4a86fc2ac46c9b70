package io.chainlog.client.checkpoint;

import io.chainlog.client.LogRange;
import java.util.OptionalLong;

/**
 * A reader's position in one log.
 *
 * @param nextOffset the first offset that the reader has not confirmed; empty if it never saved one
 * @param hasHistoryChanged whether the log no longer holds the entry that the reader confirmed last
 */
public record CheckpointStatus(OptionalLong nextOffset, LogRange range, boolean hasHistoryChanged) {
  public CheckpointStatus(OptionalLong nextOffset, LogRange range) {
    this(nextOffset, range, false);
  }

  /** Returns the number of unconfirmed entries, trimmed ones included. */
  public long getLag() {
    return range.latestOffset() - nextOffset.orElse(range.startOffset());
  }

  /** Returns the number of unconfirmed entries that were trimmed, which the reader cannot get. */
  public long getTrimmedCount() {
    return Math.max(0, range.startOffset() - nextOffset.orElse(range.startOffset()));
  }
}
