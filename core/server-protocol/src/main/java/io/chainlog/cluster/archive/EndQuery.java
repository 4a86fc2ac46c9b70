package io.chainlog.cluster.archive;

import io.chainlog.cluster.ArchiveSearch;
import io.chainlog.cluster.EpochHistory;

/**
 * Describes the replica that executes an {@link ArchiveSearch}.
 *
 * @param epoch the fenced epoch, so that no result of an earlier one is reused
 * @param startOffset the archive's, according to the chain table
 * @param committedEntryOffset the commit offset, or the start of the gap that ends there
 */
public record EndQuery(
    ArchiveSearch search,
    long epoch,
    long startOffset,
    EpochHistory history,
    long committedEntryOffset,
    long commitOffset,
    long endOffset) {
  public EndQuery omitUncommittedSuffix() {
    return new EndQuery(
        search, epoch, startOffset, history, committedEntryOffset, commitOffset, commitOffset);
  }
}
