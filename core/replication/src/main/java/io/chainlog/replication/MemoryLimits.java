package io.chainlog.replication;

import io.chainlog.cluster.memory.MemoryBudget;
import io.chainlog.cluster.memory.MemoryBudget.Part;

/** The limits of the replication queues, derived from their parts of the {@link MemoryBudget}. */
public record MemoryLimits(long maxHeapBytes) {
  /** Longer queues of appends would add only latency. */
  private static final long MAX_APPEND_UNIT_BYTES = 8 << 20;

  private static final long MAX_LEARNER_UNSYNCED_BYTES = 32 << 20;
  private static final int MAX_COPY_STREAM_COUNT = 64;
  private static final int MAX_EXTENSION_COUNT = 128;

  /** The size of a batch with a payload of the default maximum size. */
  private static final int LARGE_BATCH_BYTES = 1 << 20;

  /** The heads of a node hold up to six units of appends. */
  public long getAppendUnitBytes() {
    return Math.min(MAX_APPEND_UNIT_BYTES, getAppendReserveBytes());
  }

  /**
   * What each of the two append queues adds to its limit for logs that have almost nothing in it.
   */
  public long getAppendReserveBytes() {
    return Math.min(getBytes(Part.UNCOMMITTED_APPENDS) / 3, getBytes(Part.HELD_APPENDS) / 5);
  }

  /** The head's window does not bound a learner's unsynced bytes, so past this it drops records. */
  public long getLearnerUnsyncedBytes() {
    return Math.min(MAX_LEARNER_UNSYNCED_BYTES, getBytes(Part.FOLLOWER_BATCHES));
  }

  /** The uncommitted bytes of all logs past which middles and tails drop records. */
  public long getFollowerBytes() {
    return getBytes(Part.FOLLOWER_BATCHES);
  }

  /** Each stream holds one fetched chunk, which is at least one batch. */
  public int getCopyStreamCount() {
    return Math.clamp(getBytes(Part.COPIES) / LARGE_BATCH_BYTES, 2, MAX_COPY_STREAM_COUNT);
  }

  /** The logs whose end the node recovers from the archive at a time: one for each 2 MiB. */
  public int getExtensionCount() {
    return Math.clamp(maxHeapBytes >> 21, 1, MAX_EXTENSION_COUNT);
  }

  /** The batches that all subscriptions have requested from the disk and not sent yet. */
  public long getReadAheadBytes() {
    return getBytes(Part.READ_AHEAD);
  }

  public long getArchiveReadBytes() {
    return getBytes(Part.ARCHIVE_READS);
  }

  /** The batches in responses that the core has sent and the client loops have not encoded yet. */
  public long getResponseBytes() {
    return getBytes(Part.RESPONSES);
  }

  /** A subscription takes about 400 bytes, so these take a tenth of the heap. */
  public long getSubscriptionCount() {
    return maxHeapBytes / 4096;
  }

  private long getBytes(Part part) {
    return new MemoryBudget(maxHeapBytes).getBytes(part);
  }
}
