package io.chainlog.client.core;

import io.chainlog.client.AppendResult;
import io.chainlog.client.ChainlogException;
import io.chainlog.client.Destination;
import io.chainlog.client.LogEntry;
import io.chainlog.client.LogName;
import io.chainlog.client.LogRange;
import io.chainlog.client.ReadResult;
import io.chainlog.client.RelayedSender;
import io.chainlog.client.StartPosition;
import io.chainlog.client.Subscription;
import io.chainlog.client.SubscriptionListener;
import io.chainlog.client.TopicLayout;
import io.chainlog.client.snapshot.CompactedLogReader;
import io.chainlog.client.snapshot.LogSource;
import io.chainlog.protocol.EntryFingerprints;
import io.chainlog.protocol.EntryFormat;
import io.chainlog.protocol.ErrorCode;
import io.chainlog.protocol.LogRoute;
import io.chainlog.protocol.Request;
import io.chainlog.protocol.Response;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * One client on its group's thread. {@link io.chainlog.client.ChainlogClient} documents the
 * operations, checks their arguments and bounds the buffer.
 */
public final class ClientCore implements LogSource {
  private static final int READ_MAX_BYTES = 4 << 20;

  private final SessionPool pool;

  /** Entries never share a socket with appends, whose acknowledgements would wait behind them. */
  private final SessionPool readPool;

  private final RouteCache routes;
  private final FailureReporter failures;
  private final Producer ownProducer;
  private final CompactedLogReader compactedReader = new CompactedLogReader(this);

  /** The producers of other client ids, each kept only while it has state that matters. */
  private final Map<String, Producer> gatewayProducers = new HashMap<>();

  /** Whether the last one timed out or failed, so that the next should go to another node. */
  private boolean hasAdminRequestFailed;

  ClientCore(SessionPool pool, SessionPool readPool, RouteCache routes, String clientId) {
    this.pool = pool;
    this.readPool = readPool;
    this.routes = routes;
    failures = new FailureReporter(pool.getContext());
    ownProducer = new Producer(pool, routes, failures, clientId, null);
  }

  public static ChainlogException createClosedFailure() {
    return new ChainlogException(ErrorCode.UNAVAILABLE, "the client is closed");
  }

  /** Appends under the client's own id. A {@code requestId} of -1 selects an automatic one. */
  public void append(
      Destination destination, long requestId, byte[] payload, Consumer<AppendResult> callback) {
    String clientId = ownProducer.getClientId();
    byte[] entry =
        EntryFormat.encodeEntry(clientId.getBytes(StandardCharsets.UTF_8), requestId, payload);
    submitAppend(
        new AppendSubmission(
            clientId,
            destination,
            entry,
            callback,
            null,
            getLastSeenFailure(true),
            null,
            id -> true,
            null));
  }

  /** Returns the last failure that the calling thread could have seen. Safe on any thread. */
  public StreamFailure getLastSeenFailure(boolean isOnClientThread) {
    return failures.getLastSeenFailure(isOnClientThread);
  }

  /** Returns the failure after {@code seen} that may end an append, or null. Safe on any thread. */
  public @Nullable ChainlogException findPossibleFailure(
      StreamFailure seen, String appendClientId, Destination destination) {
    return seen.findPossibleFailure(
        appendClientId, destination, routes.findLayout(destination.topic()));
  }

  /**
   * Returns the destination's log, with index -1 for a key of an unresolved topic. Safe on any
   * thread.
   */
  public LogName findLog(Destination destination) {
    if (destination instanceof LogName log) {
      return log;
    }
    TopicLayout layout = routes.findLayout(destination.topic());
    return layout == null ? new LogName(destination.topic(), -1) : layout.selectLog(destination);
  }

  /** Runs {@code callback} after the results that are already due. */
  public void runCallbackLater(Runnable callback) {
    CoreContext context = pool.getContext();
    if (context.isClosed) {
      // The thread may be about to end, and would then drop a deferred callback.
      context.runCallback(Runnable::run, callback);
    } else {
      context.runCallbackLater(Runnable::run, callback);
    }
  }

  public void submitAppend(AppendSubmission submission) {
    String clientId = submission.clientId();
    Producer producer =
        clientId.equals(ownProducer.getClientId())
            ? ownProducer
            : gatewayProducers.computeIfAbsent(
                clientId,
                id -> new Producer(pool, routes, failures, id, () -> gatewayProducers.remove(id)));
    producer.submitAppend(submission);
  }

  public CompletableFuture<Long> appendGroup(
      LogName log,
      long previousRequestId,
      long maxPriorRequestId,
      byte[] entries,
      @Nullable RelayedSender sender) {
    return resolveLog(log)
        .thenCompose(
            state ->
                Query.startAppend(
                    pool,
                    state.targetHead(),
                    id ->
                        new Request.AppendGroup(
                            id, state.getLogId(), previousRequestId, maxPriorRequestId, entries),
                    sender))
        .thenApply(Response.Acknowledged::offset);
  }

