package io.chainlog.client.core;

import io.chainlog.client.AppendResult;
import io.chainlog.client.AppendResult.Status;
import io.chainlog.client.ChainlogException;
import io.chainlog.client.RelayedSender;
import io.chainlog.protocol.ErrorCode;
import io.chainlog.protocol.Request;
import io.chainlog.protocol.Response;
import java.util.ArrayList;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * One client id's unfinished appends to one log, pipelined in submission order (P7).
 *
 * <p>Each request names the unfinished append before it, so the head admits nothing after a gap.
 * After a retryable failure the stream waits for the answers to its other attempts, and then
 * resends from its oldest append with new links, as its {@link CongestionWindow} allows. It gives
 * up attempts in flight only when the head or the connection changes, never because they are late.
 *
 * <p>Appends fail only as a suffix of the stream, so none can pass one that failed. After a final
 * refusal the stream drains first, so that the later appends end as refused and not as unknown.
 * {@link StreamDeclarations} keeps an unknown one from passing the appends that follow it. A
 * gateway may forward an attempt arbitrarily late and to any head, so there an append that was
 * reported as unknown keeps its request id, and stays in the stream until that id has an outcome,
 * after which its delayed attempts are duplicates.
 */
final class AppendStream extends PendingOperation {
  private static final long RETRY_BASE_NANOS = 4_000_000;
  private static final long RETRY_MAX_NANOS = 250_000_000;
  private static final long FAILOVER_NANOS = 250_000_000;

  /** Builds a request about this stream's client id and log. */
  interface QueryFactory {
    Request createRequest(int correlationId, int logId, String clientId);
  }

  private final CoreContext context;
  private final Producer producer;
  private final CachedRoute log;
  private final RequestIdTracker requestIds;
  private final RouteWatch routeWatch;
  private final LatenessReporter reporter;
  private final CongestionWindow window;

  private @Nullable PendingAppend oldest;
  private @Nullable PendingAppend newest;

  /** The next append to send. Unless the stream is draining, all before it are in flight. */
  private @Nullable PendingAppend sendCursor;

  /** The append that the next request names, if any. */
  private @Nullable PendingAppend linkTarget;

  /** The session of all attempts in flight. */
  private @Nullable EndpointSession session;

  /** The last retryable failure since an acknowledgement. */
  private @Nullable ChainlogException lastFailure;

  /** Whether {@code lastFailure} is a response of the head, and not backpressure. */
  private boolean isRefused;

  /** Whether the next attempt must wait for the session's {@link RetryBudget}. */
  private boolean needsRetryToken;

  private boolean isDraining;
  private boolean hasFinalRefusal;

  /** The client was rejected, so the abandoned appends wait for the next submission. */
  private boolean isSuspended;

  private int retryCount;
  private long retryNanos;

  /** Whether a quota has set {@code retryNanos}, and nothing was sent since. */
  private boolean isThrottled;

  private long routeEpoch = -1;

  /** The time of the last acknowledgement, or of a later append that found the stream empty. */
  private long progressNanos;

  AppendStream(Producer producer, CachedRoute log) {
    this.context = producer.getPool().getContext();
    this.producer = producer;
    this.log = log;
    this.requestIds = new RequestIdTracker(context, this);
    this.routeWatch = producer.getPool().getAppendWatch(log);
    this.reporter = new LatenessReporter(context, routeWatch, log.getLogId());
    this.window = new CongestionWindow(context.roundTrips);
  }

  CachedRoute getLog() {
    return log;
  }

  boolean hasGrownWindow() {
    return window.hasGrown();
  }

  void submitAppend(AppendSubmission submission, long submitNanos, long nowNanos) {
    var append = new PendingAppend(this, submission, submitNanos);
    requestIds.registerAppend(append);
    if (newest == null || isSuspended) {
      isSuspended = false;
      recordProgress(nowNanos);
    }
    append.previous = newest;
    if (newest == null) {
      oldest = append;
    } else {
      newest.next = append;
    }
    newest = append;
    if (sendCursor == null) {
      sendCursor = append;
    }
    context.operations.runOperation(this, nowNanos);
  }

