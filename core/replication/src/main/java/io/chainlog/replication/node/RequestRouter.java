package io.chainlog.replication.node;

import io.chainlog.cluster.ChainConfiguration;
import io.chainlog.cluster.TopicDescriptor;
import io.chainlog.protocol.ErrorCode;
import io.chainlog.protocol.Request;
import io.chainlog.protocol.Response;
import io.chainlog.replication.AppendRefusals;
import io.chainlog.replication.AppendView;
import io.chainlog.replication.ChainTable;
import io.chainlog.replication.ClientConnection;
import io.chainlog.replication.ConnectionRegistry;
import io.chainlog.replication.DroppedAppends;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/** Answers the client requests that need only the chain table, and passes on the others. */
final class RequestRouter {
  private final NodeComponents node;
  private final ChainTable table;
  private final TableBarrier tableBarrier;
  private final RouteWatchers routeWatchers;
  private final GatewayLinks gatewayLinks;
  private final IntFunction<@Nullable Replica> replicaFinder;

  private final ConnectionRegistry connections = new ConnectionRegistry();

  /** The replicas to tell when a connection closes. */
  private final Map<ClientConnection, Set<Integer>> subscribedLogIds = new HashMap<>();

  RequestRouter(
      NodeComponents node,
      TableBarrier tableBarrier,
      IntFunction<@Nullable Replica> replicaFinder) {
    this.node = node;
    this.table = node.getTable();
    this.tableBarrier = tableBarrier;
    this.replicaFinder = replicaFinder;
    this.gatewayLinks = new GatewayLinks(node.getMemoryLimits());
    this.routeWatchers =
        new RouteWatchers(node.getScheduler(), table::createRoute, this::isListedAsHead);
    table.addRouteListener(routeWatchers::handleChainChange);
    table.addDeletionListener(
        (topic, logId) -> routeWatchers.handleLogDeletion(logId, ChainTable.formatDeletion(topic)));
  }

  ConnectionRegistry getConnections() {
    return connections;
  }

  void handleAppend(ClientConnection connection, AppendView append) {
    Replica replica = replicaFinder.apply(append.getLogId());
    if (replica != null) {
      replica.handleAppend(
          connection.getAppendSender(), append.setCredentialId(connection.getAppendPrincipal()));
    } else {
      int correlationId =
          AppendRefusals.deferRefusal(connection, append, DroppedAppends.Stage.ARRIVAL);
      refuseAbsentReplica(connection, correlationId, append.getLogId(), ErrorCode.NOT_HEAD);
    }
  }

  void handleRequest(ClientConnection connection, Request request) {
    int correlationId = request.correlationId();
    switch (request) {
      case Request.Ping _ -> connection.sendResponse(new Response.Pong(correlationId));
      case Request.GetTopic query when table.findTopic(query.name()) != null ->
          answerTopic(connection, query);
      // The topic may be newer than this node's table, and UNKNOWN_TOPIC is final.
      case Request.GetTopic query ->
          tableBarrier.addWaiter(
              () -> answerTopic(connection, query),
              () -> refuseWithoutTable(connection, correlationId));
      case Request.GetRoute query when table.findChain(query.logId()) != null ->
          connection.sendResponse(
              new Response.Route(correlationId, table.createRoute(query.logId())));
      case Request.GetRoute query ->
          refuseAbsentReplica(connection, correlationId, query.logId(), ErrorCode.NOT_SERVING);
      case Request.WatchRoute poll when table.findChain(poll.logId()) != null ->
          routeWatchers.addWatcher(connection, poll);
      case Request.WatchRoute poll ->
          refuseAbsentReplica(connection, correlationId, poll.logId(), ErrorCode.NOT_SERVING);
      case Request.ReportLateAppend report -> {
        routeWatchers.handleLateAppend(connection, report);
        Replica replica = replicaFinder.apply(report.logId());
        if (replica != null) {
          replica.handleLateAppend(
              connection,
              report,
              routeWatchers.countWatchers(report.logId(), connection.isInternal()));
        }
      }
      case Request.DeclareStream declaration -> {
        connections.fenceConnection(declaration.formerConnectionId());
        connection
            .getDeclaredEpochs()
            .recordDeclaration(
                declaration,
                /* isLogKnown= */ table.findChain(declaration.logId()) != null,
                node.getScheduler().getMonotonicNanos());
      }
      case Request.GatewayRequest control -> gatewayLinks.handleRequest(connection, control);
      case Request.AppendGroup group -> handleAppend(connection, AppendView.wrapGroup(group));
      case Request.Append append ->
          handleAppend(
              connection,
              new AppendView()
                  .wrapEntry(
                      correlationId,
                      append.logId(),
                      append.previousRequestId(),
                      append.entry(),
                      0));
      case Request.LogRequest read -> routeRead(connection, read);
      case Request.Hello _, Request.Admin _ ->
          connection.sendResponse(
              new Response.Refused(
                  correlationId,
                  ErrorCode.INVALID_ARGUMENT,
                  "unexpected " + request.getClass().getSimpleName() + " request",
                  null));
    }
  }

