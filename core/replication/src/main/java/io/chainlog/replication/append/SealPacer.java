package io.chainlog.replication.append;

import io.chainlog.protocol.Scheduler;
import io.chainlog.replication.ActivityCounter;
import io.chainlog.replication.ClientConnection;
import java.util.LinkedHashSet;
import java.util.Set;
import java.util.concurrent.TimeUnit;

/**
 * Limits each log that a node heads to one partly filled batch in a round. A batch costs six
 * messages whatever its size, so rounds lengthen with the number of logs that get appends. A log
 * that has sealed nothing in the present round does not wait. See {@code journal/many-logs.md}.
 */
public final class SealPacer {
  private static final long ROUND_NANOS_PER_LOG = TimeUnit.MICROSECONDS.toNanos(400);

  /** Rounds for fewer logs would be about as short as a sync. */
  private static final int MIN_LOG_COUNT = 4;

  /** Fewer connections may each wait for an answer before they send, and rounds would slow them. */
  private static final int MIN_CONNECTION_COUNT = 128;

  private final Scheduler scheduler;
  private final long maxRoundNanos;
  private final ActivityCounter logs;
  private final ActivityCounter connections;
  private final Set<Runnable> waiters = new LinkedHashSet<>();

  /** {@code roundIntervalNanos} is the setting {@code round-interval}, and 0 turns rounds off. */
  public SealPacer(Scheduler scheduler, long roundIntervalNanos) {
    this.scheduler = scheduler;
    this.maxRoundNanos = roundIntervalNanos * 3 / 2;
    logs = new ActivityCounter(scheduler.getMonotonicNanos());
    connections = new ActivityCounter(scheduler.getMonotonicNanos());
  }

  void recordAppend(ActivityCounter.User log, ClientConnection connection) {
    logs.recordUse(log);
    connections.recordUse(connection.getAppendLoad().getActivity());
  }

  /**
   * Returns whether a log that last sealed at {@code sealNanos} may seal again. Otherwise {@code
   * flushRequester} runs when the next round starts.
   */
  boolean requestSeal(long sealNanos, long nowNanos, Runnable flushRequester) {
    long roundNanos = computeRoundNanos(nowNanos);
    long elapsedNanos = roundNanos == 0 ? 0 : Math.floorMod(nowNanos, roundNanos);
    if (roundNanos == 0 || nowNanos - sealNanos > elapsedNanos) {
      return true;
    }
    if (waiters.isEmpty()) {
      scheduler.schedule(roundNanos - elapsedNanos, this::startRound);
    }
    waiters.add(flushRequester);
    return false;
  }

  /** Returns 0 if the node has no rounds. */
  private long computeRoundNanos(long nowNanos) {
    int logCount = logs.countUsers(nowNanos);
    return connections.countUsers(nowNanos) < MIN_CONNECTION_COUNT || logCount < MIN_LOG_COUNT
        ? 0
        : Math.min(logCount * ROUND_NANOS_PER_LOG, maxRoundNanos);
  }

  private void startRound() {
    waiters.forEach(Runnable::run);
    waiters.clear();
  }
}
