package io.chainlog.client.core;

import io.chainlog.client.ChainlogException;
import io.chainlog.protocol.ErrorCode;
import io.chainlog.protocol.Response;

/** A long poll for one log's route at one node. It is sent as soon as the session is ready. */
final class RoutePoll extends PendingOperation implements ResponseHandler {
  private static final long REFUSAL_BASE_NANOS = 200_000_000;
  private static final long REFUSAL_MAX_NANOS = 60_000_000_000L;

  private final CoreContext context;
  private final RouteWatch watch;
  private final EndpointSession session;

  /** 0 unless the node holds this poll. */
  private int correlationId;

  /** The epoch that the held poll names. */
  private long heldEpoch;

  private int refusalCount;
  private long retryNanos;
  private boolean isRequested;

  RoutePoll(CoreContext context, RouteWatch watch, EndpointSession session) {
    this.context = context;
    this.watch = watch;
    this.session = session;
  }

  EndpointSession getSession() {
    return session;
  }

  boolean isHeld() {
    return correlationId != 0;
  }

  /** Returns whether the node has refused this poll or its last handshake has failed. */
  boolean hasFailed() {
    return !isHeld() && (refusalCount > 0 || session.getHistory().hasHandshakeFailed());
  }

  /**
   * Sends the poll unless the node holds it or has refused it recently. Connects if necessary. A
   * gateway learns the client's route only from the poll, so an outdated one is replaced.
   */
  void ensureSent(long nowNanos) {
    CachedRoute log = watch.getLog();
    if (isHeld()
        && log.isGatewayRoute()
        && heldEpoch != log.getEpoch()
        && (log.getAddresses().contains(session.getAddress()) || watch.isOutsidePoll(this))) {
      cancelPoll();
    }
    if (!isHeld() && (refusalCount == 0 || nowNanos - retryNanos >= 0)) {
      isRequested = true;
      if (session.ensureReady(this, nowNanos)) {
        advanceState(nowNanos);
      }
    }
  }

  /** The node answers or forgets an abandoned poll by itself. */
  void cancelPoll() {
    isRequested = false;
    session.removeWaiter(this);
    if (isHeld()) {
      session.removeHandler(correlationId);
      correlationId = 0;
    }
  }

  @Override
  long advanceState(long nowNanos) {
    if (isRequested && !isHeld() && session.isReady() && watch.getLog().isResolved()) {
      correlationId = session.addHandler(this, nowNanos);
      heldEpoch = watch.getLog().getEpoch();
      session.sendRequest(watch.createRequest(correlationId));
    }
    isRequested = false;
    return IDLE;
  }

  @Override
  public void handleResponse(Response response) {
    correlationId = 0;
    if (response instanceof Response.Route answer) {
      refusalCount = 0;
      watch.handleRoute(answer.route());
      return;
    }
    boolean isNodeFull =
        response instanceof Response.Refused refused
            && refused.code() == ErrorCode.TOO_MANY_CONNECTIONS;
    long baseNanos = isNodeFull ? REFUSAL_MAX_NANOS : REFUSAL_BASE_NANOS;
    retryNanos =
        context.getNowNanos()
            + context.computeBackoffNanos(baseNanos, refusalCount++, REFUSAL_MAX_NANOS);
    watch.getLog().learnRoute(response);
    if (isNodeFull && !session.getAddress().equals(watch.getLog().getHeadAddress())) {
      session.closeIfUnused();
    }
    watch.scheduleRenewal();
  }

  /** Shortens the backoff after a refusal to at most {@code maxDelayNanos}. */
  void limitBackoff(long maxDelayNanos, long nowNanos) {
    if (retryNanos - nowNanos > maxDelayNanos) {
      retryNanos = nowNanos + maxDelayNanos;
    }
  }

  @Override
  public void handleConnectionLoss(ChainlogException cause) {
    correlationId = 0;
    watch.handleConnectionLoss(session);
  }

  @Override
  public boolean isLongPoll() {
    return true;
  }
}
