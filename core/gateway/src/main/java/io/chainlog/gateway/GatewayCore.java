package io.chainlog.gateway;

import io.chainlog.cluster.TableUpdate;
import io.chainlog.cluster.TopicDescriptor;
import io.chainlog.protocol.ErrorCode;
import io.chainlog.protocol.LogRoute;
import io.chainlog.protocol.Request;
import io.chainlog.protocol.RequestRules;
import io.chainlog.protocol.Response;
import io.chainlog.replication.AppendRefusals;
import io.chainlog.replication.AppendView;
import io.chainlog.replication.ChainTable;
import io.chainlog.replication.ClientConnection;
import io.chainlog.replication.DroppedAppends;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The state machine of a gateway: it forwards devices' requests to the chains, and stores nothing.
 * It is confined to one thread, and a process runs one for each of its threads. The driver has
 * authenticated and authorized every request, and calls {@link #flushOutput} after each group of
 * events, timers included.
 *
 * <p>The rules, which {@code journal/gateways.md} derives:
 *
 * <ol>
 *   <li>G1: only a head deduplicates and acknowledges.
 *   <li>G2: a head keeps its drop state for each forwarded stream and attempt.
 *   <li>G3: a stream is repeated in order from its oldest append, and never behind a failure.
 *   <li>G4: after an unanswered attempt, every failure is reported as {@code OutcomeUnknown}.
 *   <li>G5: nothing is sent after the device's connection or the topic generation has ended.
 *   <li>G6: each log has its own byte credit at its head.
 *   <li>G7: without credit or a head, appends are held up to a bound, and pings are answered.
 * </ol>
 */
public final class GatewayCore {
  private static final int MAINTENANCE_TICK_COUNT = 100;

  private static final long HEALTHY_WAIT_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  private final GatewayContext context;
  private final ChainTable table;
  private final NodeLinks nodes;
  private final ReadRelay reads;
  private final PeerGateways peers;
  private final RouteAnnouncer announcer;
  private final FaultDetector faultDetector;

  /** The logs that a device has used in {@code topicGeneration}. */
  private final Map<Integer, LogForwarder> logs = new HashMap<>();

  /** The logs whose maintenance is still due in the present period. */
  private final ArrayDeque<LogForwarder> unmaintainedLogs = new ArrayDeque<>();

  /** The sender of this iteration's last append. Its consecutive appends count as one read. */
  private @Nullable ClientConnection lastSender;

  private long topicGeneration;
  private boolean haveLinksChanged;
  private boolean haveRoutesChanged;
  private boolean havePeersChanged;
  private boolean reachesAllHeads;
  private long tickCount;

  public GatewayCore(GatewayEnvironment environment) {
    context = new GatewayContext(environment);
    table = context.table;
    nodes = new NodeLinks(context, () -> haveLinksChanged = true);
    reads = new ReadRelay(context, nodes);
    peers = new PeerGateways(context, nodes, () -> havePeersChanged = true);
    announcer = new RouteAnnouncer(context, peers);
    faultDetector = new FaultDetector(context, nodes, peers);
  }

  /** Starts the timers. It precedes the first {@link #applyTable}. */
  public void start() {
    table.addRouteListener(this::handleRouteChange);
    table.addDeletionListener(this::handleLogDeletion);
    handleTick();
  }

  /** Returns false, and changes nothing, if {@code update} does not continue the table. */
  public boolean applyTable(TableUpdate update) {
    boolean isApplied = table.applyUpdate(update);
    if (isApplied && update.gateways() != null) {
      peers.refreshPeers();
    }
    followTopicGeneration();
    return isApplied;
  }

  public ChainTable getTable() {
    return table;
  }

  /** The driver must keep the gateway out of the table's list while the condition has a fault. */
  public void setConditionListener(Consumer<GatewayCondition> listener) {
    faultDetector.setConditionListener(listener);
  }

  public GatewayCondition getCondition() {
    return context.condition;
  }

  /** Moves the devices to other gateways. Their requests are still served. */
  public void beginStop() {
    peers.beginStop();
  }

  public GatewayCounts getCounts() {
    return new GatewayCounts(
        context.appendCount,
        context.repeatCount,
        context.flushCount,
        context.takeoverCount,
        context.heldBytes,
        nodes.countUnreachableNodes(),
        context.writePacer.getIntervalNanos(),
        new GatewayLatencies().addDurations(context.latencies));
  }

  /** The driver has written every response so far to its socket. */
  public void handleResponsesWritten() {
    if (context.unwrittenAnswerCount > 0) {
      context
          .latencies
          .response()
          .recordDuration(
              context.getNowNanos() - context.firstAnswerNanos, context.unwrittenAnswerCount);
      context.unwrittenAnswerCount = 0;
    }
  }

  /** {@code append} is valid only during this call. */
  public void handleAppend(ClientConnection device, AppendView append) {
    context.appendCount++;
    if (!device.equals(lastSender)) {
      lastSender = device;
      context.writePacer.recordDeviceRead();
    }
    LogForwarder log = findLog(append.getLogId());
    if (log == null) {
      refuseAbsentLog(
          device,
          AppendRefusals.deferRefusal(device, append, DroppedAppends.Stage.ARRIVAL),
          append.getLogId());
    } else if (device.getDroppedAppends().checkFollowsDrop(DroppedAppends.Stage.ARRIVAL, append)) {
      refuseRequest(
          device,
          append.getCorrelationId(),
          ErrorCode.PREDECESSOR_MISSING,
          "an earlier append was not admitted");
    } else {
      log.handleAppend(device, append);
    }
  }

  /** Handles any request but {@code Hello} and {@code Admin}, which belong to the driver. */
  public void handleRequest(ClientConnection device, Request request) {
    int correlationId = request.correlationId();
    switch (request) {
      case Request.Ping _ -> device.sendResponse(new Response.Pong(correlationId));
      case Request.GetTopic query when isTopicCurrent(query.name()) -> confirmTopic(device, query);
      // The topic may be newer than this gateway's table, and UNKNOWN_TOPIC is final.
      case Request.GetTopic query ->
          awaitTable(device, correlationId, () -> answerTopic(device, query));
      case Request.Append(int id, int logId, long previousId, byte[] entry) ->
          handleAppend(device, new AppendView().wrapEntry(id, logId, previousId, entry, 0));
      case Request.AppendGroup group -> handleAppend(device, AppendView.wrapGroup(group));
      case Request.GrantCredit grant -> reads.handleCredit(device, grant);
      case Request.Unsubscribe _ -> reads.cancelRead(device, correlationId);
      case Request.ReportLateAppend report -> handleLateAppend(device, report);
      case Request.DeclareStream _ -> refuseUnexpectedRequest(device, request);
      case Request.LogRequest query -> handleLogRequest(device, query);
      default -> refuseUnexpectedRequest(device, request);
    }
  }

  public void handleClientClose(ClientConnection device) {
    device.getAppendLoad().markClosed();
    reads.handleClientClose(device);
    announcer.handleClientClose(device);
  }

  /** Applies what has changed, and writes to the links that are due. */
  public void flushOutput() {
    lastSender = null;
    if (haveLinksChanged) {
      haveLinksChanged = false;
      haveRoutesChanged = true;
      logs.values().forEach(LogForwarder::followRoute);
    }
    if (haveRoutesChanged) {
      haveRoutesChanged = false;
      reads.followRoutes();
    }
    if (havePeersChanged) {
      havePeersChanged = false;
      announcer.repairAssignments();
    }
    if (!context.dirtyLinks.isEmpty()) {
      long nowNanos = context.getNowNanos();
      context.dirtyLinks.removeIf(link -> link.flushIfDue(nowNanos));
    }
  }

  private void handleLogRequest(ClientConnection device, Request.LogRequest request) {
    int correlationId = request.correlationId();
    // A member would refuse it too, but until then the gateway would hold its oversized fields.
    String violation = RequestRules.findViolation(request);
    if (violation != null) {
      device.sendResponse(
          new Response.Refused(correlationId, ErrorCode.INVALID_ARGUMENT, violation, null));
    } else if (table.findChain(request.logId()) == null) {
      refuseAbsentLog(device, correlationId, request.logId());
    } else if (request instanceof Request.WatchRoute poll) {
      announcer.handlePoll(device, poll);
    } else if (request instanceof Request.GetRoute) {
      answerWithRoutes(
          device,
          correlationId,
          List.of(request.logId()),
          routes -> new Response.Route(correlationId, routes.getFirst()));
    } else {
      reads.startRead(device, request, Objects.requireNonNull(findLog(request.logId())).getChain());
    }
  }

  private void handleLateAppend(ClientConnection device, Request.ReportLateAppend report) {
    long nowNanos = context.getNowNanos();
    peers.probePeer(report.headAddress(), nowNanos);
    LogForwarder log = findLog(report.logId());
    announcer.handleLateAppend(
        device,
        report,
        /* isLogHealthy= */ log != null
            && !peers.explainsWait(TimeUnit.MILLISECONDS.toNanos(report.waitedMs()))
            && log.isHealthy(HEALTHY_WAIT_NANOS, nowNanos));
  }

  /** A client that resolves a name again must not get the logs that a node has just denied. */
  private boolean isTopicCurrent(String name) {
    TopicDescriptor topic = table.findTopic(name);
    return topic != null
        && topic.logIds().stream()
            .map(logs::get)
            .noneMatch(log -> log != null && log.getChain().isReportedDeleted());
  }

  /**
   * A topic's name is free once the nodes know of its deletion, which this table may not show. So a
   * node must still have the topic's first log, or else the controllers must confirm the table.
   */
  private void confirmTopic(ClientConnection device, Request.GetTopic query) {
    int logId = Objects.requireNonNull(table.findTopic(query.name())).logIds().getFirst();
    nodes.confirmLog(
        logId,
        () -> answerTopic(device, query),
        () -> awaitTable(device, query.correlationId(), () -> answerTopic(device, query)));
  }

  private void answerTopic(ClientConnection device, Request.GetTopic query) {
    int correlationId = query.correlationId();
    TopicDescriptor topic = table.findTopic(query.name());
    if (topic == null) {
      refuseUnknown(device, correlationId, ErrorCode.UNKNOWN_TOPIC, "topic=" + query.name());
    } else {
      answerWithRoutes(
          device,
          correlationId,
          topic.logIds(),
          routes ->
              new Response.Topic(
                  correlationId, topic.name(), routes, topic.keyHash(), topic.topicId()));
    }
  }

  private void answerWithRoutes(
      ClientConnection device,
      int correlationId,
      List<Integer> logIds,
      Function<List<LogRoute>, Response> answerFactory) {
    // A deferred answer must not create state for a closed connection.
    List<LogRoute> routes =
        device.getAppendLoad().isClosed() ? null : announcer.createRoutes(device, logIds);
    if (routes == null) {
      refuseRequest(
          device,
          correlationId,
          ErrorCode.UNAVAILABLE,
          context.formatMessage("knows no available gateway"));
    } else {
      device.sendResponse(answerFactory.apply(routes));
    }
  }

  private void refuseAbsentLog(ClientConnection device, int correlationId, int logId) {
    Runnable refusal =
        () -> {
          TopicDescriptor deleted = table.findDeletedTopic(logId);
          if (deleted != null) {
            refuseRequest(
                device, correlationId, ErrorCode.UNKNOWN_TOPIC, ChainTable.formatDeletion(deleted));
          } else if (table.findChain(logId) == null) {
            refuseUnknown(device, correlationId, ErrorCode.UNKNOWN_LOG, "logId=" + logId);
          } else {
            refuseWithoutTable(device, correlationId);
          }
        };
    if (table.findDeletedTopic(logId) != null) {
      refusal.run();
    } else {
      awaitTable(device, correlationId, refusal);
    }
  }

  private void awaitTable(ClientConnection device, int correlationId, Runnable action) {
    context
        .environment
        .tableConfirmer()
        .confirmTable(action, () -> refuseWithoutTable(device, correlationId));
  }

  private void refuseUnknown(
      ClientConnection device, int correlationId, ErrorCode code, String subject) {
    device.sendResponse(table.createAbsenceRefusal(correlationId, code, subject));
  }

  private void refuseWithoutTable(ClientConnection device, int correlationId) {
    refuseRequest(
        device,
        correlationId,
        ErrorCode.UNAVAILABLE,
        context.formatMessage("has no current chain table"));
  }

  private static void refuseUnexpectedRequest(ClientConnection device, Request request) {
    refuseRequest(
        device,
        request.correlationId(),
        ErrorCode.INVALID_ARGUMENT,
        "unexpected " + request.getClass().getSimpleName() + " request");
  }

  private static void refuseRequest(
      ClientConnection device, int correlationId, ErrorCode code, String message) {
    device.sendResponse(new Response.Refused(correlationId, code, message, null));
  }

  private @Nullable LogForwarder findLog(int logId) {
    LogForwarder log = logs.get(logId);
    if (log == null && table.findChain(logId) != null) {
      log =
          new LogForwarder(
              context, nodes, logId, () -> haveRoutesChanged = true, announcer::handOverDevice);
      logs.put(logId, log);
      log.getChain().renewPolls();
    }
    return log;
  }

  private void handleRouteChange(int logId) {
    followTopicGeneration();
    nodes.connectChain(logId);
    LogForwarder log = logs.get(logId);
    if (log != null) {
      log.getChain().applyTableRoute(table.createRoute(logId));
    }
  }

  private void handleLogDeletion(TopicDescriptor topic, int logId) {
    followTopicGeneration();
    String message = ChainTable.formatDeletion(topic);
    LogForwarder log = logs.remove(logId);
    if (log != null) {
      log.failAppends(ErrorCode.UNKNOWN_TOPIC, message);
      reads.failReads(read -> read.request.logId() == logId, ErrorCode.UNKNOWN_TOPIC, message);
    }
    announcer.refusePolls(logId, ErrorCode.UNKNOWN_TOPIC, message);
  }

  /** Log ids are reused in the next generation, so nothing of this one is sent again (G5). */
  private void followTopicGeneration() {
    if (topicGeneration == table.getTopicGeneration()) {
      return;
    }
    String message = "topicGeneration=" + topicGeneration + " has ended";
    topicGeneration = table.getTopicGeneration();
    logs.values().forEach(log -> log.failAppends(ErrorCode.UNAVAILABLE, message));
    logs.clear();
    reads.failReads(_ -> true, ErrorCode.UNAVAILABLE, message);
    nodes.closeConnections();
  }

  private void handleTick() {
    context.scheduler.schedule(GatewayContext.TICK_NANOS, this::handleTick);
    long nowNanos = context.getNowNanos();
    context.writePacer.handleTick(nowNanos);
    nodes.handleTick(nowNanos);
    peers.handleTick(nowNanos);
    faultDetector.handleTick(nowNanos);
    reads.handleTick(nowNanos);
    announcer.handleTick(reachesAllHeads, nowNanos);
    int maintenanceIndex = (int) (tickCount++ % MAINTENANCE_TICK_COUNT);
    if (maintenanceIndex == 0) {
      nodes.refreshLinks();
      reachesAllHeads = nodes.reachesAllHeads();
      unmaintainedLogs.addAll(logs.values());
    }
    context.activeLogs.removeIf(log -> !log.handleTick(nowNanos));
    for (int count =
            Math.ceilDiv(unmaintainedLogs.size(), MAINTENANCE_TICK_COUNT - maintenanceIndex);
        count > 0;
        count--) {
      LogForwarder log = unmaintainedLogs.remove();
      if (logs.get(log.getChain().getLogId()) == log) {
        log.expireAppends(nowNanos);
        log.getChain().renewPolls();
      }
    }
  }
}
