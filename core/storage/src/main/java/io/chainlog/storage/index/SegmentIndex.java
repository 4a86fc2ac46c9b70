package io.chainlog.storage.index;

import io.chainlog.cluster.OffsetRange;
import io.chainlog.protocol.RecordBatch;
import io.chainlog.storage.format.BatchRecordReader;
import io.chainlog.storage.format.RowTable;
import io.chainlog.storage.io.StorageDirectory;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Searches the rows of one segment. It is created on the core thread and used by one blocking task.
 * Every method throws {@link io.chainlog.protocol.MalformedDataException} if the index is damaged.
 */
public final class SegmentIndex {
  private final StorageDirectory directory;
  private final Segment segment;
  private final RowTable rows;
  private final int rowCount;
  private final long runEndOffset;

  public SegmentIndex(StorageDirectory directory, Segment segment) {
    this.directory = directory;
    this.segment = segment;
    this.rows = segment.run().openRows(directory);
    this.rowCount = segment.run().rowCount;
    this.runEndOffset = segment.run().endOffset;
  }

  /**
   * Reads batches from the one at {@code fromOffset} up to either limit or the segment's end. It
   * passes their size to {@code memoryReserver} first, because one batch can far exceed {@code
   * maxBytes}.
   */
  public StoredBatches readBatches(
      int logId, long fromOffset, long toOffset, long maxBytes, LongConsumer memoryReserver)
      throws IOException {
    var offsetRanges = new ArrayList<OffsetRange>();
    var records = new BatchRecordReader(segment.getDataFile().file, logId);
    long endOffset = Math.min(toOffset, segment.toOffset());
    long row = findRow(fromOffset);
    long totalBytes = 0;
    do {
      offsetRanges.add(new OffsetRange(getFirstOffset(row), getFirstOffset(row + 1)));
      long location = rows.getValue(row, BatchRun.LOCATION_COLUMN);
      int byteCount = BatchRun.getEndBytes(location) - getPrecedingBytes(row++);
      records.addBatch((int) location, byteCount);
      totalBytes += byteCount;
    } while (offsetRanges.getLast().toOffset() < endOffset && totalBytes < maxBytes);
    memoryReserver.accept(totalBytes);
    List<@Nullable RecordBatch> batches = records.readBatches(directory);

    var result = new StoredBatches(new ArrayList<>(), new ArrayList<>());
    for (int index = 0; index < batches.size(); index++) {
      OffsetRange expected = offsetRanges.get(index);
      RecordBatch batch = batches.get(index);
      if (batch != null
          && batch.getFirstOffset() == expected.fromOffset()
          && batch.getEndOffset() == expected.toOffset()) {
        result.intactBatches().add(batch);
      } else {
        result.damagedRanges().add(expected);
      }
    }
    return result;
  }

  /** Returns the lowest start of a batch in the range, or {@code fromOffset} if it has none. */
  public long findBatchBoundary(long fromOffset, long toOffset) throws IOException {
    long row = findRow(fromOffset);
    long boundary = getFirstOffset(getFirstOffset(row) == fromOffset ? row : row + 1);
    return boundary < Math.min(toOffset, segment.toOffset()) ? boundary : fromOffset;
  }

  /** Returns the first offset of the first batch at or after the time, or the segment's end. */
  public long findTimestamp(long timestampMs) throws IOException {
    long row = rows.findFirstRow(BatchRun.TIMESTAMP_COLUMN, timestampMs, rowCount, 0, 0);
    return clampToSegment(getFirstOffset(row));
  }

  /** Returns the highest boundary with {@code byteCount} bytes after it, or the segment's start. */
  public long findSizeBoundary(long byteCount) throws IOException {
    long maxPrecedingBytes = countBytesThrough(segment.toOffset() - 1) - byteCount;
    long location = (maxPrecedingBytes + 1) << Integer.SIZE;
    long row = rows.findFirstRow(BatchRun.LOCATION_COLUMN, location, rowCount, 0, 0);
    return clampToSegment(getFirstOffset(row));
  }

  /** Returns the bytes of the run before the batch that contains {@code offset}. */
  public int countBytesBefore(long offset) throws IOException {
    return offset == segment.run().firstOffset ? 0 : getPrecedingBytes(findRow(offset));
  }

  /** Returns the bytes of the run up to the end of the batch that contains {@code offset}. */
  public int countBytesThrough(long offset) throws IOException {
    return getPrecedingBytes(findRow(offset) + 1);
  }

  private long clampToSegment(long offset) {
    return Math.clamp(offset, segment.fromOffset(), segment.toOffset());
  }

  private long findRow(long offset) throws IOException {
    return rows.findFirstRow(
        BatchRun.END_OFFSET_COLUMN,
        offset + 1,
        rowCount,
        (double) segment.run().firstOffset,
        (double) runEndOffset);
  }

  private long getFirstOffset(long row) throws IOException {
    return row == 0
        ? segment.run().firstOffset
        : rows.getValue(row - 1, BatchRun.END_OFFSET_COLUMN);
  }

  private int getPrecedingBytes(long row) throws IOException {
    return row == 0 ? 0 : BatchRun.getEndBytes(rows.getValue(row - 1, BatchRun.LOCATION_COLUMN));
  }
}
