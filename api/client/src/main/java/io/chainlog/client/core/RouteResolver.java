package io.chainlog.client.core;

import io.chainlog.client.ChainlogException;
import io.chainlog.protocol.LogRoute;
import io.chainlog.protocol.Request;
import io.chainlog.protocol.Response;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import org.jspecify.annotations.Nullable;

/**
 * Queries routes for a whole runtime over connections of its own, and publishes them to every
 * thread's {@link RouteCache}. Any number of late clients therefore cause one poll per log.
 */
final class RouteResolver {
  private static final long IDLE_TIMEOUT_NANOS = 10_000_000_000L;
  private static final long MIN_POLL_INTERVAL_NANOS = 4_000_000;
  private static final long MAX_POLL_INTERVAL_NANOS = 150_000_000;
  private static final long OUTSIDE_CONNECT_TIMEOUT_NANOS = 1_000_000_000;

  /** A node that has owed a response for this long is skipped. */
  private static final long STALL_NANOS = 20_000_000;

  /** After this wait, nodes outside the route are asked too: the whole route may be outdated. */
  private static final long OUTSIDE_POLL_NANOS = 200_000_000;

  private final CoreContext context;
  private final SessionPool pool;
  private final List<RouteCache> caches = new CopyOnWriteArrayList<>();
  private final CopyOnWriteArrayList<String> knownAddresses = new CopyOnWriteArrayList<>();
  private final Set<String> requestedTopics = new HashSet<>();
  private final Map<Integer, RoutePoller> pollers = new HashMap<>();

  /** The topic generation of {@code requestedTopics} and {@code pollers}. */
  private long generation;

  private @Nullable BootstrapCheck bootstrapCheck;

  RouteResolver(CoreContext context) {
    this.context = context;
    pool = new SessionPool(context, context.options.getCredential(), IDLE_TIMEOUT_NANOS);
    knownAddresses.addAllAbsent(context.options.getBootstrapAddresses());
  }

  /** Polling adds at most a sixteenth to a long wait, and slows down during an outage. */
  static long computePollIntervalNanos(long waitedNanos) {
    return Math.max(MIN_POLL_INTERVAL_NANOS, Math.min(waitedNanos / 16, MAX_POLL_INTERVAL_NANOS));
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
      pollers.clear();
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
                publishTopic(topic, answer.logs(), queryGeneration);
              }
            });
  }

  private void publishTopic(String topic, List<LogRoute> routes, long topicGeneration) {
    for (LogRoute route : routes) {
      pollers.put(route.logId(), new RoutePoller(route));
      knownAddresses.addAllAbsent(route.addresses());
    }
    caches.forEach(
        cache -> cache.runOnThread(() -> cache.applyTopic(topic, routes, topicGeneration)));
  }

  void pollRoute(int logId, long waitedNanos) {
    RoutePoller poller = pollers.get(logId);
    if (poller != null && !pool.isClosed()) {
      poller.sendPolls(waitedNanos, context.getNowNanos());
    }
  }

  void publishRoute(LogRoute route) {
    RoutePoller poller = pollers.get(route.logId());
    if (poller != null && LogState.isNewerRoute(route, poller.route)) {
      poller.route = route;
      if (!route.addresses().isEmpty()) {
        poller.memberAddresses = route.addresses();
      }
      knownAddresses.addAllAbsent(route.addresses());
      caches.forEach(cache -> cache.runOnThread(() -> cache.applyRoute(route)));
    }
  }

  /** The polls of one log. A lost poll needs no retry: late operations keep asking. */
  private final class RoutePoller implements ResponseHandler {
    LogRoute route;

    /** The addresses of the last route that had any. */
    List<String> memberAddresses;

    long lastPollNanos;
    long lastOutsidePollNanos;
    int memberIndex;
    int outsideIndex;

    RoutePoller(LogRoute route) {
      this.route = route;
      memberAddresses = route.addresses();
      lastPollNanos = context.getNowNanos() - MAX_POLL_INTERVAL_NANOS;
      lastOutsidePollNanos = lastPollNanos;
    }

    void sendPolls(long waitedNanos, long nowNanos) {
      // The slack admits a cache's request that the thread switch delivered slightly early.
      if (nowNanos - lastPollNanos < computePollIntervalNanos(waitedNanos) * 3 / 4) {
        return;
      }
      lastPollNanos = nowNanos;
      boolean hasPolledMember = false;
      for (int step = 0; step < memberAddresses.size() && !hasPolledMember; step++) {
        memberIndex = (memberIndex + 1) % memberAddresses.size();
        hasPolledMember = sendPoll(memberAddresses.get(memberIndex), nowNanos);
      }
      if (memberAddresses.isEmpty()
          || (waitedNanos >= OUTSIDE_POLL_NANOS
              && nowNanos - lastOutsidePollNanos >= OUTSIDE_POLL_NANOS / 4)) {
        lastOutsidePollNanos = nowNanos;
        pollOutsideNode(nowNanos);
      }
    }

    private void pollOutsideNode(long nowNanos) {
      var addresses = new ArrayList<>(knownAddresses);
      addresses.removeAll(memberAddresses);
      if (addresses.isEmpty()) {
        return;
      }
      String address = addresses.get(outsideIndex % addresses.size());
      NodeSession session = pool.getSession(address);
      boolean isPending =
          !sendPoll(address, nowNanos)
              && session.isConnecting()
              && session.getSilenceNanos(nowNanos) < OUTSIDE_CONNECT_TIMEOUT_NANOS;
      outsideIndex += isPending ? 0 : 1;
    }

    private boolean sendPoll(String address, long nowNanos) {
      NodeSession session = pool.getSession(address);
      if (!session.ensureReady(null, nowNanos) || session.getSilenceNanos(nowNanos) > STALL_NANOS) {
        return false;
      }
      session.sendRequest(new Request.GetRoute(session.addHandler(this, nowNanos), route.logId()));
      return true;
    }

    @Override
    public void handleResponse(Response response) {
      if (response instanceof Response.Route answer) {
        publishRoute(answer.route());
      }
    }

    @Override
    public void handleConnectionLoss(ChainlogException cause) {}
  }
}
