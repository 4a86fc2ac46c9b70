package io.chainlog.controllerserver;

import io.chainlog.protocol.Scheduler;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;

/**
 * Passes polls from one socket thread, to which it is confined, to the core's thread in groups.
 * Waking that thread costs more than recording a poll.
 */
final class PollBatcher {
  private static final long MAX_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(10);

  private final Scheduler socketScheduler;
  private final Executor coreExecutor;
  private final List<Runnable> deliveries = new ArrayList<>();
  private boolean timerScheduled;

  PollBatcher(Scheduler socketScheduler, Executor coreExecutor) {
    this.socketScheduler = socketScheduler;
    this.coreExecutor = coreExecutor;
  }

  /** Deliveries run on the core's thread in the order in which they were added. */
  void addDelivery(Runnable delivery) {
    deliveries.add(delivery);
    if (!timerScheduled) {
      timerScheduled = true;
      socketScheduler.schedule(
          MAX_DELAY_NANOS,
          () -> {
            timerScheduled = false;
            flushDeliveries();
          });
    }
  }

  void flushDeliveries() {
    if (!deliveries.isEmpty()) {
      List<Runnable> batch = List.copyOf(deliveries);
      deliveries.clear();
      coreExecutor.execute(() -> batch.forEach(Runnable::run));
    }
  }
}
