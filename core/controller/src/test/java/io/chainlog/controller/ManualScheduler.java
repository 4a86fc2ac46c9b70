package io.chainlog.controller;

import io.chainlog.protocol.Scheduler;
import java.util.Comparator;
import java.util.PriorityQueue;
import java.util.concurrent.TimeUnit;

/** A clock that only a test advances. */
final class ManualScheduler implements Scheduler {
  private record Timer(long dueNanos, long order, Runnable task) {}

  private final PriorityQueue<Timer> timers =
      new PriorityQueue<>(
          Comparator.comparingLong(Timer::dueNanos).thenComparingLong(Timer::order));
  private long nowNanos = -TimeUnit.SECONDS.toNanos(3);
  private long timerCount;

  @Override
  public long getMonotonicNanos() {
    return nowNanos;
  }

  @Override
  public long getWallClockMillis() {
    return 1_800_000_000_000L + nowNanos / 1_000_000;
  }

  @Override
  public void schedule(long delayNanos, Runnable task) {
    timers.add(new Timer(nowNanos + delayNanos, timerCount++, task));
  }

  void scheduleMs(long delayMs, Runnable task) {
    schedule(TimeUnit.MILLISECONDS.toNanos(delayMs), task);
  }

  void runFor(long durationMs) {
    long endNanos = nowNanos + TimeUnit.MILLISECONDS.toNanos(durationMs);
    while (!timers.isEmpty() && timers.peek().dueNanos() <= endNanos) {
      Timer timer = timers.poll();
      nowNanos = Math.max(nowNanos, timer.dueNanos());
      timer.task().run();
    }
    nowNanos = endNanos;
  }

  /** Advances the clock and runs no timer, as when the whole machine stalls. */
  void skipTime(long durationMs) {
    nowNanos += TimeUnit.MILLISECONDS.toNanos(durationMs);
  }
}
