package io.chainlog.client.core;

import java.util.LinkedHashSet;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Limits the retries that all streams of one session make after a server has shed their appends.
 * With many client ids and logs, nearly every append is a stream of its own, so the backoffs of the
 * streams alone would let the retries grow with the backlog.
 *
 * <p>Time earns a few retries and each acknowledgement a part of one. An acknowledged retry earns
 * two, so a backlog drains in a few round trips once the overload has ended. Streams take turns.
 */
final class RetryBudget extends PendingOperation {
  private static final long NANOS_PER_TOKEN = TimeUnit.MILLISECONDS.toNanos(100);
  private static final double MAX_TOKEN_COUNT = 32;
  private static final double TOKENS_PER_ACKNOWLEDGEMENT = 0.25;
  private static final double TOKENS_PER_ACKNOWLEDGED_RETRY = 2;

  private final CoreContext context;
  private final Set<PendingOperation> waiters = new LinkedHashSet<>(2);
  private @Nullable PendingOperation resumedWaiter;
  private double tokenCount = MAX_TOKEN_COUNT;
  private long refillNanos;

  RetryBudget(CoreContext context) {
    this.context = context;
    refillNanos = context.getNowNanos();
  }

  /** Returns whether {@code stream} may retry now. If not, it runs again when its turn has come. */
  boolean tryAcquireToken(PendingOperation stream, long nowNanos) {
    refillTokens(nowNanos);
    if (tokenCount >= 1 && (waiters.isEmpty() || stream.equals(resumedWaiter))) {
      tokenCount--;
      return true;
    }
    waiters.add(stream);
    context.operations.listOperation(this, nowNanos, NANOS_PER_TOKEN);
    return false;
  }

  void recordAcknowledgement(boolean isRetry) {
    addTokens(isRetry ? TOKENS_PER_ACKNOWLEDGED_RETRY : TOKENS_PER_ACKNOWLEDGEMENT);
    if (tokenCount >= 1 && !waiters.isEmpty()) {
      context.operations.runOperation(this);
    }
  }

  @Override
  long advanceState(long nowNanos) {
    refillTokens(nowNanos);
    while (tokenCount >= 1 && !waiters.isEmpty()) {
      PendingOperation waiter = waiters.iterator().next();
      waiters.remove(waiter);
      resumedWaiter = waiter;
      context.operations.runOperation(waiter, nowNanos);
      resumedWaiter = null;
    }
    return waiters.isEmpty() ? IDLE : NANOS_PER_TOKEN;
  }

  private void refillTokens(long nowNanos) {
    if (nowNanos - refillNanos > 0) {
      addTokens((double) (nowNanos - refillNanos) / NANOS_PER_TOKEN);
      refillNanos = nowNanos;
    }
  }

  private void addTokens(double count) {
    tokenCount = Math.min(MAX_TOKEN_COUNT, tokenCount + count);
  }
}
