package io.chainlog.client.core;

import io.chainlog.client.AppendResult;
import io.chainlog.client.AppendResult.Status;
import io.chainlog.client.ChainlogException;
import io.chainlog.protocol.EntryFormat;
import io.chainlog.protocol.ErrorCode;
import io.chainlog.protocol.Request;
import io.chainlog.protocol.Response;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * One client id's unfinished appends to one log, pipelined in submission order (P7).
 *
 * <p>Each request names the unfinished append before it, so the head admits nothing after a gap.
 * After a retryable failure the stream waits for the answers to its other attempts, and then
 * resends from its oldest append with new links. It gives up attempts in flight only when the head
 * or the connection changes, never because they are late.
 *
 * <p>Appends fail only as a suffix of the stream, so none can pass one that failed. After a final
 * refusal the stream drains first, so that the later appends end as refused and not as unknown.
 */
final class AppendStream extends Activity {
  private static final int MAX_WINDOW = 16_384;
  private static final long RETRY_BASE_NANOS = 4_000_000;
  private static final long RETRY_MAX_NANOS = 250_000_000;

  /** Builds a request about this stream's client id and log. */
  interface QueryFactory {
    Request createRequest(int correlationId, int logId, String clientId);
  }

  private final CoreContext context;
  private final Producer producer;
  private final LogState log;
  private final RequestIdTracker requestIds;

  private @Nullable PendingAppend oldest;
  private @Nullable PendingAppend newest;

  /** The next append to send. Unless the stream is draining, all before it are in flight. */
  private @Nullable PendingAppend sendCursor;

  /** The append that the next request names, if any. */
  private @Nullable PendingAppend linkTarget;

  /** The session of all attempts in flight. */
  private @Nullable NodeSession session;

  /** The last retryable failure since an acknowledgement. */
  private @Nullable ChainlogException lastFailure;

  private boolean isDraining;
  private boolean hasFinalRefusal;
  private int inFlightCount;
  private int window = MAX_WINDOW;
  private int retryCount;
  private long retryNanos;
  private long routeEpoch = -1;

  /** The time of the last acknowledgement, or of a later append that found the stream empty. */
  private long progressNanos;

  AppendStream(Producer producer, LogState log) {
    this.context = producer.getPool().getContext();
    this.producer = producer;
    this.log = log;
    this.requestIds = new RequestIdTracker(context, this);
  }

  LogState getLog() {
    return log;
  }

  void submitAppend(AppendSubmission submission, long submitNanos, long nowNanos) {
    var append = new PendingAppend(this, submission, submitNanos);
    requestIds.registerAppend(append);
    append.previous = newest;
    if (newest == null) {
      oldest = append;
      progressNanos = nowNanos;
    } else {
      newest.next = append;
    }
    newest = append;
    if (sendCursor == null) {
      sendCursor = append;
    }
    context.activities.runActivity(this, nowNanos);
  }

  @Override
  long advanceState(long nowNanos) {
    if (producer.getPool().isClosed()) {
      failSuffix(oldest, ClientCore.createClosedFailure());
    } else if (log.getFatalFailure() != null) {
      failSuffix(oldest, log.getFatalFailure());
    }
    long timeoutNanos = context.options.getAppendTimeoutNanos();
    if (oldest != null && nowNanos - oldest.submitNanos >= timeoutNanos) {
      String awaited = log + " at " + (session == null ? "no head" : session);
      failSuffix(oldest, CoreContext.createTimeout(timeoutNanos, awaited, findLastFailure()));
    }
    if (oldest != null) {
      followRoute(nowNanos);
      sendAppends(nowNanos);
    }
    if (oldest == null) {
      return IDLE;
    }
    ChainlogException failure = findLastFailure();
    boolean isRouteSuspect = failure != null && failure.getErrorCode() != ErrorCode.OVERLOADED;
    long waitedNanos = nowNanos - progressNanos;
    if (!isRouteSuspect) {
      // A head that acknowledges other clients is only slow, and polls would add to its load.
      waitedNanos = Math.min(waitedNanos, log.getHeadSilenceNanos(nowNanos));
    }
    long delayNanos =
        Math.min(
            log.refreshIfLate(waitedNanos, isRouteSuspect, nowNanos),
            timeoutNanos - (nowNanos - oldest.submitNanos));
    return retryNanos - nowNanos > 0 ? Math.min(delayNanos, retryNanos - nowNanos) : delayNanos;
  }

  void handleResponse(PendingAppend append, Response response) {
    long nowNanos = context.getNowNanos();
    NodeSession source = Objects.requireNonNull(session);
    append.correlationId = 0;
    inFlightCount--;
    if (response instanceof Response.Acknowledged acknowledged
        && acknowledged.requestId() == append.getRequestId()) {
      progressNanos = nowNanos;
      log.recordAcknowledgement(nowNanos);
      retryCount = 0;
      lastFailure = null;
      window = Math.min(MAX_WINDOW, window + 1);
      removeAppend(append);
      context.activities.runActivity(this, nowNanos);
      context.runCallback(
          append.callback, createResult(append, Status.ACKNOWLEDGED, acknowledged.offset(), null));
      return;
    }
    log.learnRoute(response);
    append.hasUnresolvedAttempt |= !(response instanceof Response.Refused);
    if (response instanceof Response.Refused refused
        && refused.code().isRetryable()
        && isDraining) {
      // The refusal that started the drain is the cause of this one.
      context.activities.runActivity(this, nowNanos);
      return;
    }
    ChainlogException failure =
        response instanceof Response.OutcomeUnknown
            ? source.createFailure(ErrorCode.NOT_HEAD, "it is no longer the head of " + log)
            : source.createFailure(response);
    if (failure.getErrorCode().isRetryable()) {
      startRetry(failure, nowNanos);
    } else {
      append.finalRefusal = failure;
      hasFinalRefusal = true;
      isDraining = true;
    }
    context.activities.runActivity(this, nowNanos);
  }

