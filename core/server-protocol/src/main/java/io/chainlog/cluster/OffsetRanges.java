package io.chainlog.cluster;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Set operations on lists of sorted, disjoint, non-empty ranges. */
public final class OffsetRanges {
  private OffsetRanges() {}

  /** Returns one range, or none if {@code toOffset} does not exceed {@code fromOffset}. */
  public static List<OffsetRange> createRanges(long fromOffset, long toOffset) {
    return fromOffset < toOffset ? List.of(new OffsetRange(fromOffset, toOffset)) : List.of();
  }

  public static List<OffsetRange> subtractRanges(
      List<OffsetRange> ranges, List<OffsetRange> removedRanges) {
    checkOrder(ranges);
    checkOrder(removedRanges);
    var result = new ArrayList<OffsetRange>();
    int index = 0;
    for (OffsetRange range : ranges) {
      long fromOffset = range.fromOffset();
      for (; index < removedRanges.size(); index++) {
        OffsetRange removed = removedRanges.get(index);
        result.addAll(createRanges(fromOffset, Math.min(removed.fromOffset(), range.toOffset())));
        fromOffset = Math.max(fromOffset, removed.toOffset());
        if (fromOffset >= range.toOffset()) {
          break;
        }
      }
      result.addAll(createRanges(fromOffset, range.toOffset()));
    }
    return result;
  }

  public static List<OffsetRange> intersectRanges(
      List<OffsetRange> first, List<OffsetRange> second) {
    return subtractRanges(first, subtractRanges(first, second));
  }

  /** Returns the union, in which no two ranges are adjacent. */
  public static List<OffsetRange> mergeRanges(List<OffsetRange> first, List<OffsetRange> second) {
    List<OffsetRange> allOffsets = createRanges(0, Long.MAX_VALUE);
    return subtractRanges(allOffsets, subtractRanges(subtractRanges(allOffsets, first), second));
  }

  public static @Nullable OffsetRange findRange(List<OffsetRange> ranges, long offset) {
    checkOrder(ranges);
    for (OffsetRange range : ranges) {
      if (range.toOffset() > offset) {
        return range.fromOffset() <= offset ? range : null;
      }
    }
    return null;
  }

  public static long countEntries(List<OffsetRange> ranges) {
    checkOrder(ranges);
    return ranges.stream().mapToLong(OffsetRange::countEntries).sum();
  }

  /** Formats the ranges for an operator, with inclusive bounds. */
  public static String formatRanges(List<OffsetRange> ranges) {
    return ranges.stream()
        .map(range -> range.fromOffset() + " to " + (range.toOffset() - 1))
        .collect(Collectors.joining(", "));
  }

  private static void checkOrder(List<OffsetRange> ranges) {
    long previousEndOffset = Long.MIN_VALUE;
    for (OffsetRange range : ranges) {
      if (range.fromOffset() < previousEndOffset || range.toOffset() <= range.fromOffset()) {
        throw new IllegalArgumentException(
            "ranges=" + ranges + " must be sorted, disjoint and non-empty");
      }
      previousEndOffset = range.toOffset();
    }
  }
}