  @Override
  long advanceState(long nowNanos) {
    if (producer.getPool().isClosed()) {
      failAllAppends(ClientCore.createClosedFailure());
    } else if (log.getFatalFailure() != null) {
      failAllAppends(log.getFatalFailure());
    }
    long timeoutNanos = context.options.getAppendTimeoutNanos();
    PendingAppend awaitedAppend = findOldestAwaitedAppend();
    if (awaitedAppend != null && nowNanos - awaitedAppend.submitNanos >= timeoutNanos) {
      String awaited = log + " at " + (session == null ? "no head" : session);
      awaited += isThrottled ? ", which throttles this client by a quota" : "";
      abandonAndFailAwaitedAppends(
          CoreContext.createTimeout(timeoutNanos, awaited, findLastFailure()));
    }
    if (oldest != null && !isSuspended) {
      followRoute(nowNanos);
      resolveSuccessorOfExpiredId();
      sendAppends(nowNanos);
    }
    if (oldest == null || isSuspended) {
      return IDLE;
    }
    if (isThrottled && window.isEmpty() && retryNanos - nowNanos > 0) {
      // The head owes no answer, so it is not late.
      recordProgress(nowNanos);
    }
    ChainlogException failure = findLastFailure();
    long waitedNanos = nowNanos - progressNanos;
    if (failure == null) {
      // A head that acknowledges other clients is only slow, and a gateway that acknowledges other
      // logs would be replaced by one with the same slow head.
      waitedNanos = Math.min(waitedNanos, log.getWatchedLog().getHeadSilenceNanos(nowNanos));
    }
    long delayNanos = routeWatch.checkProgress(waitedNanos, isRouteSuspect(), nowNanos);
    awaitedAppend = findOldestAwaitedAppend();
    if (awaitedAppend != null) {
      delayNanos = Math.min(delayNanos, timeoutNanos - (nowNanos - awaitedAppend.submitNanos));
    }
    if (session != null) {
      delayNanos = Math.min(delayNanos, session.getBackoffNanos(nowNanos));
      delayNanos =
          Math.min(
              delayNanos,
              reporter.reportIfLate(session, waitedNanos, oldest.attemptCount, nowNanos));
    }
    return retryNanos - nowNanos > 0 ? Math.min(delayNanos, retryNanos - nowNanos) : delayNanos;
  }

  void handleResponse(PendingAppend append, Response response) {
    long nowNanos = context.getNowNanos();
    EndpointSession source = Objects.requireNonNull(session);
    source.getDeclarations().recordAppendResponse();
    append.correlationId = 0;
    boolean wasWindowFull = !window.hasSpace(append.entry.length);
    window.removeAttempt(append.entry.length);
    if (response instanceof Response.Acknowledged acknowledged
        && acknowledged.requestId() == append.getRequestId()) {
      log.getWatchedLog().recordAcknowledgement(nowNanos);
      routeWatch.recordProgress();
      reporter.recordAcknowledgement();
      boolean isRetry = lastFailure != null;
      retryCount = 0;
      lastFailure = null;
      isRefused = false;
      long delayNanos = nowNanos - append.sendNanos;
      source.recordAcknowledgement(delayNanos, nowNanos);
      reporter.reportQueueing(source, delayNanos, wasWindowFull, nowNanos);
      recordProgress(nowNanos);
      window.recordAcknowledgement(
          append.entry.length, delayNanos, source.getRoundTrips().getMinNanos());
      append.offset = acknowledged.offset();
      reportAcknowledgements(nowNanos);
      source.getRetryBudget().recordAcknowledgement(isRetry);
      return;
    }
    log.learnRoute(response);
    if (response instanceof Response.Refused refused && refused.code() == ErrorCode.NOT_HEAD) {
      log.renewHeadEpoch();
      source.getDeclarations().forgetDeclaration(log);
    }
    append.hasUnresolvedAttempt |= !(response instanceof Response.Refused);
    if (response instanceof Response.Refused refused
        && refused.code().isRetryable()
        && isDraining) {
      // The refusal that started the drain is the cause of this one.
      context.operations.runOperation(this, nowNanos);
      return;
    }
    ChainlogException failure = source.createFailure(response);
    if (RelayedSender.isRetried(failure.getErrorCode(), append.sender)) {
      startRetry(failure, nowNanos);
    } else {
      append.finalRefusal = failure;
      hasFinalRefusal = true;
      isDraining = true;
    }
    context.operations.runOperation(this, nowNanos);
  }

