package io.chainlog.replication.schedule;

import io.chainlog.protocol.Scheduler;
import java.util.LinkedHashSet;
import java.util.SequencedSet;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;

/**
 * The rate that one class of readers shares. While more urgent traffic is backlogged, it is the
 * minimum. For a second after that it is a multiple of their recent mean, and then unlimited.
 *
 * <p>If the readers cause the backlogs, that mean falls to the link's spare capacity, and bounds
 * their next burst. If a peer causes them, the readers lose only that time: their mean grows while
 * backlogs take less than {@code 1 - 1 / BURST_FACTOR} of it. See journal/late-readers.md.
 */
public final class BandwidthShare {
  /** A reader must finish even on a node whose chain links are always saturated. */
  private static final double MIN_BYTES_PER_NANO = 4e6 / 1e9;

  private static final int BURST_FACTOR = 3;
  private static final long MEAN_WINDOW_NANOS = TimeUnit.MILLISECONDS.toNanos(300);
  private static final long LIMITED_NANOS = TimeUnit.SECONDS.toNanos(1);

  /** The end of a backlog raises no event. Unused time counts up to this interval too. */
  private static final long POLL_NANOS = TimeUnit.MILLISECONDS.toNanos(5);

  private final Scheduler scheduler;
  private final BooleanSupplier mustYield;
  private final SequencedSet<Runnable> waiters = new LinkedHashSet<>();

  /** The bytes sent until {@code lastSendNanos}, decayed with {@link #MEAN_WINDOW_NANOS}. */
  private double recentBytes;

  /** The bytes sent ahead of the permitted rate at {@code lastSendNanos}; negative if behind it. */
  private double excessBytes;

  private long lastSendNanos;
  private long lastYieldNanos;
  private boolean timerScheduled;
  private boolean runsWaiter;

  BandwidthShare(Scheduler scheduler, BooleanSupplier mustYield) {
    this.scheduler = scheduler;
    this.mustYield = mustYield;
    lastSendNanos = scheduler.getMonotonicNanos();
    lastYieldNanos = lastSendNanos - LIMITED_NANOS;
  }

  /**
   * Returns whether a reader may send now. Waiters have precedence, in the order of their arrival.
   */
  public boolean hasCapacity() {
    return (runsWaiter || waiters.isEmpty()) && computeDelayNanos() <= 0;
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
    long elapsedNanos = nowNanos - lastSendNanos;
    double rate = computeBytesPerNano(nowNanos);
    // Time that was unused at an unlimited rate must not permit a burst in the next backlog.
    excessBytes =
        byteCount
            + (Double.isInfinite(rate)
                ? 0
                : Math.max(excessBytes - rate * elapsedNanos, -rate * POLL_NANOS));
    recentBytes =
        byteCount + recentBytes * StrictMath.exp((double) -elapsedNanos / MEAN_WINDOW_NANOS);
    lastSendNanos = nowNanos;
  }

  private long computeDelayNanos() {
    long nowNanos = scheduler.getMonotonicNanos();
    return (long) (excessBytes / computeBytesPerNano(nowNanos)) - (nowNanos - lastSendNanos);
  }

  private double computeBytesPerNano(long nowNanos) {
    if (mustYield.getAsBoolean()) {
      lastYieldNanos = nowNanos;
      return MIN_BYTES_PER_NANO;
    }
    return nowNanos - lastYieldNanos >= LIMITED_NANOS
        ? Double.POSITIVE_INFINITY
        : Math.max(MIN_BYTES_PER_NANO, BURST_FACTOR * recentBytes / MEAN_WINDOW_NANOS);
  }

  boolean hasWaiters() {
    return !waiters.isEmpty();
  }

  private void scheduleTimer() {
    if (!timerScheduled && !waiters.isEmpty()) {
      timerScheduled = true;
      scheduler.schedule(Math.clamp(computeDelayNanos(), 0, POLL_NANOS), this::runWaiters);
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
