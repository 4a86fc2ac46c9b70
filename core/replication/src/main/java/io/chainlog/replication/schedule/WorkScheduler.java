package io.chainlog.replication.schedule;

import io.chainlog.protocol.Scheduler;
import java.util.LinkedHashSet;
import java.util.SequencedSet;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;

/**
 * Subordinates a node's readers to its chains. Protocol messages and appends are never delayed. The
 * work for tailing readers is bounded whatever their number. Replays get the bandwidth that the
 * chain links leave, because TCP alone would share a link equally among all connections.
 */
public final class WorkScheduler {
  /** A replay must finish even on a node whose chain links are always saturated. */
  static final double MIN_REPLAY_BYTES_PER_SECOND = 4e6;

  private static final double MAX_REPLAY_BYTES_PER_SECOND = 1e11;
  private static final double NANOS_PER_SECOND = 1e9;

  /** A backlog of this age is congestion, and not one large batch in transmission. */
  private static final long CONGESTION_NANOS = TimeUnit.MILLISECONDS.toNanos(5);

  private static final long CONTROL_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(20);
  private static final long MAX_BURST_NANOS = TimeUnit.MILLISECONDS.toNanos(5);
  private static final long PUSH_NANOS_PER_SUBSCRIPTION = TimeUnit.MICROSECONDS.toNanos(25);
  private static final long VISIT_NANOS_PER_SUBSCRIPTION = TimeUnit.MICROSECONDS.toNanos(200);
  private static final long MAX_READER_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(1500);

  private final Scheduler scheduler;
  private final LongSupplier chainBacklogNanos;
  private final SequencedSet<Runnable> replayWaiters = new LinkedHashSet<>();
  private double replayBytesPerSecond = MAX_REPLAY_BYTES_PER_SECOND;
  private long intervalStartNanos;
  private long intervalBytes;

  /** The time at which the replayed bytes have been sent at the permitted rate. */
  private long nextReplayNanos;

  private boolean timerScheduled;
  private boolean runsWaiter;
  private int subscriptionCount;

  /** {@code chainBacklogNanos} tells for how long some chain link has had unsent bytes. */
  public WorkScheduler(Scheduler scheduler, LongSupplier chainBacklogNanos) {
    this.scheduler = scheduler;
    this.chainBacklogNanos = chainBacklogNanos;
    intervalStartNanos = scheduler.getMonotonicNanos();
    nextReplayNanos = intervalStartNanos;
  }

  public boolean isChainCongested() {
    return chainBacklogNanos.getAsLong() > CONGESTION_NANOS;
  }

  public void addSubscriptions(int count) {
    subscriptionCount += count;
  }

  /**
   * Returns the least time between two pushes to the {@code readerCount} tailing readers of one
   * log. It follows the node's total, but a log with few readers is not delayed for one with
   * thousands.
   */
  public long getPushIntervalNanos(int readerCount) {
    return Math.min(
        Math.min(subscriptionCount, 8 * readerCount) * PUSH_NANOS_PER_SUBSCRIPTION,
        MAX_READER_INTERVAL_NANOS);
  }

  /** Returns the time in which every subscription is considered for a heartbeat once. */
  public long getVisitIntervalNanos() {
    return Math.min(subscriptionCount * VISIT_NANOS_PER_SUBSCRIPTION, MAX_READER_INTERVAL_NANOS);
  }

  /**
   * Returns whether a replay may send now. Waiters have precedence, in the order of their arrival.
   */
  public boolean hasReplayCapacity() {
    return (runsWaiter || replayWaiters.isEmpty())
        && scheduler.getMonotonicNanos() - nextReplayNanos >= 0;
  }

  /** Runs {@code waiter} later, when there is capacity, once however often it was added. */
  public void awaitReplayCapacity(Runnable waiter) {
    replayWaiters.add(waiter);
    scheduleTimer();
  }

  /**
   * Runs {@code read} when there is capacity. It is not charged after {@code deadlineNanos}, when
   * it must refuse.
   */
  public void submitReplay(long byteCount, long deadlineNanos, Runnable read) {
    awaitReplayCapacity(
        () -> {
          recordReplay(scheduler.getMonotonicNanos() - deadlineNanos > 0 ? 0 : byteCount);
          read.run();
        });
  }

  /** Charges bytes that were read from disk for a reader. */
  public void recordReplay(long byteCount) {
    long nowNanos = scheduler.getMonotonicNanos();
    intervalBytes += byteCount;
    if (nowNanos - intervalStartNanos >= CONTROL_INTERVAL_NANOS) {
      adjustRate((nowNanos - intervalStartNanos) / NANOS_PER_SECOND);
      intervalStartNanos = nowNanos;
      intervalBytes = 0;
    }
    long debtNanos = Math.max(nextReplayNanos - nowNanos, -MAX_BURST_NANOS);
    nextReplayNanos =
        nowNanos + debtNanos + (long) (byteCount * NANOS_PER_SECOND / replayBytesPerSecond);
  }

  /** Halves the measured rate on congestion. Otherwise the limit doubles each second. */
  private void adjustRate(double elapsedSeconds) {
    double rate =
        isChainCongested()
            ? Math.min(replayBytesPerSecond, intervalBytes / elapsedSeconds) / 2
            : replayBytesPerSecond * StrictMath.pow(2, elapsedSeconds);
    replayBytesPerSecond =
        Math.clamp(rate, MIN_REPLAY_BYTES_PER_SECOND, MAX_REPLAY_BYTES_PER_SECOND);
  }

  private void scheduleTimer() {
    if (!timerScheduled && !replayWaiters.isEmpty()) {
      timerScheduled = true;
      scheduler.schedule(
          Math.max(0, nextReplayNanos - scheduler.getMonotonicNanos()), this::runWaiters);
    }
  }

  private void runWaiters() {
    runsWaiter = true;
    while (!replayWaiters.isEmpty() && hasReplayCapacity()) {
      replayWaiters.removeFirst().run();
    }
    runsWaiter = false;
    timerScheduled = false;
    scheduleTimer();
  }
}
