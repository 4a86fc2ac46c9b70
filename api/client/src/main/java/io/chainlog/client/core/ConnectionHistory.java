package io.chainlog.client.core;

import io.chainlog.client.ChainlogException;
import io.chainlog.protocol.ErrorCode;
import org.jspecify.annotations.Nullable;

/** How one session's connections ended, and the backoff before the next one. */
final class ConnectionHistory {
  private static final long RECONNECT_BASE_NANOS = 10_000_000;
  private static final long RECONNECT_MAX_NANOS = 1_000_000_000;

  /** The failure count whose backoff, 40 to 80 ms, outlasts the failover of a crashed head. */
  private static final int FAILOVER_FAILURE_COUNT = 3;

  private final CoreContext context;
  private @Nullable ChainlogException lastFailure;
  private boolean hasBeenReady;
  private boolean hasHandshakeFailed;
  private long handshakeStartNanos;
  private long failedHandshakeStartNanos;

  /** The credential of the latest handshake. */
  private String credential = "";

  private String rejectedCredential = "";

  /** The first of the consecutive rejections of {@code rejectedCredential}. */
  private long rejectionStartNanos;

  /** Connections that ended since the last response to a request. */
  private int failureCount;

  /** The end of the backoff after {@code lastFailure}. */
  private long reconnectNanos;

  ConnectionHistory(CoreContext context) {
    this.context = context;
  }

  /** Returns why the last connection ended, or null once another one is ready. */
  @Nullable ChainlogException getLastFailure() {
    return lastFailure;
  }

  String getCredential() {
    return credential;
  }

  long getHandshakeStartNanos() {
    return handshakeStartNanos;
  }

  boolean hasBeenReady() {
    return hasBeenReady;
  }

  /** Returns whether the last connection ended before it was ready. */
  boolean hasHandshakeFailed() {
    return hasHandshakeFailed;
  }

  /** Returns whether the last connection ended with a rejected credential or certificate. */
  boolean isRejected() {
    return isRejection(lastFailure);
  }

  /**
   * Returns whether the last handshake has failed, and is no older than the first rejection in
   * {@code rejected}. An older one may have had another credential, or met a node that was down.
   */
  boolean confirmsRejection(ConnectionHistory rejected) {
    return hasHandshakeFailed && failedHandshakeStartNanos - rejected.rejectionStartNanos >= 0;
  }

  /** Returns the rest of the backoff, which is 0 or less if the session may connect. */
  long getBackoffNanos(long nowNanos) {
    return lastFailure == null ? 0 : reconnectNanos - nowNanos;
  }

  void recordHandshakeStart(String handshakeCredential) {
    credential = handshakeCredential;
    handshakeStartNanos = context.getNowNanos();
  }

  void recordWelcome() {
    hasBeenReady = true;
    hasHandshakeFailed = false;
    lastFailure = null;
  }

  /** Records a response that had a handler, which shows that the connection works. */
  void recordResponse() {
    failureCount = 0;
  }

  void recordFailure(ChainlogException cause, boolean wasReady) {
    reconnectNanos = context.getNowNanos();
    // A connection that worked is replaced at once, because the node is usually still there.
    if (failureCount > 0 || !wasReady || !cause.getErrorCode().isRetryable()) {
      reconnectNanos += computeBackoffNanos();
    }
    hasHandshakeFailed = !wasReady;
    failedHandshakeStartNanos = handshakeStartNanos;
    if (isRejection(cause)) {
      if (!isRejected() || !credential.equals(rejectedCredential)) {
        rejectionStartNanos = wasReady ? context.getNowNanos() : handshakeStartNanos;
      }
      rejectedCredential = credential;
    }
    lastFailure = cause;
    failureCount++;
  }

  /**
   * Delays the next connection, because the node has probably crashed and a new route is imminent.
   */
  void deferReconnection() {
    failureCount = Math.max(failureCount, FAILOVER_FAILURE_COUNT);
    reconnectNanos = context.getNowNanos() + computeBackoffNanos();
  }

  void cancelBackoff() {
    failureCount = 0;
    reconnectNanos = context.getNowNanos();
  }

  private long computeBackoffNanos() {
    return context.computeBackoffNanos(RECONNECT_BASE_NANOS, failureCount, RECONNECT_MAX_NANOS);
  }

  private static boolean isRejection(@Nullable ChainlogException failure) {
    return failure != null && failure.getErrorCode() == ErrorCode.UNAUTHENTICATED;
  }
}
