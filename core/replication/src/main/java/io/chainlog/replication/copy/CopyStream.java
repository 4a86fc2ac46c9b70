package io.chainlog.replication.copy;

import io.chainlog.cluster.NodeIdentity;
import org.jspecify.annotations.Nullable;

/** A part of a missing range that is copied in order, with one request in flight. */
final class CopyStream {
  static final long NO_FETCH = 0;

  long fromOffset;
  long toOffset;
  long fetchId = NO_FETCH;
  long fetchStartNanos;
  int fetchBytes;

  /** The target of the last fetch. */
  @Nullable NodeIdentity source;

  CopyStream(long fromOffset, long toOffset) {
    this.fromOffset = fromOffset;
    this.toOffset = toOffset;
  }

  long countEntries() {
    return toOffset - fromOffset;
  }

  boolean isWaitingFor(NodeIdentity holder) {
    return fetchId != NO_FETCH && holder.equals(source);
  }
}
