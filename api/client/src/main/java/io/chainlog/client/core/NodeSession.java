package io.chainlog.client.core;

import io.chainlog.client.ChainlogException;
import io.chainlog.protocol.ErrorCode;
import io.chainlog.protocol.FrameFormat;
import io.chainlog.protocol.ProtocolOptions;
import io.chainlog.protocol.Request;
import io.chainlog.protocol.Response;
import io.netty.util.collection.IntObjectHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * One client's successive connections to one address: handshake, correlation of responses,
 * reconnection backoff, and detection of silence. Nothing is sent before the node has shown that it
 * belongs to the expected cluster.
 */
final class NodeSession extends Activity {
  private static final int CONNECTION_CORRELATION_ID = 0;
  private static final long RECONNECT_BASE_NANOS = 10_000_000;
  private static final long RECONNECT_MAX_NANOS = 1_000_000_000;
  private static final int MAX_SILENCE_DOUBLINGS = 4;

  /** TCP repeats a lost SYN only after a second, so a second attempt starts after this delay. */
  private static final long SECOND_ATTEMPT_DELAY_NANOS = 100_000_000;

  private final CoreContext context;
  private final SessionPool pool;
  private final String address;
  private final IntObjectHashMap<ResponseHandler> handlers = new IntObjectHashMap<>(4);
  private final Set<Activity> waiters = new LinkedHashSet<>();

  private @Nullable Link link;

  /** A second attempt while {@code link} is not connected. The first to connect is kept. */
  private @Nullable Link secondLink;

  private @Nullable ChainlogException lastFailure;
  private String nodeId = "";
  private long clusterId;
  private long handshakeNanos;
  private int maxPayloadBytes;
  private int lastCorrelationId;

  /** Connections that ended since the last response to a request. */
  private int failureCount;

  /** Established connections that timed out since then; a slow link needs a longer timeout. */
  private int silenceCount;

  /** The end of the backoff after {@code lastFailure}. */
  private long reconnectNanos;

  /** The time of the last received bytes, or of a later request that found none outstanding. */
  private long silenceStartNanos;

  NodeSession(CoreContext context, SessionPool pool, String address) {
    this.context = context;
    this.pool = pool;
    this.address = address;
  }

  String getAddress() {
    return address;
  }

  int getMaxPayloadBytes() {
    return maxPayloadBytes;
  }

  /** Returns the cluster id of the last handshake, or 0. */
  long getClusterId() {
    return clusterId;
  }

  /** Returns the duration of the last handshake. */
  long getHandshakeNanos() {
    return handshakeNanos;
  }

  void closeIfUnused() {
    if (link != null && link.isWelcomed && handlers.isEmpty()) {
      link.connection.close();
      link = null;
    }
  }

  boolean isReady() {
    return link != null && link.isWelcomed;
  }

  boolean isConnecting() {
    return link != null && !link.isWelcomed;
  }

  /** Returns why the last connection ended, or null once another one is ready. */
  @Nullable ChainlogException getLastFailure() {
    return lastFailure;
  }

  /**
   * Returns the failure, such as a rejected credential, that makes waiting for this node useless.
   */
  @Nullable ChainlogException getFatalFailure() {
    return link == null && lastFailure != null && !lastFailure.getErrorCode().isRetryable()
        ? lastFailure
        : null;
  }

  /** Returns for how long the node has owed a response and sent nothing. */
  long getSilenceNanos(long nowNanos) {
    return isReady() && handlers.isEmpty() ? 0 : nowNanos - silenceStartNanos;
  }

  /**
   * Returns whether requests can be sent. If not, it connects unless it is in backoff, and runs
   * {@code waiter} when the handshake succeeds or fails.
   */
  boolean ensureReady(@Nullable Activity waiter, long nowNanos) {
    if (isReady()) {
      return true;
    }
    if (link == null && (lastFailure == null || nowNanos - reconnectNanos >= 0)) {
      link = openLink();
      startSilenceTimer(nowNanos);
      context.activities.listActivity(this, nowNanos, SECOND_ATTEMPT_DELAY_NANOS / 2);
    }
    if (link != null && waiter != null) {
      waiters.add(waiter);
    }
    return false;
  }

  /** Returns the correlation id, never 0, of the request that the caller sends next. */
  int addHandler(ResponseHandler handler, long nowNanos) {
    if (handlers.isEmpty()) {
      startSilenceTimer(nowNanos);
    }
    int correlationId = allocateCorrelationId();
    handlers.put(computeHandlerKey(correlationId), handler);
    return correlationId;
  }

  void removeHandler(int correlationId) {
    handlers.remove(computeHandlerKey(correlationId));
  }

