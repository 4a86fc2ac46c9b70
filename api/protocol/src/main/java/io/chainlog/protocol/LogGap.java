package io.chainlog.protocol;

/**
 * Offsets without entries, after an operator has accepted a loss. {@code toOffset} is exclusive.
 */
public record LogGap(long fromOffset, long toOffset, Kind kind) {
  /** What was lost. The wire format has the ordinal. */
  public enum Kind {
    /** Committed entries inside the log. Each client's highest request id is still known. */
    ENTRIES,
    /** Committed entries inside the log, and their request ids. */
    ENTRIES_AND_IDS,
    /**
     * The end of the log, with its request ids. The gap includes every offset that the lost chain
     * could have assigned, so its length is no number of entries.
     */
    END
  }
}
