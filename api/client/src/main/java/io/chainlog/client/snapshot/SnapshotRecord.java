package io.chainlog.client.snapshot;

import io.chainlog.client.LogEntry;
import io.chainlog.protocol.RecordBatch;
import java.nio.ByteBuffer;

/**
 * An entry that compaction has kept. It is encoded as a {@link RecordBatch} of that one entry, with
 * its original offset, epoch and time, followed by {@code i64 tombstoneTimeMs}.
 *
 * @param tombstoneTimeMs when the retention of a tombstone started, or 0 if it has not
 */
public record SnapshotRecord(LogEntry entry, long tombstoneTimeMs) {
  /** A record starts only where a page has space for the length field of its batch. */
  public static final int LENGTH_BYTES = Integer.BYTES;

  /** Returns the size of the record at the position of {@code input}. */
  static int peekLength(ByteBuffer input) {
    return input.getInt(input.position()) + Long.BYTES;
  }

  static SnapshotRecord decodeRecord(ByteBuffer bytes) {
    var batchBytes = new byte[bytes.remaining() - Long.BYTES];
    bytes.get(batchBytes);
    RecordBatch batch = RecordBatch.parseBatch(batchBytes);
    return new SnapshotRecord(
        new LogEntry(batch, RecordBatch.HEADER_BYTES, batch.getFirstOffset()), bytes.getLong());
  }

  public ByteBuffer encodeRecord() {
    byte[] encodedEntry = entry.copyEncodedEntry();
    var batch = new byte[RecordBatch.HEADER_BYTES + encodedEntry.length];
    System.arraycopy(encodedEntry, 0, batch, RecordBatch.HEADER_BYTES, encodedEntry.length);
    RecordBatch.sealBatch(batch, 1, entry.getEpoch(), entry.getOffset(), entry.getTimestampMs());
    return ByteBuffer.allocate(batch.length + Long.BYTES)
        .put(batch)
        .putLong(tombstoneTimeMs)
        .flip();
  }
}
