package io.chainlog.client.core;

import io.chainlog.client.ChainlogException;
import io.chainlog.client.LogName;
import io.chainlog.client.TopicLayout;
import io.chainlog.protocol.ErrorCode;
import io.chainlog.protocol.LogRoute;
import io.chainlog.protocol.Request;
import io.chainlog.protocol.Response;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** One thread's copy of the routes that the runtime's {@link RouteResolver} knows. */
final class RouteCache {
  private static final int MAX_TOPIC_LENGTH = 255;

  /** Lets the resolver's own timeout, which names the cause, arrive first. */
  private static final long TIMEOUT_GRACE_NANOS = 2_000_000_000;

  /** The pool's credential decides on the answer. */
  private record RefreshKey(SessionPool pool, String topic) {}

  private final CoreContext context;
  private final RouteResolver resolver;
  private final Map<String, List<CachedRoute>> topics = new HashMap<>();
  private final Map<String, TopicLayout> layouts = new ConcurrentHashMap<>();
  private final Map<Integer, CachedRoute> logsById = new HashMap<>();
  private final Map<String, List<CompletableFuture<List<CachedRoute>>>> waiters =
      new LinkedHashMap<>();

  private final QueryCoalescer<RefreshKey, List<LogRoute>> refreshes;

  private @Nullable LogRoute gatewayRoute;

  RouteCache(CoreContext context, RouteResolver resolver) {
    this.context = context;
    this.resolver = resolver;
    refreshes = new QueryCoalescer<>(context, key -> queryTopic(key.pool(), key.topic()));
  }

  static ChainlogException createUnknownLogFailure(String topic, int logIndex, int logCount) {
    return new ChainlogException(
        ErrorCode.UNKNOWN_LOG,
        "log=%d is outside 0..%d of topic=%s".formatted(logIndex, logCount - 1, topic));
  }

  @Nullable List<CachedRoute> findTopic(String topic) {
    List<CachedRoute> logs = topics.get(topic);
    return logs != null && logs.get(0).isResolved() ? logs : null;
  }

  /** Returns the topic's layout, or null if it was never resolved. Safe on any thread. */
  @Nullable TopicLayout findLayout(String topic) {
    return layouts.get(topic);
  }

  /** Callers that wait for the same topic resume in the order of their calls. */
  CompletableFuture<List<CachedRoute>> resolveTopic(String topic) {
    List<CachedRoute> logs = findTopic(topic);
    if (logs != null) {
      return CompletableFuture.completedFuture(logs);
    }
    if (topic.length() > MAX_TOPIC_LENGTH) {
      // A node would close the shared connection on which an oversized request arrives.
      return CompletableFuture.failedFuture(
          new ChainlogException(
              ErrorCode.UNKNOWN_TOPIC,
              "topic name has length=%d, limit=%d".formatted(topic.length(), MAX_TOPIC_LENGTH)));
    }
    if (context.isClosed) {
      return CompletableFuture.failedFuture(ClientCore.createClosedFailure());
    }
    var waiter = new CompletableFuture<List<CachedRoute>>();
    if (!waiters.containsKey(topic)) {
      requestTopic(topic);
      scheduleTimeout(waiter, failure -> failTopic(topic, failure));
    }
    waiters.computeIfAbsent(topic, key -> new ArrayList<>()).add(waiter);
    return waiter;
  }

  /**
   * Asks a node for the routes, and forgets the cached ones if they are of a deleted topic. An
   * answer has the routes of all logs, so the callers for single logs share it.
   */
  CompletableFuture<List<LogRoute>> refreshTopic(SessionPool pool, String topic) {
    return refreshes.joinNextQuery(new RefreshKey(pool, topic));
  }

  private CompletableFuture<List<LogRoute>> queryTopic(SessionPool pool, String topic) {
    return Query.startQuery(
            pool, targetAnyNode(), id -> new Request.GetTopic(id, topic), Response.Topic.class)
        .thenApply(
            answer -> {
              List<CachedRoute> cachedLogs = findTopic(topic);
              if (cachedLogs != null
                  && cachedLogs.get(0).getLogId() != answer.logs().get(0).logId()) {
                forgetTopic(topic);
              }
              answer.logs().forEach(this::shareRoute);
              return answer.logs();
            });
  }

  CompletableFuture<CachedRoute> resolveLog(LogName name) {
    return resolveTopic(name.topic())
        .thenApply(
            logs -> {
              if (name.index() < 0 || name.index() >= logs.size()) {
                throw createUnknownLogFailure(name.topic(), name.index(), logs.size());
              }
              return logs.get(name.index());
            });
  }

  /** Returns the bootstrap addresses and those of all known members; safe on any thread. */
  Query.Target targetAnyNode() {
    return resolver.targetAnyNode();
  }

