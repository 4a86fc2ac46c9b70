package io.chainlog.storage.index;

import io.chainlog.cluster.OffsetRange;
import io.chainlog.cluster.OffsetRanges;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * The offsets that one log does not hold, but that a data file may still contain: batches that
 * could not be read, and a suffix that recovery could not attach. Such a file is <em>suspect</em>.
 * It is kept and read again until the log needs none of these offsets.
 */
public final class SuspectRanges {
  /** One range of one file. A suffix of unknown length ends at {@link Long#MAX_VALUE}. */
  public record Entry(DataFile dataFile, OffsetRange range) {}

  private final Map<DataFile, RangeSet> offsetsByFile = new LinkedHashMap<>();

  public Set<DataFile> getFiles() {
    return Collections.unmodifiableSet(offsetsByFile.keySet());
  }

  public void addRange(DataFile dataFile, long fromOffset, long toOffset) {
    if (fromOffset < toOffset) {
      offsetsByFile.computeIfAbsent(dataFile, _ -> new RangeSet()).addRange(fromOffset, toOffset);
    }
  }

  public boolean overlapsRange(DataFile dataFile, long fromOffset, long toOffset) {
    RangeSet offsets = offsetsByFile.get(dataFile);
    return offsets != null && offsets.overlapsRange(fromOffset, toOffset);
  }

  public boolean overlapsAnyRange(List<OffsetRange> ranges) {
    for (RangeSet offsets : offsetsByFile.values()) {
      if (ranges.stream()
          .anyMatch(range -> offsets.overlapsRange(range.fromOffset(), range.toOffset()))) {
        return true;
      }
    }
    return false;
  }

  /** Returns whether the file has no suspect offset outside {@code ranges}. */
  public boolean isWithinRanges(DataFile dataFile, List<OffsetRange> ranges) {
    RangeSet offsets = offsetsByFile.get(dataFile);
    return offsets == null || OffsetRanges.subtractRanges(offsets.listRanges(), ranges).isEmpty();
  }

  public void removeFile(DataFile dataFile) {
    offsetsByFile.remove(dataFile);
  }

  public void removeRange(long fromOffset, long toOffset) {
    offsetsByFile.values().forEach(offsets -> offsets.removeRange(fromOffset, toOffset));
    offsetsByFile.values().removeIf(RangeSet::isEmpty);
  }

  /** Removes all offsets outside {@code neededRanges}, which are sorted and disjoint. */
  public void retainRanges(List<OffsetRange> neededRanges) {
    long offset = 0;
    for (OffsetRange range : neededRanges) {
      removeRange(offset, range.fromOffset());
      offset = range.toOffset();
    }
    removeRange(offset, Long.MAX_VALUE);
  }

  public List<Entry> listEntries() {
    var entries = new ArrayList<Entry>();
    offsetsByFile.forEach(
        (dataFile, offsets) ->
            offsets.listRanges().forEach(range -> entries.add(new Entry(dataFile, range))));
    return entries;
  }
}
