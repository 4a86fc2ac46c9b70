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
 * One client's successive connections to one address: correlation of responses, the round-trip
 * estimate, reconnection backoff, and detection of silence. Nothing is sent before the node has
 * shown that it belongs to the expected cluster.
 *
 * <p>A silent connection is closed only when its replacement has succeeded or failed. If it
 * responds first, as after a short outage of the network, nothing is resent and no handshake is
 * completed.
 */
final class EndpointSession extends PendingOperation implements Handshake.Listener {
  private static final int CONNECTION_CORRELATION_ID = 0;
  private static final long RECONNECT_BASE_NANOS = 10_000_000;
  private static final long RECONNECT_MAX_NANOS = 1_000_000_000;
  private static final int MAX_SILENCE_DOUBLINGS = 4;

  /** The failure count whose backoff, 40 to 80 ms, outlasts the failover of a crashed head. */
  private static final int FAILOVER_FAILURE_COUNT = 3;

  /** The upload time of a byte at 16 kbit/s. */
  private static final long SLOWEST_NANOS_PER_BYTE = 500_000;

  private static final ResponseHandler PONG_HANDLER =
      new ResponseHandler() {
        @Override
        public void handleResponse(Response response) {}

        @Override
        public void handleConnectionLoss(ChainlogException cause) {}
      };

  private final CoreContext context;
  private final SessionPool pool;
  private final String address;
  private final RoundTripEstimator roundTrips = new RoundTripEstimator();
  private final IntObjectHashMap<ResponseHandler> handlers = new IntObjectHashMap<>(4);
  private final Set<PendingOperation> waiters = new LinkedHashSet<>(2);

  private final StreamDeclarations declarations = new StreamDeclarations(this);

  /** Up to an eighth of the silence timeout, so that clients do not all reconnect at once. */
  private final long silenceJitterNanos;

  /** The connection that the node has welcomed. */
  private @Nullable Connection connection;

  /** The next connection, which exists beside {@code connection} only while that one is silent. */
  private @Nullable Handshake handshake;

  private @Nullable ChainlogException lastFailure;
  private boolean hasHandshakeFailed;
  private long failedHandshakeStartNanos;

  /** The credential of the latest handshake. */
  private String credential = "";

  private String rejectedCredential = "";

  /** The first of the consecutive rejections of {@code rejectedCredential}. */
  private long rejectionStartNanos;

  private boolean hasBeenReady;
  private String nodeId = "";
  private long clusterId;
  private ProtocolOptions options = ProtocolOptions.RELEASE_1_1;

  /** The highest topic generation that this address has shown. */
  private long topicGeneration;

  /** Whether a handshake has shown a lower one since the last probe started. */
  private boolean hasGenerationFallen;

  private @Nullable RollbackProbe rollbackProbe;
  private int lastCorrelationId;
  private int longPollCount;

  /** Connections that ended since the last response to a request. */
  private int failureCount;

  /** Connections that were replaced as silent since then; a slow link needs a longer timeout. */
  private int silenceCount;

  /** The end of the backoff after {@code lastFailure}. */
  private long reconnectNanos;

  private long lastReceiveNanos;

  /** The correlation id of the response that has arrived in part, or 0. */
  private int partialCorrelationId;

  /** The time of the last received bytes, or of a later request that found none outstanding. */
  private long silenceStartNanos;

  /** The size of the largest append since no response was outstanding. */
  private int largestAppendBytes;

  private boolean isProbed;
  private boolean isProbeExtended;
  private long handshakeStartNanos;
  private long probeDeadlineNanos;

  EndpointSession(CoreContext context, SessionPool pool, String address) {
    this.context = context;
    this.pool = pool;
    this.address = address;
    silenceJitterNanos = context.random.nextLong(context.options.getSilenceTimeoutNanos() / 8);
  }

  String getAddress() {
    return address;
  }

  /** Returns the cluster id of the last handshake, or 0. */
  long getClusterId() {
    return clusterId;
  }

