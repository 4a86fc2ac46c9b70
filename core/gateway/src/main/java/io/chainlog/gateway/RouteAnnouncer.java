package io.chainlog.gateway;

import io.chainlog.protocol.ErrorCode;
import io.chainlog.protocol.LogRoute;
import io.chainlog.protocol.Request;
import io.chainlog.protocol.Response;
import io.chainlog.replication.ClientConnection;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Holds the devices' route polls, and answers them when a device should use other gateways. */
final class RouteAnnouncer {
  /** Each device is examined once in this many ticks, which also paces a rebalance. */
  private static final int SWEEP_TICK_COUNT = 300;

  /** The devices of a failed gateway that move without a report: at once, and in each tick. */
  private static final int FIRST_MOVE_COUNT = 32;

  private static final int MIN_MOVES_PER_TICK = 8;

  /** All have moved before a stopping gateway exits. */
  private static final int MAX_MOVE_TICK_COUNT = 80;

  private static final long REPORT_VALIDITY_NANOS = TimeUnit.SECONDS.toNanos(1);

  /** Bounds the moves of a device between gateways that suspect each other. */
  private static final long MIN_TAKEOVER_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(1);

  /** A rebalance leaves a device alone for this long after its route has changed. */
  private static final long MIN_REBALANCE_AGE_NANOS = TimeUnit.SECONDS.toNanos(5);

  /**
   * A device that has swapped its gateways is not handed over for this long, because a head may be
   * silent to both.
   */
  private static final long MIN_HANDOVER_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(5);

  private static final long FIRST_TAKEOVER_WAIT_MS = 1000;

  /** A device without a connection to its primary loses nothing by a move. */
  private static final long UNCONNECTED_TAKEOVER_WAIT_MS = 50;

  /** The spare gets this time to take a device, before a gateway outside its route does. */
  private static final long OUTSIDE_TAKEOVER_DELAY_MS = 700;

  /** A device without a report for this long has no slow upload that a move would restart. */
  private static final long TAKEOVER_WAIT_RESET_NANOS = TimeUnit.SECONDS.toNanos(30);

  private record Poll(int correlationId, long epoch) {}

  private static final class Watcher {
    final ClientConnection device;
    final Map<Integer, Poll> pollsByLogId = HashMap.newHashMap(1);

    /** The highest gateway epoch that the device has named or received here, or 0. */
    long epoch;

    long epochNanos;

    /** The highest move count from which this gateway has replaced a primary, and when. */
    int takeoverMoveCount = -1;

    long takeoverNanos;

    /** It grows with each use, because a move restarts an upload that may only be slow. */
    long takeoverWaitMs = FIRST_TAKEOVER_WAIT_MS;

    /** Until then, the device counts as waiting for its primary. */
    long reportExpiryNanos;

    long nextHandoverNanos;

    Watcher(ClientConnection device, long nowNanos) {
      this.nextHandoverNanos = nowNanos;
      this.device = device;
      this.reportExpiryNanos = nowNanos;
    }
  }

  private final GatewayContext context;
  private final AssignmentPlanner planner;
  private final Map<ClientConnection, Watcher> watchers = new LinkedHashMap<>();
  private final ArrayDeque<Watcher> unsweptWatchers = new ArrayDeque<>();
  private final ArrayDeque<Watcher> unmovedWatchers = new ArrayDeque<>();
  private final PeerGateways peers;
  private int sweepTickCount;
  private int movesPerTick;

  RouteAnnouncer(GatewayContext context, PeerGateways peers) {
    this.context = context;
    this.peers = peers;
    this.planner = new AssignmentPlanner(peers);
  }

  /** Returns the route of each log for {@code device}, or null if no gateway is available. */
  @Nullable List<LogRoute> createRoutes(ClientConnection device, List<Integer> logIds) {
    GatewayAssignment assignment = findAssignment(getOrCreateWatcher(device));
    if (assignment == null) {
      return null;
    }
    List<String> addresses = planner.listAddresses(assignment);
    return logIds.stream()
        .map(logId -> new LogRoute(logId, assignment.encodeEpoch(), addresses))
        .toList();
  }

  private @Nullable GatewayAssignment findAssignment(Watcher watcher) {
    GatewayAssignment assignment;
    if (watcher.epoch == 0) {
      assignment =
          planner.planFirstAssignment(
              context.environment.random().nextInt(GatewayAssignment.SEED_COUNT));
    } else {
      GatewayAssignment known = GatewayAssignment.decodeEpoch(watcher.epoch);
      assignment = Objects.requireNonNullElse(planner.planRepair(known), known);
    }
    if (assignment != null) {
      recordEpoch(watcher, assignment.encodeEpoch());
    }
    return assignment;
  }

