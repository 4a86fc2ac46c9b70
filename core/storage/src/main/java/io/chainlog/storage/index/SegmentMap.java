package io.chainlog.storage.index;

import io.chainlog.cluster.OffsetRange;
import io.chainlog.cluster.OffsetRanges;
import io.chainlog.protocol.RecordBatch;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Where one log's batches are stored: disjoint segments in ascending order of offset. */
public final class SegmentMap {
  private final List<Segment> segments = new ArrayList<>();
  private final RangeSet heldOffsets = new RangeSet();

  /** The runs that no checkpoint has taken yet. */
  private final Set<BatchRun> newRuns = new LinkedHashSet<>();

  private long byteCount;
  private int estimatedSegmentCount;

  public List<Segment> getSegments() {
    return Collections.unmodifiableList(segments);
  }

  /** Returns the runs that were created since the last call. They must get no further batch. */
  public List<BatchRun> takeNewRuns() {
    List<BatchRun> runs = List.copyOf(newRuns);
    newRuns.clear();
    return runs;
  }

  public long getByteCount() {
    return byteCount;
  }

  /** Counts a part of a segment at that segment's mean entry size. Returns 0 for no entry. */
  public long estimateMeanEntryBytes(List<OffsetRange> ranges, List<OffsetRange> gapRanges) {
    if (ranges.isEmpty()) {
      return 0;
    }
    double bytes = 0;
    long entryCount = 0;
    for (Segment segment : segments) {
      List<OffsetRange> entryRanges =
          OffsetRanges.subtractRanges(
              OffsetRanges.createRanges(segment.fromOffset(), segment.toOffset()), gapRanges);
      long count = OffsetRanges.countEntries(OffsetRanges.intersectRanges(entryRanges, ranges));
      if (count > 0) {
        bytes +=
            (double) count * segment.byteCount() / (double) OffsetRanges.countEntries(entryRanges);
        entryCount += count;
      }
    }
    return entryCount == 0 ? 0 : Math.round(bytes / (double) entryCount);
  }

  public @Nullable Segment findEstimatedSegment() {
    return estimatedSegmentCount == 0
        ? null
        : segments.stream().filter(Segment::isEstimated).findFirst().orElseThrow();
  }

  /**
   * Replaces an estimate, given the bytes of the run before both bounds of {@code measured}. It has
   * no effect if anything but an append has changed that segment since.
   */
  public void recordSize(Segment measured, int fromBytes, int toBytes) {
    int index = findIndex(measured.fromOffset());
    Segment current = findSegment(measured.fromOffset());
    BatchRun run = measured.run();
    if (current == null
        || !current.run().equals(run)
        || current.fromOffset() != measured.fromOffset()) {
      return;
    }
    boolean hasSameEnd = current.toOffset() == measured.toOffset();
    if (hasSameEnd || current.toOffset() == run.endOffset) {
      int bytes = (hasSameEnd ? toBytes : run.addedBytes) - fromBytes;
      replaceSegments(
          index,
          index + 1,
          List.of(
              new Segment(
                  run, current.fromOffset(), current.toOffset(), bytes, /* isEstimated= */ false)));
    }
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

  /**
   * Returns a segment's end before which all batches are older than {@code timestampMs}, or 0. It
   * is the last such end unless a segment shares its run with newer batches.
   */
  public long findOlderEndOffset(long timestampMs) {
    int low = 0;
    int high = segments.size();
    while (low < high) {
      int middle = (low + high) >>> 1;
      if (segments.get(middle).getLastTimestampMs() < timestampMs) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low == 0 ? 0 : segments.get(low - 1).toOffset();
  }

  /** Returns whether {@code offset} is stored in {@code dataFile}. */
  public boolean isStoredIn(DataFile dataFile, long offset) {
    Segment segment = findSegment(offset);
    return segment != null && segment.getDataFile().equals(dataFile);
  }

  /** Adds a segment that overlaps no other. */
  public void addSegment(Segment segment) {
    int index = findIndex(segment.fromOffset());
    replaceSegments(index, index, List.of(segment));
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
    int endIndex = index;
    boolean isEstimated = false;
    BatchRun run;
    if (index > 0 && canExtend(segments.get(index - 1), dataFile, fromOffset)) {
      Segment previous = segments.get(--index);
      run = previous.run();
      fromOffset = previous.fromOffset();
      bytes += previous.byteCount();
      isEstimated = previous.isEstimated();
    } else {
      run = new BatchRun(dataFile, fromOffset);
      newRuns.add(run);
    }
    run.addBatch(batch, position);
    if (endIndex < segments.size() && canAbsorb(segments.get(endIndex), dataFile, toOffset)) {
      Segment next = segments.get(endIndex++);
      if (next.toOffset() == next.run().endOffset) {
        newRuns.remove(next.run());
      }
      run.addRun(next.run());
      toOffset = next.toOffset();
      bytes += next.byteCount();
      isEstimated |= next.isEstimated();
    }
    replaceSegments(
        index, endIndex, List.of(new Segment(run, fromOffset, toOffset, bytes, isEstimated)));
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
    if (fromOffset >= toOffset) {
      return;
    }
    heldOffsets.removeRange(fromOffset, toOffset);
    int index = findIndex(fromOffset);
    int endIndex = index;
    var remainders = new ArrayList<Segment>(2);
    while (endIndex < segments.size() && segments.get(endIndex).fromOffset() < toOffset) {
      Segment old = segments.get(endIndex++);
      long leftCount = Math.max(0, fromOffset - old.fromOffset());
      long rightCount = Math.max(0, old.toOffset() - toOffset);
      long keptBytes = (long) old.byteCount() - knownBytes;
      long keptCount = knownBytes > 0 ? leftCount + rightCount : old.toOffset() - old.fromOffset();
      boolean isEstimated =
          old.isEstimated() || knownBytes == 0 || (leftCount > 0 && rightCount > 0);
      if (leftCount > 0) {
        int bytes = (int) Math.max(1, keptBytes * leftCount / keptCount);
        remainders.add(new Segment(old.run(), old.fromOffset(), fromOffset, bytes, isEstimated));
      }
      if (rightCount > 0) {
        int bytes = (int) Math.max(1, keptBytes * rightCount / keptCount);
        remainders.add(new Segment(old.run(), toOffset, old.toOffset(), bytes, isEstimated));
      }
    }
    replaceSegments(index, endIndex, remainders);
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

  /** Replaces in place, so the list shifts only if the number of segments changes. */
  private void replaceSegments(int fromIndex, int toIndex, List<Segment> replacements) {
    for (int index = fromIndex; index < toIndex; index++) {
      addBytes(segments.get(index), -1);
    }
    int index = fromIndex;
    for (Segment segment : replacements) {
      addBytes(segment, 1);
      if (index < toIndex) {
        segments.set(index++, segment);
      } else {
        segments.add(index++, segment);
      }
    }
    if (index < toIndex) {
      segments.subList(index, toIndex).clear();
    }
  }

  private void addBytes(Segment segment, int sign) {
    int change = sign * segment.byteCount();
    byteCount += change;
    estimatedSegmentCount += segment.isEstimated() ? sign : 0;
    segment.getDataFile().liveBytes += change;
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
