package io.chainlog.client.snapshot;

import io.chainlog.client.ChainlogException;
import io.chainlog.client.LogEntry;
import io.chainlog.protocol.ErrorCode;
import io.chainlog.protocol.LostEndMessage;
import io.chainlog.protocol.LostRangeMessage;
import io.chainlog.protocol.RecordBatch;
import java.nio.ByteBuffer;

/** What a snapshot states about some offsets. Its records ascend, and do not overlap. */
public sealed interface SnapshotRecord {
  /** A record starts only where a page has space for its length field. */
  int LENGTH_BYTES = Integer.BYTES;

  long fromOffset();

  SnapshotPage.Bounds getBounds();

  ByteBuffer encodeRecord();

  /** Returns the size of the record at the position of {@code input}. */
  static int peekLength(ByteBuffer input) {
    int batchBytes = input.getInt(input.position());
    return batchBytes == Loss.NO_BATCH ? Loss.ENCODED_BYTES : batchBytes + Long.BYTES;
  }

  static SnapshotRecord decodeRecord(ByteBuffer bytes) {
    if (bytes.getInt(0) == Loss.NO_BATCH) {
      bytes.position(LENGTH_BYTES);
      return new Loss(bytes.getLong(), bytes.getLong(), bytes.getLong(), bytes.get() != 0);
    }
    var batchBytes = new byte[bytes.remaining() - Long.BYTES];
    bytes.get(batchBytes);
    RecordBatch batch = RecordBatch.parseBatch(batchBytes);
    return new Kept(
        new LogEntry(batch, RecordBatch.HEADER_BYTES, batch.getFirstOffset()), bytes.getLong());
  }

  /**
   * An entry that compaction has kept. It is encoded as a {@link RecordBatch} of that one entry,
   * with its original offset, epoch and time, followed by {@code i64 tombstoneTimeMs}.
   *
   * @param tombstoneTimeMs when the retention of a tombstone started, or 0 if it has not
   */
  record Kept(LogEntry entry, long tombstoneTimeMs) implements SnapshotRecord {
    @Override
    public long fromOffset() {
      return entry.getOffset();
    }

    @Override
    public SnapshotPage.Bounds getBounds() {
      long timestampMs = entry.getTimestampMs();
      return new SnapshotPage.Bounds(
          entry.getOffset(),
          timestampMs,
          Math.max(timestampMs, entry.getProducerTimestampMs().orElse(timestampMs)));
    }

    @Override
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

  /**
   * Offsets whose entries an operator has given up, in the log or in an earlier snapshot.
   *
   * @param toOffset exclusive
   * @param timestampMs no lost entry was appended later
   * @param isLostEnd whether it is the gap after a lost end of the log
   */
  record Loss(long fromOffset, long toOffset, long timestampMs, boolean isLostEnd)
      implements SnapshotRecord {
    private static final int NO_BATCH = 0;
    private static final int ENCODED_BYTES = LENGTH_BYTES + 3 * Long.BYTES + 1;

    @Override
    public SnapshotPage.Bounds getBounds() {
      return new SnapshotPage.Bounds(toOffset - 1, timestampMs, timestampMs);
    }

    @Override
    public ByteBuffer encodeRecord() {
      ByteBuffer output = ByteBuffer.allocate(ENCODED_BYTES).putInt(NO_BATCH);
      output.putLong(fromOffset).putLong(toOffset).putLong(timestampMs);
      return output.put((byte) (isLostEnd ? 1 : 0)).flip();
    }

    /** Returns what a log answers to a read in such a gap. */
    ChainlogException createFailure() {
      return new ChainlogException(
          ErrorCode.OFFSET_LOST,
          isLostEnd
              ? LostEndMessage.formatMessage(fromOffset, toOffset)
              : LostRangeMessage.formatMessage(fromOffset, toOffset));
    }
  }
}
