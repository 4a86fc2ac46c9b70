package io.chainlog.client;

/** Receives a subscription's events on the client's event loop, so it must not block. */
public interface SubscriptionListener {
  /** Receives the next offset. An exception ends the subscription through {@link #handleError}. */
  void handleEntry(LogEntry entry);

  /** The subscription has ended, for example because its offset was trimmed. */
  void handleError(ChainlogException error);

  /** Receives the end of the log, as the whole chain confirmed it, while no entries arrive. */
  default void handleLatestOffset(long latestOffset) {}
}
