package io.chainlog.client.core;

import io.chainlog.client.ChainlogException;
import io.chainlog.client.LogEntry;
import io.chainlog.protocol.EntryFormat;
import io.chainlog.protocol.ErrorCode;
import io.chainlog.protocol.RecordBatch;
import java.util.ArrayDeque;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Turns received batches into verified entries with strictly consecutive offsets. */
final class EntryCursor {
  private final ArrayDeque<RecordBatch> batches = new ArrayDeque<>();
  private long nextOffset;

  /** The index of {@code nextOffset} in the first batch, or 0 if that batch is not started. */
  private int entryIndex;

  private boolean isCompacted;
  private long receivedBytes;
  private long consumedBytes;

  EntryCursor(long firstOffset) {
    nextOffset = firstOffset;
  }

  /** Returns a cursor over the result of a read of a compacted log, whose offsets may skip. */
  static EntryCursor createCompacted(List<LogEntry> entries) {
    var cursor = new EntryCursor(entries.get(0).getOffset());
    cursor.isCompacted = true;
    cursor.addBatches(entries.stream().map(LogEntry::getBatch).distinct().toList());
    return cursor;
  }

  boolean isCompacted() {
    return isCompacted;
  }

  long getNextOffset() {
    return nextOffset;
  }

  /** Returns the total size of the batches that were read to their end. */
  long getConsumedBytes() {
    return consumedBytes;
  }

  long getReceivedBytes() {
    return receivedBytes;
  }

  /** Returns the first offset that has not arrived. */
  long getReceivedOffset() {
    return batches.isEmpty() ? nextOffset : batches.getLast().getEndOffset();
  }

  void addBatches(List<RecordBatch> received) {
    for (RecordBatch batch : received) {
      batches.add(batch);
      receivedBytes += batch.getByteCount();
    }
  }

  /**
   * Returns the entry at the next offset, or null if it has not arrived.
   *
   * @throws ChainlogException if the batches skip an offset or a payload is corrupt
   */
  @Nullable LogEntry readEntry() {
    while (!batches.isEmpty() && batches.element().getEndOffset() <= nextOffset) {
      consumedBytes += batches.remove().getByteCount();
      entryIndex = 0;
    }
    RecordBatch batch = batches.peek();
    if (batch == null) {
      return null;
    }
    if (isCompacted) {
      nextOffset = Math.max(nextOffset, batch.getFirstOffset());
    } else if (batch.getFirstOffset() > nextOffset) {
      throw new ChainlogException(
          ErrorCode.MALFORMED_FRAME,
          "received %s, expected offset=%d".formatted(batch, nextOffset));
    }
    if (entryIndex == 0) {
      entryIndex = batch.findEntryIndex(nextOffset);
    }
    if (!EntryFormat.hasValidChecksum(batch.getBytes(), entryIndex)) {
      throw new ChainlogException(
          ErrorCode.CHECKSUM_MISMATCH, "payload checksum mismatch at offset=" + nextOffset);
    }
    var entry = new LogEntry(batch, entryIndex, nextOffset++);
    entryIndex += EntryFormat.getEntryLength(batch.getBytes(), entryIndex);
    return entry;
  }
}
