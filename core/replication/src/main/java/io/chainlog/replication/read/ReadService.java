package io.chainlog.replication.read;

import io.chainlog.protocol.ErrorCode;
import io.chainlog.protocol.Request;
import io.chainlog.protocol.RequestRules;
import io.chainlog.replication.ClientConnection;
import io.chainlog.replication.chain.MemberRole;
import org.jspecify.annotations.Nullable;

/** A replica's reads, queries and subscriptions. Only a serving member answers them. */
public final class ReadService {
  private static final int MAX_SUBSCRIPTION_COUNT = 20_000;

  private final ReadServices services;
  private final ReadBarrier barrier;
  private final ReadRefusals refusals;
  private final ReadQueries queries;
  private final SubscriptionTable subscriptions;

  public ReadService(ReadServices services) {
    this.services = services;
    this.subscriptions = new SubscriptionTable(services);
    this.barrier = new ReadBarrier(services);
    this.refusals = new ReadRefusals(services, barrier);
    this.queries = new ReadQueries(services, barrier, refusals);
  }

  /** Sets the role of a serving member, or null to send all readers elsewhere. */
  public void setRole(@Nullable MemberRole role) {
    barrier.setRole(role);
    if (role == null) {
      subscriptions.failSubscriptions(ErrorCode.NOT_SERVING);
    }
  }

  public void handleRequest(ClientConnection connection, Request.LogRequest request) {

    String violation = RequestRules.findViolation(request);
    if (violation != null) {
      services
          .refuser()
          .refuseRequest(
              connection, request.correlationId(), ErrorCode.INVALID_ARGUMENT, violation);
      return;
    }
    switch (request) {
      case Request.GrantCredit grant ->
          subscriptions.grantCredit(connection, grant.correlationId(), grant.creditBytes());
      case Request.Unsubscribe _ ->
          subscriptions.removeSubscription(connection, request.correlationId());
      case Request.LogRequest _ when !barrier.isServing() ->
          refusals.refuseTemporarily(connection, request.correlationId(), ErrorCode.NOT_SERVING);
      case Request.Subscribe subscribe -> addSubscription(connection, subscribe);
      default -> queries.handleQuery(connection, request);
    }
  }

  public void handleClientClose(ClientConnection connection) {
    subscriptions.removeConnection(connection);
  }

  public boolean hasSubscriptions() {
    return subscriptions.getCount() > 0;
  }

  public void handleTick() {
    barrier.handleTick();
    subscriptions.handleTick();
  }

  public void flushReads() {
    subscriptions.pushBatches();
    barrier.flushWaiters();
  }

  private void addSubscription(ClientConnection connection, Request.Subscribe request) {
    subscriptions.removeSubscription(connection, request.correlationId());
    if (subscriptions.getCount() >= MAX_SUBSCRIPTION_COUNT
        || !services.subscriptionLimit().hasCapacity(connection)) {
      refusals.refuseTemporarily(connection, request.correlationId(), ErrorCode.OVERLOADED);
      return;
    }
    var subscription = new ReplicaSubscription(services, barrier, refusals, connection, request);
    subscriptions.addSubscription(subscription);
    // The first heartbeat refuses an offset past the end.
    subscription.requestHeartbeat();
  }
}
