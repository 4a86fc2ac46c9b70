package io.chainlog.client.core;

import io.chainlog.client.ChainlogException;
import io.chainlog.client.LogName;
import io.chainlog.protocol.ErrorCode;
import io.chainlog.protocol.LogRoute;
import io.chainlog.protocol.Response;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * One thread's copy of a log's route. Once the topic generation has changed, the log id may belong
 * to another topic, and no request uses it until the name has been resolved again.
 */
final class CachedRoute {
  private static final long RESOLUTION_INTERVAL_NANOS = 50_000_000;

  private final RouteCache cache;
  private final LogName name;
  private final CoreContext context;
  private LogRoute route;

  /** An epoch of the present head. It rises only with the head, which need not know later ones. */
  private long headEpoch;

  /** The addresses of the last route that had any. */
  private List<String> lastMembers = List.of();

  /** The topic generation in which {@code name} denoted this log. */
  private long topicGeneration = -1;

  private @Nullable ChainlogException fatalFailure;
  private long lastRefreshNanos;
  private long lastAcknowledgementNanos;
  private int nextReaderIndex;

  CachedRoute(RouteCache cache, LogName name, LogRoute route, CoreContext context) {
    this.cache = cache;
    this.name = name;
    this.context = context;
    this.route = route;
    headEpoch = route.epoch();
    lastRefreshNanos = context.getNowNanos() - RESOLUTION_INTERVAL_NANOS;
    lastAcknowledgementNanos = lastRefreshNanos;
    nextReaderIndex = context.random.nextInt(1 << 16);
  }

  /** Returns whether requests may use the log id. */
  boolean isResolved() {
    return topicGeneration == context.topicGeneration.get();
  }

  /** Epochs of different generations are not comparable, so the route is always replaced. */
  void recordResolution(LogRoute resolvedRoute, long generation) {
    setRoute(resolvedRoute);
    renewHeadEpoch();
    topicGeneration = generation;
  }

  /** Fails every operation on this log, because its name no longer denotes it. */
  void invalidateLog() {
    fatalFailure =
        new ChainlogException(
            ErrorCode.UNKNOWN_TOPIC,
            "topic=%s no longer has logId=%d, because it was deleted or the controllers were restored from an older state"
                .formatted(name.topic(), getLogId()));
  }

  @Nullable ChainlogException getFatalFailure() {
    return fatalFailure;
  }

  int getLogId() {
    return route.logId();
  }

  LogName getName() {
    return name;
  }

  int getLogIndex() {
    return name.index();
  }

  long getEpoch() {
    return route.epoch();
  }

  boolean isGatewayRoute() {
    return route.isGatewayRoute();
  }

  /** Returns the log whose route watch covers this one. Behind gateways, a topic needs only one. */
  CachedRoute getWatchedLog() {
    List<CachedRoute> logs = isGatewayRoute() ? cache.findTopic(name.topic()) : null;
    return logs != null && fatalFailure == null ? logs.get(0) : this;
  }

  long getHeadEpoch() {
    return headEpoch;
  }

  /** The head may have had an interruption of which this client saw no route. */
  void renewHeadEpoch() {
    headEpoch = route.epoch();
  }

  List<String> getAddresses() {
    return route.addresses();
  }

  List<String> getLastMembers() {
    return lastMembers;
  }

  /** Returns the bootstrap addresses and those of other logs and of former members. */
  List<String> listOutsideAddresses() {
    var addresses = new ArrayList<>(cache.targetAnyNode().addresses().get());
    addresses.removeAll(lastMembers);
    return addresses;
  }

  @Nullable String getHeadAddress() {
    return route.addresses().isEmpty() ? null : route.addresses().get(0);
  }

  void recordAcknowledgement(long nowNanos) {
    lastAcknowledgementNanos = nowNanos;
  }

  /** Returns the time since the head last acknowledged an append of any client on this thread. */
  long getHeadSilenceNanos(long nowNanos) {
    return nowNanos - lastAcknowledgementNanos;
  }

  /** Spreads subscriptions: in rotation within a thread, and from a random start across them. */
  int allocateReaderIndex() {
    nextReaderIndex = Math.floorMod(nextReaderIndex + 1, Integer.MAX_VALUE);
    return nextReaderIndex;
  }

  Query.Target targetAnyMember() {
    return new Query.Target(this::getAddresses, this);
  }

  /** The head is the busiest member, so it is asked only after the others. */
  Query.Target targetFollowersFirst() {
    return new Query.Target(this::getAddresses, this, Query.Preference.FOLLOWER);
  }

  Query.Target targetHead() {
    return new Query.Target(
        () -> getAddresses().subList(0, Math.min(1, getAddresses().size())),
        this,
        Query.Preference.HEAD);
  }

  /** Returns whether {@code candidate} replaced the route. */
  boolean updateRoute(LogRoute candidate) {
    boolean isNewer = candidate.isNewerThan(route.epoch(), route.addresses().size());
    if (isNewer) {
      setRoute(candidate);
    }
    return isNewer;
  }

  /** Takes the route from a refusal or an unknown outcome, and shares it with the runtime. */
  void learnRoute(Response response) {
    if (response instanceof Response.OutcomeUnknown unknown) {
      cache.shareRoute(unknown.route());
    } else if (response instanceof Response.Refused refused && refused.route() != null) {
      cache.shareRoute(refused.route());
    } else if (response instanceof Response.Refused refused
        && refused.code() == ErrorCode.UNKNOWN_TOPIC
        && fatalFailure == null) {
      cache.forgetTopic(name.topic());
    }
  }

  void shareRoute(LogRoute received) {
    cache.shareRoute(received);
  }

  /** Resolves the name again, at a limited rate, because the topic generation has changed. */
  void requestResolution(long nowNanos) {
    if (nowNanos - lastRefreshNanos >= RESOLUTION_INTERVAL_NANOS) {
      lastRefreshNanos = nowNanos;
      cache.requestTopic(name.topic());
    }
  }

  private void setRoute(LogRoute newRoute) {
    String formerHead = getHeadAddress();
    route = newRoute;
    if (!Objects.equals(formerHead, getHeadAddress())) {
      renewHeadEpoch();
    }
    if (!newRoute.addresses().isEmpty()) {
      lastMembers = newRoute.addresses();
    }
  }

  @Override
  public String toString() {
    return "log " + name;
  }
}
