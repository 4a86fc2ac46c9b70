package io.chainlog.storage.index;

import io.chainlog.cluster.OffsetRange;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** A set of offsets, kept as disjoint ranges that do not touch. Upper bounds are exclusive. */
public final class RangeSet {
  private final TreeMap<Long, Long> endsByStart = new TreeMap<>();

  public static RangeSet copyRanges(List<OffsetRange> ranges) {
    var offsets = new RangeSet();
    ranges.forEach(range -> offsets.addRange(range.fromOffset(), range.toOffset()));
    return offsets;
  }

  public boolean isEmpty() {
    return endsByStart.isEmpty();
  }

  public boolean overlapsRange(long fromOffset, long toOffset) {
    Map.Entry<Long, Long> last = endsByStart.lowerEntry(toOffset);
    return last != null && last.getValue() > fromOffset;
  }

  public void addRange(long fromOffset, long toOffset) {
    if (fromOffset >= toOffset) {
      return;
    }
    Map.Entry<Long, Long> last = endsByStart.floorEntry(toOffset);
    while (last != null && last.getValue() >= fromOffset) {
      toOffset = Math.max(toOffset, last.getValue());
      if (last.getKey() <= fromOffset) {
        fromOffset = last.getKey();
        break;
      }
      endsByStart.remove(last.getKey());
      last = endsByStart.floorEntry(toOffset);
    }
    endsByStart.put(fromOffset, toOffset);
  }

  public void removeRange(long fromOffset, long toOffset) {
    Map.Entry<Long, Long> last = fromOffset < toOffset ? endsByStart.lowerEntry(toOffset) : null;
    while (last != null && last.getValue() > fromOffset) {
      endsByStart.remove(last.getKey());
      if (last.getValue() > toOffset) {
        endsByStart.put(toOffset, last.getValue());
      }
      if (last.getKey() < fromOffset) {
        endsByStart.put(last.getKey(), fromOffset);
      }
      last = endsByStart.lowerEntry(toOffset);
    }
  }

  public List<OffsetRange> listRanges() {
    var ranges = new ArrayList<OffsetRange>();
    endsByStart.forEach((start, end) -> ranges.add(new OffsetRange(start, end)));
    return ranges;
  }

  /** Returns the ranges between the bounds that the set does not contain, in ascending order. */
  public List<OffsetRange> listGaps(long fromOffset, long toOffset) {
    var gaps = new ArrayList<OffsetRange>();
    for (Map.Entry<Long, Long> range : endsByStart.entrySet()) {
      if (fromOffset < Math.min(toOffset, range.getKey())) {
        gaps.add(new OffsetRange(fromOffset, Math.min(toOffset, range.getKey())));
      }
      fromOffset = Math.max(fromOffset, range.getValue());
    }
    if (fromOffset < toOffset) {
      gaps.add(new OffsetRange(fromOffset, toOffset));
    }
    return gaps;
  }
}
