package io.chainlog.replication.chain;

import io.chainlog.cluster.EpochHistory;
import io.chainlog.cluster.LogPosition;
import io.chainlog.cluster.NodeIdentity;
import io.chainlog.cluster.PeerMessage;
import io.chainlog.protocol.InvariantViolationError;
import io.chainlog.protocol.RecordBatch;
import io.chainlog.replication.NodeContext;
import io.chainlog.replication.ReplicaContext;
import io.chainlog.storage.LogStore;
import org.jspecify.annotations.Nullable;

/**
 * The sending end of a stream to a successor or a learner. It sends from memory only: a follower
 * that is further behind joins at the commit offset and copies the rest, so it never chases the end
 * of the log.
 */
final class StreamSender {
  private final NodeContext node;
  private final LogStore log;
  private final long epoch;
  private final NodeIdentity follower;
  private PeerMessage.@Nullable Follow unansweredRequest;

  /** The end of what the follower has or was sent. It may be ahead of this log. */
  private @Nullable LogPosition sentPosition;

  private long sentDurableOffset = PeerMessage.NO_OFFSET;
  private boolean progressDue;

  StreamSender(ReplicaContext replica, long epoch, NodeIdentity follower) {
    this.node = replica.getNode();
    this.log = replica.getLog();
    this.epoch = epoch;
    this.follower = follower;
  }

  void handleFollow(PeerMessage.Follow request) {
    unansweredRequest = request;
  }

  void handleTick() {
    progressDue = true;
  }

  /** Sends new records, and {@code durableOffset} if it has changed. */
  void flushStream(EpochHistory headHistory, long durableOffset) {
    if (unansweredRequest != null) {
      sentPosition =
          unansweredRequest
              .history()
              .findCommonPosition(unansweredRequest.endOffset(), headHistory);
      unansweredRequest = null;
      progressDue = true;
      node.sendMessage(
          follower,
          new PeerMessage.FollowReply(log.getLogId(), epoch, headHistory, PeerMessage.NO_OFFSET));
    }
    if (sentPosition == null) {
      return;
    }
    LogPosition endPosition = log.getEndPosition();
    while (sentPosition.isBefore(endPosition) && node.isPeerWritable(follower)) {
      sentPosition = sendNextRecord(sentPosition, headHistory);
    }
    if (progressDue || durableOffset != sentDurableOffset) {
      progressDue = false;
      sentDurableOffset = durableOffset;
      node.sendMessage(
          follower,
          new PeerMessage.Progress(
              log.getLogId(), epoch, sentPosition, durableOffset, log.getCommitOffset()));
    }
  }

  /** Returns whether records wait for room in the follower's connection. */
  boolean isBlocked() {
    return sentPosition != null && sentPosition.isBefore(log.getEndPosition());
  }

  private LogPosition sendNextRecord(LogPosition position, EpochHistory headHistory) {
    LogPosition marker = headHistory.findMarkerAfter(position.epoch());
    RecordBatch batch =
        marker != null && marker.offset() == position.offset()
            ? RecordBatch.createMarker(marker.epoch(), marker.offset())
            : log.findCachedBatch(position.offset());
    if (batch == null) {
      long joinOffset = log.getCommitOffset();
      if (joinOffset <= position.offset()) {
        throw new InvariantViolationError(
            "logId=%d epoch=%d: the uncommitted batch at %s is not in memory"
                .formatted(log.getLogId(), epoch, position));
      }
      node.sendMessage(
          follower, new PeerMessage.FollowReply(log.getLogId(), epoch, headHistory, joinOffset));
      return new LogPosition(headHistory.getEpochAt(joinOffset - 1), joinOffset);
    }
    node.sendMessage(
        follower, new PeerMessage.Replicate(log.getLogId(), epoch, position.epoch(), batch));
    return new LogPosition(batch.getEpoch(), batch.getEndOffset());
  }
}
