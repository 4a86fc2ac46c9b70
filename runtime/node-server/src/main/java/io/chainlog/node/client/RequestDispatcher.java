package io.chainlog.node.client;

import io.chainlog.client.checkpoint.CheckpointRules;
import io.chainlog.cluster.ClusterVersion;
import io.chainlog.cluster.TopicDescriptor;
import io.chainlog.protocol.ErrorCode;
import io.chainlog.protocol.Request;
import io.chainlog.protocol.Response;
import io.chainlog.protocol.TopicNames;
import io.chainlog.replication.AppendRefusals;
import io.chainlog.replication.AppendView;
import io.chainlog.replication.DroppedAppends.Stage;
import io.chainlog.transport.security.Permissions;
import io.chainlog.transport.security.Permissions.Action;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Passes requests to the core once the chain table shows that their topic is allowed. */
final class RequestDispatcher {
  private interface Refuser {
    void sendRefusal(ErrorCode code, String message);
  }

  private final ClientBackend core;
  private final boolean secured;

  /** Whether the remaining connections are reserved for clients that have work for this node. */
  private final BooleanSupplier isNearConnectionLimit;

  RequestDispatcher(ClientBackend core, boolean secured, BooleanSupplier isNearConnectionLimit) {
    this.isNearConnectionLimit = isNearConnectionLimit;

    this.core = core;

    this.secured = secured;
  }

  ClientBackend getBackend() {
    return core;
  }

  void dispatchAppend(ClientChannel client, AppendView append) {
    if (isGenerationOutdated(client)) {
      AppendRefusals.refuseAppend(
          client,
          append,
          Stage.ARRIVAL,
          ErrorCode.UNAVAILABLE,
          client.getSession().formatGenerationChange(),
          null);
      return;
    }
    int logId = append.getLogId();
    // A log keeps its topic within a generation, so each connection is checked once for each log.
    if (!client.isLogAppendable(logId)) {
      Predicate<String> isAllowed =
          topic -> getPermissions(client).allowsAction(Action.APPEND, topic);
      Refuser refuser =
          (code, message) ->
              AppendRefusals.refuseAppend(client, append, Stage.ARRIVAL, code, message, null);
      if (secured && !authorizeLog(refuser, logId, isAllowed)) {
        return;
      }
      TopicDescriptor topic = core.getTable().findTopicOfLog(logId);
      if (topic != null && topic.name().equals(TopicNames.CHECKPOINTS)) {
        String violation = findCheckpointViolation(append, topic);
        if (violation != null) {
          append.setViolation(new AppendView.Violation(ErrorCode.INVALID_ARGUMENT, violation));
        }
      } else if (topic != null) {
        client.addAppendableLog(logId);
      }
    }
    int clusterVersion = core.getTable().getClusterVersion();
    if (clusterVersion < ClusterVersion.RELEASE_1_2 && append.hasProducerTimestamp()) {
      // Nodes of that version would serve the entry without its timestamp.
      append.setViolation(
          new AppendView.Violation(
              ErrorCode.UNSUPPORTED_VERSION,
              ClusterVersion.formatRefusal(
                  "a producer timestamp", ClusterVersion.RELEASE_1_2, clusterVersion)));
    }
    core.handleAppend(client, append);
  }

  private @Nullable String findCheckpointViolation(AppendView append, TopicDescriptor topic) {
    int clusterVersion = core.getTable().getClusterVersion();
    for (int index = 0; index < append.getEntryCount(); index++) {
      if (clusterVersion < ClusterVersion.RELEASE_1_2
          && CheckpointRules.isTombstone(
              append.getBuffer(), append.getEntry(index).getEntryIndex())) {
        return ClusterVersion.formatRefusal(
            "deleting a checkpoint", ClusterVersion.RELEASE_1_2, clusterVersion);
      }
      String violation =
          CheckpointRules.findViolation(
              append.getBuffer(),
              append.getEntry(index).getEntryIndex(),
              append.getPreviousRequestId(),
              topic.findLogIndex(append.getLogId()),
              topic.logIds().size());
      if (violation != null) {
        return "topic=%s takes only checkpoints, and %s; append to another topic"
            .formatted(topic.name(), violation);
      }
    }
    return null;
  }

