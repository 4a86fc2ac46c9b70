package io.chainlog.storage.index;

import io.chainlog.cluster.ClusterVersion;
import io.chainlog.protocol.EntryFormat;
import io.chainlog.protocol.RecordBatch;
import io.chainlog.storage.format.RowFileReader;
import io.chainlog.storage.format.RowFileWriter;
import io.chainlog.storage.format.RowTable;
import io.chainlog.storage.io.StorageDirectory;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Arrays;

/**
 * The index rows of consecutive batches of one log in one data file. A row is a batch's end offset,
 * its timestamp, and the run's bytes up to its end (high half) with its position (low half).
 *
 * <p>Rows are only appended, so another thread may read those that existed when it got the table.
 */
public final class BatchRun {
  public static final int COLUMN_COUNT = 3;
  static final int END_OFFSET_COLUMN = 0;
  static final int TIMESTAMP_COLUMN = 1;
  public static final int LOCATION_COLUMN = 2;
  private static final long[] NO_ROWS = new long[0];

  final DataFile dataFile;
  final long firstOffset;
  long endOffset;
  long lastTimestampMs;

  /** The highest producer timestamp that is later than its batch's timestamp, or 0. */
  long maxLeadingTimestampMs;

  /** The most by which a producer timestamp is later than its batch's timestamp. */
  long maxLeadMs;

  int rowCount;

  /** The bytes of all batches, or 0 in a run that was read from a checkpoint. */
  int addedBytes;

  /** The run's first row in the index file, or -1 until a checkpoint assigns it. */
  private int firstRow = -1;

  /** Empty once the index file is durable. */
  private long[] values = NO_ROWS;

  BatchRun(DataFile dataFile, long firstOffset) {
    this.dataFile = dataFile;
    this.firstOffset = firstOffset;
    this.endOffset = firstOffset;
  }

  public DataFile getDataFile() {
    return dataFile;
  }

  /** Assigns the next rows of the index file to this run. */
  public void reserveRows() {
    firstRow = dataFile.rowCount;
    dataFile.rowCount += rowCount;
  }

  public void writeRows(RowFileWriter writer) throws IOException {
    for (int index = 0; index < rowCount * COLUMN_COUNT; index++) {
      writer.addValue(values[index]);
    }
  }

  /** Frees the rows in memory, once the index file holds them. */
  public void releaseRows() {
    values = NO_ROWS;
  }

  void addBatch(RecordBatch batch, int position) {
    addRow(batch.getEndOffset(), batch.getTimestampMs(), batch.getByteCount(), position);
    byte[] bytes = batch.getBytes();
    for (int index = RecordBatch.HEADER_BYTES;
        index < bytes.length && !batch.isGap();
        index += EntryFormat.getEntryLength(bytes, index)) {
      long producerTimestampMs = EntryFormat.getProducerTimestampMs(bytes, index);
      if (producerTimestampMs > batch.getTimestampMs()) {
        recordLead(producerTimestampMs, producerTimestampMs - batch.getTimestampMs());
      }
    }
  }

  /** Returns whether an entry's producer timestamp is later than its append time. */
  public boolean hasLeadingTimestamp() {
    return maxLeadMs > 0;
  }

  private void recordLead(long producerTimestampMs, long leadMs) {
    maxLeadingTimestampMs = Math.max(maxLeadingTimestampMs, producerTimestampMs);
    maxLeadMs = Math.max(maxLeadMs, leadMs);
  }

  /** Appends the rows of a run that starts at this run's end offset. Both are in memory. */
  void addRun(BatchRun next) {
    recordLead(next.maxLeadingTimestampMs, next.maxLeadMs);
    int precedingBytes = 0;
    for (int index = 0; index < next.rowCount * COLUMN_COUNT; index += COLUMN_COUNT) {
      long location = next.values[index + LOCATION_COLUMN];
      addRow(
          next.values[index + END_OFFSET_COLUMN],
          next.values[index + TIMESTAMP_COLUMN],
          getEndBytes(location) - precedingBytes,
          (int) location);
      precedingBytes = getEndBytes(location);
    }
  }

  RowTable openRows(StorageDirectory directory) {
    long[] snapshot = values;
    if (snapshot.length > 0) {
      return (row, column) -> snapshot[(int) row * COLUMN_COUNT + column];
    }
    var reader = new RowFileReader(directory, dataFile.indexFile, COLUMN_COUNT);
    int rowShift = firstRow;
    return (row, column) -> reader.getValue(rowShift + row, column);
  }

  void encodeRun(ByteBuffer buffer, int formatVersion) {
    buffer.putLong(firstOffset).putLong(endOffset).putLong(lastTimestampMs);
    buffer.putInt(firstRow).putInt(rowCount);
    if (formatVersion >= ClusterVersion.RELEASE_1_2) {
      buffer.putLong(maxLeadingTimestampMs).putLong(maxLeadMs);
    }
  }

  static BatchRun decodeRun(ByteBuffer buffer, DataFile dataFile, int formatVersion) {
    var run = new BatchRun(dataFile, buffer.getLong());
    run.endOffset = buffer.getLong();
    run.lastTimestampMs = buffer.getLong();
    run.firstRow = buffer.getInt();
    run.rowCount = buffer.getInt();
    if (formatVersion >= ClusterVersion.RELEASE_1_2) {
      run.recordLead(buffer.getLong(), buffer.getLong());
    }
    return run;
  }

  static int getEndBytes(long location) {
    return (int) (location >>> Integer.SIZE);
  }

  private void addRow(long rowEndOffset, long timestampMs, int byteCount, int position) {
    int index = rowCount * COLUMN_COUNT;
    if (index == values.length) {
      values = Arrays.copyOf(values, (rowCount + rowCount / 2 + 4) * COLUMN_COUNT);
    }
    long endBytes = (long) byteCount + (rowCount == 0 ? 0 : getEndBytes(values[index - 1]));
    addedBytes = (int) endBytes;
    endOffset = rowEndOffset;
    lastTimestampMs = Math.max(lastTimestampMs, timestampMs);
    values[index + END_OFFSET_COLUMN] = rowEndOffset;
    values[index + TIMESTAMP_COLUMN] = lastTimestampMs;
    values[index + LOCATION_COLUMN] = endBytes << Integer.SIZE | position;
    rowCount++;
  }
}