  /** A head acknowledges the retry of a stored entry at once, but results keep their order. */
  private void reportAcknowledgements(long nowNanos) {
    var acknowledged = new ArrayList<PendingAppend>(1);
    for (PendingAppend append = oldest; append != null && append.offset >= 0; append = oldest) {
      cancelAttempt(append);
      removeAppend(append);
      if (!append.isAbandoned) {
        acknowledged.add(append);
      }
    }
    context.operations.runOperation(this, nowNanos);
    for (PendingAppend append : acknowledged) {
      context.runCallback(
          append.callback, createResult(append, Status.ACKNOWLEDGED, append.offset, null));
    }
  }

  /** Sends nothing for {@code delayNanos}. The attempts in flight are answered as usual. */
  void pauseStream(long delayNanos) {
    long nowNanos = context.getNowNanos();
    retryNanos = nowNanos + Math.max(delayNanos, isThrottled ? retryNanos - nowNanos : 0);
    isThrottled = true;
    context.operations.runOperation(this, nowNanos);
  }

  void handleConnectionLoss(PendingAppend append, ChainlogException cause) {
    append.correlationId = 0;
    append.hasUnresolvedAttempt = true;
    isDraining = true;
    lastFailure = cause;
    isRefused = false;
    window.removeAttempt(append.entry.length);
    if (window.isEmpty()) {
      window.recordLoss();
      window.restartWindow();
      runLater();
    }
  }

  CompletableFuture<Response.QueryResult> queryHead(QueryFactory factory) {
    return Query.startQuery(
        producer.getPool(),
        log.targetHead(),
        id -> factory.createRequest(id, log.getLogId(), producer.getClientId()),
        Response.QueryResult.class);
  }

  void runLater() {
    context.operations.runOperationLater(this);
  }

  /** Fails the first append that matches {@code filter}, and all later ones. */
  void failLater(Predicate<PendingAppend> filter, ChainlogException cause) {
    context.scheduler.schedule(
        0,
        () -> {
          failSuffix(findFirstAppend(filter), cause);
          context.operations.runOperation(this);
        });
  }

  private @Nullable ChainlogException findLastFailure() {
    return session != null && session.getLastFailure() != null
        ? session.getLastFailure()
        : lastFailure;
  }

  /** A closed connection alone says little, because the next one usually succeeds. */
  private boolean isRouteSuspect() {
    if (session == null || session.isReady()) {
      return isRefused;
    }
    return !session.isConnecting() && session.getHistory().hasHandshakeFailed();
  }

  private void startRetry(ChainlogException failure, long nowNanos) {
    if (isDraining) {
      return;
    }
    isDraining = true;
    lastFailure = failure;
    isRefused = !isBackpressure(failure);
    // A probe takes at most about a quarter of a link of 32 Mbit/s.
    long maxNanos = RETRY_MAX_NANOS + 1000L * Objects.requireNonNull(oldest).entry.length;
    long backoffNanos = context.computeBackoffNanos(RETRY_BASE_NANOS, retryCount++, maxNanos);
    retryNanos = nowNanos + Math.max(backoffNanos, isThrottled ? retryNanos - nowNanos : 0);
    window.recordRefusal();
    // A gateway answers UNAVAILABLE only after it has held the append for a head for seconds.
    needsRetryToken =
        failure.getErrorCode() == ErrorCode.OVERLOADED
            || (log.isGatewayRoute() && failure.getErrorCode() == ErrorCode.UNAVAILABLE);
    if (isBackpressure(failure)) {
      // The head has answered, so the backoff is not lateness.
      recordProgress(retryNanos);
    }
  }

