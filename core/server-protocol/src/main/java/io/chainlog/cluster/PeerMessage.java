package io.chainlog.cluster;

import io.chainlog.cluster.wire.SinceVersion;
import io.chainlog.cluster.wire.Tag;
import io.chainlog.protocol.RecordBatch;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A message between two replicas of a log. The connection's handshake has established the cluster
 * id and both identities. Loss, duplication and reordering cost time but not safety.
 */
public sealed interface PeerMessage {
  /** In place of an offset: this epoch's marker is not covered yet. */
  long NO_OFFSET = -1;

  int logId();

  long epoch();

  /** A message of a copy. It uses a separate connection, so that it never delays an append. */
  sealed interface CopyMessage extends PeerMessage {}

  /**
   * Asks the predecessor, or a learner's source, to stream what follows {@code term} in its log.
   *
   * @param term the sender's last term, except those that the source is known to lack
   * @param keepsPosition whether the sender has seen no loss, so that a running stream need not
   *     repeat records that may still be arriving
   */
  @Tag(1)
  record Follow(int logId, long epoch, EpochHistory.Term term, boolean keepsPosition)
      implements PeerMessage {}

  /**
   * Answers a {@link Follow}, and starts the stream if the source has the requested term.
   *
   * @param term the source's last term that starts at or before {@code requestedTermStart}
   */
  @Tag(2)
  record FollowReply(int logId, long epoch, LogPosition requestedTermStart, EpochHistory.Term term)
      implements PeerMessage {}

  /**
   * Replaces the committed records from {@code fromPosition} to {@code toOffset} with their
   * markers.
   */
  @Tag(15)
  record Skip(
      int logId,
      long epoch,
      LogPosition fromPosition,
      List<EpochHistory.Marker> markers,
      long toOffset,
      long lastTimestampMs)
      implements PeerMessage {}

  /**
   * From a replica that is rebuilt or whose terms differ, before its {@link Follow}: asks for the
   * markers after {@code afterEpoch}.
   *
   * @param batchOffset the last committed offset that the sender holds, or {@link #NO_OFFSET}
   * @param batchChecksum that of the batch with this offset
   */
  @Tag(22)
  record HistoryQuery(int logId, long epoch, long afterEpoch, long batchOffset, int batchChecksum)
      implements PeerMessage {}

  /**
   * Answers a {@link HistoryQuery} with one page of markers.
   *
   * @param hasConflictingBatch whether the sender holds another batch at the query's offset
   * @param hasEqualBatch whether it holds the same batch there
   * @param hasMissingRanges whether it is still copying
   */
  @Tag(23)
  record HistoryReply(
      int logId,
      long epoch,
      long afterEpoch,
      List<EpochHistory.Marker> markers,
      boolean hasConflictingBatch,
      boolean hasEqualBatch,
      boolean hasMissingRanges)
      implements PeerMessage {}

  /** From a learner that has moved to another source. */
  @Tag(16)
  record Unfollow(int logId, long epoch) implements PeerMessage {}

  /**
   * The record that follows the position {@code (previousEpoch, batch.getFirstOffset())}.
   *
   * @param continuesTerm whether {@code batch} is a marker of the same head as the previous one
   */
  @Tag(3)
  record Replicate(
      int logId, long epoch, long previousEpoch, RecordBatch batch, boolean continuesTerm)
      implements PeerMessage {}

  /**
   * The state of a stream.
   *
   * @param sentPosition the end of the last record sent, from which a follower detects a loss
   * @param durableOffset the sender and all its predecessors have synced the marker and all below
   */
  @Tag(4)
  record Progress(
      int logId, long epoch, LogPosition sentPosition, long durableOffset, long commitOffset)
      implements PeerMessage {}

  /**
   * From the tail: every member has synced this epoch's marker and all entries below the offset.
   */
  @Tag(5)
  record Commit(int logId, long epoch, long commitOffset) implements PeerMessage {}

  /**
   * Serves the read barrier and the head's lease.
   *
   * @param leaseMs from the head, the duration of the lease that it asks for; otherwise 0
   * @param busy whether clients are using the log at the sender
   */
  @Tag(6)
  record Heartbeat(int logId, long epoch, long sequence, int leaseMs, boolean busy)
      implements PeerMessage {}

  /**
   * The sender is still in this epoch.
   *
   * @param commitOffset {@link #NO_OFFSET} until the epoch is active
   * @param leaseGeneration if not 0, each {@link LeaseReply} with it extends this log's lease
   */
  @Tag(7)
  record HeartbeatReply(
      int logId,
      long epoch,
      long sequence,
      long commitOffset,
      boolean diskFull,
      @SinceVersion(ClusterVersion.RELEASE_1_2) long leaseGeneration)
      implements PeerMessage {}

  /** A message that belongs to no log. */
  sealed interface NodeMessage extends PeerMessage {
    @Override
    default int logId() {
      return -1;
    }

    @Override
    default long epoch() {
      return 0;
    }
  }

  @Tag(13)
  record Probe(long sequence) implements NodeMessage {}

  /**
   * The immediate answer to a {@link Probe}.
   *
   * @param pendingSyncNanos the age of the oldest write that the sender's disk has not synced
   * @param recentSyncNanos the duration of the sender's last sync, or 0 if its disk is idle
   */
  @Tag(14)
  record ProbeReply(long sequence, long pendingSyncNanos, long recentSyncNanos)
      implements NodeMessage {}

