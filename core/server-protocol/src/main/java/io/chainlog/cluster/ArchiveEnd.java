package io.chainlog.cluster;

import io.chainlog.cluster.wire.SinceVersion;
import java.util.List;

/**
 * How far one history of an archive has a log.
 *
 * @param position the epoch and the end offset of the last entry
 * @param trimOffset one that the log had when it was not longer than {@code position}
 * @param lostRanges the gaps below {@code position} whose request ids were given up too
 * @param expiredOffset that of the log's last expiry, which a table from a backup may lack
 * @param confirmedOffset without a later end: up to where the archive has the replica's uncommitted
 *     entries
 */
public record ArchiveEnd(
    long historyId,
    LogPosition position,
    long trimOffset,
    List<OffsetRange> lostRanges,
    @SinceVersion(ClusterVersion.RELEASE_1_3) long expiredOffset,
    @SinceVersion(ClusterVersion.RELEASE_1_3) long confirmedOffset) {
  /** The answer to an {@link ArchiveSearch} for a replica that lacks no archived end. */
  public static final ArchiveEnd NONE = new ArchiveEnd(0, LogPosition.ZERO, 0, List.of());

  public ArchiveEnd(
      long historyId, LogPosition position, long trimOffset, List<OffsetRange> lostRanges) {
    this(
        historyId,
        position,
        trimOffset,
        lostRanges,
        /* expiredOffset= */ 0,
        /* confirmedOffset= */ 0);
  }

  public ArchiveEnd withOffsets(long nextExpiredOffset, long nextConfirmedOffset) {
    return new ArchiveEnd(
        historyId, position, trimOffset, lostRanges, nextExpiredOffset, nextConfirmedOffset);
  }

  /** Returns whether the archive has entries that the replica lacks. */
  public boolean isLater() {
    return !withOffsets(0, 0).equals(NONE);
  }
}
