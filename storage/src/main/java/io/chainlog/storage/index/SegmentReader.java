package io.chainlog.storage.index;

import io.chainlog.cluster.OffsetRange;
import io.chainlog.protocol.RecordBatch;
import io.chainlog.storage.format.RecordScanner;
import io.chainlog.storage.format.RowTable;
import io.chainlog.storage.format.StoreFile;
import io.chainlog.storage.io.StorageDirectory;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * Searches and reads one segment. It is created on the core thread and used by one blocking task.
 * Every method throws {@link io.chainlog.protocol.MalformedDataException} if the index is damaged.
 */
public final class SegmentReader {
  /** Reading through a gap of this size takes about as long as a separate read. */
  private static final int MAX_GAP_BYTES = 96 << 10;

  private static final int MAX_SPAN_BYTES = 496 << 10;

  /**
   * The outcome of a read.
   *
   * @param batches the consecutive batches before the first damaged one
   */
  public record ReadResult(List<RecordBatch> batches, List<OffsetRange> damagedRanges) {}

  private record Location(long firstOffset, long endOffset, int position, int length) {
    int getEndPosition() {
      return position + length;
    }
  }

  private final StorageDirectory directory;
  private final Segment segment;
  private final StoreFile file;
  private final RowTable rows;
  private final int rowCount;
  private final long runEndOffset;

  public SegmentReader(StorageDirectory directory, Segment segment) {
    this.directory = directory;
    this.segment = segment;
    this.file = segment.getDataFile().file;
    this.rows = segment.run().openRows(directory);
    this.rowCount = segment.run().rowCount;
    this.runEndOffset = segment.run().endOffset;
  }

  /**
   * Reads from the batch at {@code fromOffset} to {@code toOffset}, {@code maxBytes} or the end.
   */
  public ReadResult readBatches(long fromOffset, long toOffset, long maxBytes) throws IOException {
    var result = new ReadResult(new ArrayList<>(), new ArrayList<>());
    var span = new ArrayList<Location>();
    long endOffset = Math.min(toOffset, segment.toOffset());
    long row = findRow(fromOffset);
    Location location;
    do {
      location = getLocation(row++);
      if (!span.isEmpty() && !canJoinSpan(span, location)) {
        readSpan(span, result);
        span.clear();
      }
      span.add(location);
      maxBytes -= location.length;
    } while (location.endOffset < endOffset && maxBytes > 0);
    readSpan(span, result);
    return result;
  }

  /** Returns the first offset of the first batch at or after the time, or the segment's end. */
  public long findTimestamp(long timestampMs) throws IOException {
    long row = rows.findFirstRow(BatchRun.TIMESTAMP_COLUMN, timestampMs, rowCount, 0, 0);
    return clampToSegment(getFirstOffset(row));
  }

  /** Returns the highest boundary with {@code byteCount} bytes after it, or the segment's start. */
  public long findSizeBoundary(long byteCount) throws IOException {
    long maxPrecedingBytes = getPrecedingBytes(findRow(segment.toOffset() - 1) + 1) - byteCount;
    long location = (maxPrecedingBytes + 1) << Integer.SIZE;
    long row = rows.findFirstRow(BatchRun.LOCATION_COLUMN, location, rowCount, 0, 0);
    return clampToSegment(getFirstOffset(row));
  }

  private long clampToSegment(long offset) {
    return Math.clamp(offset, segment.fromOffset(), segment.toOffset());
  }

  private static boolean canJoinSpan(List<Location> span, Location next) {
    int gapBytes = next.position - span.getLast().getEndPosition();
    return gapBytes >= 0
        && gapBytes <= MAX_GAP_BYTES
        && next.getEndPosition() - span.getFirst().position <= MAX_SPAN_BYTES;
  }

  private void readSpan(List<Location> span, ReadResult result) throws IOException {
    int start = span.getFirst().position;
    var buffer = new byte[span.getLast().getEndPosition() - start];
    file.readBytes(directory, start, buffer);
    for (Location location : span) {
      int index = location.position - start;
      RecordBatch batch =
          RecordScanner.tryParseBatch(
              span.size() == 1
                  ? buffer
                  : Arrays.copyOfRange(buffer, index, index + location.length));
      if (batch == null
          || batch.getFirstOffset() != location.firstOffset
          || batch.getEndOffset() != location.endOffset) {
        result.damagedRanges.add(new OffsetRange(location.firstOffset, location.endOffset));
      } else if (result.damagedRanges.isEmpty()) {
        result.batches.add(batch);
      }
    }
  }

  private long findRow(long offset) throws IOException {
    return rows.findFirstRow(
        BatchRun.END_OFFSET_COLUMN,
        offset + 1,
        rowCount,
        (double) segment.run().firstOffset,
        (double) runEndOffset);
  }

  private Location getLocation(long row) throws IOException {
    long location = rows.getValue(row, BatchRun.LOCATION_COLUMN);
    int length = BatchRun.getEndBytes(location) - getPrecedingBytes(row);
    return new Location(getFirstOffset(row), getFirstOffset(row + 1), (int) location, length);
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
