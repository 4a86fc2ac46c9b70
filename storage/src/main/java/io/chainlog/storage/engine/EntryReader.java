package io.chainlog.storage.engine;

import io.chainlog.protocol.EntryFormat;
import io.chainlog.protocol.RecordBatch;
import io.chainlog.storage.StoredEntry;
import java.util.ArrayList;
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
  private static final int MAX_CURSOR_COUNT = 16;
  private static final int BLOCK_ENTRIES = 256;

  private record Cursor(SharedFileLog log, StoredEntry entry) {}

  private record Block(SharedFileLog log, long index) {}

  /** The last entries of a few series of reads, least recently used first. */
  private final List<Cursor> cursors = new ArrayList<>();

  /** The reads that wait for a neighbour's read, which may return their batch too. */
  private final Map<Block, List<Runnable>> waitingReads = new HashMap<>();

  /** Passes null if the entry is trimmed or missing. The callback may run inside this call. */
  void readEntry(SharedFileLog log, long offset, Consumer<@Nullable StoredEntry> callback) {
    StoredEntry entry = advanceCursor(log, offset);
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
    StoredEntry entry = advanceCursor(log, offset);
    if (entry != null) {
      callback.accept(entry);
      return;
    }
    log.readBatches(
        offset,
        offset + 1,
        1,
        batches -> {
          RecordBatch batch = batches.isEmpty() ? null : batches.getFirst();
          callback.accept(
              batch == null ? null : addCursor(log, batch, offset, batch.findEntryIndex(offset)));
        });
  }

  /** Returns null unless a cursor holds the entry's batch. */
  private @Nullable StoredEntry advanceCursor(SharedFileLog log, long offset) {
    RecordBatch batch = null;
    for (int index = cursors.size() - 1; index >= 0; index--) {
      StoredEntry last = cursors.get(index).entry();
      if (cursors.get(index).log().equals(log)
          && offset >= last.batch().getFirstOffset()
          && offset < last.batch().getEndOffset()) {
        batch = last.batch();
        if (offset == last.offset() + 1) {
          cursors.remove(index);
          int entryBytes = EntryFormat.getEntryLength(batch.getBytes(), last.entryIndex());
          return addCursor(log, batch, offset, last.entryIndex() + entryBytes);
        }
      }
    }
    return batch == null ? null : addCursor(log, batch, offset, batch.findEntryIndex(offset));
  }

  private StoredEntry addCursor(SharedFileLog log, RecordBatch batch, long offset, int entryIndex) {
    if (cursors.size() == MAX_CURSOR_COUNT) {
      cursors.removeFirst();
    }
    var entry = new StoredEntry(offset, batch, entryIndex);
    cursors.add(new Cursor(log, entry));
    return entry;
  }
}
