package io.chainlog.storage.engine;

import io.chainlog.protocol.EntryFormat;
import io.chainlog.protocol.RecordBatch;
import io.chainlog.storage.StoredEntry;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.SequencedSet;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Reads single committed entries. A client that repeats a series of appends asks for neighbouring
 * entries, which share one read and one scan of their batch here.
 */
final class EntryReader {
  private static final int MAX_BATCH_COUNT = 16;
  private static final long MAX_RECENT_BYTES = (long) MAX_BATCH_COUNT * RecordBatch.TARGET_BYTES;

  /** Of one log. Further reads wait here, and not before other logs' reads in the disk's queue. */
  private static final int MAX_READ_COUNT = 8;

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

  /** The waiting callbacks of one log. A read completes all those that lie in its batch. */
  private final class ReadQueue {
    private final SharedFileLog log;
    private final NavigableMap<Long, List<Consumer<@Nullable StoredEntry>>> callbacks =
        new TreeMap<>();

    /** The keys of {@code callbacks} whose read has not started, oldest first. */
    private final SequencedSet<Long> unreadOffsets = new LinkedHashSet<>();

    private int readCount;

    ReadQueue(SharedFileLog log) {
      this.log = log;
    }

    void addCallback(long offset, Consumer<@Nullable StoredEntry> callback) {
      if (!callbacks.containsKey(offset)) {
        unreadOffsets.add(offset);
      }
      callbacks.computeIfAbsent(offset, _ -> new ArrayList<>()).add(callback);
      startReads();
    }

    private void startReads() {
      while (readCount < MAX_READ_COUNT && !unreadOffsets.isEmpty()) {
        long offset = unreadOffsets.removeFirst();
        readCount++;
        log.readBatches(offset, offset + 1, 1, batches -> completeRead(offset, batches));
      }
    }

    private void completeRead(long offset, List<RecordBatch> batches) {
      IndexedBatch indexed =
          batches.isEmpty() || batches.getFirst().isGap()
              ? null
              : addBatch(log, batches.getFirst());
      var range =
          indexed == null
              ? callbacks.subMap(offset, offset + 1)
              : callbacks.subMap(indexed.batch.getFirstOffset(), indexed.batch.getEndOffset());
      // A callback may add reads, so the queue is updated first.
      var completed = new TreeMap<>(range);
      range.clear();
      completed.keySet().forEach(unreadOffsets::remove);
      readCount--;
      startReads();
      if (readCount == 0) {
        readQueues.remove(log);
      }
      completed.forEach(
          (entryOffset, entryCallbacks) -> {
            StoredEntry entry = indexed == null ? null : indexed.getEntry(entryOffset);
            entryCallbacks.forEach(callback -> log.runUnlessDeleted(() -> callback.accept(entry)));
          });
    }
  }

  /** Least recently used first. */
  private final List<IndexedBatch> recentBatches = new ArrayList<>();

  private final Map<SharedFileLog, ReadQueue> readQueues = new HashMap<>();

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
    // A deleted log drops its callbacks, and so never removes its queue.
    readQueues.keySet().removeIf(SharedFileLog::isDeleted);
    readQueues.computeIfAbsent(log, ReadQueue::new).addCallback(offset, callback);
  }

  /** Returns null unless the entry's batch was read recently. */
  @Nullable StoredEntry findRecentEntry(SharedFileLog log, long offset) {
    IndexedBatch recent = findRecentBatch(log, offset);
    return recent == null ? null : recent.getEntry(offset);
  }

  private @Nullable IndexedBatch findRecentBatch(SharedFileLog log, long offset) {
    for (int index = recentBatches.size() - 1; index >= 0; index--) {
      IndexedBatch recent = recentBatches.get(index);
      if (recent.log.equals(log)
          && offset >= recent.batch.getFirstOffset()
          && offset < recent.batch.getEndOffset()) {
        recentBatches.add(recentBatches.remove(index));
        return recent;
      }
    }
    return null;
  }

  private IndexedBatch addBatch(SharedFileLog log, RecordBatch batch) {
    IndexedBatch recent = findRecentBatch(log, batch.getFirstOffset());
    if (recent != null) {
      return recent;
    }
    recentBytes += batch.getByteCount();
    while (recentBatches.size() == MAX_BATCH_COUNT
        || (recentBytes > MAX_RECENT_BYTES && !recentBatches.isEmpty())) {
      recentBytes -= recentBatches.removeFirst().batch.getByteCount();
    }
    recentBatches.add(new IndexedBatch(log, batch));
    return recentBatches.getLast();
  }
}