  void sendRequest(Request request) {
    Objects.requireNonNull(link).connection.sendRequest(request);
  }

  /** Returns a failure that names this node. */
  ChainlogException createFailure(ErrorCode code, String message) {
    return new ChainlogException(code, this + ": " + message);
  }

  /** Returns the failure that a refusal, or a response of an unexpected type, stands for. */
  ChainlogException createFailure(Response response) {
    return response instanceof Response.Refused refused
        ? createFailure(refused.code(), refused.code() + ": " + refused.message())
        : createFailure(
            ErrorCode.MALFORMED_FRAME,
            "unexpected response type=" + response.getClass().getSimpleName());
  }

  /** Closes the connection, if any, and reports {@code cause} to everything that uses it. */
  void closeConnection(ChainlogException cause) {
    Link closedLink = link;
    if (closedLink == null) {
      return;
    }
    link = null;
    closedLink.connection.close();
    closeSecondLink();
    lastFailure = cause;
    reconnectNanos = context.getNowNanos();
    // A connection that worked is replaced at once, because the node is usually still there.
    if (failureCount > 0 || !closedLink.isWelcomed || !cause.getErrorCode().isRetryable()) {
      reconnectNanos +=
          context.computeBackoffNanos(RECONNECT_BASE_NANOS, failureCount, RECONNECT_MAX_NANOS);
    }
    failureCount++;
    handlers.values().forEach(handler -> handler.handleConnectionLoss(cause));
    handlers.clear();
    runWaiters();
  }

  @Override
  long advanceState(long nowNanos) {
    if (link == null || (link.isWelcomed && handlers.isEmpty())) {
      return IDLE;
    }
    long timeoutNanos = getSilenceTimeoutNanos();
    long silenceNanos = nowNanos - silenceStartNanos;
    if (!link.isProbed) {
      if (silenceNanos < timeoutNanos / 3) {
        return Math.min(timeoutNanos / 3 - silenceNanos, advanceSecondAttempt(link, nowNanos));
      }
      // The rest of the timeout counts from the probe, so a pause of this process closes nothing.
      link.isProbed = true;
      link.probeDeadlineNanos = nowNanos + timeoutNanos - timeoutNanos / 3;
      if (link.isWelcomed) {
        sendRequest(new Request.Ping(allocateCorrelationId()));
      }
    }
    if (link.probeDeadlineNanos - nowNanos > 0) {
      return link.probeDeadlineNanos - nowNanos;
    }
    silenceCount += link.isWelcomed ? 1 : 0;
    closeConnection(
        createFailure(
            ErrorCode.UNAVAILABLE, "no response for " + silenceNanos / 1_000_000 + " ms"));
    return IDLE;
  }

  @Override
  public String toString() {
    return nodeId.isEmpty() ? "node at " + address : "node " + nodeId + " at " + address;
  }

  private Link openLink() {
    var opened = new Link();
    opened.connection.sendRequest(
        new Request.Hello(
            CONNECTION_CORRELATION_ID,
            FrameFormat.PROTOCOL_VERSION,
            pool.getCredential(),
            ProtocolOptions.ALL));
    return opened;
  }

  /** Starts the second attempt if it is due, and returns the nanoseconds until the next step. */
  private long advanceSecondAttempt(Link first, long nowNanos) {
    if (first.isConnected || secondLink != null) {
      return Long.MAX_VALUE;
    }
    long halfDelayNanos = SECOND_ATTEMPT_DELAY_NANOS / 2;
    if (!first.isLate) {
      if (nowNanos - silenceStartNanos < halfDelayNanos) {
        return silenceStartNanos + halfDelayNanos - nowNanos;
      }
      // The second half counts from now, so that an overloaded thread reads its sockets first.
      first.isLate = true;
      first.secondAttemptNanos = context.getNowNanos() + halfDelayNanos;
    }
    if (first.secondAttemptNanos - nowNanos > 0) {
      return first.secondAttemptNanos - nowNanos;
    }
    secondLink = openLink();
    return Long.MAX_VALUE;
  }

  private void closeSecondLink() {
    if (secondLink != null) {
      secondLink.connection.close();
      secondLink = null;
    }
  }

  private long getSilenceTimeoutNanos() {
    return context.options.getSilenceTimeoutNanos()
        << Math.min(silenceCount, MAX_SILENCE_DOUBLINGS);
  }

  private void startSilenceTimer(long nowNanos) {
    silenceStartNanos = nowNanos;
    Objects.requireNonNull(link).isProbed = false;
    context.activities.listActivity(this, nowNanos, getSilenceTimeoutNanos() / 3);
  }

