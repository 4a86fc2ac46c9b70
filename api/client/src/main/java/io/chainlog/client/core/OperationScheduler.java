package io.chainlog.client.core;

import io.chainlog.protocol.Scheduler;
import java.util.ArrayList;
import java.util.List;

/**
 * Advances all unfinished operations of a thread from one timer. An append that is acknowledged in
 * time therefore costs a list element and no timer of its own, and an idle thread has no timer.
 */
final class OperationScheduler {
  private static final long MIN_SWEEP_DELAY_NANOS = 4_000_000;

  /** A sweep visits every operation, so a large backlog would leave no time to work it off. */
  private static final long SWEEP_DELAY_NANOS_PER_OPERATION = 5000;

  private static final long MAX_SWEEP_DELAY_NANOS = 1_000_000_000;

  private final Scheduler scheduler;
  private List<PendingOperation> operations = new ArrayList<>();
  private long minDelayNanos = MIN_SWEEP_DELAY_NANOS;
  private boolean isTimerSet;
  private long timerDeadlineNanos;
  private long timerGeneration;

  /** The sum of the times by which earlier sweeps were late. */
  private long lateNanos;

  OperationScheduler(Scheduler scheduler) {
    this.scheduler = scheduler;
  }

  void runOperation(PendingOperation operation) {
    runOperation(operation, scheduler.getMonotonicNanos());
  }

  void runOperation(PendingOperation operation, long nowNanos) {
    long delayNanos = operation.advanceState(nowNanos);
    if (delayNanos != PendingOperation.IDLE) {
      listOperation(operation, nowNanos, delayNanos);
    }
  }

  /** Runs {@code operation} after the current call stack has returned. */
  void runOperationLater(PendingOperation operation) {
    scheduler.schedule(0, () -> runOperation(operation));
  }

  /** Ensures that {@code operation} runs within about {@code delayNanos}. */
  void listOperation(PendingOperation operation, long nowNanos, long delayNanos) {
    if (!operation.isListed) {
      operation.isListed = true;
      operations.add(operation);
    }
    long sweepDelayNanos = Math.min(Math.max(delayNanos, minDelayNanos), MAX_SWEEP_DELAY_NANOS);
    // The slack keeps a series of slightly earlier deadlines from setting one timer each.
    if (!isTimerSet || timerDeadlineNanos - nowNanos > sweepDelayNanos + sweepDelayNanos / 4) {
      setTimer(nowNanos, sweepDelayNanos);
    }
  }

  /** Runs every unfinished operation soon, because a route or a client's state has changed. */
  void requestSweep() {
    long nowNanos = scheduler.getMonotonicNanos();
    if (!operations.isEmpty() && (!isTimerSet || timerDeadlineNanos - nowNanos > 0)) {
      setTimer(nowNanos, 0);
    }
  }

  /**
   * Returns the time of a clock that stops while a sweep is overdue. The thread is paused or busy
   * then, and responses may wait unread in its sockets.
   */
  long getRunningNanos() {
    long nowNanos = scheduler.getMonotonicNanos();
    return nowNanos - lateNanos - computeOverdueNanos(nowNanos);
  }

  void sweepOperations() {
    long nowNanos = scheduler.getMonotonicNanos();
    lateNanos += computeOverdueNanos(nowNanos);
    isTimerSet = false;
    timerGeneration++;
    List<PendingOperation> dueOperations = operations;
    operations = new ArrayList<>(dueOperations.size());
    minDelayNanos =
        Math.max(MIN_SWEEP_DELAY_NANOS, dueOperations.size() * SWEEP_DELAY_NANOS_PER_OPERATION);
    for (PendingOperation operation : dueOperations) {
      operation.isListed = false;
      runOperation(operation, nowNanos);
    }
    if (operations.isEmpty()) {
      minDelayNanos = MIN_SWEEP_DELAY_NANOS;
    }
  }

  private long computeOverdueNanos(long nowNanos) {
    return isTimerSet ? Math.max(0, nowNanos - timerDeadlineNanos) : 0;
  }

  private void setTimer(long nowNanos, long delayNanos) {
    isTimerSet = true;
    timerDeadlineNanos = nowNanos + delayNanos;
    long generation = ++timerGeneration;
    scheduler.schedule(
        delayNanos,
        () -> {
          if (generation == timerGeneration) {
            sweepOperations();
          }
        });
  }
}
