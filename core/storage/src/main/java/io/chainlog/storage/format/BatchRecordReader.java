package io.chainlog.storage.format;

import io.chainlog.protocol.RecordBatch;
import io.chainlog.storage.io.FileRange;
import io.chainlog.storage.io.FileSource;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Reads batches of one log at known positions of a data file. Each is read with its frame, because
 * only the frame shows that the batch belongs to this log and this position.
 */
public final class BatchRecordReader {
  private final StoreFile file;
  private final int logId;

  /** The frame and then the payload of each record. */
  private final List<FileRange> ranges = new ArrayList<>();

  public BatchRecordReader(StoreFile file, int logId) {
    this.file = file;
    this.logId = logId;
  }

  public void addBatch(int payloadPosition, int byteCount) {
    ranges.add(new FileRange(payloadPosition - Frame.BYTES, Frame.BYTES));
    ranges.add(new FileRange(payloadPosition, byteCount));
  }

  /** Returns the added batches in order, with null for each damaged or unreadable one. */
  public List<@Nullable RecordBatch> readBatches(FileSource directory) throws IOException {
    file.readRanges(directory, ranges);
    var batches = new ArrayList<@Nullable RecordBatch>();
    for (int index = 0; index < ranges.size(); index += 2) {
      FileRange header = ranges.get(index);
      Frame frame = Frame.decodeFrame(file, (int) header.position, header.bytes, 0);
      batches.add(
          frame != null && frame.logId() == logId
              ? frame.parseBatch(ranges.get(index + 1).bytes)
              : null);
    }
    return batches;
  }
}
