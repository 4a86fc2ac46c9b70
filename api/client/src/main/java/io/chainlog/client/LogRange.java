package io.chainlog.client;

import io.chainlog.protocol.LogGap;
import java.util.List;
import java.util.stream.Stream;

/**
 * A log holds the offsets from {@code startOffset} to {@code latestOffset} (exclusive), except its
 * {@code gaps}, which are in ascending order. Only an accepted data loss or a compaction leaves
 * one. {@code trimmedGaps} are the accepted losses in its trimmed or compacted part.
 */
public record LogRange(
    long startOffset, long latestOffset, List<LogGap> gaps, List<LogGap> trimmedGaps) {
  public LogRange(long startOffset, long latestOffset, List<LogGap> gaps) {
    this(startOffset, latestOffset, gaps, List.of());
  }

  public LogRange(long startOffset, long latestOffset) {
    this(startOffset, latestOffset, List.of());
  }

  /** Counts the offsets between the bounds, without those that were skipped after a lost end. */
  public long countEntries(long fromOffset, long toOffset) {
    return toOffset
        - fromOffset
        - Stream.concat(trimmedGaps.stream(), gaps.stream())
            .filter(gap -> gap.kind() == LogGap.Kind.END)
            .mapToLong(
                gap ->
                    Math.max(
                        0,
                        Math.min(toOffset, gap.toOffset())
                            - Math.max(fromOffset, gap.fromOffset())))
            .sum();
  }

  /** Returns {@code offset}, or the end of the gap of a lost end that contains it. */
  public long skipLostEnd(long offset) {
    for (LogGap gap : gaps) {
      if (gap.kind() == LogGap.Kind.END && gap.fromOffset() <= offset && offset < gap.toOffset()) {
        return gap.toOffset();
      }
    }
    return offset;
  }

  /**
   * Returns the end of the part that may lack entries after a compaction, else the start offset.
   */
  public long getCompactedOffset() {
    return !gaps.isEmpty() && gaps.get(0).kind() == LogGap.Kind.COMPACTED
        ? gaps.get(0).toOffset()
        : startOffset;
  }

  /** Returns the end of the last gap whose request ids were lost too, or 0. */
  public long findEndOfLostIds() {
    return gaps.stream()
        .filter(gap -> gap.kind() == LogGap.Kind.END || gap.kind() == LogGap.Kind.ENTRIES_AND_IDS)
        .mapToLong(LogGap::toOffset)
        .reduce(0, Math::max);
  }

  /** Returns the offset of the last {@code entryCount} entries, or the start offset. */
  public long findOffsetBeforeEnd(long entryCount) {
    long offset = latestOffset - Math.min(entryCount, latestOffset);
    for (int index = gaps.size() - 1; index >= 0; index--) {
      LogGap gap = gaps.get(index);
      if (gap.kind() == LogGap.Kind.END && offset < gap.toOffset()) {
        offset -= gap.toOffset() - gap.fromOffset();
      }
    }
    return Math.max(startOffset, offset);
  }
}
