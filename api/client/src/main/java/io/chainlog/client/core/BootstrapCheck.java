package io.chainlog.client.core;

import io.chainlog.client.ChainlogException;
import io.chainlog.protocol.ErrorCode;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * Checks that the bootstrap addresses belong to one cluster, before any of them is used. Otherwise
 * the first node to answer would decide where a client writes. It is unnecessary with a configured
 * cluster id, and with TLS, where the authority and the credential identify the cluster.
 */
final class BootstrapCheck extends PendingOperation {
  /** A longer list is sampled at equal distances, including both ends. */
  private static final int MAX_ADDRESS_COUNT = 16;

  /** By how much more than a few round trips a silent address delays the first use. */
  private static final long GRACE_NANOS = 100_000_000;

  private final CoreContext context;
  private final SessionPool pool;
  private final List<EndpointSession> sessions = new ArrayList<>();
  private final CompletableFuture<Boolean> result = new CompletableFuture<>();
  private boolean isStarted;
  private boolean hasAnswer;
  private long startNanos;
  private long deadlineNanos;

  BootstrapCheck(SessionPool pool) {
    this.context = pool.getContext();
    this.pool = pool;
    List<String> addresses = context.options.getBootstrapAddresses();
    int addressCount = Math.min(addresses.size(), MAX_ADDRESS_COUNT);
    if (addressCount == 1
        || context.options.getClusterId() != 0
        || context.options.getTrustedAuthorities() != null) {
      result.complete(true);
      return;
    }
    for (int index = 0; index < addressCount; index++) {
      sessions.add(
          pool.getSession(addresses.get(index * (addresses.size() - 1) / (addressCount - 1))));
    }
  }

  /** Returns whether no node answered in time, so that a later use needs a new check. */
  boolean isUndecided() {
    return result.isCompletedExceptionally() && !hasAnswer;
  }

  /** Starts the check once, and returns a future that fails if the addresses must not be used. */
  CompletableFuture<Boolean> startCheck() {
    if (!isStarted) {
      isStarted = true;
      startNanos = context.getNowNanos();
      deadlineNanos = startNanos + context.options.getRequestTimeoutNanos();
      context.operations.runOperation(this);
    }
    return result;
  }

  @Override
  long advanceState(long nowNanos) {
    if (result.isDone()) {
      return IDLE;
    }
    EndpointSession answered = null;
    ChainlogException lastFailure = null;
    boolean isAnyConnecting = false;
    for (EndpointSession session : sessions) {
      if (session.getClusterId() == 0) {
        if (!hasAnswer) {
          session.ensureReady(this, nowNanos);
        }
        isAnyConnecting |= session.isConnecting();
        lastFailure = session.getLastFailure() == null ? lastFailure : session.getLastFailure();
      } else if (answered == null) {
        answered = session;
      } else if (answered.getClusterId() != session.getClusterId()) {
        hasAnswer = true;
        return failCheck(createMismatch(answered, session));
      }
    }
    if (answered != null && !hasAnswer) {
      hasAnswer = true;
      // After an outage the round trip is overestimated, and the lookup needs some of the timeout.
      long waitNanos = 2 * context.roundTrips.getTimeoutNanos() + GRACE_NANOS;
      deadlineNanos = nowNanos + Math.min(waitNanos, (deadlineNanos - nowNanos) / 2);
    }
    boolean isExpired = nowNanos - deadlineNanos >= 0;
    if (pool.isClosed()) {
      return failCheck(ClientCore.createClosedFailure());
    } else if (answered != null && (isExpired || !isAnyConnecting)) {
      result.complete(true);
      sessions.forEach(EndpointSession::closeIfUnused);
      return IDLE;
    } else if (!isAnyConnecting
        && lastFailure != null
        && !lastFailure.getErrorCode().isRetryable()) {
      return failCheck(lastFailure);
    } else if (isExpired) {
      String awaited = context.options.getBootstrapAddresses().toString();
      return failCheck(CoreContext.createTimeout(deadlineNanos - startNanos, awaited, lastFailure));
    }
    return Math.min(GRACE_NANOS / 2, deadlineNanos - nowNanos);
  }

  private long failCheck(ChainlogException failure) {
    result.completeExceptionally(failure);
    return IDLE;
  }

  private static ChainlogException createMismatch(EndpointSession first, EndpointSession second) {
    return new ChainlogException(
        ErrorCode.INVALID_ARGUMENT,
        "the bootstrap addresses span two clusters: %s has clusterId=%d, and %s has clusterId=%d"
            .formatted(first, first.getClusterId(), second, second.getClusterId()));
  }
}
