package io.chainlog.cluster;

import java.util.List;

/**
 * How far one history of an archive has a log.
 *
 * @param position the epoch and the end offset of the last entry
 * @param trimOffset one that the log had when it was not longer than {@code position}
 * @param lostRanges the gaps below {@code position} whose request ids were given up too
 */
public record ArchiveEnd(
    long historyId, LogPosition position, long trimOffset, List<OffsetRange> lostRanges) {
  /** The answer to an {@link ArchiveSearch} for a replica that lacks no archived end. */
  public static final ArchiveEnd NONE = new ArchiveEnd(0, LogPosition.ZERO, 0, List.of());
}
