package io.chainlog.client.core;

import io.chainlog.client.TopicLayout;
import io.chainlog.protocol.LogRoute;
import io.chainlog.protocol.Request;
import io.chainlog.protocol.Response;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import org.jspecify.annotations.Nullable;

/**
 * Resolves topics for a whole runtime over connections of its own, and publishes them, and the
 * routes that any thread learns, to every thread's {@link RouteCache}.
 */
final class RouteResolver {
  private static final long IDLE_TIMEOUT_NANOS = 2_000_000_000;

  private final CoreContext context;
  private final SessionPool pool;
  private final List<RouteCache> caches = new CopyOnWriteArrayList<>();
  private final CopyOnWriteArrayList<String> knownAddresses = new CopyOnWriteArrayList<>();
  private final Set<String> requestedTopics = new HashSet<>();

  /** The topic generation of {@code requestedTopics}. */
  private long generation;

  private @Nullable BootstrapCheck bootstrapCheck;

  RouteResolver(CoreContext context) {
    this.context = context;
    pool = new SessionPool(context, /* credential= */ null, IDLE_TIMEOUT_NANOS);
    knownAddresses.addAllAbsent(context.options.getBootstrapAddresses());
  }

  /** Creates the cache of one thread. All caches are created before the first query. */
  RouteCache createCache(CoreContext threadContext) {
    var cache = new RouteCache(threadContext, this);
    caches.add(cache);
    return cache;
  }

  /** Safe on any thread. */
  void runOnThread(Runnable task) {
    context.scheduler.schedule(0, task);
  }

  /** Safe on any thread, because the list only grows. */
  Query.Target targetAnyNode() {
    return new Query.Target(() -> knownAddresses, null);
  }

  CompletableFuture<Boolean> checkBootstrap() {
    if (bootstrapCheck == null || bootstrapCheck.isUndecided()) {
      bootstrapCheck = new BootstrapCheck(pool);
    }
    return bootstrapCheck.startCheck();
  }

  @SuppressWarnings("FutureReturnValueIgnored") // The callback handles both outcomes.
  void resolveTopic(String topic) {
    if (generation != context.topicGeneration.get()) {
      generation = context.topicGeneration.get();
      requestedTopics.clear();
      // An open connection may lead to a node that still has the earlier generation.
      pool.dropConnections();
    }
    if (!requestedTopics.add(topic)) {
      return;
    }
    long queryGeneration = generation;
    checkBootstrap()
        .thenCompose(
            checked ->
                Query.startQuery(
                    pool,
                    targetAnyNode(),
                    id -> new Request.GetTopic(id, topic),
                    Response.Topic.class))
        .whenComplete(
            (answer, failure) -> {
              if (queryGeneration != context.topicGeneration.get() && !pool.isClosed()) {
                runOnThread(() -> resolveTopic(topic));
              } else if (failure != null) {
                requestedTopics.remove(topic);
                Throwable cause = Objects.requireNonNull(failure.getCause());
                caches.forEach(cache -> cache.runOnThread(() -> cache.failTopic(topic, cause)));
              } else {
                publishTopic(topic, answer, queryGeneration);
              }
            });
  }

  void forgetTopic(String topic) {
    requestedTopics.remove(topic);
  }

  private void publishTopic(String topic, Response.Topic answer, long topicGeneration) {
    LogRoute first = answer.logs().get(0);
    // The routes through gateways are equal, so a thousand logs can share one list of addresses.
    List<LogRoute> routes =
        first.isGatewayRoute()
            ? answer.logs().stream()
                .map(route -> new LogRoute(route.logId(), first.epoch(), first.addresses()))
                .toList()
            : answer.logs();
    var layout = new TopicLayout(answer.topicId(), routes.size(), answer.keyHash());
    for (LogRoute route : routes) {
      knownAddresses.addAllAbsent(route.addresses());
    }
    caches.forEach(
        cache -> cache.runOnThread(() -> cache.applyTopic(topic, routes, layout, topicGeneration)));
  }

  void publishRoute(LogRoute route, RouteCache source) {
    knownAddresses.addAllAbsent(route.addresses());
    for (RouteCache cache : caches) {
      if (!cache.equals(source)) {
        cache.runOnThread(() -> cache.applyRoute(route));
      }
    }
  }
}