  private static boolean isBackpressure(ChainlogException failure) {
    return failure.getErrorCode() == ErrorCode.OVERLOADED
        || failure.getErrorCode() == ErrorCode.QUOTA_EXCEEDED
        || failure.getErrorCode() == ErrorCode.DISK_FULL;
  }

  private void recordProgress(long timeNanos) {
    progressNanos = timeNanos;
    reporter.recordProgress();
  }

  private void followRoute(long nowNanos) {
    if (log.getEpoch() != routeEpoch) {
      routeEpoch = log.getEpoch();
      // A new head does not know the debt that the pause repays.
      retryNanos = isThrottled ? retryNanos : nowNanos;
      retryCount = 0;
    }
    String headAddress = log.getHeadAddress();
    if (headAddress != null && (session == null || !session.getAddress().equals(headAddress))) {
      if (session != null) {
        reporter.recordHeadChange();
      }
      if (!window.isEmpty()) {
        window.recordLoss();
      }
      for (PendingAppend append = oldest; append != null; append = append.next) {
        cancelAttempt(append);
      }
      session = producer.getPool().getSession(headAddress);
      window.restartWindow();
      recordProgress(nowNanos);
      isDraining = true;
      lastFailure = null;
      isRefused = false;
      // The new server has shed nothing, and would not repay the token of a retry.
      needsRetryToken = false;
    }
    if (isDraining && window.isEmpty()) {
      if (hasFinalRefusal) {
        endRefusedAppends();
      }
      hasFinalRefusal = false;
      isDraining = false;
      sendCursor = oldest;
      linkTarget = null;
    }
  }

  private void endRefusedAppends() {
    requestIds.resolveCollisions(oldest);
    removeExpiredAppends();
    removeAbandonedAppends(findFirstAppend(PendingAppend::isEntryRefused));
    PendingAppend refused = findFirstAppend(append -> append.finalRefusal != null);
    if (refused == null) {
      return;
    }
    ChainlogException cause = Objects.requireNonNull(refused.finalRefusal);
    if (refused.isAbandoned || (log.isGatewayRoute() && !refused.isEntryRefused())) {
      suspendStream(cause);
      return;
    }
    if (refused.mayBeStoredAndTrimmed() && refused.equals(findOldestAwaitedAppend())) {
      abandonUnresolvedAppends(refused);
    }
    failSuffix(refused, cause);
    removeExpiredAppends();
  }

  private void removeExpiredAppends() {
    for (PendingAppend append = oldest; append != null && append.isAbandoned; ) {
      PendingAppend next = append.next;
      if (append.mayBeStoredAndTrimmed()) {
        removeExpiredAppend(append);
      }
      append = next;
    }
  }

  private void removeExpiredAppend(PendingAppend append) {
    if (append.next != null
        && append.next.isAbandoned
        && (!append.isAutomatic || append.followsExpiredId)) {
      append.next.followsExpiredId = true;
    }
    removeAppend(append);
  }

  /**
   * No head admits an attempt that names a trimmed append. So an oldest append that follows one is
   * either in the log, and its successors must be completed, or none of them can commit.
   */
  private void resolveSuccessorOfExpiredId() {
    PendingAppend append = oldest;
    if (append == null || !append.followsExpiredId) {
      return;
    }
    if (append.lookup == null) {
      append.lookup =
          new RequestLookup(
              queryHead(
                  (id, logId, clientId) ->
                      new Request.FindRequest(id, logId, clientId, append.getRequestId())),
              this::runLater);
    } else if (append.lookup.isDone()) {
      applyLookup(append, append.lookup);
      append.lookup = null;
      runLater();
    }
  }

