package io.chainlog.replication.chain;

import io.chainlog.cluster.EpochHistory;
import io.chainlog.cluster.EpochHistory.Marker;
import io.chainlog.cluster.LogPosition;
import io.chainlog.cluster.NodeIdentity;
import io.chainlog.cluster.PeerMessage;
import io.chainlog.protocol.InvariantViolationError;
import io.chainlog.protocol.RecordBatch;
import io.chainlog.replication.PeerMessenger;
import io.chainlog.storage.LogStore;
import java.util.ArrayList;
import org.jspecify.annotations.Nullable;

/**
 * The sending end of a stream to a successor or a learner. It sends from memory only: a follower
 * that is further behind joins at the commit offset and copies the rest, so it never chases the end
 * of the log.
 */
final class StreamSender {
  /** The last term is still growing, and the follower may have more of it than this log. */
  private static final LogPosition OPEN_END = new LogPosition(Long.MAX_VALUE, Long.MAX_VALUE);

  /** Keeps a long history from blocking the thread, here and at the follower. */
  private static final int MAX_RECORDS_PER_FLUSH = 1024;

  private final LogStore log;
  private final long epoch;
  private final NodeIdentity follower;

  /**
   * From its first large batch on, the stream uses another connection, so that it does not block
   * the other logs of a slow link. If that batch passes earlier ones, the follower asks again.
   */
  private PeerMessenger messenger;

  private PeerMessage.@Nullable Follow unansweredRequest;

  /** The end of what the follower has or was sent. It may be ahead of this log. */
  private @Nullable LogPosition sentPosition;

  private long sentDurableOffset = PeerMessage.NO_OFFSET;
  private long sentCommitOffset = PeerMessage.NO_OFFSET;
  private boolean progressDue;
  private boolean isWithholding;
  private int remainingRecordCount;

  StreamSender(LogStore log, PeerMessenger messenger, long epoch, NodeIdentity follower) {
    this.messenger = messenger;
    this.log = log;
    this.epoch = epoch;
    this.follower = follower;
  }

  void handleFollow(PeerMessage.Follow request) {
    unansweredRequest = request;
  }

  void handleTick() {
    progressDue |= sentCommitOffset < log.getEndOffset();
  }

  /**
   * Sends new records, and {@code durableOffset} if it has changed. The log's last term must be the
   * last one of the epoch's first member.
   *
   * @param largeBatchEndOffset a large batch that ends above it waits, with all later records
   */
  void flushStream(long durableOffset, long largeBatchEndOffset) {
    if (unansweredRequest != null) {
      answerRequest(unansweredRequest);
      unansweredRequest = null;
    }
    if (sentPosition == null) {
      return;
    }
    LogPosition endPosition = log.getEndPosition();
    remainingRecordCount = MAX_RECORDS_PER_FLUSH;
    isWithholding = false;
    while (sentPosition.isBefore(endPosition)
        && remainingRecordCount > 0
        && !isWithholding
        && messenger.isPeerWritable(follower)) {
      sentPosition = sendNextRecord(sentPosition, largeBatchEndOffset);
    }
    if (progressDue || durableOffset != sentDurableOffset) {
      progressDue = false;
      sentDurableOffset = durableOffset;
      sentCommitOffset = log.getCommitOffset();
      messenger.sendMessage(
          follower,
          new PeerMessage.Progress(
              log.getLogId(), epoch, sentPosition, durableOffset, sentCommitOffset));
    }
  }

  /** Returns whether records wait for room in the follower's connection, or for the next flush. */
  boolean isBlocked() {
    return !isWithholding && sentPosition != null && sentPosition.isBefore(log.getEndPosition());
  }

  private void answerRequest(PeerMessage.Follow request) {
    EpochHistory.Term followerTerm = request.term();
    EpochHistory.Term term = log.getEpochHistory().findTerm(followerTerm.start(), OPEN_END);
    messenger.sendMessage(
        follower, new PeerMessage.FollowReply(log.getLogId(), epoch, followerTerm.start(), term));
    if (term.start().equals(followerTerm.start())) {
      LogPosition commonEnd = term.findCommonEnd(followerTerm);
      if (sentPosition == null || !request.keepsPosition() || sentPosition.isBefore(commonEnd)) {
        sentPosition = commonEnd;
      }
      progressDue = true;
    }
  }

  private LogPosition sendNextRecord(LogPosition position, long largeBatchEndOffset) {
    Marker marker = log.getEpochHistory().findMarkerAfter(position.epoch());
    if (marker != null && marker.position().offset() == position.offset()) {
      return sendMarker(position, marker.position().epoch(), marker.continuesTerm());
    }
    RecordBatch batch = log.findCachedBatch(position.offset());
    if (batch == null) {
      return sendSkip(position);
    }
    // The history has dropped the marker of a committed batch with a higher epoch.
    if (batch.getEpoch() > position.epoch()) {
      return sendMarker(position, batch.getEpoch(), /* continuesTerm= */ true);
    }
    if (batch.getByteCount() > 2 * RecordBatch.TARGET_BYTES) {
      if (batch.getEndOffset() > largeBatchEndOffset) {
        isWithholding = true;
        return position;
      }
      messenger = messenger.getLargeBatchMessenger();
    }
    return sendBatch(position, batch, /* continuesTerm= */ false);
  }

  private LogPosition sendMarker(LogPosition position, long markerEpoch, boolean continuesTerm) {
    return sendBatch(
        position, RecordBatch.createMarker(markerEpoch, position.offset()), continuesTerm);
  }

  private LogPosition sendBatch(LogPosition position, RecordBatch batch, boolean continuesTerm) {
    remainingRecordCount--;
    messenger.sendMessage(
        follower,
        new PeerMessage.Replicate(log.getLogId(), epoch, position.epoch(), batch, continuesTerm));
    return new LogPosition(batch.getEpoch(), batch.getEndOffset());
  }

  /** Skips to the commit offset, or to the last marker before it that fits in this flush. */
  private LogPosition sendSkip(LogPosition position) {
    long joinOffset = log.getCommitOffset();
    if (joinOffset <= position.offset()) {
      throw new InvariantViolationError(
          "logId=%d epoch=%d: the uncommitted batch at %s is not in memory"
              .formatted(log.getLogId(), epoch, position));
    }
    var markers = new ArrayList<Marker>();
    LogPosition end = position;
    while (end.offset() < joinOffset && remainingRecordCount-- > 0) {
      Marker marker = log.getEpochHistory().findMarkerAfter(end.epoch());
      if (marker != null && marker.position().offset() < joinOffset) {
        markers.add(marker);
        end = marker.position();
      } else {
        end = new LogPosition(end.epoch(), joinOffset);
      }
    }
    messenger.sendMessage(
        follower,
        new PeerMessage.Skip(
            log.getLogId(), epoch, position, markers, end.offset(), log.getLastTimestampMs()));
    return end;
  }
}
