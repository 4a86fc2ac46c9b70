package io.chainlog.replication.chain;

import io.chainlog.cluster.EpochHistory;
import io.chainlog.cluster.LogPosition;
import io.chainlog.cluster.NodeIdentity;
import io.chainlog.cluster.PeerMessage;
import io.chainlog.replication.Ticks;
import io.chainlog.replication.destruction.DataDestroyer;
import io.chainlog.storage.LogStore;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The receiving end of a stream, in a member other than the head or in a learner. It searches
 * backwards for the last term that it shares with its source, usually in one request, and truncates
 * what follows their common end. Its log is then <em>aligned</em>, a prefix of the head's, and it
 * appends each record that continues it. Every step is idempotent within an epoch.
 */
final class StreamReceiver {
  private static final Logger LOGGER = LoggerFactory.getLogger(StreamReceiver.class);
  private static final int RETRY_TICKS = 4;

  /** Restores a stream that the source has dropped while nothing was expected from it. */
  private static final int KEEPALIVE_TICKS = 20;

  private final ChainServices services;
  private final LogStore log;
  private final long epoch;
  private final NodeIdentity source;
  private final boolean learner;
  private final HistoryImporter historyImporter;

  /** Until the log is aligned: the source has none of this log's terms that start after it. */
  private LogPosition searchLimit;

  private boolean aligned;
  private boolean diverged;

  /** Whether the source's last message was past this log's end, and no request has said so. */
  private boolean hasGap;

  private long sourceDurableOffset = PeerMessage.NO_OFFSET;

  /** The source's last marker and commit offset, now and at the last tick. */
  private @Nullable LogPosition target;

  private @Nullable LogPosition targetAtLastTick;
  private boolean caughtUp;
  private long lastRequestNanos;
  private int silentTickCount;

  StreamReceiver(ChainServices services, long epoch, NodeIdentity source, boolean learner) {
    this.services = services;
    this.log = services.log();
    this.epoch = epoch;
    this.source = source;
    this.learner = learner;
    this.historyImporter = new HistoryImporter(log, services.messenger(), epoch, source);
    this.searchLimit = log.getEndPosition();
  }

  NodeIdentity getSource() {
    return source;
  }

  long getSourceDurableOffset() {
    return sourceDurableOffset;
  }

  boolean isAligned() {
    return aligned;
  }

  boolean isDiverged() {
    return diverged;
  }

  /** Returns whether the source has not started the stream in several ticks. */
  boolean isUnanswered() {
    return target == null && silentTickCount > RETRY_TICKS;
  }

  /** Returns whether the disk is at most a tick behind the source's commit offset. */
  boolean isCaughtUp() {
    return caughtUp;
  }

  void requestStream() {
    lastRequestNanos = services.scheduler().getMonotonicNanos();
    if (!historyImporter.isComplete()) {
      historyImporter.requestMarkers();
      return;
    }
    services
        .messenger()
        .sendMessage(
            source, new PeerMessage.Follow(log.getLogId(), epoch, findRequestedTerm(), !hasGap));
    hasGap = false;
  }

  /** {@code isActive} tells whether the replica knows the epoch's marker to be where it must be. */
  void handleTick(boolean isActive) {
    boolean expectsProgress = !isActive || log.getCommitOffset() < log.getEndOffset();
    silentTickCount++;
    if (!aligned
        || hasGap
        || silentTickCount % (expectsProgress ? RETRY_TICKS : KEEPALIVE_TICKS) == 0) {
      repeatRequest();
    }
    caughtUp &= targetAtLastTick == null || hasSynced(targetAtLastTick);
    targetAtLastTick = target;
  }

  /** Reports to the controller as soon as a learner's disk has caught up. */
  void updateCaughtUp() {
    if (!caughtUp && target != null && hasSynced(target)) {
      caughtUp = true;
      services.pollRequester().run();
    }
  }

  void handleMessage(NodeIdentity sender, PeerMessage message) {
    if (!sender.equals(source)) {
      return;
    }
    switch (message) {
      case PeerMessage.HistoryReply reply when !aligned -> importHistory(reply);
      case PeerMessage.FollowReply reply when !aligned -> alignLog(reply);
      case PeerMessage.Replicate replicate when aligned -> appendRecord(replicate);
      case PeerMessage.Skip skip when aligned -> skipEntries(skip);
      case PeerMessage.Progress progress when aligned -> recordProgress(progress);
      default -> {}
    }
  }

  /**
   * A later epoch alone proves nothing, because the target's is only the last one that was sent.
   */
  private boolean hasSynced(LogPosition position) {
    // A disk with a backlog would lag for as long as the chain is faster without it. The controller
    // knows whether the members' disks are any better.
    LogPosition reached =
        services.diskBacklog().getBacklogMs() > 0 ? log.getEndPosition() : log.getDurablePosition();
    return reached.epoch() >= position.epoch() && reached.offset() >= position.offset();
  }

