package io.chainlog.replication.append;

import io.chainlog.protocol.Scheduler;
import io.chainlog.replication.ActivityCounter;
import io.chainlog.replication.ClientConnection;
import java.util.LinkedHashSet;
import java.util.Set;
import java.util.concurrent.TimeUnit;

/**
 * Limits each log that a node heads to one partly filled batch in a round. A batch costs six
 * messages and a delivery to each reader whatever its size. Rounds are a fraction of the node's
 * median commit latency, so they add a bounded share to an append's wait, and a network or a core
 * thread that starts to queue gets fewer batches. A log that has sealed nothing in the present
 * round does not wait. See {@code journal/seal-rounds.md}.
 */
public final class SealPacer {
  private static final int ROUND_PERCENT_OF_COMMIT = 75;

  /** A node seals 400 batches a second without any cost that is worth a longer wait. */
  private static final long MAX_ROUND_NANOS_PER_LOG = TimeUnit.MICROSECONDS.toNanos(2500);

  /**
   * A fast chain has rounds of this length, up to {@code baseRoundNanos}, to save processor time.
   */
  private static final long BASE_ROUND_NANOS_PER_LOG = TimeUnit.MICROSECONDS.toNanos(400);

  private static final int MAX_ROUND_INTERVAL_COUNT = 10;

  /** Rounds for one log would be about as short as a sync. */
  private static final int MIN_LOG_COUNT = 2;

  /** Fewer connections may each wait for an answer before they send, and rounds would slow them. */
  private static final int MIN_CONNECTION_COUNT = 128;

  /** Each sample moves the median by this fraction, so the few samples of a stall change little. */
  private static final int MEDIAN_STEP_DIVISOR = 32;

  private static final long MIN_COMMIT_NANOS = TimeUnit.MICROSECONDS.toNanos(500);

  private final Scheduler scheduler;
  private final long baseRoundNanos;
  private final long maxRoundNanos;
  private final ActivityCounter logs;
  private final ActivityCounter connections;
  private final Set<Runnable> waiters = new LinkedHashSet<>();
  private long medianCommitNanos = MIN_COMMIT_NANOS;
  private long roundStartNanos;

  /** 0 while the node has no rounds. */
  private long roundNanos;

  /** {@code roundIntervalNanos} is the setting {@code round-interval}, and 0 turns rounds off. */
  public SealPacer(Scheduler scheduler, long roundIntervalNanos) {
    this.scheduler = scheduler;
    this.baseRoundNanos = roundIntervalNanos * 3 / 2;
    this.maxRoundNanos = roundIntervalNanos * MAX_ROUND_INTERVAL_COUNT;
    roundStartNanos = scheduler.getMonotonicNanos();
    logs = new ActivityCounter(roundStartNanos);
    connections = new ActivityCounter(roundStartNanos);
  }

  void recordAppend(ActivityCounter.User log, ClientConnection connection) {
    logs.recordUse(log);
    connections.recordUse(connection.getAppendLoad().getActivity());
  }

  /** A batch has committed {@code latencyNanos} after its seal. */
  void recordCommit(long latencyNanos) {
    long stepNanos =
        Long.signum(latencyNanos - medianCommitNanos) * medianCommitNanos / MEDIAN_STEP_DIVISOR;
    medianCommitNanos =
        Math.max(MIN_COMMIT_NANOS, Math.min(medianCommitNanos + stepNanos, 2 * maxRoundNanos));
  }

  /** Returns the length of the latest round, or 0 if the node had none. */
  long getRoundNanos() {
    return roundNanos;
  }

  /**
   * Returns whether a log that last sealed at {@code sealNanos} may seal again. Otherwise {@code
   * flushRequester} runs when the next round starts.
   */
  boolean requestSeal(long sealNanos, long nowNanos, Runnable flushRequester) {
    if (waiters.isEmpty() && nowNanos - roundStartNanos >= roundNanos) {
      startRound(nowNanos);
    }
    if (roundNanos == 0 || sealNanos - roundStartNanos < 0) {
      return true;
    }
    if (waiters.isEmpty()) {
      scheduler.schedule(roundStartNanos + roundNanos - nowNanos, this::releaseWaiters);
    }
    waiters.add(flushRequester);
    return false;
  }

  private void startRound(long nowNanos) {
    int logCount = logs.countUsers(nowNanos);
    roundStartNanos = nowNanos;
    roundNanos =
        connections.countUsers(nowNanos) < MIN_CONNECTION_COUNT || logCount < MIN_LOG_COUNT
            ? 0
            : Math.clamp(
                medianCommitNanos * ROUND_PERCENT_OF_COMMIT / 100,
                Math.min(logCount * BASE_ROUND_NANOS_PER_LOG, baseRoundNanos),
                Math.min(logCount * MAX_ROUND_NANOS_PER_LOG, maxRoundNanos));
  }

  private void releaseWaiters() {
    startRound(scheduler.getMonotonicNanos());
    waiters.forEach(Runnable::run);
    waiters.clear();
  }
}
