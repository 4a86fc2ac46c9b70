package io.chainlog.storage.engine;

import io.chainlog.protocol.EntryFormat;
import io.chainlog.protocol.RecordBatch;
import io.chainlog.storage.StoredEntry;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Reads single committed entries. A client that repeats a series of appends asks for neighbouring
 * entries, which share one read and one scan of their batch here.
 */
final class EntryReader {
  private static final int MAX_BATCH_COUNT = 16;
  private static final long MAX_RECENT_BYTES = (long) MAX_BATCH_COUNT * RecordBatch.TARGET_BYTES;
  private static final int BLOCK_ENTRIES = 256;

  /** A batch that was read recently. */
  private static final class IndexedBatch {
    final SharedFileLog log;
    final RecordBatch batch;

    /** The byte indexes of its first {@code indexedCount} entries. */
    private int[] entryIndexes = {RecordBatch.HEADER_BYTES};

    private int indexedCount = 1;

    IndexedBatch(SharedFileLog log, RecordBatch batch) {
      this.log = log;
      this.batch = batch;
    }

    StoredEntry getEntry(long offset) {
      int entryNumber = (int) (offset - batch.getFirstOffset());
      if (entryNumber >= entryIndexes.length) {
        entryIndexes = Arrays.copyOf(entryIndexes, batch.getEntryCount());
      }
      for (; indexedCount <= entryNumber; indexedCount++) {
        int previous = entryIndexes[indexedCount - 1];
        entryIndexes[indexedCount] =
            previous + EntryFormat.getEntryLength(batch.getBytes(), previous);
      }
      return new StoredEntry(offset, batch, entryIndexes[entryNumber]);
    }
  }

  private record Block(SharedFileLog log, long index) {}

  /** Least recently used first. */
  private final List<IndexedBatch> recentBatches = new ArrayList<>();

  /** The reads that wait for a neighbour's read, which may return their batch too. */
  private final Map<Block, List<Runnable>> waitingReads = new HashMap<>();

  private long recentBytes;

  /**
   * Passes null if the entry is trimmed, missing or given up. The callback may run inside this
   * call.
   */
  void readEntry(SharedFileLog log, long offset, Consumer<@Nullable StoredEntry> callback) {
    StoredEntry entry = findRecentEntry(log, offset);
    if (entry != null) {
      callback.accept(entry);
      return;
    }
    var block = new Block(log, offset / BLOCK_ENTRIES);
    List<Runnable> waiters = waitingReads.get(block);
    if (waiters != null) {
      waiters.add(() -> readUnshared(log, offset, callback));
      return;
    }
    // A deleted log drops its callbacks, and so never removes its blocks.
    waitingReads.keySet().removeIf(other -> other.log().isDeleted());
    var newWaiters = new ArrayList<Runnable>();
    waitingReads.put(block, newWaiters);
    readUnshared(
        log,
        offset,
        result -> {
          waitingReads.remove(block);
          callback.accept(result);
          newWaiters.forEach(log::runUnlessDeleted);
        });
  }

  private void readUnshared(
      SharedFileLog log, long offset, Consumer<@Nullable StoredEntry> callback) {
    StoredEntry entry = findRecentEntry(log, offset);
    if (entry != null) {
      callback.accept(entry);
      return;
    }
    log.readBatches(
        offset,
        offset + 1,
        1,
        batches -> {
          callback.accept(
              batches.isEmpty() || batches.getFirst().isGap()
                  ? null
                  : addBatch(log, batches.getFirst(), offset));
        });
  }

  /** Returns null unless the entry's batch was read recently. */
  @Nullable StoredEntry findRecentEntry(SharedFileLog log, long offset) {
    for (int index = recentBatches.size() - 1; index >= 0; index--) {
      IndexedBatch recent = recentBatches.get(index);
      if (recent.log.equals(log)
          && offset >= recent.batch.getFirstOffset()
          && offset < recent.batch.getEndOffset()) {
        recentBatches.add(recentBatches.remove(index));
        return recent.getEntry(offset);
      }
    }
    return null;
  }

  private StoredEntry addBatch(SharedFileLog log, RecordBatch batch, long offset) {
    StoredEntry entry = findRecentEntry(log, offset);
    if (entry != null) {
      return entry;
    }
    recentBytes += batch.getByteCount();
    while (recentBatches.size() == MAX_BATCH_COUNT
        || (recentBytes > MAX_RECENT_BYTES && !recentBatches.isEmpty())) {
      recentBytes -= recentBatches.removeFirst().batch.getByteCount();
    }
    recentBatches.add(new IndexedBatch(log, batch));
    return recentBatches.getLast().getEntry(offset);
  }
}