  void dispatchRequest(ClientChannel client, Request request) {
    if (request instanceof Request.Append(int id, int logId, long previousId, byte[] entry)) {
      dispatchAppend(client, new AppendView().wrapEntry(id, logId, previousId, entry, 0));
    } else if (request instanceof Request.AppendGroup group) {
      dispatchAppend(client, AppendView.wrapGroup(group));
    } else if (request instanceof Request.Admin admin) {
      core.handleAdmin(client, client.getSession(), admin);
    } else if (isGenerationOutdated(client)) {
      client.sendResponse(
          new Response.Refused(
              request.correlationId(),
              ErrorCode.UNAVAILABLE,
              client.getSession().formatGenerationChange(),
              null));
    } else if (request instanceof Request.WatchRoute poll && isNearConnectionLimit.getAsBoolean()) {
      if (!secured || authorizeRequest(client, request)) {
        client.sendResponse(
            new Response.Refused(
                poll.correlationId(),
                ErrorCode.TOO_MANY_CONNECTIONS,
                "the node is near its connection limit",
                core.getTable().createRoute(poll.logId())));
      }
    } else if (!secured || authorizeRequest(client, request)) {
      if (request instanceof Request.ReportLateAppend report && report.isRejected()) {
        core.handleRejectionReport(client, client.getSession(), report);
      } else {
        core.handleRequest(client, request);
      }
    }
  }

  /** Runs on a client loop. */
  void dispatchOpen(long connectionId, ClientChannel client) {
    core.handleClientOpen(connectionId, client);
  }

  void dispatchClose(ClientChannel client) {
    core.handleClientClose(client);
    client.getDroppedAppends().releaseBudget();
  }

  /** Such a connection closes at its next check, and its log ids may belong to another topic. */
  private boolean isGenerationOutdated(ClientChannel client) {
    return client.getSession().topicGeneration() != core.getTable().getTopicGeneration();
  }

  private boolean authorizeRequest(ClientChannel client, Request request) {
    Permissions permissions = getPermissions(client);
    Refuser refuser =
        (code, message) ->
            client.sendResponse(new Response.Refused(request.correlationId(), code, message, null));
    return switch (request) {
      // A declaration only restricts appends, and names a connection by its secret id.
      case Request.Ping _, Request.GrantCredit _, Request.Unsubscribe _, Request.DeclareStream _ ->
          true;
      // The core refuses them unless the connection may forward.
      case Request.GatewayRequest _ -> true;
      // A gateway tests another server's table with the empty name, which no topic has.
      case Request.GetTopic topic
          when topic.name().isEmpty() && client.getSession().credential().isGateway() ->
          true;
      case Request.GetTopic topic ->
          authorizeTopic(refuser, topic.name(), permissions::coversTopic);
      case Request.GetRoute route -> authorizeLog(refuser, route.logId(), permissions::coversTopic);
      case Request.WatchRoute poll -> authorizeLog(refuser, poll.logId(), permissions::coversTopic);
      case Request.ReportLateAppend report when core.acceptsReportsOfReaders() ->
          authorizeLog(refuser, report.logId(), permissions::coversTopic);
      case Request.ReportLateAppend report ->
          authorizeLog(
              refuser, report.logId(), topic -> permissions.allowsAction(Action.APPEND, topic));
      case Request.GetHighestRequestId query ->
          authorizeLog(
              refuser, query.logId(), topic -> allowsLookup(permissions, topic, query.clientId()));
      case Request.FindRequest query ->
          authorizeLog(
              refuser, query.logId(), topic -> allowsLookup(permissions, topic, query.clientId()));
      // A gateway that only appends tests a chain with this query.
      case Request.GetOffsetRange query when client.getSession().credential().isGateway() ->
          authorizeLog(refuser, query.logId(), permissions::coversTopic);
      case Request.LogRequest read ->
          authorizeLog(
              refuser, read.logId(), topic -> permissions.allowsAction(Action.READ, topic));
      case Request.Hello _, Request.Admin _ -> false;
    };
  }

  /** A device may look up its own request ids. */
  private static boolean allowsLookup(Permissions permissions, String topic, String clientId) {
    return permissions.allowsAction(Action.READ, topic)
        || (permissions.allowsAction(Action.APPEND, topic) && permissions.coversClientId(clientId));
  }

  private boolean authorizeLog(Refuser refuser, int logId, Predicate<String> isAllowed) {
    TopicDescriptor topic = core.getTable().findTopicOfLog(logId);
    if (topic == null) {
      topic = core.getTable().findDeletedTopic(logId);
    }
    if (topic != null) {
      return authorizeTopic(refuser, topic.name(), isAllowed);
    }
    // The node's table may be older than the client's.
    refuser.sendRefusal(
        ErrorCode.UNAVAILABLE, "the chain table of this node has no logId=" + logId);
    return false;
  }

  private static boolean authorizeTopic(
      Refuser refuser, String topic, Predicate<String> isAllowed) {
    if (isAllowed.test(topic)) {
      return true;
    }
    refuser.sendRefusal(
        ErrorCode.PERMISSION_DENIED, "credential does not allow this request on topic=" + topic);
    return false;
  }

  private static Permissions getPermissions(ClientChannel client) {
    return client.getSession().credential().permissions();
  }
}
