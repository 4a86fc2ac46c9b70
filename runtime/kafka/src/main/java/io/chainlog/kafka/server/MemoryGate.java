package io.chainlog.kafka.server;

import java.util.ArrayDeque;

/**
 * Bounds memory whose size is known only once it is in use: work starts only while the total is
 * below the limit. Confined to the gateway's loop.
 */
public final class MemoryGate {
  private final long limitBytes;
  private final ArrayDeque<Runnable> waiters = new ArrayDeque<>();
  private long usedBytes;

  public MemoryGate(long limitBytes) {
    this.limitBytes = limitBytes;
  }

  public boolean isOpen() {
    return usedBytes < limitBytes;
  }

  public void runWhenOpen(Runnable task) {
    waiters.add(task);
    addBytes(0);
  }

  long getFreeBytes() {
    return Math.max(0, limitBytes - usedBytes);
  }

  boolean hasWaiters() {
    return !waiters.isEmpty();
  }

  public void addBytes(long byteCount) {
    usedBytes += byteCount;
    while (byteCount <= 0 && isOpen() && !waiters.isEmpty()) {
      waiters.remove().run();
    }
  }
}
