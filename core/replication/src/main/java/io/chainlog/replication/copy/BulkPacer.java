package io.chainlog.replication.copy;

import io.chainlog.protocol.RecordBatch;
import io.chainlog.protocol.Scheduler;
import io.chainlog.replication.NodeContext;
import java.util.ArrayDeque;
import java.util.List;
import java.util.concurrent.TimeUnit;

/**
 * Paces a node's copies and cold reads so that appends keep their latency. An append waits for
 * syncs and for messages between members. The rate rises while those take about as long as they do
 * without bulk transfers, and falls when they take longer.
 *
 * <p>To measure the undisturbed times, transfers pause briefly every three seconds. The pauses
 * follow the wall clock, so that sources and targets pause together; only speed depends on that.
 */
public final class BulkPacer {
  /** The usual size of a transfer. Netty does not pool buffers for frames of about 1 MiB. */
  public static final int CHUNK_BYTES = 384 << 10;

  /** A disk read or a fetch that waits for the rate. */
  public interface Transfer {
    /** Returns the expected size of the transfer, or 0 if it is no longer needed. */
    long startTransfer();
  }

  private static final double MIN_BYTES_PER_SECOND = 16e6;
  private static final double INITIAL_BYTES_PER_SECOND = 200e6;
  private static final long PROBE_PERIOD_MS = 3000;
  private static final long PROBE_DURATION_MS = 100;
  private static final long QUIET_NANOS = TimeUnit.MILLISECONDS.toNanos(40);
  private static final double TOLERATED_SLOWDOWN = 1.8;
  private static final double TOLERATED_DELAY_NANOS = 500e3;

  /** Without appends, only heartbeats must stay timely. */
  private static final double IDLE_TOLERATED_DELAY_NANOS = 20e6;

  private static final long IDLE_NANOS = TimeUnit.SECONDS.toNanos(1);
  private static final double RATE_STEP_FACTOR = 1.06;

  /** Unused time counts up to this. Otherwise every burst would wait, and so raise the rate. */
  private static final long BURST_NANOS = TimeUnit.MILLISECONDS.toNanos(2);

  /** One slow tick alone never lowers the rate, because most have another cause. */
  private static final double MAX_TICK_SHARE = 3;

  private static final int SMOOTHED_TICK_COUNT = 4;

  /** A source of a copy slows its own cold reads first, because redundancy is more urgent. */
  private static final double SOURCE_TOLERANCE_SHARE = 0.5;

  private static final int MAX_SHARED_LANE_COUNT = 12;

  private final Scheduler scheduler;
  private final ArrayDeque<Transfer> fetches = new ArrayDeque<>();
  private final ArrayDeque<Transfer> reads = new ArrayDeque<>();
  private final SlowdownMeter syncs = new SlowdownMeter();
  private final SlowdownMeter roundTrips = new SlowdownMeter();
  private FetchWindow window = new FetchWindow();
  private double bytesPerSecond = INITIAL_BYTES_PER_SECOND;
  private long nextStartNanos;
  private boolean timerPending;
  private boolean lastWasFetch;
  private long lastTransferNanos;
  private long lastSyncNanos;

  /** The last completed interval without transfers. */
  private long quietStartNanos;

  private long quietEndNanos;
  private double usedToleranceShare;
  private boolean sourceCongested;
  private boolean rateLimited;
  private boolean servedCopy;
  private int laneCount;

  public BulkPacer(Scheduler scheduler) {
    this.scheduler = scheduler;
    this.nextStartNanos = scheduler.getMonotonicNanos();
    this.lastSyncNanos = nextStartNanos;
    this.lastTransferNanos = nextStartNanos - QUIET_NANOS;
  }

  /** Starts {@code read} when the rate allows it, never inside this call. */
  public void submitRead(Transfer read) {
    reads.add(read);
    scheduleTransfers(0);
  }

  /** Records a finished transfer, and corrects the rate's account by its actual size. */
  public void recordTransfer(long expectedBytes, List<RecordBatch> batches) {
    recordDiskUse();
    nextStartNanos += computeDurationNanos(RecordBatch.countBytes(batches) - expectedBytes);
  }

  public void recordSync(long durationNanos) {
    lastSyncNanos = scheduler.getMonotonicNanos();
    recordDuration(syncs, durationNanos);
  }

  /** Records the time from a heartbeat to another member until its reply. */
  public void recordRoundTrip(long durationNanos) {
    recordDuration(roundTrips, durationNanos);
  }

  public void handleTick() {
    double addedNanos = syncs.takeAddedNanos() + roundTrips.takeAddedNanos();
    double undisturbedNanos = syncs.getUndisturbedNanos() + roundTrips.getUndisturbedNanos();
    boolean idle = scheduler.getMonotonicNanos() - lastSyncNanos > IDLE_NANOS;
    double toleratedNanos =
        undisturbedNanos * (TOLERATED_SLOWDOWN - 1)
            + (idle ? IDLE_TOLERATED_DELAY_NANOS : TOLERATED_DELAY_NANOS);
    double share = Math.clamp(addedNanos / toleratedNanos, -MAX_TICK_SHARE, MAX_TICK_SHARE);
    usedToleranceShare += (share - usedToleranceShare) / SMOOTHED_TICK_COUNT;
    boolean yielding = servedCopy && laneCount == 0 && usedToleranceShare > SOURCE_TOLERANCE_SHARE;
    if (isCongested() || sourceCongested || yielding) {
      bytesPerSecond = Math.max(MIN_BYTES_PER_SECOND, bytesPerSecond / RATE_STEP_FACTOR);
    } else if (rateLimited || bytesPerSecond < INITIAL_BYTES_PER_SECOND) {
      bytesPerSecond *= RATE_STEP_FACTOR;
    }
    sourceCongested = false;
    rateLimited = false;
    servedCopy = false;
    if (!fetches.isEmpty()) {
      scheduleTransfers(0);
    }
  }

