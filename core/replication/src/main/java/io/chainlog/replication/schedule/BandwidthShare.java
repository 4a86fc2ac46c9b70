package io.chainlog.replication.schedule;

import io.chainlog.protocol.Scheduler;
import java.util.LinkedHashSet;
import java.util.SequencedSet;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;

/**
 * The rate that one class of readers shares. It halves while more urgent traffic is delayed, and
 * otherwise doubles in a fixed time.
 */
public final class BandwidthShare {
  /** A reader must finish even on a node whose chain links are always saturated. */
  private static final double MIN_BYTES_PER_SECOND = 4e6;

  private static final double MAX_BYTES_PER_SECOND = 1e11;
  private static final double NANOS_PER_SECOND = 1e9;
  private static final long CONTROL_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(20);
  private static final long MAX_BURST_NANOS = TimeUnit.MILLISECONDS.toNanos(5);

  private final Scheduler scheduler;
  private final long doublingNanos;
  private final BooleanSupplier mustYield;
  private final SequencedSet<Runnable> waiters = new LinkedHashSet<>();
  private double bytesPerSecond = MAX_BYTES_PER_SECOND;
  private long intervalStartNanos;
  private long intervalBytes;

  /** The time at which the recorded bytes have been sent at the permitted rate. */
  private long nextSendNanos;

  private boolean timerScheduled;
  private boolean runsWaiter;

  BandwidthShare(Scheduler scheduler, long doublingNanos, BooleanSupplier mustYield) {
    this.scheduler = scheduler;
    this.doublingNanos = doublingNanos;
    this.mustYield = mustYield;
    intervalStartNanos = scheduler.getMonotonicNanos();
    nextSendNanos = intervalStartNanos;
  }

  /**
   * Returns whether a reader may send now. Waiters have precedence, in the order of their arrival.
   */
  public boolean hasCapacity() {
    return (runsWaiter || waiters.isEmpty()) && scheduler.getMonotonicNanos() - nextSendNanos >= 0;
  }

  /** Runs {@code waiter} later, when there is capacity, once however often it was added. */
  public void awaitCapacity(Runnable waiter) {
    waiters.add(waiter);
    scheduleTimer();
  }

  /**
   * Runs {@code read} when there is capacity. It is not charged after {@code deadlineNanos}, when
   * it must refuse.
   */
  public void submitRead(long byteCount, long deadlineNanos, Runnable read) {
    awaitCapacity(
        () -> {
          recordBytes(scheduler.getMonotonicNanos() - deadlineNanos > 0 ? 0 : byteCount);
          read.run();
        });
  }

  /** Charges bytes that were read from disk for a reader. */
  public void recordBytes(long byteCount) {
    long nowNanos = scheduler.getMonotonicNanos();
    intervalBytes += byteCount;
    if (nowNanos - intervalStartNanos >= CONTROL_INTERVAL_NANOS) {
      adjustRate(nowNanos - intervalStartNanos);
      intervalStartNanos = nowNanos;
      intervalBytes = 0;
    }
    long debtNanos = Math.max(nextSendNanos - nowNanos, -MAX_BURST_NANOS);
    nextSendNanos = nowNanos + debtNanos + (long) (byteCount * NANOS_PER_SECOND / bytesPerSecond);
  }

  private void adjustRate(long elapsedNanos) {
    double rate =
        mustYield.getAsBoolean()
            ? Math.min(bytesPerSecond, intervalBytes * NANOS_PER_SECOND / elapsedNanos) / 2
            : bytesPerSecond * StrictMath.pow(2, (double) elapsedNanos / doublingNanos);
    bytesPerSecond = Math.clamp(rate, MIN_BYTES_PER_SECOND, MAX_BYTES_PER_SECOND);
  }

  boolean hasWaiters() {
    return !waiters.isEmpty();
  }

  private void scheduleTimer() {
    if (!timerScheduled && !waiters.isEmpty()) {
      timerScheduled = true;
      scheduler.schedule(
          Math.max(0, nextSendNanos - scheduler.getMonotonicNanos()), this::runWaiters);
    }
  }

  private void runWaiters() {
    runsWaiter = true;
    while (!waiters.isEmpty() && hasCapacity()) {
      waiters.removeFirst().run();
    }
    runsWaiter = false;
    timerScheduled = false;
    scheduleTimer();
  }
}