  /**
   * Returns whether the node is known to have a chain table of an earlier topic generation than it
   * once had. If that is possible, it asks the node about {@code topic} for a later call.
   */
  boolean detectRollback(String topic) {
    if (hasGenerationFallen && (rollbackProbe == null || rollbackProbe.isInconclusive())) {
      hasGenerationFallen = false;
      rollbackProbe =
          new RollbackProbe(
              context, address, createHello(ProtocolOptions.RELEASE_1_1), topic, topicGeneration);
    }
    return rollbackProbe != null && rollbackProbe.isRolledBack();
  }

  /** Returns the options that the node granted in the last handshake. */
  ProtocolOptions getOptions() {
    return options;
  }

  boolean isReady() {
    return connection != null;
  }

  boolean isConnecting() {
    return connection == null && handshake != null;
  }

  boolean isProbed() {
    return isProbed && connection != null && isResponseOwed();
  }

  /** Returns whether the last connection ended before it was ready. */
  boolean hasHandshakeFailed() {
    return hasHandshakeFailed;
  }

  /**
   * Returns whether the last handshake has failed, and is no older than the first rejection at
   * {@code rejecting}. An older one may have had another credential, or met a node that was down.
   */
  boolean confirmsRejection(EndpointSession rejecting) {
    return hasHandshakeFailed && failedHandshakeStartNanos - rejecting.rejectionStartNanos >= 0;
  }

  /** Returns whether the last connection ended with a rejected credential or certificate. */
  boolean isRejected() {
    return isRejection(lastFailure);
  }

  /** Returns why the last connection ended, or null once another one is ready. */
  @Nullable ChainlogException getLastFailure() {
    return lastFailure;
  }

  /**
   * Returns the failure, such as a rejected credential, that makes waiting for this node useless.
   */
  @Nullable ChainlogException getFatalFailure() {
    return handshake == null && lastFailure != null && !lastFailure.getErrorCode().isRetryable()
        ? lastFailure
        : null;
  }

  /** Returns the time until {@link #ensureReady} would connect, if the session is in backoff. */
  long getBackoffNanos(long nowNanos) {
    return handshake == null && lastFailure != null && reconnectNanos - nowNanos > 0
        ? reconnectNanos - nowNanos
        : Long.MAX_VALUE;
  }

  /** Returns for how long the node has owed a response and sent nothing. */
  long getSilenceNanos(long nowNanos) {
    return isResponseOwed() ? nowNanos - silenceStartNanos : 0;
  }

  /**
   * Returns whether part of a response to {@code correlationId} came within {@code maxAgeNanos}.
   */
  boolean isReceiving(int correlationId, long maxAgeNanos, long nowNanos) {
    return correlationId != CONNECTION_CORRELATION_ID
        && correlationId == partialCorrelationId
        && nowNanos - lastReceiveNanos < maxAgeNanos;
  }

  /** Like {@link #isReceiving}, for any request but a subscription, whose responses have no end. */
  boolean isReceivingFinalResponse(long maxAgeNanos, long nowNanos) {
    ResponseHandler handler = handlers.get(computeHandlerKey(partialCorrelationId));
    return (handler == null || !handler.isStreaming())
        && isReceiving(partialCorrelationId, maxAgeNanos, nowNanos);
  }

  /**
   * Closes the connection if the response that is arriving has no handler. Otherwise each retry of
   * a large read could time out behind the response to the previous one.
   */
  void abortAbandonedResponse() {
    if (partialCorrelationId != CONNECTION_CORRELATION_ID
        && !handlers.containsKey(computeHandlerKey(partialCorrelationId))) {
      closeConnection(
          createFailure(ErrorCode.UNAVAILABLE, "a request timed out behind an abandoned response"));
    }
  }

  StreamDeclarations getDeclarations() {
    return declarations;
  }

  RoundTripEstimator getRoundTrips() {
    return roundTrips.getMinNanos() == 0 ? context.roundTrips : roundTrips;
  }

  void recordRoundTrip(long sampleNanos, long nowNanos) {
    roundTrips.recordSample(sampleNanos, nowNanos);
    context.roundTrips.recordSample(sampleNanos, nowNanos);
  }

  /**
   * Returns whether requests can be sent. If not, it connects unless it is in backoff, and runs
   * {@code waiter} when the handshake succeeds or fails.
   */
  boolean ensureReady(@Nullable PendingOperation waiter, long nowNanos) {
    if (isReady()) {
      return true;
    }
    if (handshake == null && (lastFailure == null || nowNanos - reconnectNanos >= 0)) {
      startHandshake();
      context.operations.listOperation(this, nowNanos, Handshake.GRACE_NANOS);
    }
    if (handshake != null && waiter != null) {
      waiters.add(waiter);
    }
    return false;
  }

