package io.chainlog.replication.schedule;

import io.chainlog.protocol.Scheduler;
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

  /** After a failover, a late tailing reader is back at a busy log's rate in about 0.3 s. */
  private static final long CATCH_UP_DOUBLING_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  private static final long REPLAY_DOUBLING_NANOS = TimeUnit.SECONDS.toNanos(1);
  private static final long PUSH_NANOS_PER_SUBSCRIPTION = TimeUnit.MICROSECONDS.toNanos(25);
  private static final long VISIT_NANOS_PER_SUBSCRIPTION = TimeUnit.MICROSECONDS.toNanos(200);
  private static final long MAX_READER_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(1500);

  private final LongSupplier chainBacklogNanos;
  private final BandwidthShare catchUpShare;
  private final BandwidthShare replayShare;
  private int subscriptionCount;

  /** {@code chainBacklogNanos} tells for how long some chain link has had unsent bytes. */
  public WorkScheduler(Scheduler scheduler, LongSupplier chainBacklogNanos) {
    this.chainBacklogNanos = chainBacklogNanos;
    catchUpShare = new BandwidthShare(scheduler, CATCH_UP_DOUBLING_NANOS, this::isChainCongested);
    replayShare =
        new BandwidthShare(
            scheduler,
            REPLAY_DOUBLING_NANOS,
            () -> isChainCongested() || catchUpShare.hasWaiters());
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
