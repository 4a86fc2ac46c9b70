package io.chainlog.client.checkpoint;

import io.chainlog.client.LogRange;
import java.util.OptionalLong;

/**
 * A reader's position in one log.
 *
 * @param nextOffset the first offset that the reader has not confirmed; empty if it never saved one
 */
public record CheckpointStatus(OptionalLong nextOffset, LogRange range) {
  /** Returns the number of unconfirmed entries, trimmed ones included. */
  public long getLag() {
    return range.latestOffset() - nextOffset.orElse(range.startOffset());
  }
}
