package io.chainlog.cluster;

import io.chainlog.cluster.wire.SinceVersion;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The state of one replica, whether or not it is in the chain.
 *
 * @param epoch the highest epoch that the replica has learned; it no longer acts in a lower one
 * @param durablePosition the last marker and the end offset that its own disk has synced
 * @param missingRanges the first committed ranges that it has not copied or found damaged; empty
 *     only if it holds every entry from {@code startOffset} on
 * @param complete whether its deduplication state covers the whole log and all that it copied is
 *     synced; a range that is damaged later leaves this true until it restarts
 * @param hasHighestRequestIds whether it knows every client's highest committed request id, so that
 *     as head it needs no other replica for new appends
 * @param damagedSuffix whether recovery discarded entries that may have been committed
 * @param tornSuffix whether recovery discarded a partial write, which was probably never synced
 * @param retentionOffset from a head, or while that is syncing from any holder of its history: the
 *     offset to which the topic's retention would trim the replica's own entries
 * @param gapRanges the offsets for which it stores gaps
 * @param rebuilt whether its epoch history is from {@code node rebuild}, and may be inexact
 * @param endPosition the end of its log including unsynced records, which followers also receive
 * @param hasSuspectFiles whether a file that it could not read may hold one of its missing ranges
 * @param comparedHolders while its copy has no source: the holders that have reported their ranges
 * @param heaviestSenders from a head: its heavy and its throttled senders
 * @param archiveEnd from a reference: the result of the {@link ArchiveSearch} in {@code epoch}
 * @param unreadableIdRanges from a first member: the first trimmed offsets whose highest request
 *     ids are only in bad objects of the archive. It gives them up only after a loss names them.
 * @param termStarts the first markers of its last terms, in order; empty if it is rebuilt
 * @param memberCount the length of the chain in {@code epoch}, or 0 if unknown
 * @param trimOffset the exact offset of its last trim, whereas {@code startOffset} is a batch
 *     boundary
 */
public record ReplicaReport(
    int logId,
    long epoch,
    Status status,
    LogPosition durablePosition,
    long startOffset,
    long commitOffset,
    List<OffsetRange> missingRanges,
    boolean complete,
    boolean hasHighestRequestIds,
    boolean damagedSuffix,
    boolean tornSuffix,
    long storedBytes,
    long retentionOffset,
    long appendBytesPerSecond,
    long appendsPerSecond,
    CopyProgress copy,
    ChainActivity activity,
    List<OffsetRange> gapRanges,
    boolean rebuilt,
    LogPosition endPosition,
    boolean hasSuspectFiles,
    List<NodeIdentity> comparedHolders,
    @SinceVersion(ClusterVersion.RELEASE_1_2) List<SenderRate> heaviestSenders,
    @SinceVersion(ClusterVersion.RELEASE_1_2) @Nullable ArchiveEnd archiveEnd,
    @SinceVersion(ClusterVersion.RELEASE_1_2) List<OffsetRange> unreadableIdRanges,
    @SinceVersion(ClusterVersion.RELEASE_1_3) List<LogPosition> termStarts,
    @SinceVersion(ClusterVersion.RELEASE_1_3) long trimOffset,
    @SinceVersion(ClusterVersion.RELEASE_1_3) int memberCount) {

  /** The longest {@code missingRanges}. */
  public static final int MAX_RANGE_COUNT = 128;

  /** The longest {@code termStarts}. */
  public static final int MAX_TERM_COUNT = 3;

  /**
   * Orders replicas by how much of the log they have. A rebuilt one counts only up to its commit
   * offset, and is below an intact one at that position.
   */
  public static final Comparator<ReplicaReport> LENGTH_ORDER =
      Comparator.comparing(ReplicaReport::getProvenPosition)
          .thenComparing(report -> !report.rebuilt);

  public long getKnownEpoch() {
    return Math.max(epoch, durablePosition.epoch());
  }

  private LogPosition getProvenPosition() {
    return rebuilt ? new LogPosition(durablePosition.epoch(), commitOffset) : durablePosition;
  }

  /** Returns the committed offsets that the report proves to be held. */
  public List<OffsetRange> listCommittedRanges() {
    return listHeldRanges(commitOffset);
  }

  /** Returns the offsets below {@code belowOffset} that the report proves to be held. */
  public List<OffsetRange> listHeldRanges(long belowOffset) {
    long endOffset =
        missingRanges.size() < MAX_RANGE_COUNT
            ? belowOffset
            : Math.min(belowOffset, missingRanges.getLast().toOffset());
    return OffsetRanges.subtractRanges(
        OffsetRanges.createRanges(startOffset, endOffset), missingRanges);
  }

  /** What the replica does in {@code epoch}. */
  public enum Status {
    /** Neither a member of a running chain nor a learner. */
    IDLE,
    /** A learner that is not yet within a small lag of its source. */
    LEARNING,
    /** A learner within a small lag of its source, with a disk that keeps up. */
    READY_TO_JOIN,
    /** A member that has not seen this epoch's marker commit. */
    ACTIVATING,
    /** A member that has seen this epoch's marker commit. */
    ACTIVE,
    /** Was told to truncate below its commit offset. It stays stopped until it is deleted. */
    DIVERGED
  }
}