  /** Returns the reader that also finds the entries in the snapshot of a compacted log. */
  public CompactedLogReader getCompactedReader() {
    return compactedReader;
  }

  /** Reads only what the log itself holds. */
  @Override
  public CompletableFuture<ReadResult> read(LogName log, long fromOffset, int maxEntries) {
    return readEntries(log, CachedRoute::targetFollowersFirst, fromOffset, maxEntries);
  }

  public CompletableFuture<ReadResult> readFromMember(
      String address, LogName log, long fromOffset, int maxEntries) {
    return readEntries(log, state -> targetAddress(address, state), fromOffset, maxEntries);
  }

  @Override
  public CompletableFuture<LogRange> getOffsetRange(LogName log) {
    return queryOffsetRange(log, CachedRoute::targetAnyMember);
  }

  public CompletableFuture<LogRange> getOffsetRangeFromMember(String address, LogName log) {
    return queryOffsetRange(log, state -> targetAddress(address, state));
  }

  public CompletableFuture<Long> findOffsetBySize(LogName log, long byteCount) {
    return queryValue(log, (id, logId) -> new Request.FindSizeBoundary(id, logId, byteCount));
  }

  public CompletableFuture<Long> findOffsetByTime(LogName log, long timestampMs) {
    return queryValue(log, (id, logId) -> new Request.FindTimestamp(id, logId, timestampMs))
        .exceptionallyCompose(
            failure ->
                compactedReader.continueSearch(
                    log, failure, bounds -> bounds.timestampMs() >= timestampMs));
  }

  public CompletableFuture<Long> findOffsetByProducerTime(LogName log, long timestampMs) {
    return queryValue(
            log,
            (id, logId) ->
                new Request.FindTimestamp(
                    id, logId, timestampMs, /* includesProducerTimestamps= */ true))
        .exceptionallyCompose(
            failure ->
                compactedReader.continueSearch(
                    log, failure, bounds -> bounds.eventTimeMs() >= timestampMs));
  }

  public CompletableFuture<Long> findRequest(LogName log, String clientId, long requestId) {
    return queryValue(log, (id, logId) -> new Request.FindRequest(id, logId, clientId, requestId));
  }

  public CompletableFuture<Long> getHighestRequestId(LogName log, String clientId) {
    return queryValue(log, (id, logId) -> new Request.GetHighestRequestId(id, logId, clientId));
  }

  public CompletableFuture<Response.RequestIdPage> listRequestIds(
      LogName log, long endOffset, boolean exact, byte[] resumeKey) {
    return queryLog(
        log,
        CachedRoute::targetAnyMember,
        (id, logId) -> new Request.ListRequestIds(id, logId, endOffset, exact, resumeKey),
        Response.RequestIdPage.class);
  }

  public CompletableFuture<Integer> getLogCount(String topic) {
    return routes.resolveTopic(topic).thenApply(List::size);
  }

  public CompletableFuture<TopicLayout> getTopicLayout(String topic) {
    return routes
        .resolveTopic(topic)
        .thenApply(logs -> Objects.requireNonNull(routes.findLayout(topic)));
  }

  public CompletableFuture<Integer> getLogId(LogName log) {
    return resolveLog(log).thenApply(CachedRoute::getLogId);
  }

  public CompletableFuture<List<LogRoute>> getRoutes(String topic) {
    return routes.resolveTopic(topic).thenCompose(logs -> routes.refreshTopic(pool, topic));
  }

  public CompletableFuture<LogRoute> connectToHead(LogName log) {
    return resolveLog(log)
        .thenApply(pool::getAppendWatch)
        .thenCompose(
            watch ->
                queryLog(log, CachedRoute::targetHead, Request.GetRoute::new, Response.Route.class))
        .thenApply(Response.Route::route);
  }

  public CompletableFuture<Void> pingNode(String address) {
    return Query.startQuery(
            pool, targetAddress(address, null), Request.Ping::new, Response.Pong.class)
        .thenAccept(pong -> {});
  }

  /** No topic has the empty name, and a node reports that only after the controllers confirm it. */
  public CompletableFuture<Void> confirmControllerContact(String address) {
    return Query.startQuery(
            pool,
            targetAddress(address, null),
            id -> new Request.GetTopic(id, ""),
            Response.Topic.class)
        .thenAccept(topic -> {})
        .exceptionallyCompose(
            failure ->
                ChainlogException.findErrorCode(failure) == ErrorCode.UNKNOWN_TOPIC
                    ? CompletableFuture.allOf()
                    : CompletableFuture.failedFuture(failure));
  }

  public CompletableFuture<String> sendAdminRequest(String json) {
    return queryAdmin(json, !hasAdminRequestFailed);
  }

