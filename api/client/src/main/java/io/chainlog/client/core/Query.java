package io.chainlog.client.core;

import io.chainlog.client.ChainlogException;
import io.chainlog.client.RelayedSender;
import io.chainlog.protocol.ErrorCode;
import io.chainlog.protocol.Request;
import io.chainlog.protocol.Response;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * One request with one answer, retried until the request timeout. A late attempt stays open while
 * the next node is asked, and the first answer wins, so neither a paused node nor a slow link
 * blocks it. An admin request is repeated only after a refusal, because it may have had an effect.
 */
final class Query<T extends Response> extends PendingOperation {
  private static final long HEDGE_BASE_NANOS = 100_000_000;
  private static final long HEDGE_MAX_NANOS = 2_000_000_000;
  private static final long RETRY_BASE_NANOS = 4_000_000;
  private static final long RETRY_MAX_NANOS = 250_000_000;
  private static final long FIRST_REPORT_NANOS = 500_000_000;
  private static final int MAX_FAILED_ADDRESS_COUNT = 3;

  /** Where the first attempt goes. */
  enum Preference {
    CONNECTED,
    UNCONNECTED,
    /** One in the client's site, or else any but the first, and a connected one if possible. */
    FOLLOWER,
    /** The only address is that of the log's head. */
    HEAD
  }

  /**
   * The nodes that can answer.
   *
   * @param log the log whose route is watched during the query, if any
   */
  record Target(
      Supplier<List<String>> addresses, @Nullable CachedRoute log, Preference preference) {
    Target(Supplier<List<String>> addresses, @Nullable CachedRoute log) {
      this(addresses, log, Preference.CONNECTED);
    }
  }

  private final CoreContext context;
  private final SessionPool pool;
  private final Target target;
  private final IntFunction<Request> createRequest;
  private final Class<T> answerType;
  private final CompletableFuture<T> answer = new CompletableFuture<>();
  private final List<Attempt> attempts = new ArrayList<>(1);
  private final long startNanos;
  private final List<EndpointSession> connectingSessions = new ArrayList<>(1);

  private @Nullable ChainlogException lastFailure;
  private @Nullable RelayedSender sender;

  /** Whether an attempt may have had an effect, so that a refusal is not the outcome. */
  private boolean hasUnresolvedAttempt;

  private @Nullable ChainlogException authenticationFailure;

  /** The addresses without a connection since the first {@code authenticationFailure}. */
  private final List<String> failedAddresses = new ArrayList<>(0);

  private long nextAttemptNanos;

  /** The time of the start, of the last response, or of the last change of the target. */
  private long progressNanos;

  private @Nullable LatenessReporter reporter;
  private int attemptCount;
  private long routeEpoch;
  private int addressIndex;
  private int selectionCount;
  private int failureCount;

  private Query(
      SessionPool pool, Target target, IntFunction<Request> createRequest, Class<T> answerType) {
    this.context = pool.getContext();
    this.pool = pool;
    this.target = target;
    this.createRequest = createRequest;
    this.answerType = answerType;
    startNanos = context.getNowNanos();
    nextAttemptNanos = startNanos;
    progressNanos = startNanos;
  }

  /** Starts a query whose request {@code createRequest} builds from a correlation id. */
  static <T extends Response> CompletableFuture<T> startQuery(
      SessionPool pool, Target target, IntFunction<Request> createRequest, Class<T> answerType) {
    var query = new Query<>(pool, target, createRequest, answerType);
    query.context.operations.runOperation(query, query.startNanos);
    return query.answer;
  }

  /** Starts the append of a group, which {@code createRequest} builds from a correlation id. */
  static CompletableFuture<Response.Acknowledged> startAppend(
      SessionPool pool,
      Target target,
      IntFunction<Request> createRequest,
      @Nullable RelayedSender sender) {
    var query = new Query<>(pool, target, createRequest, Response.Acknowledged.class);
    query.sender = sender;
    query.context.operations.runOperation(query, query.startNanos);
    return query.answer;
  }

  @Override
  long advanceState(long nowNanos) {
    long waitedNanos = nowNanos - startNanos;
    long timeoutNanos = context.options.getRequestTimeoutNanos();
    CachedRoute log = target.log();
    if (answer.isDone()) {
      return IDLE;
    } else if (pool.isClosed()) {
      failQuery(ClientCore.createClosedFailure());
    } else if (log != null && log.getFatalFailure() != null) {
      failQuery(log.getFatalFailure());
    } else if (waitedNanos >= timeoutNanos && !isReceivingEntries(timeoutNanos, nowNanos)) {
      String awaited = (log == null ? "" : log + " at ") + target.addresses().get();
      handleTimeout(CoreContext.createTimeout(timeoutNanos, awaited, lastFailure));
    } else {
      if (log != null && log.getEpoch() != routeEpoch) {
        routeEpoch = log.getEpoch();
        if (attempts.stream()
            .noneMatch(sent -> target.addresses().get().contains(sent.session.getAddress()))) {
          nextAttemptNanos = nowNanos;
          progressNanos = nowNanos;
          selectionCount = 0;
        }
      }
      sendIfConnected(nowNanos);
      if (!answer.isDone() && nowNanos - nextAttemptNanos >= 0) {
        startAttempt(nowNanos);
      }
    }
    if (answer.isDone()) {
      return IDLE;
    }
    long delayNanos =
        Math.min(
            nextAttemptNanos - nowNanos,
            waitedNanos < timeoutNanos ? timeoutNanos - waitedNanos : RETRY_MAX_NANOS);
    if (log != null) {
      delayNanos =
          Math.min(
              delayNanos,
              pool.getWatch(log).checkProgress(waitedNanos, failureCount > 0, nowNanos));
      if (answerType == Response.Acknowledged.class) {
        delayNanos = Math.min(delayNanos, reportIfLate(log, nowNanos));
      }
    }
    return Math.max(0, delayNanos);
  }

