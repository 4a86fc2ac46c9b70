package io.chainlog.replication.read;

import io.chainlog.protocol.ErrorCode;
import io.chainlog.protocol.Request;
import io.chainlog.replication.ClientConnection;
import io.chainlog.replication.ReplicaContext;
import io.chainlog.replication.chain.MemberRole;
import java.util.LinkedHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** A replica's reads, queries and subscriptions. Only a serving member answers them. */
public final class ReadService {
  private static final int MAX_SUBSCRIPTION_COUNT = 20_000;

  private record SubscriptionKey(ClientConnection connection, int correlationId) {}

  private final ReplicaContext replica;
  private final ReadBarrier barrier;
  private final ReadRefusals refusals;
  private final ReadQueries queries;
  private final Map<SubscriptionKey, Subscription> subscriptions = new LinkedHashMap<>();

  public ReadService(ReplicaContext replica) {
    this.replica = replica;
    this.barrier = new ReadBarrier(replica.getNode());
    this.refusals = new ReadRefusals(replica);
    this.queries = new ReadQueries(replica, barrier, refusals);
  }

  /** Sets the role of a serving member, or null to send all readers elsewhere. */
  public void setRole(@Nullable MemberRole role) {
    barrier.setRole(role);
    if (role == null) {
      subscriptions
          .values()
          .forEach(subscription -> subscription.failSubscription(ErrorCode.NOT_SERVING));
      subscriptions.clear();
      replica.getLog().retainCachedBatches(Long.MAX_VALUE);
    }
  }

  public void handleRequest(ClientConnection connection, Request.LogRequest request) {
    var key = new SubscriptionKey(connection, request.correlationId());
    switch (request) {
      case Request.GrantCredit grant -> {
        Subscription subscription = subscriptions.get(key);
        if (subscription != null) {
          subscription.addCredit(grant.creditBytes());
        }
      }
      case Request.Unsubscribe _ -> removeSubscription(key);
      case Request.LogRequest _ when !barrier.isServing() ->
          refusals.refuseTemporarily(connection, request.correlationId(), ErrorCode.NOT_SERVING);
      case Request.Subscribe subscribe -> addSubscription(key, subscribe);
      default -> queries.handleQuery(connection, request);
    }
  }

  public void handleClientClose(ClientConnection connection) {
    subscriptions.keySet().stream()
        .filter(key -> key.connection().equals(connection))
        .toList()
        .forEach(this::removeSubscription);
  }

  public boolean hasSubscriptions() {
    return !subscriptions.isEmpty();
  }

  public void handleTick() {
    barrier.handleTick();
    subscriptions.values().removeIf(Subscription::isClosed);
    subscriptions.values().forEach(Subscription::handleTick);
  }

  public void flushReads() {
    long neededOffset = Long.MAX_VALUE;
    for (Subscription subscription : subscriptions.values()) {
      subscription.pushBatches();
      neededOffset = Math.min(neededOffset, subscription.findNeededCacheOffset());
    }
    replica.getLog().retainCachedBatches(neededOffset);
    barrier.flushWaiters();
  }

  private void addSubscription(SubscriptionKey key, Request.Subscribe request) {
    removeSubscription(key);
    if (subscriptions.size() >= MAX_SUBSCRIPTION_COUNT) {
      refusals.refuseTemporarily(key.connection(), key.correlationId(), ErrorCode.OVERLOADED);
      return;
    }
    var subscription = new Subscription(replica, barrier, refusals, key.connection(), request);
    subscriptions.put(key, subscription);
    // The first heartbeat refuses an offset past the end.
    subscription.requestHeartbeat();
  }

  private void removeSubscription(SubscriptionKey key) {
    Subscription subscription = subscriptions.remove(key);
    if (subscription != null) {
      subscription.cancelSubscription();
    }
  }
}
