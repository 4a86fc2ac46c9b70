package io.chainlog.client.testing;

import io.chainlog.protocol.Scheduler;
import java.util.Comparator;
import java.util.PriorityQueue;
import java.util.function.BooleanSupplier;

/** Simulated time. It starts just before the 64-bit wraparound, which no code may notice. */
public final class ManualScheduler implements Scheduler {
  private static final long ORIGIN_NANOS = Long.MAX_VALUE - 30_000_000;
  private static final long LIMIT_NANOS = 600_000_000_000L;

  private record Timer(long elapsedNanos, long sequence, Runnable task) {}

  private final PriorityQueue<Timer> timers =
      new PriorityQueue<>(
          Comparator.comparingLong(Timer::elapsedNanos).thenComparingLong(Timer::sequence));
  private long elapsedNanos;
  private long sequence;

  @Override
  public long getMonotonicNanos() {
    // Like a real clock, it advances between two readings in one call.
    return ORIGIN_NANOS + ++elapsedNanos;
  }

  @Override
  public long getWallClockMillis() {
    return elapsedNanos / 1_000_000;
  }

  @Override
  public void schedule(long delayNanos, Runnable task) {
    timers.add(new Timer(elapsedNanos + delayNanos, sequence++, task));
  }

  public void advanceMillis(long durationMs) {
    long endNanos = elapsedNanos + durationMs * 1_000_000;
    while (!timers.isEmpty() && timers.element().elapsedNanos() <= endNanos) {
      runNextTimer();
    }
    elapsedNanos = Math.max(elapsedNanos, endNanos);
  }

  /** Returns the simulated milliseconds until {@code condition} held. */
  public long runUntil(BooleanSupplier condition) {
    long startNanos = elapsedNanos;
    while (!condition.getAsBoolean()) {
      if (timers.isEmpty() || elapsedNanos - startNanos > LIMIT_NANOS) {
        throw new AssertionError("the condition never held");
      }
      runNextTimer();
    }
    return (elapsedNanos - startNanos) / 1_000_000;
  }

  private void runNextTimer() {
    Timer timer = timers.remove();
    elapsedNanos = Math.max(elapsedNanos, timer.elapsedNanos());
    timer.task().run();
  }
}
