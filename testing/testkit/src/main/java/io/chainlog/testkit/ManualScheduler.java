package io.chainlog.testkit;

import io.chainlog.protocol.Scheduler;
import java.util.Comparator;
import java.util.PriorityQueue;
import java.util.function.BooleanSupplier;

/**
 * A clock that only a test advances. Timers with equal deadlines run in the order of scheduling.
 */
public final class ManualScheduler implements Scheduler {
  private static final long NANOS_PER_MS = 1_000_000;
  private static final long CONDITION_TIMEOUT_MS = 600_000;

  private record Timer(long dueNanos, long sequence, Runnable task) {}

  private final PriorityQueue<Timer> timers =
      new PriorityQueue<>(
          Comparator.comparingLong(Timer::dueNanos).thenComparingLong(Timer::sequence));
  private final long originNanos;
  private final long wallClockOriginMs;
  private final long nanosPerReading;
  private long elapsedNanos;
  private long sequence;

  /** Starts both clocks at 0. */
  public ManualScheduler() {
    this(0, 0, 0);
  }

  /** Each call of {@link #getMonotonicNanos} advances both clocks by {@code nanosPerReading}. */
  public ManualScheduler(long originNanos, long wallClockOriginMs, long nanosPerReading) {
    this.originNanos = originNanos;
    this.wallClockOriginMs = wallClockOriginMs;
    this.nanosPerReading = nanosPerReading;
  }

  /** Returns a clock that overflows 64 bits after 30 ms, and never returns a value twice. */
  public static ManualScheduler createNearOverflow() {
    return new ManualScheduler(Long.MAX_VALUE - 30 * NANOS_PER_MS, 0, 1);
  }

  @Override
  public long getMonotonicNanos() {
    elapsedNanos += nanosPerReading;
    return originNanos + elapsedNanos;
  }

  @Override
  public long getWallClockMillis() {
    return wallClockOriginMs + getElapsedMillis();
  }

  public long getElapsedMillis() {
    return elapsedNanos / NANOS_PER_MS;
  }

  @Override
  public void schedule(long delayNanos, Runnable task) {
    timers.add(new Timer(elapsedNanos + delayNanos, sequence++, task));
  }

  public void scheduleMs(long delayMs, Runnable task) {
    schedule(delayMs * NANOS_PER_MS, task);
  }

  /** Advances the clock as a task does that blocks its thread, so timers become overdue. */
  public void blockThread(long durationMs) {
    elapsedNanos += durationMs * NANOS_PER_MS;
  }

  /** Advances the clock, and runs the timers that become due. */
  public void advanceMillis(long durationMs) {
    long endNanos = elapsedNanos + durationMs * NANOS_PER_MS;
    while (!timers.isEmpty() && timers.element().dueNanos() <= endNanos) {
      runNextTimer();
    }
    elapsedNanos = Math.max(elapsedNanos, endNanos);
  }

  /** Advances the clock and runs no timer, as when the process is paused. */
  public void skipTime(long durationMs) {
    elapsedNanos += durationMs * NANOS_PER_MS;
  }

  /** Returns the simulated milliseconds until {@code condition} held. */
  public long runUntil(BooleanSupplier condition) {
    long startNanos = elapsedNanos;
    while (!condition.getAsBoolean()) {
      if (timers.isEmpty() || elapsedNanos - startNanos > CONDITION_TIMEOUT_MS * NANOS_PER_MS) {
        throw new AssertionError(
            "condition is false at elapsedMs=%d, timerCount=%d"
                .formatted(getElapsedMillis(), timers.size()));
      }
      runNextTimer();
    }
    return (elapsedNanos - startNanos) / NANOS_PER_MS;
  }

  /** Advances the clock to the earliest timer, which must exist, and runs it. */
  public void runNextTimer() {
    Timer timer = timers.remove();
    elapsedNanos = Math.max(elapsedNanos, timer.dueNanos());
    timer.task().run();
  }

  public void cancelTimers() {
    timers.clear();
  }
}
