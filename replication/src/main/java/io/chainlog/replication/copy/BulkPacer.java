package io.chainlog.replication.copy;

import io.chainlog.protocol.RecordBatch;
import io.chainlog.protocol.Scheduler;
import io.chainlog.replication.NodeContext;
import java.util.ArrayDeque;
import java.util.List;
import java.util.concurrent.TimeUnit;

/**
 * Paces a node's copies and cold reads so that appends keep their latency. The rate rises while
 * syncs take about as long as they do without bulk transfers, and falls when they take longer.
 *
 * <p>To measure the undisturbed sync time, transfers pause briefly every two seconds. The pauses
 * follow the wall clock, so that sources and targets pause together; only speed depends on that.
 */
public final class BulkPacer {
  /** The size of one transfer. */
  public static final int CHUNK_BYTES = 1 << 20;

  private static final double MIN_BYTES_PER_SECOND = 16e6;
  private static final double INITIAL_BYTES_PER_SECOND = 200e6;
  private static final long PROBE_PERIOD_MS = 2000;
  private static final long PROBE_DURATION_MS = 75;
  private static final long QUIET_NANOS = TimeUnit.MILLISECONDS.toNanos(15);
  private static final double TOLERATED_SLOWDOWN = 1.6;
  private static final double TOLERATED_DELAY_NANOS = 500e3;

  /** A source of a copy slows its own cold reads first, because redundancy is more urgent. */
  private static final double SOURCE_TOLERANCE_SHARE = 0.5;

  private static final int MAX_SHARED_LANE_COUNT = 6;
  private static final int MAX_LANE_COUNT = 16;

  private final Scheduler scheduler;
  private final ArrayDeque<Runnable> transfers = new ArrayDeque<>();
  private double bytesPerSecond = INITIAL_BYTES_PER_SECOND;
  private long nextStartNanos;
  private boolean timerPending;
  private long lastTransferNanos;
  private double undisturbedSyncNanos = 1e6;
  private long tickSyncNanos;
  private int tickSyncCount;
  private boolean congested;
  private boolean sourceCongested;
  private boolean rateLimited;
  private boolean servedCopy;
  private int laneCount;

  public BulkPacer(Scheduler scheduler) {
    this.scheduler = scheduler;
    this.nextStartNanos = scheduler.getMonotonicNanos();
    this.lastTransferNanos = nextStartNanos - QUIET_NANOS;
  }

  /** Runs {@code transfer} when the rate allows one more chunk, never inside this call. */
  public void submitTransfer(Runnable transfer) {
    transfers.add(transfer);
    scheduleTransfers(0);
  }

  /** Records a finished transfer, and returns the unused part of its chunk to the rate. */
  public void recordTransfer(List<RecordBatch> batches) {
    recordDiskUse();
    nextStartNanos -= computeDurationNanos(CHUNK_BYTES - RecordBatch.countBytes(batches));
  }

  public void recordSync(long durationNanos) {
    if (scheduler.getMonotonicNanos() - durationNanos - lastTransferNanos >= QUIET_NANOS) {
      undisturbedSyncNanos += (durationNanos - undisturbedSyncNanos) / 32;
    } else {
      tickSyncNanos += durationNanos;
      tickSyncCount++;
    }
  }

  public void handleTick() {
    double addedNanos = tickSyncNanos - tickSyncCount * undisturbedSyncNanos;
    double toleratedNanos =
        tickSyncCount * (undisturbedSyncNanos * (TOLERATED_SLOWDOWN - 1) + TOLERATED_DELAY_NANOS);
    congested = addedNanos > toleratedNanos;
    boolean yielding =
        servedCopy && laneCount == 0 && addedNanos > toleratedNanos * SOURCE_TOLERANCE_SHARE;
    if (congested || sourceCongested || yielding) {
      bytesPerSecond = Math.max(MIN_BYTES_PER_SECOND, bytesPerSecond * 0.9);
    } else if (rateLimited) {
      bytesPerSecond *= 1.06;
    }
    tickSyncNanos = 0;
    tickSyncCount = 0;
    sourceCongested = false;
    rateLimited = false;
    servedCopy = false;
  }

  void recordDiskUse() {
    lastTransferNanos = scheduler.getMonotonicNanos();
  }

  void recordServedCopy() {
    recordDiskUse();
    servedCopy = true;
  }

  void recordSourceCongestion() {
    sourceCongested = true;
  }

  boolean isCongested() {
    return congested;
  }

  /** Bounds the chunks in memory. A replica's first lane may use more of the limit. */
  boolean acquireLane(boolean firstOfReplica) {
    if (laneCount >= (firstOfReplica ? MAX_LANE_COUNT : MAX_SHARED_LANE_COUNT)) {
      return false;
    }
    laneCount++;
    return true;
  }

  void releaseLane() {
    laneCount--;
  }

  private void scheduleTransfers(long delayNanos) {
    if (!timerPending) {
      timerPending = true;
      scheduler.schedule(delayNanos, this::startTransfers);
    }
  }

  private void startTransfers() {
    timerPending = false;
    while (!transfers.isEmpty()) {
      long nowNanos = scheduler.getMonotonicNanos();
      long probeRemainingMs =
          PROBE_DURATION_MS - Math.floorMod(scheduler.getWallClockMillis(), PROBE_PERIOD_MS);
      if (probeRemainingMs > 0) {
        scheduleTransfers(TimeUnit.MILLISECONDS.toNanos(probeRemainingMs));
        return;
      }
      if (nextStartNanos - nowNanos > 0) {
        rateLimited = true;
        scheduleTransfers(Math.min(nextStartNanos - nowNanos, NodeContext.TICK_NANOS));
        return;
      }
      // A late timer may catch up by one chunk, and no more.
      long chunkNanos = computeDurationNanos(CHUNK_BYTES);
      nextStartNanos = nowNanos + Math.max(0, nextStartNanos - nowNanos + chunkNanos);
      recordDiskUse();
      transfers.remove().run();
    }
  }

  private long computeDurationNanos(long byteCount) {
    return (long) (byteCount * 1e9 / bytesPerSecond);
  }
}