  private EpochHistory.Term findRequestedTerm() {
    LogPosition endPosition = log.getEndPosition();
    return log.getEpochHistory().findTerm(aligned ? endPosition : searchLimit, endPosition);
  }

  private void importHistory(PeerMessage.HistoryReply reply) {
    switch (historyImporter.importMarkers(reply, services.bounds())) {
      case DIVERGED -> recordDivergence("in the last held batch");
      case ADVANCED -> requestStream();
      case NONE -> {}
    }
  }

  private void alignLog(PeerMessage.FollowReply reply) {
    if (!historyImporter.isComplete()
        || !reply.requestedTermStart().equals(findRequestedTerm().start())) {
      return;
    }
    searchLimit = reply.term().start();
    EpochHistory.Term ownTerm = findRequestedTerm();
    if (ownTerm.start().equals(searchLimit)) {
      truncateLog(ownTerm.findCommonEnd(reply.term()));
    } else if (ownTerm.end().offset() < log.getCommitOffset()) {
      handleMismatch(ownTerm.end());
    }
    if (!diverged && !searchLimit.equals(reply.requestedTermStart())) {
      requestStream();
    }
  }

  private void truncateLog(LogPosition commonEnd) {
    // This log may have dropped the marker of an epoch without entries.
    long lastEpoch = log.getEpochHistory().truncateAfter(commonEnd.epoch()).getLastEpoch();
    DataDestroyer.Alignment alignment =
        services
            .destroyer()
            .truncateConflictingSuffix(
                log, epoch, source, new LogPosition(lastEpoch, commonEnd.offset()));
    aligned = alignment == DataDestroyer.Alignment.ALIGNED;
    if (alignment == DataDestroyer.Alignment.DIVERGED) {
      handleMismatch(commonEnd);
    }
  }

  private void handleMismatch(LogPosition commonEnd) {
    if (historyImporter.startAfterMismatch()) {
      searchLimit = log.getEndPosition();
      requestStream();
    } else {
      recordDivergence("from " + commonEnd + " on");
    }
  }

  private void recordDivergence(String location) {
    diverged = true;
    LOGGER.error(
        "logId={} epoch={}: the head's history differs {}, below commitOffset={}; the replica stops",
        log.getLogId(),
        epoch,
        location,
        log.getCommitOffset());
  }

  private void appendRecord(PeerMessage.Replicate replicate) {
    if (!canContinueAt(
        new LogPosition(replicate.previousEpoch(), replicate.batch().getFirstOffset()))) {
      return;
    }
    if (replicate.continuesTerm()) {
      log.continueTerm(replicate.batch().getEpoch());
    } else {
      services.appender().appendBatch(replicate.batch());
      services.followerBudget().recordBatch(replicate.batch().getByteCount());
    }
  }

  private void skipEntries(PeerMessage.Skip skip) {
    if (canContinueAt(skip.fromPosition())) {
      log.raiseLastTimestamp(skip.lastTimestampMs());
      log.skipTo(log.getEpochHistory().addMarkers(skip.markers()), skip.toOffset());
    }
  }

  /**
   * Returns whether a record after {@code position} is the next one, and reports a gap before it.
   */
  private boolean canContinueAt(LogPosition position) {
    detectGap(position);
    return log.getEndPosition().equals(position) && !isBacklogged();
  }

  private void recordProgress(PeerMessage.Progress progress) {
    silentTickCount = 0;
    sourceDurableOffset = Math.max(sourceDurableOffset, progress.durableOffset());
    var position = new LogPosition(progress.sentPosition().epoch(), progress.commitOffset());
    target = target == null || target.isBefore(position) ? position : target;
    services.appender().raiseCommitOffset(Math.min(progress.commitOffset(), log.getEndOffset()));
    detectGap(progress.sentPosition());
  }

  private void detectGap(LogPosition sentPosition) {
    hasGap = log.getEndPosition().isBefore(sentPosition);
    if (hasGap) {
      repeatRequest();
    }
  }

  private void repeatRequest() {
    if (services.scheduler().getMonotonicNanos() - lastRequestNanos >= Ticks.TICK_NANOS / 2
        && !isBacklogged()) {
      requestStream();
    }
  }

  private boolean isBacklogged() {
    if (learner) {
      return services.store().getUnsyncedBytes() > services.memoryLimits().getLearnerUnsyncedBytes()
          || services.yieldsDisk().getAsBoolean();
    }
    // Entries after this epoch's marker commit without any further record. So every log progresses,
    // and chains that pass through the same nodes in opposite orders cannot deadlock.
    return services.followerBudget().isExhausted()
        && log.getEndPosition().epoch() == epoch
        && log.getEndOffset() > log.getCommitOffset();
  }
}