  private void applyLookup(PendingAppend append, RequestLookup lookup) {
    ChainlogException failure = lookup.getFailure();
    if (lookup.isFound()) {
      append.followsExpiredId = false;
    } else if (failure == null) {
      removeAbandonedAppends(append);
    } else if (PendingAppend.isClientRejected(failure)) {
      suspendStream(failure);
    } else if (!failure.getErrorCode().isRetryable()) {
      removeExpiredAppend(append);
    }
  }

  /** A rejection of the client decides no request id: a gateway may hold an accepted attempt. */
  private void suspendStream(ChainlogException cause) {
    isSuspended = true;
    abandonAndFailAwaitedAppends(cause);
  }

  private void sendAppends(long nowNanos) {
    EndpointSession head = session;
    if (head == null
        || sendCursor == null
        || isDraining
        || isSuspended
        || retryNanos - nowNanos > 0
        || log.getHeadAddress() == null
        || !log.isResolved()) {
      return;
    }
    if (!head.ensureReady(this, nowNanos)) {
      ChainlogException fatalFailure =
          producer.getPool().confirmFatalFailure(head, log, this, nowNanos);
      if (fatalFailure != null) {
        suspendStream(fatalFailure);
      }
      return;
    }
    if (hasLateAttempt(head, nowNanos)) {
      return;
    }
    if (needsRetryToken && !isRefused) {
      // The head owes no answer, so it is not late.
      recordProgress(nowNanos);
    }
    if (needsRetryToken && !head.getRetryBudget().tryAcquireToken(this, nowNanos)) {
      return;
    }
    needsRetryToken = false;
    if (isThrottled) {
      // A whole window would only earn the next pause, and a longer one.
      isThrottled = false;
      window.recordRefusal();
      if (window.isEmpty()) {
        recordProgress(nowNanos);
      }
    }
    while (sendCursor != null && window.hasSpace(sendCursor.entry.length)) {
      PendingAppend append = sendCursor;
      if (append.followsExpiredId || !requestIds.ensureRequestId(append)) {
        return;
      }
      sendAppend(head, append, nowNanos);
    }
  }

  /**
   * A late attempt shows a queue at the head. Later appends would only wait in it, so they wait
   * here, and then share one packet, one read and one write of acknowledgements. A gateway holds
   * them through a failover, after which that would cost them a second round trip.
   */
  private boolean hasLateAttempt(EndpointSession head, long nowNanos) {
    return oldest != null
        && oldest.correlationId != 0
        && nowNanos - oldest.sendNanos
            > RouteWatch.computeLateNanos(head.getRoundTrips())
                + (log.isGatewayRoute() ? FAILOVER_NANOS : 0);
  }

  private void sendAppend(EndpointSession head, PendingAppend append, long nowNanos) {
    long previousRequestId = linkTarget == null ? Request.NO_REQUEST_ID : linkTarget.getRequestId();
    head.getDeclarations().declareStream(log);
    head.declareSender(append.sender);
    append.correlationId = head.addHandler(append, nowNanos);
    head.sendLogRequest(
        new Request.Append(append.correlationId, log.getLogId(), previousRequestId, append.entry),
        log);
    if (append.attemptCount++ > 0) {
      context.resendCount.incrementAndGet();
    }
    append.sendNanos = nowNanos;
    window.addAttempt(append.entry.length);
    sendCursor = append.next;
    linkTarget = append;
  }

  private void cancelAttempt(PendingAppend append) {
    if (append.correlationId != 0) {
      Objects.requireNonNull(session).removeHandler(append.correlationId);
      append.correlationId = 0;
      append.hasUnresolvedAttempt = true;
      window.removeAttempt(append.entry.length);
    }
  }

  private @Nullable PendingAppend findFirstAppend(Predicate<PendingAppend> filter) {
    PendingAppend append = oldest;
    while (append != null && !filter.test(append)) {
      append = append.next;
    }
    return append;
  }