  private int allocateCorrelationId() {
    do {
      lastCorrelationId = lastCorrelationId == Integer.MAX_VALUE ? 1 : lastCorrelationId + 1;
    } while (handlers.containsKey(computeHandlerKey(lastCorrelationId)));
    return lastCorrelationId;
  }

  /** A bijection. The map probes linearly, and a removal among consecutive keys scans them all. */
  private static int computeHandlerKey(int correlationId) {
    return Integer.reverse(correlationId * 0x9E3779B9);
  }

  private void runWaiters() {
    List<Activity> resumed = List.copyOf(waiters);
    waiters.clear();
    resumed.forEach(context.activities::runActivity);
  }

  private void handleWelcome(Link welcomedLink, Response.Welcome welcome) {
    nodeId = welcome.nodeId();
    clusterId = welcome.clusterId();
    handshakeNanos = context.getNowNanos() - welcomedLink.openNanos;
    context.clusterId.compareAndSet(0, welcome.clusterId());
    if (welcome.clusterId() == 0) {
      closeConnection(createFailure(ErrorCode.UNAVAILABLE, "it has not joined a cluster yet"));
    } else if (welcome.clusterId() != context.clusterId.get()) {
      closeConnection(
          createFailure(
              ErrorCode.UNAVAILABLE,
              "it belongs to clusterId=%d, expected clusterId=%d"
                  .formatted(welcome.clusterId(), context.clusterId.get())));
    } else if (welcome.topicGeneration()
        < context.topicGeneration.accumulateAndGet(welcome.topicGeneration(), Math::max)) {
      closeConnection(
          createFailure(
              ErrorCode.UNAVAILABLE,
              "it has topicGeneration=%d, expected topicGeneration=%d"
                  .formatted(welcome.topicGeneration(), context.topicGeneration.get())));
    } else {
      welcomedLink.isWelcomed = true;
      maxPayloadBytes = welcome.maxPayloadBytes();
      lastFailure = null;
      scheduleIdleCheck(welcomedLink);
      runWaiters();
    }
  }

  /** Closes a connection that has had no request for one to two idle timeouts. */
  private void scheduleIdleCheck(Link checkedLink) {
    int previousCorrelationId = lastCorrelationId;
    context.scheduler.schedule(
        pool.getIdleTimeoutNanos(),
        () -> {
          if (link != checkedLink) {
            return;
          }
          if (handlers.isEmpty() && lastCorrelationId == previousCorrelationId) {
            link = null;
            checkedLink.connection.close();
          } else {
            scheduleIdleCheck(checkedLink);
          }
        });
  }

  private void dispatchResponse(Response response) {
    int key = computeHandlerKey(response.correlationId());
    ResponseHandler handler = handlers.get(key);
    if (handler == null) {
      return;
    }
    failureCount = 0;
    silenceCount = 0;
    if (!handler.isStreaming()) {
      handlers.remove(key);
    }
    handler.handleResponse(response);
  }

  /** One connection. Its events are ignored once it is no longer the session's current one. */
  private final class Link implements ConnectionListener {
    final Connection connection = context.connector.openConnection(address, this);
    final long openNanos = context.getNowNanos();
    boolean isConnected;
    boolean isLate;
    long secondAttemptNanos;
    boolean isWelcomed;
    boolean isProbed;
    long probeDeadlineNanos;

    @Override
    public void handleConnect() {
      isConnected = true;
      if (secondLink == this) {
        secondLink = link;
        link = this;
      }
      if (link == this) {
        closeSecondLink();
      }
    }

    @Override
    public void handleResponse(Response response) {
      if (!isConnected) {
        handleConnect();
      }
      if (link != this) {
        return;
      }
      handlePartialResponse();
      if (isWelcomed && response.correlationId() != CONNECTION_CORRELATION_ID) {
        dispatchResponse(response);
      } else if (response instanceof Response.Welcome welcome) {
        handleWelcome(this, welcome);
      } else if (response instanceof Response.Stopping) {
        pool.connectToSuccessors(address);
      } else if (isWelcomed
          && response instanceof Response.Refused refused
          && refused.code() == ErrorCode.UNAUTHENTICATED) {
        // The credential may have been renewed since this handshake, so the next one decides.
        closeConnection(createFailure(ErrorCode.UNAVAILABLE, refused.message()));
      } else {
        closeConnection(createFailure(response));
      }
    }

    @Override
    public void handlePartialResponse() {
      if (link == this) {
        silenceStartNanos = context.getNowNanos();
        isProbed = false;
      }
    }

    @Override
    public void handleClose(ChainlogException cause) {
      if (link == this || secondLink == this) {
        closeConnection(createFailure(cause.getErrorCode(), cause.getMessage()));
      }
    }
  }
}
