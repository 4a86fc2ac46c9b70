package io.chainlog.storage;

import io.chainlog.cluster.OffsetRange;
import java.util.List;

/** The result of an exact search of the committed entries for a client id and a request id. */
public sealed interface LookupResult {
  record Found(StoredEntry entry) implements LookupResult {}

  /** The request is at no offset below the commit offset at which the lookup started. */
  record Absent() implements LookupResult {}

  /** The request was committed, and its entry was trimmed or given up. */
  record Expired() implements LookupResult {}

  /** No entry has the request, but a trimmed or lost one whose id is unknown may have had it. */
  record Undecidable() implements LookupResult {}

  /**
   * Damaged or missing data prevents an answer from this replica alone.
   *
   * @param committed whether the request is known to be committed; it has then expired unless it is
   *     in {@code possibleRanges}
   * @param possibleRanges the offsets at which its entry may be, including future ones
   * @param undecidable whether it is {@link Undecidable} unless it is committed
   */
  record Undetermined(boolean committed, List<OffsetRange> possibleRanges, boolean undecidable)
      implements LookupResult {}
}
