package io.chainlog.client.core;

import io.chainlog.client.ChainlogException;
import io.chainlog.protocol.Request;
import io.chainlog.protocol.Response;
import org.jspecify.annotations.Nullable;

/**
 * Selects the node to which one client sends a log's appends: the head, or the <em>ingress</em>
 * that the head of a busy log has assigned, which forwards them.
 *
 * <p>The client keeps its ingress through a change of the head, and when it loses all its
 * connections. It returns to the head if the head answers its long poll, or if the ingress refuses,
 * disconnects or is silent.
 */
final class IngressSelector implements ResponseHandler {
  /** The wait before a ping, and again before the ingress counts as unreachable. */
  private static final long SILENCE_NANOS = 250_000_000;

  /** A new head first has a backlog, which polls and handshakes would prolong. */
  private static final long BACKLOG_NANOS = 300_000_000;

  /** For how long notices are ignored after a failure that the head may not see. */
  private static final long SUSPENSION_NANOS = 10_000_000_000L;

  private final CoreContext context;
  private final SessionPool pool;
  private final CachedRoute log;
  private @Nullable EndpointSession ingress;

  /** The assigned ingress until it has responded. */
  private @Nullable EndpointSession candidate;

  /** The head that holds the poll, or gets the next one. Not null while {@code ingress} is not. */
  private @Nullable EndpointSession head;

  /** 0 unless the head holds the poll. */
  private int correlationId;

  private long nextPollNanos;
  private long noticeNanos;
  private long nextNoticeNanos;
  private boolean isProbed;
  private long probeNanos;

  IngressSelector(SessionPool pool, CachedRoute log) {
    this.context = pool.getContext();
    this.pool = pool;
    this.log = log;
    nextNoticeNanos = context.getNowNanos();
  }

  /** The node at {@code senderAddress} asks the client to use the ingress at {@code address}. */
  void handleNotice(String senderAddress, String address) {
    long nowNanos = context.getNowNanos();
    // On a slow link an additional handshake costs more than an ingress saves.
    if (ingress == null
        && senderAddress.equals(log.getHeadAddress())
        && nowNanos - nextNoticeNanos >= 0
        && !context.roundTrips.isSlowLink()) {
      candidate = pool.getSession(address);
      noticeNanos = nowNanos;
      candidate.ensureResponsive(0, nowNanos);
    }
  }

  /** The node of {@code session} has said that it does not take this log's appends. */
  void handleRedirect(EndpointSession session) {
    if (session.equals(ingress)) {
      leaveIngress();
    }
  }

  /**
   * Returns where the appends go now, or null while the log has no head.
   *
   * @param waitedNanos for how long the calling stream has waited for an acknowledgement
   */
  @Nullable String selectAddress(long waitedNanos, long nowNanos) {
    String headAddress = log.getHeadAddress();
    if (headAddress == null) {
      return null;
    }
    if (candidate != null) {
      checkCandidate(candidate, headAddress, nowNanos);
    }
    EndpointSession current = ingress;
    if (current == null) {
      return headAddress;
    }
    boolean isUnreachable = current.hasHandshakeFailed() || checkSilence(current, nowNanos);
    if (isUnreachable
        || current.getAddress().equals(headAddress)
        || (!current.isReady() && pool.isReady(headAddress))) {
      nextNoticeNanos = isUnreachable ? nowNanos + SUSPENSION_NANOS : nowNanos;
      leaveIngress();
      return headAddress;
    }
    ensurePoll(current, headAddress, waitedNanos, nowNanos);
    return current.getAddress();
  }

  @Override
  public void handleResponse(Response response) {
    correlationId = 0;
    if (response instanceof Response.Ingress) {
      leaveIngress();
    } else {
      log.learnRoute(response);
      delayPoll(context.getNowNanos());
    }
  }

  @Override
  public void handleConnectionLoss(ChainlogException cause) {
    correlationId = 0;
    delayPoll(context.getNowNanos());
  }

  @Override
  public boolean isLongPoll() {
    return true;
  }

  /** An idle connection may be broken, so the candidate must respond after the notice. */
  private void checkCandidate(EndpointSession session, String headAddress, long nowNanos) {
    if (session.isReady() && session.ensureResponsive(nowNanos - noticeNanos, nowNanos)) {
      candidate = null;
      ingress = session;
      head = pool.getSession(headAddress);
      nextPollNanos = nowNanos;
      isProbed = false;
    } else if (!session.isReady() && !session.isConnecting()) {
      candidate = null;
      nextNoticeNanos = nowNanos + SUSPENSION_NANOS;
    }
  }

  /** An ingress answers a ping even while its head commits nothing. */
  private boolean checkSilence(EndpointSession session, long nowNanos) {
    long timeoutNanos = SILENCE_NANOS + 2 * session.getRoundTrips().getMinNanos();
    if (!session.isReady() || session.getSilenceNanos(nowNanos) < timeoutNanos) {
      isProbed = false;
    } else if (!isProbed || session.getSilenceNanos(nowNanos) < nowNanos - probeNanos) {
      isProbed = true;
      probeNanos = nowNanos;
      session.sendRequest(new Request.Ping(session.allocateCorrelationId()));
    }
    return isProbed && nowNanos - probeNanos >= timeoutNanos;
  }

  /** Connects to the head only for a late append. Otherwise the {@link RouteWatch} does so. */
  private void ensurePoll(
      EndpointSession current, String headAddress, long waitedNanos, long nowNanos) {
    if (head == null || !head.getAddress().equals(headAddress)) {
      cancelPoll();
      head = pool.getSession(headAddress);
      delayPoll(nowNanos);
    }
    if (correlationId != 0 || nowNanos - nextPollNanos < 0 || !log.isResolved()) {
      return;
    }
    long lateNanos =
        RouteWatch.computeLateNanos(current.getRoundTrips())
            + (current.isReady() ? 0 : BACKLOG_NANOS);
    if (head.isReady()) {
      correlationId = head.addHandler(this, nowNanos);
      head.sendRequest(
          new Request.WatchIngress(correlationId, log.getLogId(), current.getAddress()));
    } else if (waitedNanos >= lateNanos) {
      head.ensureReady(null, nowNanos);
    }
  }

  private void delayPoll(long nowNanos) {
    nextPollNanos = nowNanos + context.random.nextLong(BACKLOG_NANOS, 2 * BACKLOG_NANOS);
  }

  private void cancelPoll() {
    if (head != null && correlationId != 0) {
      head.removeHandler(correlationId);
      correlationId = 0;
    }
  }

  private void leaveIngress() {
    ingress = null;
    cancelPoll();
    context.operations.requestSweep();
  }
}
