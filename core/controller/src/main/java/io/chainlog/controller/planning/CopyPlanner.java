package io.chainlog.controller.planning;

import io.chainlog.cluster.ReplicaReport;
import io.chainlog.cluster.Suspicion;
import io.chainlog.cluster.Suspicion.Slowness;
import io.chainlog.controller.state.CopyTarget;
import io.chainlog.controller.state.LogEditor;
import io.chainlog.controller.state.LogRecord;
import io.chainlog.controller.state.ReplicaMove;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Maintains a log's {@link CopyTarget}s. A target is in one of three states:
 *
 * <ul>
 *   <li>It has reserved space for the whole log, and copies.
 *   <li>It has that space, but copies only what an absent holder lacks, while that one may return.
 *   <li>The log does not fit. It copies nothing, and stores new entries up to its reservation.
 * </ul>
 */
final class CopyPlanner {
  /** The share of a node's available space that a member without space for the log may use. */
  private static final int EMERGENCY_SPACE_DIVISOR = 4;

  /** One second for each 10 GB, which adds a few percent to a copy if the holder stays away. */
  private static final long AWAITED_BYTES_PER_MS = 10_000_000;

  private final ChainView view;
  private final Placement placement;

  CopyPlanner(ChainView view, Placement placement) {
    this.view = view;
    this.placement = placement;
  }

  /** Returns the log with the targets' next states. */
  LogRecord updateTargets() {
    if (view.log().copyTargets().isEmpty() && !view.getChain().repairs().outOfSpace()) {
      return view.log();
    }
    LogEditor editor = view.log().editLog().setOutOfSpace(false);
    for (CopyTarget target : view.log().copyTargets()) {
      ReplicaView replica = view.replicas().get(target.nodeId());
      if (replica == null || hasEnded(target, replica)) {
        editor.removeCopyTarget(target.nodeId());
        continue;
      }
      CopyTarget next = updateTarget(target, replica);
      if (!next.equals(target)) {
        putTarget(editor, replica, next);
      }
      if (view.isMember(replica) && isExhausted(next, replica)) {
        editor.setOutOfSpace(true);
      }
    }
    return editor.buildLog();
  }

  /** Returns the log with {@code learners}, and with a reservation for each new one. */
  LogRecord setLearners(List<ReplicaView> learners) {
    LogEditor editor =
        view.log().editLog().setLearners(learners.stream().map(ReplicaView::getIdentity).toList());
    for (ReplicaView learner : learners) {
      if (view.getChain().learners().contains(learner.getIdentity())
          || view.estimateBytesToCopy(learner) == 0) {
        continue;
      }
      CopyTarget target = view.log().findCopyTarget(learner.getIdentity());
      if (target == null) {
        long firstMemberOffset = learner.report() == null ? view.getCommitOffset() : 0;
        target =
            new CopyTarget(
                learner.getId(), learner.getIdentity().storageId(), 0, firstMemberOffset, 0);
      }
      putTarget(
          editor,
          learner,
          placement.getSpace().fitsCopy(view, learner)
              ? reserveCopySpace(target, learner, findAwaitedOffset(learner))
              : target.withReservation(computeEmergencyBytes(learner), CopyTarget.NO_SPACE_OFFSET));
    }
    return editor.buildLog();
  }

  /** Returns whether a replica without space for the log has used up its reservation. */
  static boolean isExhausted(@Nullable CopyTarget target, ReplicaView replica) {
    return target != null
        && !target.hasSpace()
        && replica.getStoredBytes() >= target.reservedBytes();
  }

  /** Returns whether a node on which the log does not fit can still store new entries. */
  boolean hasEmergencySpace(ReplicaView replica) {
    // The margin keeps small changes of the free space from causing a decision each.
    return computeEmergencyBytes(replica) > replica.getStoredBytes() + replica.getStoredBytes() / 4
        || !isExhausted(view.log().findCopyTarget(replica.getIdentity()), replica);
  }

  private boolean hasEnded(CopyTarget target, ReplicaView replica) {
    if (replica.node().isLost() || replica.getIdentity().storageId() != target.storageId()) {
      return true;
    }
    // Before it is aligned with the head, a replica does not know what it lacks.
    return isListed(replica)
        ? replica.hasAllEntries()
            && (view.isServing(replica)
                || replica.hasStatus(view.getEpoch(), ReplicaReport.Status.READY_TO_JOIN))
        : view.isFullyReplicated();
  }

  private CopyTarget updateTarget(CopyTarget target, ReplicaView replica) {
    if (!isListed(replica)) {
      return isReservationExpired(replica)
          ? target.withReservation(0, target.copyStartOffset())
          : target;
    }
    ReplicaReport report = replica.report();
    if (report == null || !replica.node().isLive() || !view.hasLiveFirstMember()) {
      return target;
    }
    SpaceLedger space = placement.getSpace();
    if (!target.hasSpace()) {
      if (space.fitsCopy(view, replica)) {
        return reserveCopySpace(target, replica, 0);
      }
      return isExhausted(target, replica) && hasEmergencySpace(replica)
          ? target.withReservation(computeEmergencyBytes(replica), CopyTarget.NO_SPACE_OFFSET)
          : target;
    }
    if (!report.missingRanges().isEmpty()
        && view.estimateBytesToCopy(replica) > space.getAvailableBytes(view, replica)) {
      // Another program or log has taken the space. The copy stops before it fills the disk.
      return target.withReservation(computeEmergencyBytes(replica), CopyTarget.NO_SPACE_OFFSET);
    }
    return target.copyStartOffset() > 0
            && listAwaitedHolders(replica, replica.durations().listingMs()).findAny().isEmpty()
        ? target.withReservation(target.reservedBytes(), 0)
        : target;
  }

