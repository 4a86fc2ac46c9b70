package io.chainlog.replication.copy;

import io.chainlog.protocol.Scheduler;
import java.util.concurrent.TimeUnit;

/**
 * Estimates how much bulk transfers delay a node's appends, which wait for syncs and for messages
 * between members.
 *
 * <p>To measure the baseline latency, transfers pause briefly every three seconds. The pauses
 * follow the wall clock, so that sources and targets pause together. Clock skew raises the
 * baseline, and affects only speed.
 */
final class CongestionEstimator {
  private static final long PROBE_PERIOD_MS = 3000;
  private static final long PROBE_DURATION_MS = 100;
  private static final long QUIET_NANOS = TimeUnit.MILLISECONDS.toNanos(40);
  private static final double TOLERATED_SLOWDOWN = 1.8;
  private static final double TOLERATED_DELAY_NANOS = 500e3;

  /** Without appends, only heartbeats must stay timely. */
  private static final double IDLE_TOLERATED_DELAY_NANOS = 20e6;

  private static final long IDLE_NANOS = TimeUnit.SECONDS.toNanos(1);

  /** Clips each tick's load, so that one slow tick alone never counts as congestion. */
  private static final double MAX_TICK_LOAD = 3;

  private static final int SMOOTHED_TICK_COUNT = 4;

  private final Scheduler scheduler;
  private final SlowdownMeter syncs = new SlowdownMeter();
  private final SlowdownMeter roundTrips = new SlowdownMeter();
  private long lastTransferNanos;
  private long lastSyncNanos;

  /** The last completed interval without transfers. */
  private long quietStartNanos;

  private long quietEndNanos;
  private double load;

  CongestionEstimator(Scheduler scheduler) {
    this.scheduler = scheduler;
    this.lastSyncNanos = scheduler.getMonotonicNanos();
    this.lastTransferNanos = lastSyncNanos - QUIET_NANOS;
  }

  /** Returns the added delay as a share of the tolerated delay. */
  double getLoad() {
    return load;
  }

  double getBaselineRoundTripNanos() {
    return roundTrips.getBaselineLatencyNanos();
  }

  /** Returns for how long transfers must still pause, or a value of at most 0. */
  long computePauseNanos() {
    return TimeUnit.MILLISECONDS.toNanos(computeProbeRemainingMs(scheduler.getWallClockMillis()));
  }

  void recordSync(long durationNanos) {
    lastSyncNanos = scheduler.getMonotonicNanos();
    recordDuration(syncs, durationNanos);
  }

  void recordRoundTrip(long durationNanos) {
    recordDuration(roundTrips, durationNanos);
  }

  void recordTransfer() {
    long nowNanos = scheduler.getMonotonicNanos();
    if (nowNanos - lastTransferNanos > QUIET_NANOS) {
      quietStartNanos = lastTransferNanos + QUIET_NANOS;
      quietEndNanos = nowNanos;
    }
    lastTransferNanos = nowNanos;
  }

  void handleTick() {
    double addedNanos = syncs.takeAddedNanos() + roundTrips.takeAddedNanos();
    double baselineNanos = syncs.getBaselineLatencyNanos() + roundTrips.getBaselineLatencyNanos();
    boolean idle = scheduler.getMonotonicNanos() - lastSyncNanos > IDLE_NANOS;
    double toleratedNanos =
        baselineNanos * (TOLERATED_SLOWDOWN - 1)
            + (idle ? IDLE_TOLERATED_DELAY_NANOS : TOLERATED_DELAY_NANOS);
    double tickLoad = Math.clamp(addedNanos / toleratedNanos, -MAX_TICK_LOAD, MAX_TICK_LOAD);
    load += (tickLoad - load) / SMOOTHED_TICK_COUNT;
  }

  /**
   * Outside the common pause, the transfers of other nodes can delay an operation, so it counts for
   * the baseline only while the meter lacks samples.
   */
  private void recordDuration(SlowdownMeter meter, long durationNanos) {
    long startMs = scheduler.getWallClockMillis() - TimeUnit.NANOSECONDS.toMillis(durationNanos);
    boolean duringTransfer = hasStartedDuringTransfer(durationNanos);
    if (duringTransfer || computeProbeRemainingMs(startMs) > 0 || meter.lacksBaselineSamples()) {
      meter.recordDuration(durationNanos, duringTransfer);
    }
  }

  private static long computeProbeRemainingMs(long wallClockMs) {
    return PROBE_DURATION_MS - Math.floorMod(wallClockMs, PROBE_PERIOD_MS);
  }

  /** Only the start counts, because a test for overlap would select the slow operations. */
  private boolean hasStartedDuringTransfer(long durationNanos) {
    long startNanos = scheduler.getMonotonicNanos() - durationNanos;
    return startNanos - lastTransferNanos < QUIET_NANOS
        && (startNanos - quietStartNanos < 0 || startNanos - quietEndNanos >= 0);
  }
}
