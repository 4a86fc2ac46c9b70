package io.chainlog.replication.chain;

import io.chainlog.cluster.EpochHistory;
import io.chainlog.cluster.LogPosition;
import io.chainlog.cluster.NodeIdentity;
import io.chainlog.cluster.PeerMessage;
import io.chainlog.replication.NodeContext;
import io.chainlog.replication.ReplicaContext;
import io.chainlog.replication.destruction.DataDestroyer;
import io.chainlog.storage.LogStore;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The receiving end of a stream, in a member other than the head or in a learner. It truncates what
 * differs from the head's epoch history, after which its log is a prefix of the head's, and then
 * appends each record that continues its log. Every step is idempotent within an epoch.
 */
final class StreamReceiver {
  private static final Logger LOGGER = LoggerFactory.getLogger(StreamReceiver.class);
  private static final int SILENCE_TICKS = 4;

  private final ReplicaContext replica;
  private final NodeContext node;
  private final LogStore log;
  private final long epoch;
  private final NodeIdentity source;
  private final boolean learner;

  /** Null until the log has been compared with it. */
  private @Nullable EpochHistory headHistory;

  private boolean diverged;
  private long sourceDurableOffset = PeerMessage.NO_OFFSET;
  private long sourceCommitOffset = PeerMessage.NO_OFFSET;
  private long commitOffsetAtLastTick = PeerMessage.NO_OFFSET;
  private boolean caughtUp;
  private long lastRequestNanos;
  private int silentTickCount;

  StreamReceiver(ReplicaContext replica, long epoch, NodeIdentity source, boolean learner) {
    this.replica = replica;
    this.node = replica.getNode();
    this.log = replica.getLog();
    this.epoch = epoch;
    this.source = source;
    this.learner = learner;
    this.lastRequestNanos = node.getNowNanos() - NodeContext.TICK_NANOS;
  }

  @Nullable EpochHistory getHeadHistory() {
    return headHistory;
  }

  long getSourceDurableOffset() {
    return sourceDurableOffset;
  }

  boolean isDiverged() {
    return diverged;
  }

  /** Returns whether the disk holds all that the source had committed one tick earlier. */
  boolean isCaughtUp() {
    return caughtUp;
  }

  void requestStream() {
    if (node.getNowNanos() - lastRequestNanos >= NodeContext.TICK_NANOS / 2 && !isBacklogged()) {
      lastRequestNanos = node.getNowNanos();
      node.sendMessage(
          source,
          new PeerMessage.Follow(log.getLogId(), epoch, log.getEpochHistory(), log.getEndOffset()));
    }
  }

  void handleTick() {
    boolean streaming = ++silentTickCount <= SILENCE_TICKS && headHistory != null;
    if (!streaming) {
      requestStream();
    }
    boolean wasCaughtUp = caughtUp;
    caughtUp =
        streaming
            && headHistory != null
            && commitOffsetAtLastTick != PeerMessage.NO_OFFSET
            && !log.getDurablePosition()
                .isBefore(new LogPosition(headHistory.getLastEpoch(), commitOffsetAtLastTick));
    commitOffsetAtLastTick = sourceCommitOffset;
    if (learner && caughtUp && !wasCaughtUp) {
      node.requestUrgentPoll();
    }
  }

  void handleMessage(NodeIdentity sender, PeerMessage message) {
    if (!sender.equals(source)) {
      return;
    }
    switch (message) {
      case PeerMessage.FollowReply reply -> alignLog(reply.headHistory(), reply.joinOffset());
      case PeerMessage.Replicate replicate when headHistory != null -> appendRecord(replicate);
      case PeerMessage.Progress progress when headHistory != null -> recordProgress(progress);
      default -> {}
    }
  }

  private void alignLog(EpochHistory history, long joinOffset) {
    DataDestroyer.Alignment alignment =
        node.getDestroyer().truncateConflictingSuffix(log, epoch, source, history);
    if (alignment == DataDestroyer.Alignment.DIVERGED) {
      LOGGER.error(
          "logId={} epoch={}: the head's history differs from {} on, below commitOffset={}; the replica stops",
          log.getLogId(),
          epoch,
          log.getEpochHistory().findCommonPosition(log.getEndOffset(), history),
          log.getCommitOffset());
      diverged = true;
    }
    if (alignment != DataDestroyer.Alignment.ALIGNED) {
      return;
    }
    if (joinOffset > log.getEndOffset()) {
      log.skipTo(history.truncateAfter(history.getEpochAt(joinOffset - 1)), joinOffset);
    }
    headHistory = history;
    silentTickCount = 0;
  }

  private void appendRecord(PeerMessage.Replicate replicate) {
    var position = new LogPosition(replicate.previousEpoch(), replicate.batch().getFirstOffset());
    if (log.getEndPosition().isBefore(position)) {
      requestStream();
    } else if (log.getEndPosition().equals(position) && !isBacklogged()) {
      replica.appendBatch(replicate.batch());
      node.getFollowerBudget().recordBatch(replicate.batch().getByteCount());
    }
  }

  private void recordProgress(PeerMessage.Progress progress) {
    silentTickCount = 0;
    sourceDurableOffset = Math.max(sourceDurableOffset, progress.durableOffset());
    sourceCommitOffset = Math.max(sourceCommitOffset, progress.commitOffset());
    replica.raiseCommitOffset(Math.min(sourceCommitOffset, log.getEndOffset()));
    if (log.getEndPosition().isBefore(progress.sentPosition())) {
      requestStream();
    }
  }

  private boolean isBacklogged() {
    if (learner) {
      return node.getStore().getUnsyncedBytes() > node.getMemoryLimits().getLearnerUnsyncedBytes();
    }
    // Entries after this epoch's marker commit without any further record. So every log progresses,
    // and chains that pass through the same nodes in opposite orders cannot deadlock.
    return node.getFollowerBudget().isExhausted()
        && log.getEndPosition().epoch() == epoch
        && log.getEndOffset() > log.getCommitOffset();
  }
}
