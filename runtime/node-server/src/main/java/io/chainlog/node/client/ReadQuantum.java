package io.chainlog.node.client;

import io.netty.channel.DefaultMaxMessagesRecvByteBufAllocator;

/**
 * Sizes the reads of one client loop. An iteration reads each ready socket once, and connections
 * with a backlog share a fixed number of bytes, so the others wait for one short iteration. The
 * backlog stays in the kernel, where TCP slows its sender.
 */
final class ReadQuantum extends DefaultMaxMessagesRecvByteBufAllocator {
  private static final int MIN_READ_BYTES = 4 << 10;
  private static final int MAX_READ_BYTES = 256 << 10;
  private static final int ITERATION_BYTES = 512 << 10;

  // A handshake thread also reads through this allocator. A race changes only a buffer's size.
  private int quantumBytes = MAX_READ_BYTES;
  private int fullReadCount;
  private boolean reachedQuantum;

  ReadQuantum() {
    super(/* maxMessagesPerRead= */ 1);
  }

  /** Returns whether the quantum limited a read, so that the loop must not pause. */
  boolean finishIteration() {
    boolean hasBacklog = reachedQuantum;
    reachedQuantum = false;
    quantumBytes =
        Math.clamp(ITERATION_BYTES / Math.max(1, fullReadCount), MIN_READ_BYTES, MAX_READ_BYTES);
    fullReadCount = 0;
    return hasBacklog;
  }

  @Override
  public ExtendedHandle newHandle() {
    return new MaxMessageHandle() {
      private int expectedBytes = MIN_READ_BYTES;

      @Override
      public int guess() {
        return Math.min(expectedBytes, quantumBytes);
      }

      @Override
      public void lastBytesRead(int byteCount) {
        super.lastBytesRead(byteCount);
        if (byteCount == attemptedBytesRead()) {
          fullReadCount++;
          reachedQuantum |= byteCount >= quantumBytes;
          expectedBytes = Math.min(4 * byteCount, MAX_READ_BYTES);
        } else if (byteCount < expectedBytes / 4) {
          expectedBytes = Math.max(expectedBytes / 2, MIN_READ_BYTES);
        }
      }
    };
  }
}