  /** Completes on this thread with the outcome of the {@link BootstrapCheck}. */
  CompletableFuture<Boolean> checkBootstrap() {
    if (context.isClosed) {
      return CompletableFuture.failedFuture(ClientCore.createClosedFailure());
    }
    CompletableFuture<Boolean> check =
        CompletableFuture.completedFuture(resolver)
            .thenComposeAsync(RouteResolver::checkBootstrap, resolver::runOnThread)
            .whenCompleteAsync((checked, failure) -> {}, this::runOnThread);
    scheduleTimeout(check, check::completeExceptionally);
    return check;
  }

  /** A callback may block the resolver's thread, and with it the resolver's own timeouts. */
  private void scheduleTimeout(CompletableFuture<?> waiter, Consumer<ChainlogException> handler) {
    long timeoutNanos = context.options.getRequestTimeoutNanos();
    Runnable expiry =
        () -> {
          if (!waiter.isDone()) {
            handler.accept(
                CoreContext.createTimeout(
                    timeoutNanos, "a lookup at " + context.options.getBootstrapAddresses(), null));
          }
        };
    context.scheduler.schedule(
        TIMEOUT_GRACE_NANOS,
        () -> {
          if (!waiter.isDone()) {
            context.scheduler.schedule(timeoutNanos, expiry);
          }
        });
  }

  /** Ends the operations on a deleted topic's logs. Later ones resolve its name again. */
  void forgetTopic(String topic) {
    invalidateTopic(topic);
    resolver.runOnThread(() -> resolver.forgetTopic(topic));
  }

  void requestTopic(String topic) {
    resolver.runOnThread(() -> resolver.resolveTopic(topic));
  }

  /** Applies a route that this thread received, and passes it to the other threads if it is new. */
  void shareRoute(LogRoute route) {
    if (applyRoute(route)) {
      resolver.runOnThread(() -> resolver.publishRoute(route, this));
    }
  }

  /** Safe on any thread. */
  void runOnThread(Runnable task) {
    context.scheduler.schedule(0, task);
  }

  boolean applyRoute(LogRoute route) {
    CachedRoute log = logsById.get(route.logId());
    boolean hasChanged = log != null && log.updateRoute(route);
    if (hasChanged) {
      spreadGatewayRoute(route);
      context.operations.requestSweep();
    }
    return hasChanged;
  }

  /** Gives all logs the newest route through gateways, so that a client uses one pair of them. */
  private void spreadGatewayRoute(LogRoute route) {
    if (!route.isGatewayRoute()) {
      return;
    }
    if (gatewayRoute == null || route.epoch() > gatewayRoute.epoch()) {
      gatewayRoute = route;
    }
    for (CachedRoute log : logsById.values()) {
      log.updateRoute(new LogRoute(log.getLogId(), gatewayRoute.epoch(), gatewayRoute.addresses()));
    }
  }

  void applyTopic(String topic, List<LogRoute> routes, TopicLayout layout, long generation) {
    List<CachedRoute> knownLogs = topics.getOrDefault(topic, List.of());
    if (!knownLogs.stream()
        .map(CachedRoute::getLogId)
        .toList()
        .equals(routes.stream().map(LogRoute::logId).toList())) {
      invalidateTopic(topic);
    }
    layouts.put(topic, layout);
    List<CachedRoute> logs = topics.computeIfAbsent(topic, key -> createLogs(topic, routes));
    for (CachedRoute log : logs) {
      log.recordResolution(routes.get(log.getLogIndex()), generation);
      logsById.put(log.getLogId(), log);
    }
    spreadGatewayRoute(routes.get(0));
    if (!knownLogs.isEmpty() || gatewayRoute != null) {
      context.operations.requestSweep();
    }
    removeWaiters(topic).forEach(waiter -> waiter.complete(logs));
  }

  void failTopic(String topic, Throwable failure) {
    if (failure instanceof ChainlogException cause
        && cause.getErrorCode() == ErrorCode.UNKNOWN_TOPIC) {
      invalidateTopic(topic);
    }
    removeWaiters(topic).forEach(waiter -> waiter.completeExceptionally(failure));
  }

  private List<CachedRoute> createLogs(String topic, List<LogRoute> routes) {
    var logs = new ArrayList<CachedRoute>();
    for (LogRoute route : routes) {
      logs.add(new CachedRoute(this, new LogName(topic, logs.size()), route, context));
    }
    return logs;
  }

  private void invalidateTopic(String topic) {
    List<CachedRoute> logs = topics.remove(topic);
    if (logs != null) {
      for (CachedRoute log : logs) {
        log.invalidateLog();
        logsById.remove(log.getLogId(), log);
      }
      context.operations.requestSweep();
    }
  }

  void close() {
    List.copyOf(waiters.keySet())
        .forEach(topic -> failTopic(topic, ClientCore.createClosedFailure()));
  }

  private List<CompletableFuture<List<CachedRoute>>> removeWaiters(String topic) {
    List<CompletableFuture<List<CachedRoute>>> removed = waiters.remove(topic);
    return removed == null ? List.of() : removed;
  }
}
