package io.chainlog.replication.chain;

import io.chainlog.cluster.ChainConfiguration;
import io.chainlog.cluster.ChainMember;
import io.chainlog.cluster.LogPosition;
import io.chainlog.cluster.NodeIdentity;
import io.chainlog.cluster.PeerMessage;
import io.chainlog.cluster.ReplicaReport;
import io.chainlog.cluster.Suspicion;
import io.chainlog.protocol.InvariantViolationError;
import io.chainlog.protocol.RecordBatch;
import io.chainlog.replication.ClusterClock;
import io.chainlog.replication.Ticks;
import io.chainlog.storage.LogStore;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * A member of a running chain, and the commit rule.
 *
 * <ol>
 *   <li>The head waits until no earlier head can hold a lease, then appends the epoch's marker. If
 *       its log ends below the resume offset, it also appends a gap up to that offset.
 *   <li>Each member forwards records at once, while its own disk syncs them.
 *   <li>The durable offset follows: the minimum of the predecessor's and the member's own, and
 *       {@code NO_OFFSET} until the marker and that gap are synced. No reader therefore sees a log
 *       that ends before its gap.
 *   <li>The tail's durable offset is the commit offset. Its first value activates the epoch.
 * </ol>
 */
public final class MemberRole implements EpochRole {
  /** Continuous large frames of other logs must not hide a stall for ever. */
  private static final long MAX_EXPLAINED_STALL_NANOS = TimeUnit.MINUTES.toNanos(2);

  private final ChainServices services;
  private final List<ChainMember> members;
  private final LogStore log;
  private final long epoch;
  private final long resumeOffset;
  private final LeaseGrants grants;
  private final HeartbeatRounds heartbeats;
  private final LearnerStreams learnerStreams;
  private final StallCounter commitStall = new StallCounter();
  private final StallCounter roundStall = new StallCounter();

  /** Null in the head. */
  private final @Nullable StreamReceiver receiver;

  /** Both null in the tail. */
  private final @Nullable NodeIdentity successor;

  private final @Nullable StreamSender successorStream;

  /** Whether this process was the head of the directly preceding epoch too. */
  private final boolean continuesTerm;

  private final HeadTerm term;

  private final long earliestMarkerNanos;
  private boolean markerTimerPending;
  private boolean markerAppended;
  private boolean active;
  private long announcedCommitOffset = PeerMessage.NO_OFFSET;

  public MemberRole(ChainServices services, ChainConfiguration configuration, LeaseGrants grants) {
    this.services = services;
    this.log = services.log();
    this.epoch = configuration.epoch();
    this.resumeOffset = services.bounds().getResumeOffset();
    this.grants = grants;
    this.members = configuration.members();
    int index = configuration.findMemberIndex(services.messenger().getIdentity());
    heartbeats = new HeartbeatRounds(services, configuration, grants);
    learnerStreams = new LearnerStreams(services.log(), services.messenger(), epoch);
    receiver =
        index == 0
            ? null
            : new StreamReceiver(
                services, epoch, members.get(index - 1).identity(), /* learner= */ false);
    successor = index == members.size() - 1 ? null : members.get(index + 1).identity();
    successorStream =
        successor == null
            ? null
            : new StreamSender(services.log(), services.messenger(), epoch, successor);
    term = services.headTerm();
    continuesTerm = index == 0 && term.isContinuedBy(epoch);
    earliestMarkerNanos =
        services.scheduler().getMonotonicNanos()
            + (configuration.requiresLeaseWait() && !continuesTerm
                ? LeaseGrants.computeGrantNanos(LeaseGrants.MAX_LEASE_MS)
                : 0);
    if (receiver != null) {
      receiver.requestStream();
    }
  }

  public HeartbeatRounds getHeartbeats() {
    return heartbeats;
  }

  public boolean isHead() {
    return receiver == null;
  }

  public long getEpoch() {
    return epoch;
  }