  /** Another log's copy would leave the space of this partial copy useless to both. */
  private boolean isReservationExpired(ReplicaView replica) {
    long absenceMs = view.log().isListed(replica.getId()) ? 0 : replica.durations().listingMs();
    return view.getChain().members().size() >= view.topic().chainLength()
        ? absenceMs >= computeWaitMs(replica)
        : Math.min(absenceMs, replica.node().uptimeMs()) >= Timeouts.MAX_HOLDER_WAIT_MS;
  }

  private CopyTarget reserveCopySpace(CopyTarget target, ReplicaView replica, long startOffset) {
    return target.withReservation(
        replica.getStoredBytes() + SpaceLedger.estimateRequiredBytes(view, replica), startOffset);
  }

  /**
   * A renewal counts what the replica has used, so that renewals cannot add up to the whole disk.
   */
  private long computeEmergencyBytes(ReplicaView replica) {
    long availableBytes = placement.getSpace().getAvailableBytes(view, replica);
    return isExhausted(view.log().findCopyTarget(replica.getIdentity()), replica)
        ? (replica.getStoredBytes() + availableBytes) / EMERGENCY_SPACE_DIVISOR
        : replica.getStoredBytes() + availableBytes / EMERGENCY_SPACE_DIVISOR;
  }

  /** Returns the end of an absent holder that a new learner should wait for, or 0. */
  private long findAwaitedOffset(ReplicaView learner) {
    return listAwaitedHolders(learner, 0)
        .map(ReplicaView::report)
        .filter(Objects::nonNull)
        .mapToLong(ReplicaReport::commitOffset)
        .max()
        .orElse(0);
  }

  private Stream<ReplicaView> listAwaitedHolders(ReplicaView replica, long waitedMs) {
    ReplicaMove move = view.log().move();
    if (move != null && move.targetNode().equals(replica.getId())) {
      return Stream.empty();
    }
    // A new leader lacks polls at first, which must not end a wait.
    if (view.countLiveCopies() + countWorkingHolders() < 2
        && view.getRegisteredMembers().stream().allMatch(member -> member.node().poll() != null)) {
      return Stream.empty();
    }
    return view.replicas().values().stream()
        // A slow member leaves as soon as its replacement has joined.
        .filter(
            holder -> !view.isMember(holder) || ChainHealth.isSlow(view, holder, Slowness.PRESENT))
        .filter(holder -> !holder.isDiverged() && !holder.isCopyStalled())
        .filter(
            holder ->
                !holder.node().isLost()
                    && !holder.node().isDiskFull()
                    && !holder.node().node().draining())
        .filter(holder -> holder.node().poll() == null || view.hasLessToCopy(holder, replica))
        .filter(
            holder ->
                (waitedMs < Timeouts.MAX_HOLDER_WAIT_MS
                        && measureAbsenceMs(holder) < computeWaitMs(holder))
                    || (holder.isAwaitedWithSite() && !lacksSiteWithCopy()));
  }

  /** Counts the holders outside the chain that work and have most of the log. */
  private long countWorkingHolders() {
    return view.replicas().values().stream()
        .filter(holder -> !view.isMember(holder) && holder.node().isLive() && holder.canReturn())
        .filter(holder -> HolderWait.holdsMostOfLog(view, holder))
        .filter(holder -> measureAbsenceMs(holder) < Timeouts.LIVE_MS)
        .count();
  }

  /** Returns for how long it has not polled, or has not answered a member or synced its disk. */
  private long measureAbsenceMs(ReplicaView holder) {
    return view.getRegisteredMembers().stream()
        .map(member -> member.node().findSuspicion(holder.getIdentity()))
        .filter(suspicion -> suspicion != null && suspicion.isCurrent())
        .mapToLong(Suspicion::delayMs)
        .reduce(holder.node().timeSinceLastPollMs(), Math::max);
  }

  private boolean lacksSiteWithCopy() {
    return view.getRegisteredMembers().stream().allMatch(member -> member.node().poll() != null)
        && view.countMissingSites(view.listCompleteMembers()) > 0;
  }

  private long computeWaitMs(ReplicaView holder) {
    boolean isTarget = view.log().findCopyTarget(holder.getIdentity()) != null;
    long storedBytes = holder.node().poll() == null ? view.getLogBytes() : holder.getStoredBytes();
    // A shutdown is no fault, so the disk still has its copy, and its process is expected back.
    if (holder.node().isStopping()) {
      return storedBytes > ChainView.SHORT_COPY_BYTES
          ? Timeouts.MAX_HOLDER_WAIT_MS
          : Timeouts.TARGET_RESTART_MS;
    }
    // A silent process is more often paused than lost.
    long minWaitMs = holder.node().disconnected() ? Timeouts.SPARE_DELAY_MS : Timeouts.BALANCE_MS;
    return Math.clamp(
        storedBytes / AWAITED_BYTES_PER_MS,
        isTarget ? Timeouts.TARGET_RESTART_MS : minWaitMs,
        Timeouts.MAX_HOLDER_WAIT_MS);
  }

  private boolean isListed(ReplicaView replica) {
    return view.isMember(replica) || view.getChain().learners().contains(replica.getIdentity());
  }

  private void putTarget(LogEditor editor, ReplicaView replica, CopyTarget target) {
    placement.getSpace().recordReservation(view, replica, target.reservedBytes());
    editor.putCopyTarget(target);
  }
}
