package io.chainlog.gateway;

import io.chainlog.protocol.ErrorCode;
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
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Decides whether this gateway has a fault: it cannot serve a log or confirm its table, and other
 * gateways can. A gateway with a fault leaves the table's list and gives its devices away. One
 * without a fault has the chains move every head that it does not reach.
 *
 * <p>The other gateways prove the fault by answering the query that this one cannot answer, so an
 * outage of nodes or controllers removes no gateway. The rule needs no client traffic, and
 * therefore covers the native, HTTP and Kafka ports alike.
 */
final class FaultDetector {
  private static final long CHECK_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  /** The interval of the queries to other gateways, which is also their timeout. */
  private static final long ROUND_NANOS = TimeUnit.SECONDS.toNanos(1);

  private static final long REPORT_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

  /** After an outage, another gateway may find the controller leader up to 350 ms earlier. */
  private static final int TABLE_ROUND_COUNT = 2;

  /** In place of a log id: the round concerns the confirmation of the table. */
  private static final int TABLE = -1;

  /** One query to each other gateway. */
  private static final class Round {
    final int logId;
    final long startNanos;
    final Map<Uplink, Integer> correlationIds = new HashMap<>();
    final Set<Uplink> successfulLinks = new HashSet<>();
    boolean isProven;

    Round(int logId, long startNanos) {
      this.logId = logId;
      this.startNanos = startNanos;
    }
  }

  private final GatewayContext context;
  private final NodeLinks nodes;
  private final PeerGateways peers;

  private Consumer<GatewayCondition> conditionListener = _ -> {};
  private @Nullable Round round;

  /** The successive rounds that have proven a fault. */
  private int provenRoundCount;

  private boolean hasRoundFailed;
  private boolean isConfirmationPending;
  private boolean isTableConfirmed = true;
  private long nextCheckNanos;
  private long nextReportNanos;

  FaultDetector(GatewayContext context, NodeLinks nodes, PeerGateways peers) {
    this.context = context;
    this.nodes = nodes;
    this.peers = peers;
    nextCheckNanos = context.getNowNanos();
    nextReportNanos = nextCheckNanos;
  }

  void setConditionListener(Consumer<GatewayCondition> listener) {
    conditionListener = listener;
  }

  void handleTick(long nowNanos) {
    if (nowNanos - nextCheckNanos < 0) {
      return;
    }
    // Two gateways that prove each other's faults must not leave the list at the same time.
    nextCheckNanos =
        nowNanos
            + context.environment.random().nextLong(CHECK_INTERVAL_NANOS, 2 * CHECK_INTERVAL_NANOS);
    confirmTable();
    List<LogRoute> routes = nodes.listRoutesWithUnreachedHead();
    boolean isIsolated = nodes.hasMemberMajority(NodeLink::isUnreached, /* ifNone= */ false);
    List<Integer> lostLogIds =
        routes.stream()
            .filter(route -> isIsolated || streamMembers(route).allMatch(NodeLink::isUnreached))
            .map(LogRoute::logId)
            .toList();
    updateRound(lostLogIds, isIsolated, nowNanos);
    var condition =
        new GatewayCondition(
            formatFault(isIsolated), nodes.listUnreachedNodeIds(), nodes.reachesAnyMember());
    if (!condition.equals(context.condition)) {
      context.condition = condition;
      conditionListener.accept(condition);
    }
    // An isolated gateway must not attract all heads to its few nodes if others can replace it.
    if (!condition.hasFault()
        && peers.findLocalPeer() != null
        && (!isIsolated || round == null || hasRoundFailed)
        && nowNanos - nextReportNanos >= 0) {
      nextReportNanos = nowNanos + REPORT_INTERVAL_NANOS;
      routes.forEach(this::reportUnreachedHead);
    }
  }

  private void confirmTable() {
    if (!isConfirmationPending) {
      isConfirmationPending = true;
      context
          .environment
          .tableConfirmer()
          .confirmTable(() -> recordConfirmation(true), () -> recordConfirmation(false));
    }
  }

  private void recordConfirmation(boolean isConfirmed) {
    isConfirmationPending = false;
    isTableConfirmed = isConfirmed;
  }

