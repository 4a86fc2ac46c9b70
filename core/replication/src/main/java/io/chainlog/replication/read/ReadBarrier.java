package io.chainlog.replication.read;

import io.chainlog.protocol.ErrorCode;
import io.chainlog.protocol.Scheduler;
import io.chainlog.replication.chain.HeartbeatRounds;
import io.chainlog.replication.chain.MemberRole;
import java.util.ArrayDeque;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Delays an answer about the end of the log until every member has answered a heartbeat that was
 * sent after the request arrived (P4). A later epoch cannot commit before one of these members has
 * left this one, and the tail's reply carries its commit offset, so the local commit offset then
 * covers every append that was acknowledged before the request. Concurrent requests share a round.
 */
final class ReadBarrier {
  private static final int MAX_WAITER_COUNT = 20_000;
  private static final long TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(2);

  private static final class Waiter {
    final long arrivalNanos;
    final Runnable successAction;
    final Consumer<ErrorCode> failureAction;
    long requiredSequence;

    Waiter(
        long arrivalNanos,
        long requiredSequence,
        Runnable successAction,
        Consumer<ErrorCode> failureAction) {
      this.arrivalNanos = arrivalNanos;
      this.requiredSequence = requiredSequence;
      this.successAction = successAction;
      this.failureAction = failureAction;
    }
  }

  private final Scheduler scheduler;
  private final ReadLease lease;
  private final ArrayDeque<Waiter> waiters = new ArrayDeque<>();

  /** Null while the replica answers no reads. */
  private @Nullable MemberRole role;

  ReadBarrier(ReadServices services) {
    this.scheduler = services.scheduler();
    this.lease = new ReadLease(services);
  }

  /** Returns whether committed entries may be sent without the barrier. */
  boolean hasLease() {
    return lease.isValid();
  }

  /** Moves the waiters to the first round of a new epoch, or fails them if there is no role. */
  void setRole(@Nullable MemberRole newRole) {
    if (Objects.equals(newRole, role)) {
      return;
    }
    role = newRole;
    waiters.forEach(waiter -> waiter.requiredSequence = 1);
    while (newRole == null && !waiters.isEmpty()) {
      waiters.remove().failureAction.accept(ErrorCode.NOT_SERVING);
    }
  }

  boolean isServing() {
    return role != null;
  }

  /** Returns whether no node can still serve an entry that this one knows as given up. */
  boolean canReportLoss() {
    return isEpochActive() && lease.canReportLoss();
  }

  /** Returns whether every member is known to have entered the present epoch. */
  private boolean isEpochActive() {
    return role != null && role.isActive();
  }

  void addWaiter(Runnable successAction, Consumer<ErrorCode> failureAction) {
    if (role == null || waiters.size() >= MAX_WAITER_COUNT) {
      failureAction.accept(role == null ? ErrorCode.NOT_SERVING : ErrorCode.OVERLOADED);
      return;
    }
    waiters.add(
        new Waiter(
            scheduler.getMonotonicNanos(),
            role.getHeartbeats().getLastSequence() + 1,
            successAction,
            failureAction));
  }

  void handleTick() {
    if (isEpochActive()) {
      lease.recordLosses();
    }
    while (!waiters.isEmpty()
        && scheduler.getMonotonicNanos() - waiters.element().arrivalNanos > TIMEOUT_NANOS) {
      waiters.remove().failureAction.accept(ErrorCode.UNAVAILABLE);
    }
  }

  void flushWaiters() {
    if (role == null || waiters.isEmpty()) {
      return;
    }
    HeartbeatRounds heartbeats = role.getHeartbeats();
    // One round is in flight at a time, apart from those that the ticks start.
    if (waiters.getLast().requiredSequence > heartbeats.getLastSequence()
        && heartbeats.getConfirmedSequence() == heartbeats.getLastSequence()) {
      heartbeats.startRound();
    }
    long confirmedSequence = role.isActive() ? heartbeats.getConfirmedSequence() : 0;
    while (!waiters.isEmpty() && waiters.element().requiredSequence <= confirmedSequence) {
      lease.recordEpochConfirmation(waiters.element().arrivalNanos);
      waiters.remove().successAction.run();
    }
  }
}