  /**
   * Returns whether the node has responded within {@code maxAgeNanos}. If not, it connects or
   * pings.
   */
  boolean ensureResponsive(long maxAgeNanos, long nowNanos) {
    if (!ensureReady(null, nowNanos)) {
      return false;
    }
    boolean isResponsive = nowNanos - lastReceiveNanos < maxAgeNanos;
    if (!isResponsive && !isResponseOwed()) {
      sendRequest(new Request.Ping(addHandler(PONG_HANDLER, nowNanos)));
    }
    return isResponsive;
  }

  /** Returns the correlation id, never 0, of the request that the caller sends next. */
  int addHandler(ResponseHandler handler, long nowNanos) {
    if (handler.isLongPoll()) {
      longPollCount++;
    } else if (!isResponseOwed()) {
      silenceStartNanos = nowNanos;
      largestAppendBytes = 0;
      isProbed = false;
      context.operations.listOperation(this, nowNanos, getSilenceTimeoutNanos() / 3);
    }
    int correlationId = allocateCorrelationId();
    handlers.put(computeHandlerKey(correlationId), handler);
    return correlationId;
  }

  void removeHandler(int correlationId) {
    ResponseHandler handler = handlers.remove(computeHandlerKey(correlationId));
    if (handler != null && handler.isLongPoll()) {
      longPollCount--;
    }
  }

  /** Returns an unused correlation id. Without a handler, any response to it is ignored. */
  int allocateCorrelationId() {
    do {
      lastCorrelationId = lastCorrelationId == Integer.MAX_VALUE ? 1 : lastCorrelationId + 1;
    } while (handlers.containsKey(computeHandlerKey(lastCorrelationId)));
    return lastCorrelationId;
  }

  void sendRequest(Request request) {
    if (request instanceof Request.Append append) {
      largestAppendBytes = Math.max(largestAppendBytes, append.entry().length);
    }
    Objects.requireNonNull(connection).sendRequest(request);
  }

  /** Returns a failure that names this node. */
  ChainlogException createFailure(ErrorCode code, String message) {
    return new ChainlogException(code, this + ": " + message);
  }

  /** Returns the failure that a refusal, or a response of an unexpected type, stands for. */
  ChainlogException createFailure(Response response) {
    if (response instanceof Response.OutcomeUnknown unknown) {
      return createFailure(
          ErrorCode.NOT_HEAD, "it is no longer the head of logId=" + unknown.route().logId());
    }
    return response instanceof Response.Refused refused
        ? createFailure(refused.code(), refused.code() + ": " + refused.message())
        : createFailure(
            ErrorCode.MALFORMED_FRAME,
            "unexpected response type=" + response.getClass().getSimpleName());
  }

