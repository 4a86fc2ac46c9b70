package io.chainlog.client;

import io.chainlog.protocol.EntryFormat;
import io.chainlog.protocol.ErrorCode;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;

/** Bounds the memory of one client's unfinished appends, from any thread. */
final class AppendBuffer {
  /** Approximates the objects that track one append, so that empty payloads are bounded too. */
  private static final int OVERHEAD_BYTES = 192;

  private final ClientOptions options;
  private final Semaphore freeBytes;

  AppendBuffer(ClientOptions options) {
    this.options = options;
    // Fairness keeps a large append from starving behind small ones.
    freeBytes = new Semaphore(options.getBufferBytes(), true);
  }

  /**
   * Returns the reserved byte count. An append larger than the buffer takes all of it.
   *
   * @throws ChainlogException if the payload is too large or there is no space
   */
  int reserveBytes(int payloadBytes, boolean mayBlock) {
    if (payloadBytes > EntryFormat.MAX_PAYLOAD_BYTES) {
      throw new ChainlogException(
          ErrorCode.PAYLOAD_TOO_LARGE,
          "payloadBytes=%d exceeds the protocol's limit=%d"
              .formatted(payloadBytes, EntryFormat.MAX_PAYLOAD_BYTES));
    }
    int byteCount = Math.min(payloadBytes + OVERHEAD_BYTES, options.getBufferBytes());
    boolean shouldBlock = mayBlock && options.isBlockWhenFull();
    if (shouldBlock ? waitForBytes(byteCount) : freeBytes.tryAcquire(byteCount)) {
      return byteCount;
    }
    throw new ChainlogException(
        ErrorCode.OVERLOADED,
        "the client's buffer is full, bufferBytes=" + options.getBufferBytes());
  }

  void releaseBytes(int byteCount) {
    freeBytes.release(byteCount);
  }

  /** Returns early after the append timeout or an interrupt, whose status it keeps. */
  void waitUntilEmpty() {
    try {
      if (waitForBytes(options.getBufferBytes())) {
        releaseBytes(options.getBufferBytes());
      }
    } catch (ChainlogException interrupted) {
      // The caller closes the client, which ends the appends.
    }
  }

  private boolean waitForBytes(int byteCount) {
    try {
      return freeBytes.tryAcquire(byteCount, options.getAppendTimeoutNanos(), TimeUnit.NANOSECONDS);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new ChainlogException(
          ErrorCode.UNAVAILABLE, "interrupted before the append entered the buffer", e);
    }
  }
}
