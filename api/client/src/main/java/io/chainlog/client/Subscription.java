package io.chainlog.client;

/**
 * A reader that follows one log across failovers, and neither skips nor repeats an entry. A call
 * from its listener takes effect before the next entry; a call from another thread, soon after.
 */
public interface Subscription extends AutoCloseable {
  /** Stops delivery. The node stops sending once the subscription's credit is used. */
  void pauseDelivery();

  void resumeDelivery();

  /**
   * Returns whether large responses are arriving from a server of this log, behind which its own
   * may wait. Call it only on the client's event loop.
   */
  default boolean isBehindDownloads() {
    return false;
  }

  @Override
  void close();
}
