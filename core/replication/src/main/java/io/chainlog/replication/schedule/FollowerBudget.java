package io.chainlog.replication.schedule;

import java.util.function.LongSupplier;

/**
 * Bounds the uncommitted batches of a node, which the windows of many heads do not bound in sum. A
 * follower drops a record past the limit, and requests it again later.
 */
public final class FollowerBudget {
  private final long limitBytes;
  private final LongSupplier uncommittedBytes;

  /** The last exact total and all bytes received since, so that the total is rarely computed. */
  private long estimatedBytes;

  public FollowerBudget(long limitBytes, LongSupplier uncommittedBytes) {
    this.limitBytes = limitBytes;
    this.uncommittedBytes = uncommittedBytes;
  }

  public void recordBatch(int byteCount) {
    estimatedBytes += byteCount;
  }

  public boolean isExhausted() {
    if (estimatedBytes >= limitBytes) {
      estimatedBytes = uncommittedBytes.getAsLong();
    }
    return estimatedBytes >= limitBytes;
  }
}