  private void updateRound(List<Integer> lostLogIds, boolean isIsolated, long nowNanos) {
    List<Uplink> peerLinks = peers.listReplacementLinks();
    if (peerLinks.isEmpty() || (lostLogIds.isEmpty() && isTableConfirmed)) {
      endRound();
      provenRoundCount = 0;
      hasRoundFailed = false;
      return;
    }
    Round current = round;
    if (current == null || nowNanos - current.startNanos >= ROUND_NANOS) {
      if (current != null && !current.isProven) {
        provenRoundCount = 0;
        hasRoundFailed = true;
      }
      current = startRound(selectLogId(lostLogIds), peerLinks, nowNanos);
    }
    if (!current.isProven && isFaultProven(current, peerLinks, isIsolated)) {
      current.isProven = true;
      provenRoundCount += current.logId == TABLE ? 1 : TABLE_ROUND_COUNT;
      provenRoundCount = Math.min(provenRoundCount, TABLE_ROUND_COUNT);
    }
  }

  /** Keeps a subject that proves the fault. A log that no gateway reaches must not hide another. */
  private int selectLogId(List<Integer> lostLogIds) {
    var candidates = new ArrayList<>(lostLogIds);
    if (!isTableConfirmed) {
      candidates.add(TABLE);
    }
    if (round != null && round.isProven && candidates.contains(round.logId)) {
      return round.logId;
    }
    return !isTableConfirmed && round != null && round.logId != TABLE
        ? TABLE
        : lostLogIds.isEmpty()
            ? TABLE
            : lostLogIds.get(context.environment.random().nextInt(lostLogIds.size()));
  }

  private Round startRound(int logId, List<Uplink> peerLinks, long nowNanos) {
    endRound();
    var started = new Round(logId, nowNanos);
    round = started;
    peerLinks.forEach(link -> sendQuery(started, link));
    if (logId == TABLE && peerLinks.stream().anyMatch(Uplink::isUnreached)) {
      NodeLink node = nodes.drawResponsiveMember();
      if (node != null) {
        sendQuery(started, node.getAppendLink());
      }
    }
    return started;
  }

  /** No topic has the empty name, and a server says so only from a confirmed table. */
  private static void sendQuery(Round started, Uplink link) {
    if (!link.isUsable()) {
      return;
    }
    int correlationId =
        link.sendQuery(
            id ->
                started.logId == TABLE
                    ? new Request.GetTopic(id, "")
                    : new Request.GetOffsetRange(id, started.logId),
            response -> {
              if (started.logId == TABLE
                  ? response instanceof Response.Refused refusal
                      && refusal.code() == ErrorCode.UNKNOWN_TOPIC
                  : response instanceof Response.OffsetRange) {
                started.successfulLinks.add(link);
              }
            });
    started.correlationIds.put(link, correlationId);
  }

  private void endRound() {
    if (round != null) {
      round.correlationIds.forEach(Uplink::removeHandler);
      round = null;
    }
  }

  /**
   * An isolated gateway serves almost nothing, so any other one may replace it, also one that it
   * does not reach. For single logs half of the others must do better, or few would get all load.
   */
  private static boolean isFaultProven(Round current, List<Uplink> peerLinks, boolean isIsolated) {
    if (current.logId == TABLE) {
      return !current.successfulLinks.isEmpty();
    }
    long successCount = peerLinks.stream().filter(current.successfulLinks::contains).count();
    return isIsolated
        ? successCount > 0 || peerLinks.stream().anyMatch(Uplink::isUnreached)
        : 2 * successCount >= peerLinks.size();
  }

  private String formatFault(boolean isIsolated) {
    if (round == null || provenRoundCount < TABLE_ROUND_COUNT) {
      return "";
    } else if (round.logId == TABLE) {
      return "has no contact with the controllers, although other servers have";
    }
    return isIsolated
        ? "reaches fewer than half of the nodes"
        : "reaches no member of logId=" + round.logId + ", although other gateways do";
  }

  /** Each follower that reports to the controllers is one that this gateway reaches. */
  private void reportUnreachedHead(LogRoute route) {
    NodeLink head = nodes.findLink(route.addresses().getFirst());
    if (head == null || !head.isUnreachable()) {
      return;
    }
    long waitedMs = TimeUnit.NANOSECONDS.toMillis(head.getAppendLink().getUnreachedNanos());
    streamMembers(route)
        .filter(NodeLink::isSteadilyReached)
        .forEach(follower -> follower.reportLateHead(route, waitedMs, /* isConnected= */ false));
  }

  private Stream<NodeLink> streamMembers(LogRoute route) {
    return route.addresses().stream().map(nodes::findLink).filter(Objects::nonNull);
  }
}