  /** Returns whether this member has seen the epoch's marker commit. */
  public boolean isActive() {
    return active;
  }

  /** Returns whether a marker of this head has committed, and so all entries of earlier heads. */
  public boolean isTermActive() {
    return markerAppended && term.isActive();
  }

  /** Returns whether this is the head and it has begun the epoch, so that batches may follow. */
  public boolean hasAppendedMarker() {
    return markerAppended;
  }

  /** True on at most one node of a log at any time (P6). */
  public boolean isActingHead() {
    return markerAppended && heartbeats.hasLease();
  }

  /** Returns how long this member has waited for a commit or for a heartbeat round. */
  public long getStallNanos() {
    return Math.max(commitStall.getTickCount(), roundStall.getTickCount()) * Ticks.TICK_NANOS;
  }

  /** Returns the part of the stall since a slow frame last moved to or from a member. */
  public long getUnexplainedStallNanos() {
    long stallNanos = getStallNanos();
    if (stallNanos > 0 && stallNanos < MAX_EXPLAINED_STALL_NANOS) {
      for (ChainMember member : members) {
        stallNanos =
            Math.min(
                stallNanos, services.health().measureTimeSinceSlowFrameNanos(member.identity()));
      }
    }
    return stallNanos;
  }

  public boolean hasFailedMember() {
    for (ChainMember member : members) {
      Suspicion suspicion = services.health().findSuspicion(member.identity());
      if (suspicion != null && suspicion.severity() == Suspicion.Severity.FAILED) {
        return true;
      }
    }
    return false;
  }

  /** Returns whether the epoch is active and no heartbeat round is in flight. */
  public boolean isSettled() {
    return active && heartbeats.getConfirmedSequence() == heartbeats.getLastSequence();
  }

  /** Lets the next head start without waiting. Call it only once this role is discarded. */
  public void releaseLease() {
    heartbeats.sendToMembers(new PeerMessage.LeaseRelease(log.getLogId(), epoch));
  }

  @Override
  public void handleMessage(NodeIdentity sender, PeerMessage message) {
    switch (message) {
      case PeerMessage.Follow request when successorStream != null && sender.equals(successor) ->
          successorStream.handleFollow(request);
      case PeerMessage.Follow request -> learnerStreams.handleFollow(sender, request);
      case PeerMessage.Unfollow _ -> learnerStreams.handleUnfollow(sender);
      case PeerMessage.Commit commit -> recordCommit(commit.commitOffset());
      case PeerMessage.Heartbeat heartbeat ->
          heartbeats.handleHeartbeat(
              sender, heartbeat, active ? log.getCommitOffset() : PeerMessage.NO_OFFSET);
      case PeerMessage.HeartbeatReply reply -> {
        recordCommit(reply.commitOffset());
        heartbeats.handleReply(sender, reply);
      }
      default -> {
        if (receiver != null) {
          receiver.handleMessage(sender, message);
        }
      }
    }
  }

  @Override
  public void handleTick() {
    heartbeats.handleTick();
    if (markerAppended || receiver != null) {
      commitStall.handleTick(
          active ? log.getCommitOffset() : PeerMessage.NO_OFFSET, log.getEndOffset());
    }
    roundStall.handleTick(heartbeats.getConfirmedSequence(), heartbeats.getLastSequence());
    // A new round replaces a lost one, and its replies replace a lost Commit.
    if (commitStall.isRetryDue() || roundStall.isRetryDue()) {
      heartbeats.startRound();
    }
    learnerStreams.handleTick();
    if (receiver != null) {
      receiver.handleTick(active);
    }
    if (successorStream != null) {
      successorStream.handleTick();
    }
  }

  @Override
  public void updateLearners(List<NodeIdentity> learners) {
    learnerStreams.updateLearners(learners);
  }

