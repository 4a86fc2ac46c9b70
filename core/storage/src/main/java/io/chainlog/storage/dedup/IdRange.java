package io.chainlog.storage.dedup;

import java.io.IOException;
import java.util.Iterator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Consecutive request ids in the set {@code key}. Both bounds are inclusive. */
record IdRange(ClientKey key, long firstId, long lastId) implements Comparable<IdRange> {
  /** Ranges in ascending order, which may overlap. */
  interface Source {
    /** Returns the next range, or null after the last one. */
    @Nullable IdRange readRange() throws IOException;
  }

  static Source openSource(List<IdRange> sortedRanges) {
    Iterator<IdRange> ranges = sortedRanges.iterator();
    return () -> ranges.hasNext() ? ranges.next() : null;
  }

  /** Returns the same ids of the same client in another set. */
  IdRange deriveRange(int indexId, ClientKey.Kind kind) {
    return new IdRange(key.deriveKey(indexId, kind), firstId, lastId);
  }

  @Override
  public int compareTo(IdRange other) {
    int order = key.compareTo(other.key);
    return order != 0 ? order : Long.compare(firstId, other.firstId);
  }
}