  private @Nullable PendingAppend findOldestAwaitedAppend() {
    return findFirstAppend(append -> !append.isAbandoned);
  }

  private void abandonAndFailAwaitedAppends(ChainlogException cause) {
    PendingAppend first = findOldestAwaitedAppend();
    for (PendingAppend append = oldest;
        append != null && append.isAbandoned;
        append = append.next) {
      append.clearClientRefusal();
    }
    abandonUnresolvedAppends(first);
    failSuffix(first, cause);
  }

  /** Keeps the appends from {@code first} that a gateway may hold. None can pass a refused one. */
  private void abandonUnresolvedAppends(@Nullable PendingAppend first) {
    for (PendingAppend append = first;
        append != null
            && log.isGatewayRoute()
            && (!append.isEntryRefused() || append.mayBeStoredAndTrimmed())
            && (append.correlationId != 0 || append.hasUnresolvedAttempt || append.offset >= 0);
        append = append.next) {
      append.isAbandoned = true;
      append.clearClientRefusal();
    }
  }

  /** Removes the abandoned appends from {@code first}. They precede all others. */
  private void removeAbandonedAppends(@Nullable PendingAppend first) {
    for (PendingAppend append = first; append != null && append.isAbandoned; ) {
      PendingAppend next = append.next;
      cancelAttempt(append);
      removeAppend(append);
      append = next;
    }
  }

  private void failAllAppends(ChainlogException cause) {
    removeAbandonedAppends(oldest);
    failSuffix(oldest, cause);
  }

  /** Ends {@code first}, if any, and every later append. Their callbacks run in that order. */
  private void failSuffix(@Nullable PendingAppend first, ChainlogException cause) {
    if (first == null) {
      return;
    }
    ChainlogException successorFailure =
        StreamFailure.createSuccessorFailure(first.getRequestId(), cause);
    boolean hasAttachedFailure = false;
    for (PendingAppend append = first; append != null; ) {
      PendingAppend next = append.next;
      boolean isFirst = append.equals(first);
      AppendResult result = endAppend(append, isFirst ? cause : successorFailure);
      boolean isAttached = !DetachableCallback.isDetached(append.callback);
      if (isFirst || (isAttached && !hasAttachedFailure && !result.isAcknowledged())) {
        hasAttachedFailure = isAttached;
        producer
            .getFailures()
            .reportFailure(producer.getClientId(), log.getName(), successorFailure, append, result);
      } else {
        context.runCallbackLater(append.callback, result);
      }
      append = next;
    }
  }

  private AppendResult endAppend(PendingAppend append, ChainlogException cause) {
    if (!append.isAbandoned) {
      cancelAttempt(append);
      removeAppend(append);
    }
    if (append.offset >= 0) {
      return createResult(append, Status.ACKNOWLEDGED, append.offset, null);
    }
    Status status =
        append.hasUnresolvedAttempt || append.isAbandoned ? Status.UNKNOWN : Status.REFUSED;
    return createResult(append, status, -1, Objects.requireNonNullElse(append.finalRefusal, cause));
  }

  private void removeAppend(PendingAppend append) {
    if (sendCursor == append) {
      sendCursor = append.next;
    }
    if (linkTarget == append) {
      linkTarget = append.previous;
    }
    if (append.previous == null) {
      oldest = append.next;
    } else {
      append.previous.next = append.next;
    }
    if (append.next == null) {
      newest = append.previous;
    } else {
      append.next.previous = append.previous;
    }
    append.previous = null;
    append.next = null;
    producer.handleAppendEnd();
  }

  private AppendResult createResult(
      PendingAppend append, Status status, long offset, @Nullable ChainlogException failure) {
    return new AppendResult(
        status,
        log.getLogIndex(),
        append.getRequestId(),
        offset,
        append.attemptCount,
        failure == null ? null : failure.getErrorCode(),
        failure == null ? "" : failure.getMessage());
  }
}
