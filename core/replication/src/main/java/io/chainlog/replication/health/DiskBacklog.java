package io.chainlog.replication.health;

import io.chainlog.storage.NodeStore;
import java.util.concurrent.TimeUnit;

/**
 * Detects that the local disk works, but is offered more bytes than it writes. A capped disk shows
 * no delay between its stalls, so the backlog is a peak that decays over seconds.
 */
public final class DiskBacklog {
  private static final long MIN_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

  /** With fewer unsynced bytes, a delay is the disk's latency and not a lack of bandwidth. */
  private static final long MIN_UNSYNCED_BYTES = 256 << 10;

  /** A disk is faulty if a sync takes {@link #DECAY_NANOS} longer than at this rate. */
  private static final double MIN_BYTES_PER_SECOND = 1 << 20;

  private static final double DECAY_NANOS = TimeUnit.SECONDS.toNanos(2);

  /** Longer than one refill interval of a hypervisor's cap, which a short burst can cause. */
  private static final long SATURATED_NANOS = TimeUnit.MILLISECONDS.toNanos(150);

  private final NodeStore store;
  private double peakNanos;
  private long updateNanos;
  private long syncingBytes;

  public DiskBacklog(NodeStore store, long nowNanos) {
    this.store = store;
    this.updateNanos = nowNanos;
  }

  public void recordSyncStart() {
    syncingBytes = store.getUnsyncedBytes();
  }

  /**
   * Returns whether a backlog has begun or ended.
   *
   * @param syncAgeNanos the age of the running sync, or 0
   */
  public boolean updateBacklog(long syncAgeNanos, long nowNanos) {
    boolean hadBacklog = peakNanos > 0;
    peakNanos *= StrictMath.exp((double) (updateNanos - nowNanos) / DECAY_NANOS);
    updateNanos = nowNanos;
    if (store.getUnsyncedBytes() >= MIN_UNSYNCED_BYTES) {
      peakNanos = Math.max(peakNanos, (double) store.getSyncDelayNanos());
    }
    if (peakNanos < MIN_DELAY_NANOS
        || syncAgeNanos >= DECAY_NANOS + syncingBytes * 1e9 / MIN_BYTES_PER_SECOND) {
      peakNanos = 0;
    }
    return hadBacklog != (peakNanos > 0);
  }

  /** Returns the recent peak of the wait for a sync, or 0 if the disk keeps up or is faulty. */
  public int getBacklogMs() {
    return (int) (peakNanos / 1e6);
  }

  /** Returns whether writes for which no client waits should stop. */
  public boolean isSaturated() {
    return peakNanos >= SATURATED_NANOS;
  }
}