  /**
   * Tests whether a process runs while its {@link Probe} is late. It has a connection of its own,
   * on which a thread without other work returns it. Only the returned message reaches a core.
   */
  @Tag(19)
  @SinceVersion(ClusterVersion.RELEASE_1_2)
  record Echo(long sequence) implements NodeMessage {}

  /**
   * The sender is receiving frames from {@code sourceId}, behind which probes and later batches
   * wait. Tag 17 was an earlier form.
   *
   * @param graceNanos for how long that excuses late probes
   */
  @Tag(18)
  record TransferNotice(String sourceId, long graceNanos) implements NodeMessage {}

  /**
   * Asks for one lease for all logs of which the sender is the head and the receiver a member.
   *
   * @param sendNanos on the sender's monotonic clock
   */
  @Tag(24)
  @SinceVersion(ClusterVersion.RELEASE_1_2)
  record LeaseRequest(long sendNanos, int leaseMs) implements NodeMessage {}

  /** Grants {@code request} for the logs whose {@link HeartbeatReply} had {@code generation}. */
  @Tag(25)
  @SinceVersion(ClusterVersion.RELEASE_1_2)
  record LeaseReply(LeaseRequest request, long generation, boolean diskFull)
      implements NodeMessage {}

  /** The sender will never again act as head in this epoch or a lower one. */
  @Tag(8)
  record LeaseRelease(int logId, long epoch) implements PeerMessage {}

  /**
   * Asks any holder which offsets of the sender's log it can supply.
   *
   * @param commitPosition the sender's commit offset, with the epoch of the entry before it
   * @param missingRanges the first ranges that the sender has to copy, if it needs their size
   */
  @Tag(20)
  record RangeQuery(
      int logId,
      long epoch,
      long queryId,
      LogPosition commitPosition,
      List<OffsetRange> missingRanges)
      implements CopyMessage {
    public RangeQuery(int logId, long epoch, long queryId, LogPosition commitPosition) {
      this(logId, epoch, queryId, commitPosition, List.of());
    }
  }

  /**
   * What a holder has. The epoch of a position is that of the entry before its offset.
   *
   * @param commonOffset the end of the prefix that the holder shares with the query's position
   * @param markerEpoch the epoch of the holder's last marker
   * @param gapRanges the offsets whose entries the holder has replaced with gaps
   * @param copying whether the holder is filling {@code missingRanges}
   * @param contiguousOffset from an active member, the end of its gap-free, committed and durable
   *     prefix, or 0 while its deduplication state is incomplete; otherwise {@link #NO_OFFSET}
   * @param epochEnds where the epochs after {@code commitPosition} end. The requester may know only
   *     the earlier ones.
   * @param meanEntryBytes of the holder's entries in the query's missing ranges, or 0 without any
   */
  @Tag(21)
  record RangeReport(
      int logId,
      long epoch,
      long queryId,
      long commonOffset,
      long startOffset,
      LogPosition commitPosition,
      LogPosition endPosition,
      long markerEpoch,
      List<OffsetRange> missingRanges,
      List<OffsetRange> gapRanges,
      boolean copying,
      long contiguousOffset,
      TrimBoundary trimBoundary,
      List<LogPosition> epochEnds,
      long meanEntryBytes)
      implements CopyMessage {}

  /**
   * Asks any holder for its batches in a range. The requester checks them against its history.
   *
   * @param maxDelayMs for how long the holder may wait for its congested chain links
   */
  @Tag(9)
  record Fetch(
      int logId,
      long epoch,
      long fetchId,
      long fromOffset,
      long toOffset,
      int maxBytes,
      int maxDelayMs)
      implements CopyMessage {}

  /**
   * Consecutive batches, the first of which contains the requested offset; none if it is not held.
   *
   * @param congested whether appends on the sender currently wait longer than usual for its disk
   * @param linkCongested whether a chain link of the sender had a backlog during the fetch
   */
  @Tag(10)
  record FetchReply(
      int logId,
      long epoch,
      long fetchId,
      boolean congested,
      boolean linkCongested,
      List<RecordBatch> batches)
      implements CopyMessage {}

  /** A message about committed request ids, which any holder answers in any epoch. */
  sealed interface RequestIdMessage extends CopyMessage {}

  @Tag(30)
  record FetchClientPage(int logId, long epoch, long fetchId, ClientPageRequest request)
      implements RequestIdMessage {}

  @Tag(31)
  record ClientPageReply(int logId, long epoch, long fetchId, boolean exact, ClientPage page)
      implements RequestIdMessage {}

  /**
   * Asks a holder to search its committed entries for a request.
   *
   * @param comparedBytes the size of the entries with which the requester compares the stored ones
   */
  @SuppressWarnings("ArrayRecordComponent")
  @Tag(32)
  record Lookup(
      int logId, long epoch, long lookupId, byte[] clientId, long requestId, int comparedBytes)
      implements RequestIdMessage {}

  /**
   * What a holder knows about a request.
   *
   * @param commitPosition identifies the history that the holder has searched
   * @param entry a batch that starts with the request's entry, if it was found. It has the entries
   *     of the stored batch that, without their extensions, fit in {@link Lookup#comparedBytes},
   *     and is a gap if none does.
   * @param committed whether the request is known to be committed
   * @param possibleRanges the offsets at which its entry may still be
   * @param undecidable whether a removed entry whose id is unknown may have been the request
   */
  @Tag(33)
  record LookupReply(
      int logId,
      long epoch,
      long lookupId,
      LogPosition commitPosition,
      @Nullable RecordBatch entry,
      boolean committed,
      List<OffsetRange> possibleRanges,
      boolean undecidable)
      implements RequestIdMessage {}
}