  public CompletableFuture<String> resendAdminRequest(String json) {
    return queryAdmin(json, false);
  }

  private CompletableFuture<String> queryAdmin(String json, boolean prefersConnected) {
    var target =
        new Query.Target(
            routes.targetAnyNode().addresses(),
            null,
            prefersConnected ? Query.Preference.CONNECTED : Query.Preference.UNCONNECTED);
    return routes
        .checkBootstrap()
        .thenCompose(
            checked ->
                Query.startQuery(
                    pool, target, id -> new Request.Admin(id, json), Response.Admin.class))
        .whenComplete((answer, failure) -> hasAdminRequestFailed = failure != null)
        .thenApply(Response.Admin::json);
  }

  public Subscription subscribe(LogName log, StartPosition start, SubscriptionListener listener) {
    LogSubscription subscription = createSubscription(log, listener);
    subscription.startDelivery(start);
    return subscription;
  }

  /** Safe on any thread. Nothing happens until {@link LogSubscription#startDelivery}. */
  public LogSubscription createSubscription(LogName log, SubscriptionListener listener) {
    return new LogSubscription(this, log, listener);
  }

  public void dropConnections() {
    pool.dropConnections();
    readPool.dropConnections();
  }

  public void close() {
    pool.close();
    readPool.close();
  }

  /** Returns the fingerprint of the entry at {@code offset}, or 0 at the end of the log. */
  CompletableFuture<Long> readFingerprint(LogName log, long offset) {
    return queryLog(
            log,
            CachedRoute::targetFollowersFirst,
            (id, logId) -> Request.Read.createFingerprintRead(id, logId, offset),
            Response.QueryResult.class)
        .thenApply(Response.QueryResult::value)
        .exceptionallyCompose(
            failure ->
                ChainlogException.findErrorCode(failure) == ErrorCode.INVALID_ARGUMENT
                    ? read(log, offset, 1).thenApply(ClientCore::getFirstFingerprint)
                    : CompletableFuture.failedFuture(failure));
  }

  private static long getFirstFingerprint(ReadResult result) {
    return result.entries().isEmpty()
        ? EntryFingerprints.UNKNOWN
        : result.entries().get(0).getNextPosition().fingerprint();
  }

  SessionPool getReadPool() {
    return readPool;
  }

  /** No node sees a request for an index past the cached logs, so none reports a new topic. */
  CompletableFuture<CachedRoute> resolveLog(LogName log) {
    List<CachedRoute> cachedLogs = routes.findTopic(log.topic());
    return cachedLogs != null && log.index() >= cachedLogs.size()
        ? getRoutes(log.topic()).thenCompose(unused -> routes.resolveLog(log))
        : routes.resolveLog(log);
  }

  private static Query.Target targetAddress(String address, @Nullable CachedRoute log) {
    return new Query.Target(() -> List.of(address), log);
  }

  private CompletableFuture<ReadResult> readEntries(
      LogName log,
      Function<CachedRoute, Query.Target> selectTarget,
      long fromOffset,
      int maxEntries) {
    return queryLog(
            log,
            selectTarget,
            (id, logId) -> new Request.Read(id, logId, fromOffset, maxEntries, READ_MAX_BYTES),
            Response.Entries.class)
        .thenApply(
            answer -> {
              var cursor = new EntryCursor(fromOffset);
              cursor.addBatches(answer.batches());
              var entries = new ArrayList<LogEntry>();
              LogEntry entry;
              while (entries.size() < maxEntries && (entry = cursor.readEntry()) != null) {
                entries.add(entry);
              }
              return new ReadResult(entries, answer.latestOffset());
            });
  }

  private CompletableFuture<LogRange> queryOffsetRange(
      LogName log, Function<CachedRoute, Query.Target> selectTarget) {
    return queryLog(log, selectTarget, Request.GetOffsetRange::new, Response.OffsetRange.class)
        .thenApply(
            range ->
                new LogRange(
                    range.startOffset(), range.latestOffset(), range.gaps(), range.trimmedGaps()));
  }

  private CompletableFuture<Long> queryValue(
      LogName log, BiFunction<Integer, Integer, Request> createRequest) {
    return queryLog(log, CachedRoute::targetAnyMember, createRequest, Response.QueryResult.class)
        .thenApply(Response.QueryResult::value);
  }

  /** {@code createRequest} receives the correlation id and the log id. */
  private <T extends Response> CompletableFuture<T> queryLog(
      LogName log,
      Function<CachedRoute, Query.Target> selectTarget,
      BiFunction<Integer, Integer, Request> createRequest,
      Class<T> answerType) {
    return resolveLog(log)
        .thenCompose(
            state ->
                Query.startQuery(
                    answerType != Response.Entries.class && pool.hasAppendWatch(state)
                        ? pool
                        : readPool,
                    selectTarget.apply(state),
                    id -> createRequest.apply(id, state.getLogId()),
                    answerType));
  }
}