  void handleConnectionLoss(PendingAppend append, ChainlogException cause) {
    append.correlationId = 0;
    append.hasUnresolvedAttempt = true;
    isDraining = true;
    lastFailure = cause;
    if (--inFlightCount == 0) {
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
    context.activities.runActivityLater(this);
  }

  /** Fails the first append that matches {@code filter}, and all later ones. */
  void failLater(Predicate<PendingAppend> filter, ChainlogException cause) {
    context.scheduler.schedule(
        0,
        () -> {
          failSuffix(findFirstAppend(filter), cause);
          context.activities.runActivity(this);
        });
  }

  private @Nullable ChainlogException findLastFailure() {
    return session != null && session.getLastFailure() != null
        ? session.getLastFailure()
        : lastFailure;
  }

  private void startRetry(ChainlogException failure, long nowNanos) {
    if (isDraining) {
      return;
    }
    isDraining = true;
    lastFailure = failure;
    retryNanos =
        nowNanos + context.computeBackoffNanos(RETRY_BASE_NANOS, retryCount++, RETRY_MAX_NANOS);
    if (failure.getErrorCode() == ErrorCode.OVERLOADED) {
      window = Math.max(1, Math.min(window, inFlightCount + 1) / 2);
    }
  }

  private void followRoute(long nowNanos) {
    if (log.getEpoch() != routeEpoch) {
      routeEpoch = log.getEpoch();
      retryNanos = nowNanos;
      retryCount = 0;
    }
    String headAddress = log.getHeadAddress();
    if (headAddress != null && (session == null || !session.getAddress().equals(headAddress))) {
      for (PendingAppend append = oldest; append != null; append = append.next) {
        cancelAttempt(append);
      }
      session = producer.getPool().getSession(headAddress);
      isDraining = true;
      lastFailure = null;
    }
    if (isDraining && inFlightCount == 0) {
      if (hasFinalRefusal) {
        requestIds.resolveCollisions(oldest);
      }
      PendingAppend refused =
          hasFinalRefusal ? findFirstAppend(append -> append.finalRefusal != null) : null;
      if (refused != null) {
        failSuffix(refused, Objects.requireNonNull(refused.finalRefusal));
      }
      hasFinalRefusal = false;
      isDraining = false;
      sendCursor = oldest;
      linkTarget = null;
    }
  }

  private void sendAppends(long nowNanos) {
    NodeSession head = session;
    if (head == null
        || sendCursor == null
        || isDraining
        || retryNanos - nowNanos > 0
        || log.getHeadAddress() == null
        || !log.isResolved()) {
      return;
    }
    if (!head.ensureReady(this, nowNanos)) {
      ChainlogException fatalFailure = head.getFatalFailure();
      if (fatalFailure != null) {
        failSuffix(oldest, fatalFailure);
      }
      return;
    }
    while (sendCursor != null && inFlightCount < window) {
      PendingAppend append = sendCursor;
      int payloadBytes = EntryFormat.getPayloadLength(append.entry, 0);
      if (payloadBytes > head.getMaxPayloadBytes()) {
        failSuffix(
            append,
            head.createFailure(
                ErrorCode.PAYLOAD_TOO_LARGE,
                "payloadBytes=%d exceeds limit=%d"
                    .formatted(payloadBytes, head.getMaxPayloadBytes())));
        continue;
      }
      if (!requestIds.ensureRequestId(append)) {
        return;
      }
      sendAppend(head, append, nowNanos);
    }
  }

  private void sendAppend(NodeSession head, PendingAppend append, long nowNanos) {
    long previousRequestId = linkTarget == null ? Request.NO_REQUEST_ID : linkTarget.getRequestId();
    append.correlationId = head.addHandler(append, nowNanos);
    head.sendRequest(
        new Request.Append(append.correlationId, log.getLogId(), previousRequestId, append.entry));
    if (append.attemptCount++ > 0) {
      context.resendCount.incrementAndGet();
    }
    inFlightCount++;
    sendCursor = append.next;
    linkTarget = append;
  }

  private void cancelAttempt(PendingAppend append) {
    if (append.correlationId != 0) {
      Objects.requireNonNull(session).removeHandler(append.correlationId);
      append.correlationId = 0;
      append.hasUnresolvedAttempt = true;
      inFlightCount--;
    }
  }

  private @Nullable PendingAppend findFirstAppend(Predicate<PendingAppend> filter) {
    PendingAppend append = oldest;
    while (append != null && !filter.test(append)) {
      append = append.next;
    }
    return append;
  }

  /** Ends {@code first}, if any, and every later append. Their callbacks run in that order. */
  private void failSuffix(@Nullable PendingAppend first, ChainlogException cause) {
    if (first == null) {
      return;
    }
    ChainlogException successorFailure =
        StreamFailure.createSuccessorFailure(first.getRequestId(), cause);
    PendingAppend successor = first.next;
    AppendResult result = endAppend(first, cause);
    producer
        .getFailures()
        .reportFailure(
            producer.getClientId(),
            log.getName(),
            successorFailure,
            first.future,
            () -> context.runCallback(first.callback, result));
    while (successor != null) {
      PendingAppend next = successor.next;
      context.runCallbackLater(successor.callback, endAppend(successor, successorFailure));
      successor = next;
    }
  }

  private AppendResult endAppend(PendingAppend append, ChainlogException cause) {
    cancelAttempt(append);
    removeAppend(append);
    Status status = append.hasUnresolvedAttempt ? Status.UNKNOWN : Status.REFUSED;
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