  /** Closes the connection, if any, and reports {@code cause} to everything that uses it. */
  void closeConnection(ChainlogException cause) {
    if (connection == null && handshake == null) {
      return;
    }
    reconnectNanos = context.getNowNanos();
    // A connection that worked is replaced at once, because the node is usually still there.
    if (failureCount > 0 || connection == null || !cause.getErrorCode().isRetryable()) {
      reconnectNanos += computeBackoffNanos();
    }
    hasHandshakeFailed = connection == null;
    failedHandshakeStartNanos = handshakeStartNanos;
    if (isRejection(cause)) {
      recordRejection(hasHandshakeFailed ? handshakeStartNanos : context.getNowNanos());
    }
    closeSockets();
    lastFailure = cause;
    failureCount++;
    List<ResponseHandler> lostHandlers = List.copyOf(handlers.values());
    handlers.clear();
    longPollCount = 0;
    lostHandlers.forEach(handler -> handler.handleConnectionLoss(cause));
    runWaiters();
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

  /** Closes the connection or ends its handshake, unless a request or an operation needs it. */
  void closeIfUnused() {
    if (handlers.isEmpty() && waiters.isEmpty()) {
      closeSockets();
    }
  }

  void removeWaiter(PendingOperation waiter) {
    waiters.remove(waiter);
  }

  @Override
  long advanceState(long nowNanos) {
    long timeoutNanos = getSilenceTimeoutNanos();
    if (handshake != null) {
      return handshake.advanceState(timeoutNanos, nowNanos);
    }
    if (connection == null || !isResponseOwed()) {
      return IDLE;
    }
    if (!isProbed) {
      long silenceNanos = nowNanos - silenceStartNanos;
      if (silenceNanos < timeoutNanos / 3) {
        return timeoutNanos / 3 - silenceNanos;
      }
      // The rest of the timeout counts from the probe, so a pause of this process closes nothing.
      isProbed = true;
      isProbeExtended = false;
      probeDeadlineNanos = nowNanos + timeoutNanos - timeoutNanos / 3;
      if (silenceCount > 0 || getRoundTrips().isSlowLink()) {
        probeDeadlineNanos += largestAppendBytes * SLOWEST_NANOS_PER_BYTE;
      }
      sendRequest(new Request.Ping(allocateCorrelationId()));
    }
    if (probeDeadlineNanos - nowNanos <= 0 && !isProbeExtended && pool.countProbedSessions() > 1) {
      // Several silent nodes indicate an outage of this client's network, which TCP survives.
      isProbeExtended = true;
      probeDeadlineNanos += timeoutNanos;
    }
    if (probeDeadlineNanos - nowNanos > 0) {
      return probeDeadlineNanos - nowNanos;
    }
    silenceCount++;
    startHandshake();
    return Handshake.GRACE_NANOS;
  }

  @Override
  public void handleConnectTime(long durationNanos) {
    recordRoundTrip(durationNanos, context.getNowNanos());
  }

  @Override
  public void handleFirstResponse(Connection opened, Response response) {
    ChainlogException failure =
        response instanceof Response.Welcome welcome
            ? checkWelcome(welcome)
            : createFailure(response);
    if (failure != null) {
      closeConnection(failure);
      return;
    }
    handshake = null;
    lastReceiveNanos = context.getNowNanos();
    if (hasBeenReady) {
      pool.handleReconnection(address, lastReceiveNanos - handshakeStartNanos, lastReceiveNanos);
    }
    hasBeenReady = true;
    if (connection != null) {
      long silenceMs = (lastReceiveNanos - silenceStartNanos) / 1_000_000;
      closeConnection(createFailure(ErrorCode.UNAVAILABLE, "no response for " + silenceMs + " ms"));
    }
    connection = opened;
    declarations.recordConnection((Response.Welcome) response);
    hasHandshakeFailed = false;
    lastFailure = null;
    context.hasReachedCluster = true;
    scheduleIdleCheck(opened);
    runWaiters();
  }

  @Override
  public void handleResponse(Response response) {
    handlePartialResponse(CONNECTION_CORRELATION_ID);
    if (response.correlationId() != CONNECTION_CORRELATION_ID) {
      dispatchResponse(response);
    } else if (response instanceof Response.Stopping) {
      pool.handleStopNotice(address);
    } else if (response instanceof Response.Refused refused
        && refused.code() == ErrorCode.UNAUTHENTICATED) {
      // The credential may have been renewed since this handshake, so the next one decides.
      closeConnection(createFailure(ErrorCode.UNAVAILABLE, refused.message()));
    } else {
      closeConnection(createFailure(response));
    }
  }

  @Override
  public void handlePartialResponse(int correlationId) {
    lastReceiveNanos = context.getNowNanos();
    silenceStartNanos = lastReceiveNanos;
    partialCorrelationId = correlationId;
    isProbed = false;
    cancelHandshake();
  }

  /** Once another node has been verified, a rejected certificate is a fault of this node alone. */
  @Override
  public void handleClose(ChainlogException cause) {
    ErrorCode code = context.hasReachedCluster ? ErrorCode.UNAVAILABLE : cause.getErrorCode();
    closeConnection(createFailure(code, cause.getMessage()));
  }

  @Override
  public String toString() {
    return nodeId.isEmpty() ? "node at " + address : "node " + nodeId + " at " + address;
  }

  private boolean isResponseOwed() {
    return handlers.size() > longPollCount;
  }

  private void recordRejection(long timeNanos) {
    if (!isRejected() || !credential.equals(rejectedCredential)) {
      rejectionStartNanos = timeNanos;
    }
    rejectedCredential = credential;
  }

  private static boolean isRejection(@Nullable ChainlogException failure) {
    return failure != null && failure.getErrorCode() == ErrorCode.UNAUTHENTICATED;
  }

  private void startHandshake() {
    credential = pool.getCredential();
    handshakeStartNanos = context.getNowNanos();
    handshake = new Handshake(context, address, createHello(ProtocolOptions.ALL), this);
  }

  private Request.Hello createHello(ProtocolOptions requested) {
    return new Request.Hello(
        CONNECTION_CORRELATION_ID, FrameFormat.PROTOCOL_VERSION, credential, requested);
  }

  private void cancelHandshake() {
    if (handshake != null) {
      handshake.cancelHandshake();
      handshake = null;
    }
  }

  private void closeSockets() {
    cancelHandshake();
    if (connection != null) {
      connection.close();
      partialCorrelationId = CONNECTION_CORRELATION_ID;
      connection = null;
    }
  }

  private long computeBackoffNanos() {
    return context.computeBackoffNanos(RECONNECT_BASE_NANOS, failureCount, RECONNECT_MAX_NANOS);
  }

  private long getSilenceTimeoutNanos() {
    long roundTripNanos =
        Math.max(roundTrips.getTimeoutNanos(), context.roundTrips.getTimeoutNanos());
    long timeoutNanos = context.options.getSilenceTimeoutNanos() + 3 * roundTripNanos;
    return (timeoutNanos << Math.min(silenceCount, MAX_SILENCE_DOUBLINGS)) + silenceJitterNanos;
  }

  /** A bijection. The map probes linearly, and a removal among consecutive keys scans them all. */
  private static int computeHandlerKey(int correlationId) {
    return Integer.reverse(correlationId * 0x9E3779B9);
  }

  private void runWaiters() {
    List<PendingOperation> resumed = List.copyOf(waiters);
    waiters.clear();
    resumed.forEach(context.operations::runOperation);
  }

  /** Returns why the node must not be used, or null. */
  private @Nullable ChainlogException checkWelcome(Response.Welcome welcome) {
    nodeId = welcome.nodeId();
    options = welcome.options();
    clusterId = welcome.clusterId();
    context.clusterId.compareAndSet(0, clusterId);
    if (clusterId == 0) {
      return createFailure(ErrorCode.UNAVAILABLE, "it has not joined a cluster yet");
    }
    if (clusterId != context.clusterId.get()) {
      return createFailure(
          ErrorCode.UNAVAILABLE,
          "it belongs to clusterId=%d, expected clusterId=%d"
              .formatted(clusterId, context.clusterId.get()));
    }
    long generation =
        context.topicGeneration.accumulateAndGet(welcome.topicGeneration(), Math::max);
    hasGenerationFallen = welcome.topicGeneration() < topicGeneration;
    if (!hasGenerationFallen) {
      topicGeneration = welcome.topicGeneration();
      rollbackProbe = null;
    }
    return welcome.topicGeneration() < generation
        ? createFailure(
            ErrorCode.UNAVAILABLE,
            "it has topicGeneration=%d, expected topicGeneration=%d"
                .formatted(welcome.topicGeneration(), generation))
        : null;
  }

  /** Closes a connection that has had no request for one to two idle timeouts. */
  private void scheduleIdleCheck(Connection checked) {
    int previousCorrelationId = lastCorrelationId;
    context.scheduler.schedule(
        pool.getIdleTimeoutNanos(),
        () -> {
          if (!checked.equals(connection)) {
            return;
          }
          if (handlers.isEmpty() && lastCorrelationId == previousCorrelationId) {
            closeSockets();
          } else {
            scheduleIdleCheck(checked);
          }
        });
  }

  private void dispatchResponse(Response response) {
    ResponseHandler handler = handlers.get(computeHandlerKey(response.correlationId()));
    if (handler == null) {
      return;
    }
    failureCount = 0;
    silenceCount = 0;
    if (!handler.isStreaming()) {
      removeHandler(response.correlationId());
    }
    handler.handleResponse(response);
  }
}