  /**
   * Reports a late group as a stream reports its oldest append, and returns the nanoseconds until
   * the next report may be due. Many groups can wait at once, so the first report is later.
   */
  private long reportIfLate(CachedRoute log, long nowNanos) {
    String headAddress = log.getHeadAddress();
    long waitedNanos = nowNanos - progressNanos;
    if (log.isGatewayRoute()) {
      waitedNanos = Math.min(waitedNanos, log.getWatchedLog().getHeadSilenceNanos(nowNanos));
    }
    if (headAddress == null || !log.isResolved() || waitedNanos < FIRST_REPORT_NANOS) {
      reporter = null;
      return Math.max(FIRST_REPORT_NANOS - waitedNanos, HEDGE_BASE_NANOS);
    }
    if (reporter == null) {
      reporter = new LatenessReporter(context, pool.getWatch(log), log.getLogId());
    }
    return reporter.reportIfLate(pool.getSession(headAddress), waitedNanos, attemptCount, nowNanos);
  }

  /** A batch is sent whole, so a retry of a read could not finish sooner on a slow link. */
  private boolean isReceivingEntries(long maxAgeNanos, long nowNanos) {
    return answerType == Response.Entries.class
        && attempts.stream()
            .anyMatch(sent -> sent.session.isReceiving(sent.correlationId, maxAgeNanos, nowNanos));
  }

  private void handleTimeout(ChainlogException failure) {
    List<Attempt> lateAttempts = List.copyOf(attempts);
    cancelAttempts();
    if (answerType == Response.Entries.class) {
      lateAttempts.forEach(attempt -> attempt.session.abortAbandonedResponse());
    }
    failQuery(failure);
  }

  private boolean isRepeatable() {
    return answerType != Response.Admin.class;
  }

  private void startAttempt(long nowNanos) {
    long roundTripNanos = context.roundTrips.getTimeoutNanos();
    long hedgeNanos =
        context.computeBackoffNanos(
                2 * HEDGE_BASE_NANOS, attempts.size() + connectingSessions.size(), HEDGE_MAX_NANOS)
            + 2 * context.roundTrips.getMinNanos();
    nextAttemptNanos = nowNanos + hedgeNanos;
    // A second copy of a large answer would only halve the rate of the first.
    boolean isReceiving =
        attempts.stream()
            .anyMatch(sent -> sent.session.isReceivingFinalResponse(hedgeNanos / 2, nowNanos));
    EndpointSession session =
        attempts.isEmpty() || (isRepeatable() && !isReceiving) ? selectSession() : null;
    if (session != null) {
      connectingSessions.add(session);
      if (!session.ensureReady(this, nowNanos)) {
        nextAttemptNanos += roundTripNanos;
      }
      sendIfConnected(nowNanos);
    }
  }

  /** Starts with a preferred node if there is one, and continues in rotation. */
  private @Nullable EndpointSession selectSession() {
    List<String> addresses = target.addresses().get();
    if (target.preference() == Preference.FOLLOWER && selectionCount == 0 && target.log() != null) {
      for (String address : pool.findLocalMembers(target.log(), context.getNowNanos())) {
        // A member that is down must not delay every read by a failed connection.
        if (pool.getSession(address).ensureReady(null, context.getNowNanos())) {
          selectionCount++;
          return pool.getSession(address);
        }
      }
    }
    if (target.preference() == Preference.FOLLOWER && selectionCount < addresses.size() - 1) {
      addresses = addresses.subList(1, addresses.size());
    }
    if (addresses.isEmpty()) {
      return null;
    }
    if (selectionCount++ == 0) {
      addressIndex = context.random.nextInt(addresses.size());
      for (int step = 0; step < addresses.size(); step++) {
        if (pool.isReady(addresses.get((addressIndex + step) % addresses.size()))
            != (target.preference() == Preference.UNCONNECTED)) {
          addressIndex += step;
          break;
        }
      }
    }
    for (int step = 0; step < addresses.size(); step++) {
      EndpointSession session = pool.getSession(addresses.get(addressIndex++ % addresses.size()));
      if (!connectingSessions.contains(session)
          && attempts.stream().noneMatch(sent -> sent.session == session)) {
        return session;
      }
    }
    return null;
  }

