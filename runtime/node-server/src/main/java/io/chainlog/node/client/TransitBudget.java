package io.chainlog.node.client;

import java.util.concurrent.atomic.AtomicLong;

/**
 * Bounds the batches that the core has sent and the client loops have not encoded yet. They are on
 * the heap, and the limits of the connections do not bound their sum.
 */
final class TransitBudget {
  private final long limitBytes;
  private final AtomicLong usedBytes = new AtomicLong();

  TransitBudget(long limitBytes) {
    this.limitBytes = limitBytes;
  }

  boolean hasCapacity() {
    return usedBytes.get() < limitBytes;
  }

  void addBytes(long byteCount) {
    usedBytes.addAndGet(byteCount);
  }
}
