package io.chainlog.protocol;

/**
 * Offsets whose entries a log does not hold, after an accepted loss or a compaction. {@code
 * toOffset} is exclusive.
 */
public record LogGap(long fromOffset, long toOffset, Kind kind) {
  /** What was lost. */
  public enum Kind {
    /** Committed entries inside the log. Each client's highest request id is still known. */
    ENTRIES(0),
    /** Committed entries inside the log, and their request ids. */
    ENTRIES_AND_IDS(1),
    /**
     * The end of the log, with its request ids. The gap includes every offset that the lost chain
     * could have assigned, so its length is no number of entries.
     */
    END(2),
    /** Nothing. A snapshot has the entries that compaction has kept of these offsets. */
    COMPACTED(3);

    private final int code;

    Kind(int code) {
      this.code = code;
    }

    int getCode() {
      return code;
    }

    static Kind parseCode(int code) {
      for (Kind kind : values()) {
        if (kind.code == code) {
          return kind;
        }
      }
      throw new MalformedDataException("unknown gap kind=" + code);
    }
  }
}