  void handleClientClose(ClientConnection connection) {
    connection.getAppendLoad().markClosed();
    connections.removeConnection(connection);
    gatewayLinks.handleClientClose(connection);
    routeWatchers.handleClientClose(connection);
    for (int logId :
        Objects.requireNonNullElse(subscribedLogIds.remove(connection), Set.<Integer>of())) {
      Replica replica = replicaFinder.apply(logId);
      if (replica != null) {
        replica.handleClientClose(connection);
      }
    }
  }

  private boolean isListedAsHead(int logId) {
    ChainConfiguration chain = table.findChain(logId);
    return chain != null && chain.findMemberIndex(node.getIdentity()) == 0;
  }

  private void routeRead(ClientConnection connection, Request.LogRequest request) {
    Replica replica = replicaFinder.apply(request.logId());
    if (replica != null) {
      if (request instanceof Request.Subscribe) {
        subscribedLogIds
            .computeIfAbsent(connection, _ -> new LinkedHashSet<>())
            .add(request.logId());
      }
      replica.handleReadRequest(connection, request);
    } else if (!(request instanceof Request.GrantCredit
        || request instanceof Request.Unsubscribe)) {
      refuseAbsentReplica(
          connection, request.correlationId(), request.logId(), ErrorCode.NOT_SERVING);
    }
  }

  private void answerTopic(ClientConnection connection, Request.GetTopic query) {
    TopicDescriptor topic = table.findTopic(query.name());
    if (topic == null) {
      refuseUnknown(
          connection, query.correlationId(), ErrorCode.UNKNOWN_TOPIC, "topic=" + query.name());
    } else {
      connection.sendResponse(
          new Response.Topic(
              query.correlationId(),
              topic.name(),
              topic.logIds().stream().map(table::createRoute).toList(),
              topic.keyHash(),
              topic.topicId()));
    }
  }

  private void refuseAbsentReplica(
      ClientConnection connection, int correlationId, int logId, ErrorCode code) {
    if (table.findChain(logId) != null || table.findDeletedTopic(logId) != null) {
      refuseByTable(connection, correlationId, logId, code);
    } else {
      // The log may be newer than this node's table, and UNKNOWN_LOG is final.
      tableBarrier.addWaiter(
          () -> refuseByTable(connection, correlationId, logId, code),
          () -> refuseWithoutTable(connection, correlationId));
    }
  }

  private void refuseByTable(
      ClientConnection connection, int correlationId, int logId, ErrorCode code) {
    TopicDescriptor deleted = table.findDeletedTopic(logId);
    if (deleted != null) {
      connection.sendResponse(
          new Response.Refused(
              correlationId, ErrorCode.UNKNOWN_TOPIC, ChainTable.formatDeletion(deleted), null));
    } else if (table.findChain(logId) == null) {
      refuseUnknown(connection, correlationId, ErrorCode.UNKNOWN_LOG, "logId=" + logId);
    } else {
      connection.sendResponse(
          new Response.Refused(
              correlationId,
              code,
              "node " + node.getIdentity().nodeId() + " had no replica of logId=" + logId,
              table.createRoute(logId)));
    }
  }

  /** Only a node in contact with the controllers can tell that something does not exist. */
  private void refuseUnknown(
      ClientConnection connection, int correlationId, ErrorCode code, String subject) {
    if (table.getVersion() > 0 && node.hasMajorityContact()) {
      connection.sendResponse(table.createAbsenceRefusal(correlationId, code, subject));
    } else {
      refuseWithoutTable(connection, correlationId);
    }
  }

  private void refuseWithoutTable(ClientConnection connection, int correlationId) {
    connection.sendResponse(
        new Response.Refused(
            correlationId,
            ErrorCode.UNAVAILABLE,
            "node " + node.getIdentity().nodeId() + " has no current chain table",
            null));
  }
}
