package io.chainlog.cluster.memory;

/**
 * Divides a node's heap among all structures that grow with the load. The parts add up to three
 * quarters of the heap. The rest is for connections, per-log state and the garbage collector. A
 * queue may exceed its part by one batch.
 */
public record MemoryBudget(long maxHeapBytes) {
  private static final int HEAP_SHARE_COUNT = 64;

  /** A consumer of heap memory, and its number of 64ths of the heap. */
  public enum Part {
    /** Appends that this node has admitted as a head and that are not committed. */
    UNCOMMITTED_APPENDS(3),
    /** Appends that wait for admission. */
    HELD_APPENDS(5),
    /** Uncommitted or unsynced batches of middles, tails and learners. */
    FOLLOWER_BATCHES(4),
    BATCH_CACHE(8),
    /** The client cache and the request hints that are not on disk yet. */
    DEDUPLICATION(6),
    /** Results of disk reads that wait for the core thread. */
    DISK_READS(4),
    /** Batches that subscriptions have requested from the disk and not sent. */
    READ_AHEAD(3),
    /** Batches in responses that the client loops have not encoded. */
    RESPONSES(3),
    COPIES(2),
    /** Batches and indexes that were read from an archive. */
    ARCHIVE_READS(2),
    /** Parsed request bodies, and the entries of responses that HTTP clients do not read. */
    HTTP(6),
    /** Converted batches of Kafka producers, and fetch responses until they are written. */
    KAFKA(2);

    private final int shareCount;

    Part(int shareCount) {
      this.shareCount = shareCount;
    }
  }

  /** Returns the budget of this JVM's heap. */
  public static MemoryBudget getProcessBudget() {
    return new MemoryBudget(Runtime.getRuntime().maxMemory());
  }

  /** Returns the direct memory for the responses that native clients have not read. */
  public long getUnsentResponseBytes() {
    return maxHeapBytes / 4;
  }

  /** Returns the memory for the keys of a compaction, which takes it from the remaining quarter. */
  public long getCompactionKeyBytes() {
    return maxHeapBytes / 32;
  }

  public long getBytes(Part part) {
    return maxHeapBytes / HEAP_SHARE_COUNT * part.shareCount;
  }

  /**
   * Returns the direct memory for the partly received requests of one port. The JVM's default limit
   * of direct memory is the size of the heap.
   */
  public long getPartialInputBytes() {
    return Math.clamp(maxHeapBytes / 8, 32 << 20, 256 << 20);
  }
}