  void handlePoll(ClientConnection device, Request.WatchRoute request) {
    Watcher watcher = getOrCreateWatcher(device);
    var poll = new Poll(request.correlationId(), request.epoch());
    watcher.pollsByLogId.remove(request.logId());
    if (poll.epoch() >= LogRoute.MIN_GATEWAY_EPOCH) {
      recordEpoch(watcher, poll.epoch());
    }
    // The device may have a node's route, or have moved since it last used this log.
    GatewayAssignment newer =
        poll.epoch() < Math.max(watcher.epoch, LogRoute.MIN_GATEWAY_EPOCH)
            ? findAssignment(watcher)
            : null;
    if (newer != null) {
      sendRoute(watcher, request.logId(), poll, newer);
    } else if (!answerPoll(watcher, request.logId(), poll, planner::planRepair)) {
      watcher.pollsByLogId.put(request.logId(), poll);
    }
  }

  /**
   * Moves the devices of unavailable gateways. Only those that wait move at once, because thousands
   * of new routes and polls would delay their appends. The others move once it is down, and the
   * sweep replaces the spares.
   */
  void repairAssignments() {
    long nowNanos = context.getNowNanos();
    unmovedWatchers.clear();
    for (Watcher watcher : watchers.values()) {
      if (watcher.reportExpiryNanos - nowNanos > 0) {
        answerPolls(watcher, this::planTakeover);
      } else if (peers.isDown(GatewayAssignment.decodeEpoch(watcher.epoch).primary())) {
        unmovedWatchers.add(watcher);
      }
    }
    moveDevices(FIRST_MOVE_COUNT);
    movesPerTick =
        Math.max(MIN_MOVES_PER_TICK, Math.ceilDiv(unmovedWatchers.size(), MAX_MOVE_TICK_COUNT));
  }

  private @Nullable GatewayAssignment planTakeover(GatewayAssignment current) {
    return peers.isAvailable(current.primary()) ? null : planner.planRepair(current);
  }

  private @Nullable GatewayAssignment planIdleRepair(GatewayAssignment current) {
    return peers.isAvailable(current.primary()) || peers.isDown(current.primary())
        ? planner.planRepair(current)
        : null;
  }

  private void moveDevices(int maxCount) {
    for (int count = 0; count < maxCount && !unmovedWatchers.isEmpty(); count++) {
      answerPolls(unmovedWatchers.remove(), this::planTakeover);
    }
  }

  /** Takes over a device that may not reach its primary, although this gateway does. */
  void handleLateAppend(
      ClientConnection device, Request.ReportLateAppend report, boolean isLogHealthy) {
    Watcher watcher = watchers.get(device);
    if (watcher == null) {
      return;
    }
    if (context.getNowNanos() - watcher.reportExpiryNanos >= TAKEOVER_WAIT_RESET_NANOS) {
      watcher.takeoverWaitMs = FIRST_TAKEOVER_WAIT_MS;
    }
    watcher.reportExpiryNanos = context.getNowNanos() + REPORT_VALIDITY_NANOS;
    // A device reports to a gateway outside its route only if its spare is silent too.
    peers.probePeer(GatewayAssignment.decodeEpoch(watcher.epoch).spare(), context.getNowNanos());
    if (isLogHealthy) {
      // Gateways that only suspect each other cause no late append, so this move undoes none.
      watcher.takeoverMoveCount = -1;
    }
    answerPolls(watcher, planner::planRepair);
    if (!report.isConnected() && !peers.hasClientAddress(report.headAddress())) {
      // The epoch has no addresses, so the device may have kept those from before a restart.
      answerPolls(watcher, planner::planRenewal);
    }
    long minWaitMs = report.isConnected() ? watcher.takeoverWaitMs : UNCONNECTED_TAKEOVER_WAIT_MS;
    if (isLogHealthy && report.waitedMs() >= minWaitMs) {
      long previousEpoch = watcher.epoch;
      swapGateways(device, current -> current.spare() == planner.getLocalNumber());
      if (report.waitedMs() >= minWaitMs + OUTSIDE_TAKEOVER_DELAY_MS) {
        answerPolls(watcher, planner::planOutsideTakeover);
      }
      if (watcher.epoch != previousEpoch && report.isConnected()) {
        watcher.takeoverWaitMs *= 4;
      }
    }
  }

