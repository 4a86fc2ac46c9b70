package io.chainlog.replication.schedule;

import io.chainlog.protocol.Scheduler;
import io.chainlog.replication.Ticks;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;

/**
 * Subordinates a node's readers to its chains. Protocol messages and appends are never delayed. The
 * work for tailing readers is bounded whatever their number. Late readers get the bandwidth that
 * the chain links leave, and replays what those leave, because TCP alone would share a link equally
 * among all connections.
 */
public final class WorkScheduler {
  /** A backlog of this age is congestion, and not one large batch in transmission. */
  private static final long CONGESTION_NANOS = TimeUnit.MILLISECONDS.toNanos(5);

  /** A subscription whose connection is backlogged reports that at least in every tick. */
  private static final long READER_BACKLOG_NANOS = 2 * Ticks.TICK_NANOS;

  private static final long PUSH_NANOS_PER_SUBSCRIPTION = TimeUnit.MICROSECONDS.toNanos(25);
  private static final long VISIT_NANOS_PER_SUBSCRIPTION = TimeUnit.MICROSECONDS.toNanos(200);
  private static final long MAX_READER_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(1500);

  private final Scheduler scheduler;
  private final LongSupplier chainBacklogNanos;
  private final BandwidthShare catchUpShare;
  private final BandwidthShare replayShare;
  private long readerBacklogNanos;
  private int subscriptionCount;

  /** {@code chainBacklogNanos} tells for how long some chain link has had unsent bytes. */
  public WorkScheduler(Scheduler scheduler, LongSupplier chainBacklogNanos) {
    this.scheduler = scheduler;
    this.chainBacklogNanos = chainBacklogNanos;
    readerBacklogNanos = scheduler.getMonotonicNanos() - READER_BACKLOG_NANOS;
    catchUpShare = new BandwidthShare(scheduler, this::isChainCongested);
    replayShare = new BandwidthShare(scheduler, () -> areReadersCongested() || isChainCongested());
  }

  /** Records that a tailing reader is behind because its connection has unsent bytes. */
  public void recordReaderBacklog() {
    readerBacklogNanos = scheduler.getMonotonicNanos();
  }

  private boolean areReadersCongested() {
    return catchUpShare.hasWaiters()
        || scheduler.getMonotonicNanos() - readerBacklogNanos < READER_BACKLOG_NANOS;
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

  /** Returns the rate of tailing readers that have left the cache. */
  public BandwidthShare getCatchUpShare() {
    return catchUpShare;
  }

  public BandwidthShare getReplayShare() {
    return replayShare;
  }
}
