package io.chainlog.storage.index;

import io.chainlog.cluster.OffsetRange;
import io.chainlog.protocol.RecordBatch;
import io.chainlog.storage.format.RecordScanner;
import io.chainlog.storage.format.StoreFile;
import io.chainlog.storage.io.FileSource;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** Consecutive batches of a log that lie close together in a data file, so one call reads them. */
public final class BatchSpan {
  /** Bounds the bytes of other logs that a read takes from the disk's bandwidth. */
  private static final int MAX_GAP_BYTES = 16 << 10;

  private static final int MAX_SPAN_BYTES = 272 << 10;

  record Location(long firstOffset, long endOffset, int position, int length) {
    int getEndPosition() {
      return position + length;
    }
  }

  private final StoreFile file;
  private final List<Location> locations = new ArrayList<>();
  private final List<RecordBatch> batches = new ArrayList<>();
  private final List<OffsetRange> damagedRanges = new ArrayList<>();

  BatchSpan(StoreFile file, Location first) {
    this.file = file;
    locations.add(first);
  }

  /** Adds the next batch of the log, and returns false if it is too far away. */
  boolean tryAddLocation(Location next) {
    int gapBytes = next.position - locations.getLast().getEndPosition();
    return gapBytes >= 0
        && gapBytes <= MAX_GAP_BYTES
        && next.getEndPosition() - locations.getFirst().position <= MAX_SPAN_BYTES
        && locations.add(next);
  }

  /** Reads and verifies the batches of {@code spans}. After an exception it may run again. */
  public static void loadSpans(FileSource source, List<BatchSpan> spans) throws IOException {
    for (BatchSpan span : spans) {
      if (!span.isLoaded()) {
        span.loadBatches(source);
      }
    }
  }

  public boolean isLoaded() {
    return !batches.isEmpty() || !damagedRanges.isEmpty();
  }

  /** Returns the intact batches, in ascending order of offset. */
  public List<RecordBatch> getBatches() {
    return batches;
  }

  public List<OffsetRange> getDamagedRanges() {
    return damagedRanges;
  }

  private void loadBatches(FileSource source) throws IOException {
    int start = locations.getFirst().position;
    var buffer = new byte[locations.getLast().getEndPosition() - start];
    file.readBytes(source, start, buffer);
    for (Location location : locations) {
      int index = location.position - start;
      RecordBatch batch =
          RecordScanner.tryParseBatch(
              locations.size() == 1
                  ? buffer
                  : Arrays.copyOfRange(buffer, index, index + location.length));
      if (batch != null
          && batch.getFirstOffset() == location.firstOffset
          && batch.getEndOffset() == location.endOffset) {
        batches.add(batch);
      } else {
        damagedRanges.add(new OffsetRange(location.firstOffset, location.endOffset));
      }
    }
  }
}
