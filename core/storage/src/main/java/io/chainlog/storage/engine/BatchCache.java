package io.chainlog.storage.engine;

import io.chainlog.protocol.RecordBatch;
import java.util.ArrayDeque;

/** Bounds the committed batches that all logs keep in memory, and evicts them in commit order. */
final class BatchCache {
  /** The heap that a cached batch uses besides its bytes. */
  private static final int OVERHEAD_BYTES = 48;

  /**
   * How far the cache grows for a late reader. One that fell out of it would add small disk reads
   * when the node is busiest. A cache that was always this large would lengthen every GC pause.
   */
  private static final int MAX_GROWTH_FACTOR = 8;

  private final long capacityBytes;

  /** One element for each cached batch. */
  private final ArrayDeque<SharedFileLog> owners = new ArrayDeque<>();

  private long usedBytes;
  private boolean hasDeletedLog;

  BatchCache(long capacityBytes) {
    this.capacityBytes = capacityBytes;
  }

  void addBatches(SharedFileLog log, int batchCount, long byteCount) {
    for (int count = 0; count < batchCount; count++) {
      owners.add(log);
    }
    usedBytes += byteCount + (long) batchCount * OVERHEAD_BYTES;
    evictBatches();
  }

  /**
   * Evicts the oldest batches, but stops at one that cannot be read from disk yet, or that is
   * retained.
   */
  void evictBatches() {
    while (usedBytes > capacityBytes) {
      SharedFileLog log = owners.element();
      RecordBatch batch = log.state.batches.getBatch(0);
      long evictableOffset = log.getDurablePosition().offset();
      if (usedBytes <= MAX_GROWTH_FACTOR * capacityBytes) {
        evictableOffset = Math.min(evictableOffset, log.getRetainedOffset());
      }
      if (batch.getEndOffset() > evictableOffset && !log.isDeleted()) {
        return;
      }
      evictFirstBatch(owners.remove());
    }
  }

  void recordLogDeletion() {
    hasDeletedLog = true;
  }

  /** Releases all deleted logs in one pass, because a topic can have thousands. */
  void evictDeletedLogs() {
    for (int count = hasDeletedLog ? owners.size() : 0; count > 0; count--) {
      SharedFileLog log = owners.remove();
      if (log.isDeleted()) {
        evictFirstBatch(log);
      } else {
        owners.add(log);
      }
    }
    hasDeletedLog = false;
  }

  private void evictFirstBatch(SharedFileLog log) {
    usedBytes -= log.state.batches.removeFirst().getByteCount() + OVERHEAD_BYTES;
  }
}
