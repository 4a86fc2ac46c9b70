package io.chainlog.storage.format;

import io.chainlog.protocol.RecordBatch;
import io.chainlog.storage.io.FileRange;
import io.chainlog.storage.io.FileSource;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Reads batches of one log at known positions of a data file. Each is read with its frame, because
 * only the frame shows that the batch belongs to this log and this position.
 */
public final class BatchRecordReader {
  private record Location(int payloadPosition, int byteCount) {}

  private final StoreFile file;
  private final int logId;

  private final List<Location> locations = new ArrayList<>();

  public BatchRecordReader(StoreFile file, int logId) {
    this.file = file;
    this.logId = logId;
  }

  /** Allocates no buffer, because the caller may still have to wait for the memory. */
  public void addBatch(int payloadPosition, int byteCount) {
    locations.add(new Location(payloadPosition, byteCount));
  }

  /** Returns the added batches in order, with null for each damaged or unreadable one. */
  public List<@Nullable RecordBatch> readBatches(FileSource directory) throws IOException {
    // The frame and then the payload of each record.
    var ranges = new ArrayList<FileRange>();
    for (Location location : locations) {
      ranges.add(new FileRange(location.payloadPosition - Frame.BYTES, Frame.BYTES));
      ranges.add(new FileRange(location.payloadPosition, location.byteCount));
    }
    file.readRanges(directory, ranges);
    var batches = new ArrayList<@Nullable RecordBatch>();
    for (int index = 0; index < ranges.size(); index += 2) {
      batches.add(parseRecord(directory, ranges.get(index), ranges.get(index + 1)));
    }
    return batches;
  }

  private @Nullable RecordBatch parseRecord(
      FileSource directory, FileRange header, FileRange payload) throws IOException {
    Frame frame =
        parseRange(
            directory, header, bytes -> Frame.decodeFrame(file, (int) header.position, bytes, 0));
    return frame != null && frame.logId() == logId
        ? parseRange(directory, payload, frame::parseBatch)
        : null;
  }

  private <T> @Nullable T parseRange(
      FileSource directory, FileRange range, Function<byte[], @Nullable T> parser)
      throws IOException {
    T result = parser.apply(range.bytes);
    return result != null
        ? result
        : file.repeatRead(directory, range.position, range.bytes.length, parser);
  }
}
