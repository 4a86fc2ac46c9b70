package io.chainlog.storage.index;

import io.chainlog.cluster.OffsetRange;
import io.chainlog.protocol.RecordBatch;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Where one log's batches are stored: disjoint segments in ascending order of offset. */
public final class SegmentMap {
  private final List<Segment> segments = new ArrayList<>();
  private final RangeSet heldOffsets = new RangeSet();
  private long byteCount;

  public List<Segment> getSegments() {
    return Collections.unmodifiableList(segments);
  }

  public long getByteCount() {
    return byteCount;
  }

  public boolean overlapsRange(long fromOffset, long toOffset) {
    return heldOffsets.overlapsRange(fromOffset, toOffset);
  }

  /** Returns the ranges between the bounds that no segment holds. */
  public List<OffsetRange> listGaps(long fromOffset, long toOffset) {
    return heldOffsets.listGaps(fromOffset, toOffset);
  }

  /** Returns the first segment that ends after {@code offset}. */
  public @Nullable Segment findNextSegment(long offset) {
    int index = findIndex(offset);
    return index < segments.size() ? segments.get(index) : null;
  }

  /** Returns the segment that holds {@code offset}. */
  public @Nullable Segment findSegment(long offset) {
    Segment segment = findNextSegment(offset);
    return segment != null && segment.fromOffset() <= offset ? segment : null;
  }

  /** Returns whether {@code offset} is stored in {@code dataFile}. */
  public boolean isStoredIn(DataFile dataFile, long offset) {
    Segment segment = findSegment(offset);
    return segment != null && segment.getDataFile().equals(dataFile);
  }

  /** Adds a segment that overlaps no other. */
  public void addSegment(Segment segment) {
    insertSegment(findIndex(segment.fromOffset()), segment);
    heldOffsets.addRange(segment.fromOffset(), segment.toOffset());
  }

  /**
   * Adds a batch that overlaps no segment, in a file that has no index yet. It joins its neighbours
   * in that file, so a copy that arrives out of order still ends as one segment.
   */
  public void addBatch(RecordBatch batch, DataFile dataFile, int position) {
    long fromOffset = batch.getFirstOffset();
    long toOffset = batch.getEndOffset();
    int bytes = batch.getByteCount();
    dataFile.batchBytes += bytes;
    heldOffsets.addRange(fromOffset, toOffset);
    int index = findIndex(fromOffset);
    BatchRun run;
    if (index > 0 && canExtend(segments.get(index - 1), dataFile, fromOffset)) {
      Segment previous = removeSegment(--index);
      run = previous.run();
      fromOffset = previous.fromOffset();
      bytes += previous.byteCount();
    } else {
      run = new BatchRun(dataFile, fromOffset);
    }
    run.addBatch(batch, position);
    if (index < segments.size() && canAbsorb(segments.get(index), dataFile, toOffset)) {
      Segment next = removeSegment(index);
      run.addRun(next.run());
      toOffset = next.toOffset();
      bytes += next.byteCount();
    }
    insertSegment(index, new Segment(run, fromOffset, toOffset, bytes));
  }

  public void removeBatch(RecordBatch batch) {
    removeOffsets(batch.getFirstOffset(), batch.getEndOffset(), batch.getByteCount());
  }

  /** Removes the offsets between two batch boundaries, and estimates the bytes that remain. */
  public void removeRange(long fromOffset, long toOffset) {
    removeOffsets(fromOffset, toOffset, 0);
  }

  /** Removes all segments in {@code dataFile}, and returns them. */
  public List<Segment> removeFile(DataFile dataFile) {
    List<Segment> removed =
        segments.stream().filter(segment -> segment.getDataFile().equals(dataFile)).toList();
    removed.forEach(segment -> removeRange(segment.fromOffset(), segment.toOffset()));
    return removed;
  }

  private void removeOffsets(long fromOffset, long toOffset, int knownBytes) {
    heldOffsets.removeRange(fromOffset, toOffset);
    int index = findIndex(fromOffset);
    while (index < segments.size() && segments.get(index).fromOffset() < toOffset) {
      Segment old = removeSegment(index);
      long leftCount = Math.max(0, fromOffset - old.fromOffset());
      long rightCount = Math.max(0, old.toOffset() - toOffset);
      long keptBytes = (long) old.byteCount() - knownBytes;
      long keptCount = knownBytes > 0 ? leftCount + rightCount : old.toOffset() - old.fromOffset();
      if (leftCount > 0) {
        int bytes = (int) Math.max(1, keptBytes * leftCount / keptCount);
        insertSegment(index++, new Segment(old.run(), old.fromOffset(), fromOffset, bytes));
      }
      if (rightCount > 0) {
        int bytes = (int) Math.max(1, keptBytes * rightCount / keptCount);
        insertSegment(index++, new Segment(old.run(), toOffset, old.toOffset(), bytes));
      }
    }
  }

  private static boolean canExtend(Segment segment, DataFile dataFile, long offset) {
    return segment.getDataFile().equals(dataFile)
        && segment.toOffset() == offset
        && segment.run().endOffset == offset;
  }

  private static boolean canAbsorb(Segment segment, DataFile dataFile, long offset) {
    return segment.getDataFile().equals(dataFile)
        && segment.fromOffset() == offset
        && segment.run().firstOffset == offset;
  }

  private void insertSegment(int index, Segment segment) {
    segments.add(index, segment);
    byteCount += segment.byteCount();
    segment.getDataFile().liveBytes += segment.byteCount();
  }

  private Segment removeSegment(int index) {
    Segment segment = segments.remove(index);
    byteCount -= segment.byteCount();
    segment.getDataFile().liveBytes -= segment.byteCount();
    return segment;
  }

  /** Returns the index of the first segment that ends after {@code offset}. */
  private int findIndex(long offset) {
    int high = segments.size();
    int low = high > 0 && segments.get(high - 1).toOffset() <= offset ? high : 0;
    while (low < high) {
      int middle = (low + high) >>> 1;
      if (segments.get(middle).toOffset() <= offset) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low;
  }
}
