package io.chainlog.replication.node;

import io.chainlog.protocol.Scheduler;
import java.util.ArrayDeque;
import java.util.concurrent.TimeUnit;

/**
 * Delays an answer until a controller majority has confirmed a poll that was sent after the request
 * arrived. The chain table then holds every change that committed before the request. It sends no
 * poll of its own, so clients cannot raise the poll rate above that of a busy node.
 */
final class TableBarrier {
  private static final int MAX_WAITER_COUNT = 1024;

  /** In addition to twice the delay of the last confirmation, which slow controller disks raise. */
  private static final long TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(1);

  private record Waiter(
      long requiredSequence, long arrivalNanos, Runnable successAction, Runnable failureAction) {}

  private final Scheduler scheduler;
  private final ControllerPoller poller;
  private final ArrayDeque<Waiter> waiters = new ArrayDeque<>();

  TableBarrier(Scheduler scheduler, ControllerPoller poller) {
    this.scheduler = scheduler;
    this.poller = poller;
  }

  void addWaiter(Runnable successAction, Runnable failureAction) {
    if (waiters.size() >= MAX_WAITER_COUNT || !poller.hasMajorityContact()) {
      failureAction.run();
      return;
    }
    waiters.add(
        new Waiter(
            poller.getLastSequence() + 1,
            scheduler.getMonotonicNanos(),
            successAction,
            failureAction));
  }

  boolean hasWaiters() {
    return !waiters.isEmpty();
  }

  /** The table must already have the version of the reply that confirmed {@code pollSequence}. */
  void handleConfirmation(long pollSequence) {
    poller.recordTableConfirmation(pollSequence);
    while (!waiters.isEmpty() && waiters.element().requiredSequence() <= pollSequence) {
      waiters.remove().successAction().run();
    }
  }

  void handleTick() {
    long timeoutNanos = TIMEOUT_NANOS + 2 * poller.getConfirmationDelayNanos();
    while (!waiters.isEmpty()
        && (!poller.hasMajorityContact()
            || scheduler.getMonotonicNanos() - waiters.element().arrivalNanos() > timeoutNanos)) {
      waiters.remove().failureAction().run();
    }
  }
}