  /** Like {@link #submitRead}, but gets every second turn however many reads wait. */
  void submitFetch(Transfer fetch) {
    fetches.add(fetch);
    scheduleTransfers(0);
  }

  int getFetchBytes() {
    return window.getFetchBytes();
  }

  void recordFetch(long startNanos) {
    window.recordFetch(startNanos);
  }

  void recordFetchReply(long startNanos, long expectedBytes, List<RecordBatch> batches) {
    recordTransfer(expectedBytes, batches);
    // Slow fetches that delay nothing else wait for busy processors, not in a queue of their own.
    window.setPathState(
        roundTrips.getUndisturbedNanos(), isCongested() ? 0 : 2 * MIN_BYTES_PER_SECOND);
    window.recordReply(startNanos, scheduler.getMonotonicNanos(), RecordBatch.countBytes(batches));
    scheduleTransfers(0);
  }

  void recordDiskUse() {
    long nowNanos = scheduler.getMonotonicNanos();
    if (nowNanos - lastTransferNanos > QUIET_NANOS) {
      quietStartNanos = lastTransferNanos + QUIET_NANOS;
      quietEndNanos = nowNanos;
    }
    lastTransferNanos = nowNanos;
  }

  void recordServedCopy() {
    recordDiskUse();
    servedCopy = true;
  }

  void recordSourceCongestion() {
    sourceCongested = true;
  }

  boolean isCongested() {
    return usedToleranceShare > 1;
  }

  /** Bounds the chunks in memory. A replica's first lane may use more of the limit. */
  boolean acquireLane(boolean firstOfReplica, int maxLaneCount) {
    if (laneCount >= maxLaneCount || (!firstOfReplica && laneCount >= MAX_SHARED_LANE_COUNT)) {
      return false;
    }
    laneCount++;
    return true;
  }

  void releaseLane() {
    if (--laneCount == 0) {
      // The next copy may take another path.
      window = new FetchWindow();
    }
  }

  private void scheduleTransfers(long delayNanos) {
    if (!timerPending) {
      timerPending = true;
      scheduler.schedule(
          delayNanos,
          () -> {
            timerPending = false;
            startTransfers();
          });
    }
  }

  private void startTransfers() {
    while (!fetches.isEmpty() || !reads.isEmpty()) {
      long nowNanos = scheduler.getMonotonicNanos();
      boolean canFetch = !fetches.isEmpty() && window.hasCapacity(nowNanos);
      if (!canFetch && reads.isEmpty()) {
        // The next reply or tick continues.
        return;
      }
      long probeRemainingMs = computeProbeRemainingMs(scheduler.getWallClockMillis());
      if (probeRemainingMs > 0) {
        scheduleTransfers(TimeUnit.MILLISECONDS.toNanos(probeRemainingMs));
        return;
      }
      if (nextStartNanos - nowNanos > 0) {
        rateLimited = true;
        scheduleTransfers(Math.min(nextStartNanos - nowNanos, NodeContext.TICK_NANOS));
        return;
      }
      lastWasFetch = reads.isEmpty() || (canFetch && !lastWasFetch);
      long expectedBytes = (lastWasFetch ? fetches : reads).remove().startTransfer();
      if (expectedBytes > 0) {
        long burstNanos = Math.max(BURST_NANOS, computeDurationNanos(CHUNK_BYTES));
        long lateNanos = Math.min(nowNanos - nextStartNanos, burstNanos);
        nextStartNanos = nowNanos - lateNanos + computeDurationNanos(expectedBytes);
        recordDiskUse();
      }
    }
  }

  /**
   * Outside the common pause, the transfers of other nodes can delay an operation, so it counts as
   * undisturbed only while the meter lacks samples.
   */
  private void recordDuration(SlowdownMeter meter, long durationNanos) {
    long startMs = scheduler.getWallClockMillis() - TimeUnit.NANOSECONDS.toMillis(durationNanos);
    boolean disturbed = isDisturbed(durationNanos);
    if (disturbed || computeProbeRemainingMs(startMs) > 0 || meter.lacksUndisturbedSamples()) {
      meter.recordDuration(durationNanos, disturbed);
    }
  }

  private static long computeProbeRemainingMs(long wallClockMs) {
    return PROBE_DURATION_MS - Math.floorMod(wallClockMs, PROBE_PERIOD_MS);
  }

  /** Only the start counts. Otherwise operations would look disturbed because they were slow. */
  private boolean isDisturbed(long durationNanos) {
    long startNanos = scheduler.getMonotonicNanos() - durationNanos;
    return startNanos - lastTransferNanos < QUIET_NANOS
        && (startNanos - quietStartNanos < 0 || startNanos - quietEndNanos >= 0);
  }

  private long computeDurationNanos(long byteCount) {
    return (long) (byteCount * 1e9 / bytesPerSecond);
  }
}
