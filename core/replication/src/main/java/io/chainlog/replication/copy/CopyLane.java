package io.chainlog.replication.copy;

import io.chainlog.cluster.NodeIdentity;
import io.chainlog.cluster.OffsetRange;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A part of a missing range that is copied in order, with one request in flight. */
final class CopyLane {
  static final long NO_FETCH = 0;

  long fromOffset;
  long toOffset;

  /** Selects the source; it advances when a source fails. */
  int sourceIndex;

  int failureCount;
  long fetchId = NO_FETCH;
  long fetchStartNanos;
  int fetchBytes;
  @Nullable NodeIdentity source;

  /** The pages received so far, when the source has trimmed {@code fromOffset}. */
  final List<byte[]> trimStatePages = new ArrayList<>();

  long trimStateOffset;

  CopyLane(long fromOffset, long toOffset, int sourceIndex) {
    this.fromOffset = fromOffset;
    this.toOffset = toOffset;
    this.sourceIndex = sourceIndex;
  }

  long countEntries() {
    return toOffset - fromOffset;
  }

  /**
   * Moves to the first offset of the lane that is still missing. Returns false if there is none.
   */
  boolean skipHeldOffsets(List<OffsetRange> missingRanges) {
    for (OffsetRange range : missingRanges) {
      if (range.toOffset() > fromOffset) {
        fromOffset = Math.max(fromOffset, range.fromOffset());
        return fromOffset < toOffset;
      }
    }
    return false;
  }
}
