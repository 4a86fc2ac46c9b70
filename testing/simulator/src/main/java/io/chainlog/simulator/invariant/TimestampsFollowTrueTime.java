package io.chainlog.simulator.invariant;

import io.chainlog.simulator.runtime.EventLoop;
import io.chainlog.simulator.runtime.SimulatedProcess;

/** One wrong wall clock gives no entry a timestamp outside the run. */
final class TimestampsFollowTrueTime extends Invariant {
  /**
   * Covers the error of correct clocks, and the delay of the reply that carries the cluster time.
   */
  private static final long MAX_ERROR_MS = 10_000;

  private final EventLoop loop;

  TimestampsFollowTrueTime(EventLoop loop) {
    super("timestamp");
    this.loop = loop;
  }

  @Override
  void checkFirstCommit(ReferenceLog log, CommittedEntry entry) {
    long elapsedMs = entry.batch().getTimestampMs() - SimulatedProcess.WALL_CLOCK_ORIGIN_MS;
    if (elapsedMs < -MAX_ERROR_MS || elapsedMs > loop.getNowNanos() / 1_000_000 + MAX_ERROR_MS) {
      throw new PromiseViolationError(
          "timestamp",
          "offset=%d of logId=%d is stamped %d ms after the start of the run"
              .formatted(entry.offset(), log.getLogId(), elapsedMs));
    }
  }
}
