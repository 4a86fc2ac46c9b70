package io.chainlog.client.core;

import static io.chainlog.client.core.PendingRequests.CONNECTION_CORRELATION_ID;

import io.chainlog.client.ChainlogException;
import io.chainlog.client.RelayedSender;
import io.chainlog.protocol.ErrorCode;
import io.chainlog.protocol.FrameFormat;
import io.chainlog.protocol.ProtocolOptions;
import io.chainlog.protocol.RecordBatch;
import io.chainlog.protocol.Request;
import io.chainlog.protocol.Response;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * One client's successive connections to one address. Nothing is sent before the node has shown
 * that it belongs to the expected cluster.
 *
 * <ul>
 *   <li>Closed, with neither {@code connection} nor {@code handshake}: becomes connecting when an
 *       operation needs it and the backoff of its {@link ConnectionHistory} has ended.
 *   <li>Connecting, with only {@code handshake}: becomes ready, or closed.
 *   <li>Ready, with only {@code connection}: becomes closed, or replacing when its {@link
 *       SilenceDetector} expires or at {@link #expediteReconnection}.
 *   <li>Replacing, with both: becomes ready on whichever responds first, or closed. After a short
 *       outage of the network that is the old one, so nothing is resent.
 * </ul>
 */
final class EndpointSession extends PendingOperation implements Handshake.Listener {
  private final class PongHandler implements ResponseHandler {
    private final boolean endsReplacement;

    PongHandler(boolean endsReplacement) {
      this.endsReplacement = endsReplacement;
    }

    @Override
    public void handleResponse(Response response) {
      silence.recordPong(context.getNowNanos());
      if (endsReplacement) {
        cancelHandshake();
      }
    }

    @Override
    public void handleConnectionLoss(ChainlogException cause) {
      silence.recordPong(context.getNowNanos());
    }
  }

  private static final int MIN_DOWNLOAD_BYTES = 16 << 10;
  private static final long MAX_DOWNLOAD_AGE_NANOS = 1_000_000_000;

  private final CoreContext context;
  private final SessionPool pool;
  private final String address;
  private final RoundTripEstimator roundTrips = new RoundTripEstimator();
  private final QueueingEstimator queueing = new QueueingEstimator();
  private final PendingRequests requests = new PendingRequests();
  private final Set<PendingOperation> waiters = new LinkedHashSet<>(2);
  private final StreamDeclarations declarations = new StreamDeclarations(this);
  private final EndpointIdentity identity;
  private final ConnectionHistory history;
  private final SilenceDetector silence;
  private final RetryBudget retryBudget;

  /** The connection that the node has welcomed. */
  private @Nullable Connection connection;

  private @Nullable Handshake handshake;

  /** When the socket of the last handshake connected. */
  private long connectNanos;

  /** Whether {@code handshake} continues until {@code connection} answers a ping. */
  private boolean isReplacementEarly;

  private long downloadCount;
  private long lastDownloadNanos;
  private boolean hasPartialResponse;

  /** The correlation id of the response that has arrived in part, or 0. */
  private int partialCorrelationId;

  /** The last {@link Request.DeclareSender} of {@code connection}. */
  private String declaredCredentialId = "";

  /** Whether a request lacked a permission, so that the next one needs a corrected credential. */
  private boolean wasDenied;

  EndpointSession(CoreContext context, SessionPool pool, String address) {
    this.context = context;
    this.pool = pool;
    this.address = address;
    identity = new EndpointIdentity(context, address);
    history = new ConnectionHistory(context);
    retryBudget = new RetryBudget(context);
    silence = new SilenceDetector(pool, roundTrips, queueing);
  }

  String getAddress() {
    return address;
  }

  /** Returns the cluster id of the last handshake, or 0. */
  long getClusterId() {
    return identity.getClusterId();
  }

  /**
   * Returns whether the node is known to have a chain table of an earlier topic generation than it
   * once had. If that is possible, it asks the node about {@code topic} for a later call.
   */
  boolean detectRollback(String topic) {
    return identity.detectRollback(topic, createHello(ProtocolOptions.RELEASE_1_1));
  }

  /** Returns the options that the node granted in the last handshake. */
  ProtocolOptions getOptions() {
    return identity.getOptions();
  }

  boolean isReady() {
    return connection != null;
  }

  boolean isConnecting() {
    return connection == null && handshake != null;
  }

  /** Returns whether the node's kernel has accepted the socket of an unfinished handshake. */
  boolean isAwaitingWelcome() {
    return connection == null && handshake != null && handshake.isConnected();
  }

  boolean isProbed() {
    return silence.isProbed() && connection != null && requests.isResponseOwed();
  }

  ConnectionHistory getHistory() {
    return history;
  }

  /** Returns why the last connection ended, or null once another one is ready. */
  @Nullable ChainlogException getLastFailure() {
    return history.getLastFailure();
  }

  /**
   * Returns the failure, such as a rejected credential, that makes waiting for this node useless.
   */
  @Nullable ChainlogException getFatalFailure() {
    ChainlogException lastFailure = history.getLastFailure();
    return handshake == null && lastFailure != null && !lastFailure.getErrorCode().isRetryable()
        ? lastFailure
        : null;
  }

  /** Returns the time until {@link #ensureReady} would connect, if the session is in backoff. */
  long getBackoffNanos(long nowNanos) {
    long backoffNanos = history.getBackoffNanos(nowNanos);
    return handshake == null && backoffNanos > 0 ? backoffNanos : Long.MAX_VALUE;
  }

  /** Returns the number of large responses so far, each of which has delayed all others. */
  long getDownloadCount() {
    return downloadCount;
  }

  /** Returns whether a large response, or part of any, has just arrived. */
  boolean isDownloading(long nowNanos) {
    return (downloadCount > 0 && nowNanos - lastDownloadNanos < MAX_DOWNLOAD_AGE_NANOS)
        || (hasPartialResponse && silence.hasReceivedWithin(MAX_DOWNLOAD_AGE_NANOS, nowNanos));
  }

  /** Returns whether a resent append may still be on its way over the slowest link. */
  boolean mayBeUploading(long waitedNanos) {
    return isReady() && silence.isUploadPossible(waitedNanos);
  }

  /** Returns for how long the node has owed a response and sent nothing. */
  long getSilenceNanos(long nowNanos) {
    return requests.isResponseOwed() ? silence.getSilenceNanos(nowNanos) : 0;
  }

  /**
   * Returns whether part of a response to {@code correlationId} came within {@code maxAgeNanos}.
   */
  boolean isReceiving(int correlationId, long maxAgeNanos, long nowNanos) {
    return correlationId != CONNECTION_CORRELATION_ID
        && correlationId == partialCorrelationId
        && silence.hasReceivedWithin(maxAgeNanos, nowNanos);
  }

  /** Like {@link #isReceiving}, for any request but a subscription, whose responses have no end. */
  boolean isReceivingFinalResponse(long maxAgeNanos, long nowNanos) {
    ResponseHandler handler = requests.findHandler(partialCorrelationId);
    return (handler == null || !handler.isStreaming())
        && isReceiving(partialCorrelationId, maxAgeNanos, nowNanos);
  }

  /**
   * Closes the connection if the response that is arriving has no handler. Otherwise each retry of
   * a large read could time out behind the response to the previous one.
   */
  void abortAbandonedResponse() {
    if (partialCorrelationId != CONNECTION_CORRELATION_ID
        && requests.findHandler(partialCorrelationId) == null) {
      closeConnection(
          createFailure(ErrorCode.UNAVAILABLE, "a request timed out behind an abandoned response"));
    }
  }

  RetryBudget getRetryBudget() {
    return retryBudget;
  }

  StreamDeclarations getDeclarations() {
    return declarations;
  }

  RoundTripEstimator getRoundTrips() {
    return roundTrips.getMinNanos() == 0 ? context.roundTrips : roundTrips;
  }

  /** Returns the wait for an acknowledgement that a queue at the node explains, or 0. */
  long getExpectedWaitNanos(long nowNanos) {
    return queueing.getExpectedWaitNanos(nowNanos);
  }

  boolean isWaitQueued(long waitedNanos, long nowNanos) {
    return queueing.isWaitQueued(waitedNanos, nowNanos);
  }

  void recordAcknowledgement(long delayNanos, long nowNanos) {
    recordRoundTrip(delayNanos, nowNanos);
    queueing.recordResponse(delayNanos, roundTrips.getMinNanos(), nowNanos);
  }

  private void recordRoundTrip(long sampleNanos, long nowNanos) {
    roundTrips.recordSample(sampleNanos, nowNanos);
    context.roundTrips.recordSample(sampleNanos, nowNanos);
  }

  /**
   * Returns whether requests can be sent. If not, it connects unless it is in backoff, and runs
   * {@code waiter} when the handshake succeeds or fails.
   */
  boolean ensureReady(@Nullable PendingOperation waiter, long nowNanos) {
    if (wasDenied) {
      wasDenied = false;
      if (isReady() && !pool.getCredential().equals(history.getCredential())) {
        closeConnection(createFailure(ErrorCode.UNAVAILABLE, "the credential has been replaced"));
      }
    }
    if (isReady()) {
      return true;
    }
    if (handshake == null && history.getBackoffNanos(nowNanos) <= 0) {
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
    boolean isResponsive = silence.hasReceivedWithin(maxAgeNanos, nowNanos);
    if (!isResponsive && !requests.isResponseOwed()) {
      sendPing(/* endsReplacement= */ false, nowNanos);
    }
    return isResponsive;
  }

  /**
   * Returns for how long a ping or a handshake has been unanswered, or {@link Long#MAX_VALUE} after
   * a failed handshake. The {@link DownloadGaps} do not count. It connects if necessary, and pings
   * if nothing has arrived within {@code maxAgeNanos}.
   */
  long measureUnresponsiveNanos(long maxAgeNanos, long nowNanos) {
    if (!ensureReady(null, nowNanos)) {
      if (history.hasHandshakeFailed()) {
        return Long.MAX_VALUE;
      }
      long networkNanos = (Handshake.ROUND_TRIP_COUNT - 1) * context.roundTrips.getMinNanos();
      return handshake == null ? 0 : nowNanos - history.getHandshakeStartNanos() - networkNanos;
    }
    if (!silence.isPingPending() && !silence.hasReceivedWithin(maxAgeNanos, nowNanos)) {
      sendPing(/* endsReplacement= */ false, nowNanos);
    }
    return Math.max(
        0, silence.getPingWaitNanos(nowNanos) - context.downloadGaps.getLongestNanos(nowNanos));
  }

  /**
   * Races a new connection against TCP's retransmissions, whose interval doubles for as long as an
   * outage lasts. The caller has evidence of an outage, and a server with capacity for handshakes.
   */
  void expediteReconnection(long nowNanos) {
    if (context.roundTrips.isSlowLink() || history.hasHandshakeFailed()) {
      return;
    }
    if (connection != null && handshake == null && silence.allowsEarlyReplacement(nowNanos)) {
      silence.recordEarlyReplacement();
      // A retransmitted response does not show that this side's retransmissions have resumed.
      sendPing(/* endsReplacement= */ true, nowNanos);
      startHandshake();
      isReplacementEarly = true;
      context.operations.listOperation(this, nowNanos, Handshake.GRACE_NANOS);
    }
    if (handshake != null) {
      handshake.shortenAttemptDelay();
    }
  }

  private void sendPing(boolean endsReplacement, long nowNanos) {
    sendRequest(new Request.Ping(addHandler(new PongHandler(endsReplacement), nowNanos)));
    silence.recordPing(nowNanos);
  }

  /** Returns the correlation id, never 0, of the request that the caller sends next. */
  int addHandler(ResponseHandler handler, long nowNanos) {
    if (!handler.isLongPoll() && !requests.isResponseOwed()) {
      silence.startWait(nowNanos);
      context.operations.listOperation(this, nowNanos, silence.getProbeDelayNanos(nowNanos));
    }
    return requests.addHandler(handler);
  }

  void removeHandler(int correlationId) {
    requests.removeHandler(correlationId);
  }

  /** Returns an unused correlation id. Without a handler, any response to it is ignored. */
  int allocateCorrelationId() {
    return requests.allocateCorrelationId();
  }

  /** Tells the node for whom the next append is sent. */
  void declareSender(@Nullable RelayedSender sender) {
    String credentialId = sender == null ? "" : sender.getCredentialId();
    if (!credentialId.equals(declaredCredentialId) && getOptions().hasQuotas()) {
      declaredCredentialId = credentialId;
      sendRequest(new Request.DeclareSender(allocateCorrelationId(), credentialId));
    }
  }

  void sendRequest(Request request) {
    if (request instanceof Request.Append append) {
      silence.recordAppend(append.entry().length);
    }
    Objects.requireNonNull(connection).sendRequest(request);
  }

  /** Sends a request that has a handler, or answers it in place of a node of release 1.1.0. */
  void sendLogRequest(Request request, CachedRoute log) {
    Response refusal =
        getOptions().hasGrantedOptions()
            ? null
            : FormerReleaseRules.findRefusal(request, log.getName().topic());
    if (refusal == null) {
      sendRequest(request);
    } else {
      context.scheduler.schedule(0, () -> dispatchResponse(refusal));
    }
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
    history.recordFailure(cause, isReady());
    closeSockets();
    requests.removeAllHandlers().forEach(handler -> handler.handleConnectionLoss(cause));
    runWaiters();
  }

  /** Closes the connection or ends its handshake, unless a request or an operation needs it. */
  void closeIfUnused() {
    if (requests.isEmpty() && waiters.isEmpty()) {
      closeSockets();
    }
  }

  void removeWaiter(PendingOperation waiter) {
    waiters.remove(waiter);
  }

  @Override
  long advanceState(long nowNanos) {
    if (handshake != null) {
      return handshake.advanceState(silence.getTimeoutNanos(nowNanos), nowNanos);
    }
    if (connection == null || !requests.isResponseOwed()) {
      return IDLE;
    }
    if (!silence.isProbed()) {
      long probeDelayNanos = silence.getProbeDelayNanos(nowNanos);
      if (probeDelayNanos > 0) {
        return probeDelayNanos;
      }
      silence.startProbe(getRoundTrips().isSlowLink(), nowNanos);
      sendRequest(new Request.Ping(allocateCorrelationId()));
    }
    long remainingNanos = silence.checkProbe(nowNanos);
    if (remainingNanos > 0) {
      return remainingNanos;
    }
    startHandshake();
    return Handshake.GRACE_NANOS;
  }

  @Override
  public void handleConnectTime(long durationNanos) {
    connectNanos = context.getNowNanos();
    recordRoundTrip(durationNanos, connectNanos);
  }

  @Override
  public void handleWelcomeTimeout() {
    silence.recordTimeout();
  }

  @Override
  public void handleFirstResponse(Connection opened, Response response) {
    if (!(response instanceof Response.Welcome welcome)) {
      closeConnection(createFailure(response));
      return;
    }
    String mismatch = identity.checkWelcome(welcome);
    if (mismatch != null) {
      closeConnection(createFailure(ErrorCode.UNAVAILABLE, mismatch));
      return;
    }
    handshake = null;
    long nowNanos = context.getNowNanos();
    if (history.hasBeenReady()) {
      // The SYNs that an outage has lost show no queue, and must not delay the next reaction.
      long durationNanos = nowNanos - connectNanos + context.roundTrips.getMinNanos();
      queueing.recordResponse(
          durationNanos, Handshake.ROUND_TRIP_COUNT * getRoundTrips().getMinNanos(), nowNanos);
      pool.handleReconnection(address, durationNanos, nowNanos);
    }
    if (connection != null) {
      long silenceMs = silence.getSilenceNanos(nowNanos) / 1_000_000;
      closeConnection(createFailure(ErrorCode.UNAVAILABLE, "no response for " + silenceMs + " ms"));
    }
    connection = opened;
    declaredCredentialId = "";
    silence.recordReceivedBytes(nowNanos);
    declarations.recordConnection(welcome);
    history.recordWelcome();
    context.hasReachedCluster = true;
    context.sitesByAddress.put(address, welcome.site());
    scheduleIdleCheck(opened);
    runWaiters();
  }

  @Override
  public void handleResponse(Response response) {
    recordReceivedBytes(CONNECTION_CORRELATION_ID);
    hasPartialResponse = false;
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
    long nowNanos = context.getNowNanos();
    if (hasPartialResponse) {
      context.downloadGaps.recordGap(silence.getSilenceNanos(nowNanos), nowNanos);
    }
    hasPartialResponse = true;
    recordReceivedBytes(correlationId);
  }

  private void recordReceivedBytes(int correlationId) {
    silence.recordReceivedBytes(context.getNowNanos());
    partialCorrelationId = correlationId;
    if (!isReplacementEarly || correlationId != CONNECTION_CORRELATION_ID) {
      cancelHandshake();
    }
  }

  /** Once another node has been verified, a rejected certificate is a fault of this node alone. */
  @Override
  public void handleClose(ChainlogException cause) {
    ErrorCode code = context.hasReachedCluster ? ErrorCode.UNAVAILABLE : cause.getErrorCode();
    closeConnection(createFailure(code, cause.getMessage()));
  }

  @Override
  public String toString() {
    return identity.toString();
  }

  private void startHandshake() {
    isReplacementEarly = false;
    history.recordHandshakeStart(pool.getCredential());
    handshake = new Handshake(context, address, createHello(ProtocolOptions.ALL), this);
  }

  private Request.Hello createHello(ProtocolOptions requested) {
    return new Request.Hello(
        CONNECTION_CORRELATION_ID,
        FrameFormat.PROTOCOL_VERSION,
        history.getCredential(),
        requested);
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
      hasPartialResponse = false;
      partialCorrelationId = CONNECTION_CORRELATION_ID;
      connection = null;
    }
  }

  private void runWaiters() {
    List<PendingOperation> resumed = List.copyOf(waiters);
    waiters.clear();
    resumed.forEach(context.operations::runOperation);
  }

  /** Closes a connection that has had no request for one to two idle timeouts. */
  private void scheduleIdleCheck(Connection checked) {
    int previousCorrelationId = requests.getLastCorrelationId();
    context.scheduler.schedule(
        pool.getIdleTimeoutNanos(),
        () -> {
          if (!checked.equals(connection)) {
            return;
          }
          if (requests.isEmpty() && requests.getLastCorrelationId() == previousCorrelationId) {
            closeSockets();
          } else {
            scheduleIdleCheck(checked);
          }
        });
  }

  private void dispatchResponse(Response response) {
    ResponseHandler handler = requests.findHandler(response.correlationId());
    if (handler == null) {
      return;
    }
    history.recordResponse();
    silence.recordResponse();
    wasDenied |=
        response instanceof Response.Refused refused
            && refused.code() == ErrorCode.PERMISSION_DENIED;
    if (response instanceof Response.Entries entries
        && RecordBatch.countBytes(entries.batches()) >= MIN_DOWNLOAD_BYTES) {
      downloadCount++;
      lastDownloadNanos = context.getNowNanos();
    }
    if (response instanceof Response.Throttled throttled) {
      handler.handleThrottle(throttled.delayMs());
      return;
    }
    if (!handler.isStreaming()) {
      removeHandler(response.correlationId());
    }
    handler.handleResponse(response);
  }
}
