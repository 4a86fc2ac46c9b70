package io.chainlog.storage.dedup;

import io.chainlog.cluster.OffsetRange;
import io.chainlog.cluster.OffsetRanges;
import io.chainlog.storage.index.RangeSet;
import java.util.List;

/** The committed offsets of one log whose entries one section of the index does not reflect. */
public final class IndexCoverage {
  private final RangeSet uncoveredOffsets = new RangeSet();

  /** What the runs alone do not cover, including all offsets that committed after them. */
  private RangeSet unwrittenOffsets = new RangeSet();

  /** The value of {@code unwrittenOffsets} once the running checkpoint has completed. */
  private RangeSet nextUnwrittenOffsets = new RangeSet();

  IndexCoverage() {
    unwrittenOffsets.addRange(0, Long.MAX_VALUE);
    nextUnwrittenOffsets.addRange(0, Long.MAX_VALUE);
  }

  public boolean isComplete() {
    return uncoveredOffsets.isEmpty();
  }

  public boolean coversRange(long fromOffset, long toOffset) {
    return !uncoveredOffsets.overlapsRange(fromOffset, toOffset);
  }

  public List<OffsetRange> listUncoveredRanges() {
    return uncoveredOffsets.listRanges();
  }

  /** Returns the parts of {@code ranges} that the runs cover without the ids in memory. */
  public List<OffsetRange> selectWrittenRanges(List<OffsetRange> ranges) {
    return OffsetRanges.subtractRanges(ranges, unwrittenOffsets.listRanges());
  }

  /** Records ids that were added to memory. */
  void coverRange(long fromOffset, long toOffset) {
    uncoveredOffsets.removeRange(fromOffset, toOffset);
  }

  /** Records ids that were added to the runs. */
  public void coverWrittenRange(OffsetRange range) {
    for (RangeSet offsets : List.of(uncoveredOffsets, unwrittenOffsets, nextUnwrittenOffsets)) {
      offsets.removeRange(range.fromOffset(), range.toOffset());
    }
  }

  public void uncoverRange(OffsetRange range) {
    for (RangeSet offsets : List.of(uncoveredOffsets, unwrittenOffsets, nextUnwrittenOffsets)) {
      offsets.addRange(range.fromOffset(), range.toOffset());
    }
  }

  void startCheckpoint(long commitOffset) {
    nextUnwrittenOffsets = RangeSet.copyRanges(listUncoveredRanges());
    nextUnwrittenOffsets.addRange(commitOffset, Long.MAX_VALUE);
  }

  void completeCheckpoint() {
    unwrittenOffsets = RangeSet.copyRanges(nextUnwrittenOffsets.listRanges());
  }
}
