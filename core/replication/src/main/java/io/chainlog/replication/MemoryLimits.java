package io.chainlog.replication;

/**
 * The limits of all queues that hold payloads on a node's heap. Each is a number of shares, of
 * which the heap has 32, and a queue may exceed its limit by one batch. The store's own limits are
 * in {@link io.chainlog.storage.StorageOptions#limitToHeap}.
 */
public record MemoryLimits(long maxHeapBytes) {
  /** Longer queues of appends would add only latency. */
  private static final long MAX_APPEND_UNIT_BYTES = 8 << 20;

  private static final long MAX_LEARNER_UNSYNCED_BYTES = 32 << 20;
  private static final int MAX_COPY_LANE_COUNT = 64;

  /** The size of a batch with a payload of the default maximum size. */
  private static final int LARGE_BATCH_BYTES = 1 << 20;

  /** The heads of a node hold up to six units of appends. */
  public long getAppendUnitBytes() {
    return Math.min(MAX_APPEND_UNIT_BYTES, getShareBytes());
  }

  /**
   * What each of the two append queues adds to its limit for logs that have almost nothing in it.
   */
  public long getAppendReserveBytes() {
    return getShareBytes();
  }

  /** The head's window does not bound a learner's unsynced bytes, so past this it drops records. */
  public long getLearnerUnsyncedBytes() {
    return Math.min(MAX_LEARNER_UNSYNCED_BYTES, 2 * getShareBytes());
  }

  /** Each lane holds one fetched chunk, which is at least one batch. */
  public int getCopyLaneCount() {
    return Math.clamp(2 * getShareBytes() / LARGE_BATCH_BYTES, 2, MAX_COPY_LANE_COUNT);
  }

  /** The batches that all subscriptions have requested from the disk and not sent yet. */
  public long getReadAheadBytes() {
    return 2 * getShareBytes();
  }

  /** The batches in responses that the core has sent and the client loops have not encoded yet. */
  public long getResponseBytes() {
    return 2 * getShareBytes();
  }

  private long getShareBytes() {
    return maxHeapBytes / 32;
  }
}
