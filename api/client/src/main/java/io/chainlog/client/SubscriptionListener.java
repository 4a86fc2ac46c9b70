package io.chainlog.client;

/** Receives a subscription's events on the client's event loop, so it must not block. */
public interface SubscriptionListener {
  /** Receives the next offset. An exception ends the subscription through {@link #handleError}. */
  void handleEntry(LogEntry entry);

  /** The subscription has ended, for example because its offset was trimmed. */
  void handleError(ChainlogException error);

  /**
   * The subscription has reached a gap: an operator has accepted the loss of the log's end, and new
   * entries start at {@code nextOffset}. The entries from {@code offset} on, if there were any, are
   * lost, and some that the application has already received may be too.
   *
   * @return true to continue at {@code nextOffset}, or false to end with {@code OFFSET_LOST}
   */
  default boolean handleLostEnd(long offset, long nextOffset) {
    return false;
  }

  /** Receives the end of the log, as the whole chain confirmed it, while no entries arrive. */
  default void handleLatestOffset(long latestOffset) {}
}