  private void sendIfConnected(long nowNanos) {
    CachedRoute log = target.log();
    if (connectingSessions.isEmpty() || (log != null && !log.isResolved())) {
      return;
    }
    for (EndpointSession session : List.copyOf(connectingSessions)) {
      if (session.isConnecting() || answer.isDone()) {
        continue;
      }
      connectingSessions.remove(session);
      ChainlogException failure = session.getLastFailure();
      if (!attempts.isEmpty() && !isRepeatable()) {
        continue;
      }
      if (session.isReady()) {
        var attempt = new Attempt(session, nowNanos);
        attempts.add(attempt);
        attemptCount++;
        if (answerType == Response.Acknowledged.class) {
          session.declareSender(sender);
        }
        Request request = createRequest.apply(attempt.correlationId);
        if (log == null) {
          session.sendRequest(request);
        } else {
          session.sendLogRequest(request, log);
        }
      } else if (failure != null) {
        handleConnectFailure(session, failure, nowNanos);
      }
    }
  }

  /** One node's certificate, credential keys or release may be wrong, so others are asked first. */
  private void handleConnectFailure(
      EndpointSession session, ChainlogException failure, long nowNanos) {
    CachedRoute log = target.log();
    if (log != null
        && target.preference() == Preference.HEAD
        && session.getHistory().isRejected()) {
      if (pool.confirmFatalFailure(session, log, this, nowNanos) != null) {
        failQuery(failure);
      } else {
        pool.getWatch(log).reportHead(session, log.getLogId(), nowNanos - startNanos);
        scheduleRetry(failure, nowNanos);
      }
      return;
    }
    if (failure.getErrorCode() == ErrorCode.UNAUTHENTICATED
        || failure.getErrorCode() == ErrorCode.UNSUPPORTED_VERSION) {
      authenticationFailure = failure;
    } else if (!failure.getErrorCode().isRetryable()) {
      failQuery(failure);
      return;
    }
    if (authenticationFailure != null) {
      if (!failedAddresses.contains(session.getAddress())) {
        failedAddresses.add(session.getAddress());
      }
      if (failedAddresses.size()
          >= Math.min(MAX_FAILED_ADDRESS_COUNT, target.addresses().get().size())) {
        failQuery(authenticationFailure);
        return;
      }
    }
    scheduleRetry(failure, nowNanos);
  }

  private void scheduleRetry(ChainlogException failure, long nowNanos) {
    lastFailure = failure;
    nextAttemptNanos =
        nowNanos + context.computeBackoffNanos(RETRY_BASE_NANOS, failureCount++, RETRY_MAX_NANOS);
  }

  private void failQuery(ChainlogException failure) {
    cancelAttempts();
    answer.completeExceptionally(failure);
  }

  private void cancelAttempts() {
    for (Attempt attempt : attempts) {
      attempt.session.removeHandler(attempt.correlationId);
    }
    attempts.clear();
  }

  private void cancelHandshakes() {
    for (EndpointSession session : connectingSessions) {
      session.removeWaiter(this);
      if (session.isConnecting()) {
        session.closeIfUnused();
      }
    }
  }

  private final class Attempt implements ResponseHandler {
    final EndpointSession session;
    final int correlationId;

    Attempt(EndpointSession session, long nowNanos) {
      this.session = session;
      correlationId = session.addHandler(this, nowNanos);
    }

    @Override
    public void handleResponse(Response response) {
      attempts.remove(this);
      if (answerType.isInstance(response)) {
        cancelAttempts();
        cancelHandshakes();
        answer.complete(answerType.cast(response));
        return;
      }
      ChainlogException failure = session.createFailure(response);
      long nowNanos = context.getNowNanos();
      progressNanos = nowNanos;
      if (target.log() != null) {
        target.log().learnRoute(response);
      }
      hasUnresolvedAttempt |= !(response instanceof Response.Refused) || !attempts.isEmpty();
      // Only the caller can supply a missing predecessor.
      if (RelayedSender.isRetried(failure.getErrorCode(), hasUnresolvedAttempt ? null : sender)
          && failure.getErrorCode() != ErrorCode.PREDECESSOR_MISSING) {

        scheduleRetry(failure, nowNanos);
        context.operations.runOperation(Query.this, nowNanos);
      } else {
        failQuery(failure);
      }
    }

    @Override
    public void handleThrottle(int delayMs) {
      if (sender != null) {
        sender.recordThrottle(delayMs);
      }
    }

    @Override
    public void handleConnectionLoss(ChainlogException cause) {
      hasUnresolvedAttempt = true;
      if (isRepeatable()) {
        attempts.remove(this);
        scheduleRetry(cause, context.getNowNanos());
        context.operations.runOperationLater(Query.this);
      } else {
        context.runCallbackLater(
            Query.this::failQuery,
            new ChainlogException(
                ErrorCode.UNAVAILABLE,
                "the admin request may have been executed: " + cause.getMessage()));
      }
    }
  }
}