  /** Moves {@code device} to its spare, if this gateway is the primary. */
  void handOverDevice(ClientConnection device) {
    Watcher watcher = watchers.get(device);
    if (watcher != null && context.getNowNanos() - watcher.nextHandoverNanos >= 0) {
      swapGateways(device, current -> current.primary() == planner.getLocalNumber());
    }
  }

  private void swapGateways(ClientConnection device, Predicate<GatewayAssignment> condition) {
    Watcher watcher = watchers.get(device);
    if (watcher != null) {
      answerPolls(watcher, current -> condition.test(current) ? planner.planSwap(current) : null);
    }
  }

  void handleTick(boolean reachesAllHeads, long nowNanos) {
    moveDevices(movesPerTick);
    if (sweepTickCount == 0) {
      sweepTickCount = SWEEP_TICK_COUNT;
      unsweptWatchers.addAll(watchers.values());
    }
    for (int count = Math.ceilDiv(unsweptWatchers.size(), sweepTickCount--); count > 0; count--) {
      Watcher watcher = unsweptWatchers.remove();
      answerPolls(watcher, this::planIdleRepair);
      if (nowNanos - watcher.epochNanos >= MIN_REBALANCE_AGE_NANOS
          && !context.condition.hasFault()) {
        answerPolls(watcher, current -> planner.planRebalance(current, reachesAllHeads, nowNanos));
      }
    }
  }

  void refusePolls(int logId, ErrorCode code, String message) {
    for (Watcher watcher : watchers.values()) {
      Poll poll = watcher.pollsByLogId.remove(logId);
      if (poll != null) {
        watcher.device.sendResponse(
            new Response.Refused(poll.correlationId(), code, message, null));
      }
    }
  }

  void handleClientClose(ClientConnection device) {
    Watcher watcher = watchers.remove(device);
    if (watcher != null) {
      watcher.pollsByLogId.clear();
    }
  }

  /** Proposes the next assignment, or null to keep {@code current}. */
  private interface Rule {
    @Nullable GatewayAssignment planMove(GatewayAssignment current);
  }

  private void answerPolls(Watcher watcher, Rule rule) {
    watcher
        .pollsByLogId
        .entrySet()
        .removeIf(poll -> answerPoll(watcher, poll.getKey(), poll.getValue(), rule));
  }

  private boolean answerPoll(Watcher watcher, int logId, Poll poll, Rule rule) {
    GatewayAssignment current = GatewayAssignment.decodeEpoch(poll.epoch());
    GatewayAssignment next =
        current.moveCount() == GatewayAssignment.MAX_MOVE_COUNT ? null : rule.planMove(current);
    if (next == null) {
      return false;
    }
    if (next.primary() != current.primary() && current.moveCount() > watcher.takeoverMoveCount) {
      long nowNanos = context.getNowNanos();
      if (watcher.takeoverMoveCount >= 0
          && nowNanos - watcher.takeoverNanos < MIN_TAKEOVER_INTERVAL_NANOS) {
        return false;
      }
      watcher.takeoverMoveCount = current.moveCount();
      watcher.takeoverNanos = nowNanos;
      context.takeoverCount++;
    }
    sendRoute(watcher, logId, poll, next);
    return true;
  }

  private void sendRoute(Watcher watcher, int logId, Poll poll, GatewayAssignment assignment) {
    recordEpoch(watcher, assignment.encodeEpoch());
    watcher.device.sendResponse(
        new Response.Route(
            poll.correlationId(),
            new LogRoute(logId, assignment.encodeEpoch(), planner.listAddresses(assignment))));
  }

  private void recordEpoch(Watcher watcher, long epoch) {
    if (epoch > watcher.epoch) {
      if (watcher.epoch != 0
          && GatewayAssignment.decodeEpoch(epoch).spare()
              == GatewayAssignment.decodeEpoch(watcher.epoch).primary()) {
        watcher.nextHandoverNanos = context.getNowNanos() + MIN_HANDOVER_INTERVAL_NANOS;
      }
      watcher.epoch = epoch;
      watcher.epochNanos = context.getNowNanos();
    }
  }

  private Watcher getOrCreateWatcher(ClientConnection device) {
    return watchers.computeIfAbsent(device, _ -> new Watcher(device, context.getNowNanos()));
  }
}
