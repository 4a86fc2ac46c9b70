package io.chainlog.storage.dedup;

import java.util.Arrays;
import java.util.SortedMap;

/** Distinguishes the hints of stored entries from those of trimmed entries and deleted logs. */
public final class LiveHints {
  private final int[] logTags;
  private final long[] startOffsets;

  public LiveHints(SortedMap<Integer, Long> startOffsetsByTag) {
    this.logTags = startOffsetsByTag.keySet().stream().mapToInt(tag -> tag).toArray();
    this.startOffsets = startOffsetsByTag.values().stream().mapToLong(offset -> offset).toArray();
  }

  boolean containsHint(long key, long offset) {
    int index = Arrays.binarySearch(logTags, HintIndex.getLogTag(key));
    return index >= 0 && offset >= startOffsets[index];
  }
}
