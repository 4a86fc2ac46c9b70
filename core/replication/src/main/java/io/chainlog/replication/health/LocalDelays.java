package io.chainlog.replication.health;

import io.chainlog.cluster.PeerMessage;
import io.chainlog.protocol.Scheduler;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;

/**
 * This node's own pauses and sync delays. A delay that this node shares is no evidence against a
 * peer, so peers are timed with a <em>running clock</em>, which stops while this process is paused,
 * and their delays are discounted by the local ones.
 */
final class LocalDelays {
  private static final int DISCOUNT_FACTOR = 2;
  private static final long MAX_PEAK_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

  /** How long a completed sync describes the disk. */
  private static final long SYNC_SAMPLE_LIFETIME_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  private final Scheduler scheduler;
  private final LongSupplier syncDelayNanos;
  private final DelayStatistics pauses = new DelayStatistics();
  private final DelayStatistics syncs = new DelayStatistics();
  private long tickNanos;
  private long tickDelayNanos;
  private long maxAdvanceNanos;
  private long runningNanosAtTick;
  private long pendingSyncNanosAtTick;
  private long syncEndNanos;
  private long syncDurationNanos;

  /** Both peaks decay at the rate of the running clock, because a peer's report is a probe old. */
  private long pausePeakNanos;

  private long syncPeakNanos;

  LocalDelays(Scheduler scheduler, LongSupplier syncDelayNanos) {
    this.scheduler = scheduler;
    this.syncDelayNanos = syncDelayNanos;
    this.tickNanos = scheduler.getMonotonicNanos();
  }

  /** The next tick is due after {@code delayNanos}. The clock stops after {@code advanceNanos}. */
  void expectTick(long delayNanos, long advanceNanos) {
    tickDelayNanos = delayNanos;
    maxAdvanceNanos = advanceNanos;
  }

  void handleTick(boolean isBusy) {
    long nowNanos = scheduler.getMonotonicNanos();
    long pauseNanos = Math.max(0, nowNanos - tickNanos - tickDelayNanos);
    long advanceNanos = Math.min(nowNanos - tickNanos, maxAdvanceNanos);
    pendingSyncNanosAtTick = getPendingSyncNanos();
    runningNanosAtTick += advanceNanos;
    tickNanos = nowNanos;
    pausePeakNanos = Math.min(Math.max(pausePeakNanos - advanceNanos, pauseNanos), MAX_PEAK_NANOS);
    syncPeakNanos = Math.max(syncPeakNanos - advanceNanos, pendingSyncNanosAtTick);
    if (isBusy) {
      pauses.recordDelay(pauseNanos, nowNanos);
    }
  }

  void recordSync(long durationNanos) {
    syncEndNanos = scheduler.getMonotonicNanos();
    syncDurationNanos = durationNanos;
    syncs.recordDelay(durationNanos, syncEndNanos);
  }

  long getRunningNanos() {
    return runningNanosAtTick
        + Math.min(scheduler.getMonotonicNanos() - tickNanos, maxAdvanceNanos);
  }

  /** Returns the age of the oldest unsynced write on the running clock. */
  private long getPendingSyncNanos() {
    return Math.min(
        syncDelayNanos.getAsLong(),
        pendingSyncNanosAtTick + getRunningNanos() - runningNanosAtTick);
  }

  /** A sync starts and ends on the core thread, whose delay is not the disk's. */
  PeerMessage.ProbeReply createReply(PeerMessage.Probe probe) {
    long nowNanos = scheduler.getMonotonicNanos();
    long recentSyncNanos =
        nowNanos - syncEndNanos < SYNC_SAMPLE_LIFETIME_NANOS ? syncDurationNanos : 0;
    long pauseNanos = Math.max(pausePeakNanos, nowNanos - tickNanos - tickDelayNanos);
    return new PeerMessage.ProbeReply(
        probe.sequence(),
        Math.max(0, getPendingSyncNanos() - DISCOUNT_FACTOR * pauseNanos),
        Math.max(0, recentSyncNanos - DISCOUNT_FACTOR * pauseNanos));
  }

  long getNetworkDiscountNanos() {
    return DISCOUNT_FACTOR * pausePeakNanos;
  }

  long getDiskDiscountNanos() {
    return DISCOUNT_FACTOR * Math.max(pausePeakNanos, syncPeakNanos);
  }

  long getTailNanos() {
    return Math.max(pauses.getTailNanos(), syncs.getTailNanos());
  }

  long getMeanNanos() {
    return Math.max(pauses.getMeanNanos(), syncs.getMeanNanos());
  }
}