  @Override
  public void flushMessages() {
    if (receiver == null && !markerAppended) {
      startEpoch();
    }
    // Only with the marker does this log have all the terms of the head's.
    if (log.getEpochHistory().getLastEpoch() != epoch
        || (receiver == null ? !markerAppended : !receiver.isAligned())) {
      return;
    }
    LogPosition durablePosition = log.getDurablePosition();
    long durableOffset =
        durablePosition.epoch() == epoch && durablePosition.offset() >= resumeOffset
            ? durablePosition.offset()
            : PeerMessage.NO_OFFSET;
    if (receiver != null) {
      durableOffset = Math.min(durableOffset, receiver.getSourceDurableOffset());
    }
    if (successorStream != null) {
      successorStream.flushStream(durableOffset, Long.MAX_VALUE);
    } else if (durableOffset > announcedCommitOffset) {
      announcedCommitOffset = durableOffset;
      heartbeats.sendToMembers(new PeerMessage.Commit(log.getLogId(), epoch, durableOffset));
      recordCommit(durableOffset);
    }
    // Learners need only what has committed, and must not share the uplink with the successor's
    // copy of a large batch. The tail has no successor.
    learnerStreams.flushStreams(successorStream == null ? Long.MAX_VALUE : log.getCommitOffset());
  }

  @Override
  public boolean isBlocked() {
    return (successorStream != null && successorStream.isBlocked()) || learnerStreams.isBlocked();
  }

  @Override
  public ReplicaReport.Status getStatus() {
    if (receiver != null && receiver.isDiverged()) {
      return ReplicaReport.Status.DIVERGED;
    }
    return active ? ReplicaReport.Status.ACTIVE : ReplicaReport.Status.ACTIVATING;
  }

  /** Appends the marker, or waits until no earlier head can hold a lease and a gap has a time. */
  private void startEpoch() {
    long nowNanos = services.scheduler().getMonotonicNanos();
    long waitNanos =
        Math.max(earliestMarkerNanos - nowNanos, grants.computeRemainingNanos(nowNanos));
    if (waitNanos > 0) {
      scheduleMarker(waitNanos);
      return;
    }
    // The age limit would trim the gap of a lost end at once if it had no timestamp.
    if (resumeOffset > Math.max(log.getEndOffset(), services.bounds().getFirstOffset())
        && !services.clock().canAssignTimestamps()) {
      scheduleMarker(Ticks.TICK_NANOS);
      return;
    }
    if (continuesTerm) {
      log.continueTerm(epoch);
    } else {
      services.appender().appendBatch(RecordBatch.createMarker(epoch, log.getEndOffset()));
    }
    appendGap();
    markerAppended = true;
    term.recordMarker(epoch);
  }

  private void appendGap() {
    if (log.getEndOffset() < resumeOffset) {
      ClusterClock clock = services.clock();
      log.appendBatch(
          RecordBatch.createGap(
              resumeOffset - log.getEndOffset(),
              epoch,
              log.getEndOffset(),
              Math.max(
                  log.getLastTimestampMs(),
                  clock.canAssignTimestamps() ? clock.readTimestampMs() : 0)));
    }
  }

  private void scheduleMarker(long waitNanos) {
    if (!markerTimerPending) {
      markerTimerPending = true;
      services
          .scheduler()
          .schedule(
              waitNanos,
              () -> {
                markerTimerPending = false;
                services.flushRequester().run();
              });
    }
  }

  private void recordCommit(long commitOffset) {
    if (commitOffset == PeerMessage.NO_OFFSET) {
      return;
    }
    if (log.getEpochHistory().getLastEpoch() != epoch) {
      throw new InvariantViolationError(
          "logId=%d epoch=%d: commitOffset=%d arrived before the marker"
              .formatted(log.getLogId(), epoch, commitOffset));
    }
    services.appender().raiseCommitOffset(commitOffset);
    if (!active) {
      active = true;
      term.recordActivation(epoch);
      log.clearDamagedSuffix();
      services.pollRequester().run();
    }
  }
}
