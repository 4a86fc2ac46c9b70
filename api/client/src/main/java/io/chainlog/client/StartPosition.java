package io.chainlog.client;

/** Where a subscription starts. */
public sealed interface StartPosition {
  static StartPosition atOffset(long offset) {
    return new Offset(offset);
  }

  /**
   * Like {@link #atOffset}, but fails with {@code HISTORY_CHANGED} in another history of the log.
   */
  static StartPosition atPosition(ReadPosition position) {
    return new Position(position);
  }

  /** The first entry appended at or after {@code timestampMs}, in milliseconds since 1970. */
  static StartPosition atTime(long timestampMs) {
    return new Time(timestampMs);
  }

  /** The last {@code entryCount} entries, or all if there are fewer. With 0, only new entries. */
  static StartPosition beforeEnd(long entryCount) {
    return new BeforeEnd(entryCount);
  }

  /** The oldest entry that the log retains. */
  static StartPosition atStart() {
    return new BeforeEnd(Long.MAX_VALUE);
  }

  record Offset(long offset) implements StartPosition {
    public Offset {
      Arguments.checkNonNegative("offset", offset);
    }
  }

  record Position(ReadPosition position) implements StartPosition {}

  record Time(long timestampMs) implements StartPosition {}

  record BeforeEnd(long entryCount) implements StartPosition {
    public BeforeEnd {
      Arguments.checkNonNegative("entryCount", entryCount);
    }
  }
}
