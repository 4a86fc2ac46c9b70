package io.chainlog.replication.node;

import io.chainlog.protocol.ErrorCode;
import io.chainlog.protocol.LogRoute;
import io.chainlog.protocol.ReplaceableTimer;
import io.chainlog.protocol.Request;
import io.chainlog.protocol.Response;
import io.chainlog.protocol.Scheduler;
import io.chainlog.replication.ClientConnection;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.IntFunction;

/**
 * The clients' long polls for routes. A route changes just as its chain works off a backlog, and
 * few of a log's producers have an append in that backlog. So only readers, and producers that
 * report a late append, are answered at once. The other answers are paced: fast for a new head,
 * slowly for a new successor. Any other change concerns only readers.
 */
public final class RouteWatchers {
  /** About 25 MB. A client without a poll repeats its request while an operation is late. */
  private static final int MAX_WATCHER_COUNT = 100_000;

  /** A client repeats its report within this time while the append is late. */
  private static final long REPORT_VALIDITY_NANOS = 1_000_000_000;

  private static final long HEAD_CHANGE_INTERVAL_NANOS = 1_000_000;
  private static final long SUCCESSOR_CHANGE_INTERVAL_NANOS = 10_000_000;
  private static final int ANSWERS_PER_INTERVAL = 25;
  private static final int MAX_INTERVAL_COUNT = 4;

  private final class LogWatchers {
    final Map<ClientConnection, Request.WatchRoute> polls = new LinkedHashMap<>();

    /** The connections whose answer is due and not urgent. */
    final Set<ClientConnection> pacedConnections = new LinkedHashSet<>();

    /** The time of each polling connection's last report of a late append. */
    final Map<ClientConnection, Long> reportTimes = new HashMap<>();

    final ReplaceableTimer pacingTimer =
        new ReplaceableTimer(scheduler, () -> sendPacedAnswers(this));
    LogRoute route;
    long lastPacingNanos;

    /** Whether the paced answers announce a new head. */
    boolean isPacingHeadChange;

    LogWatchers(LogRoute route) {
      this.route = route;
    }
  }

  private final Scheduler scheduler;
  private final IntFunction<LogRoute> routeFinder;
  private final Map<Integer, LogWatchers> watchersByLogId = new HashMap<>();
  private final Map<ClientConnection, Set<LogWatchers>> watchedLogs = new HashMap<>();
  private int watcherCount;

  RouteWatchers(Scheduler scheduler, IntFunction<LogRoute> routeFinder) {
    this.scheduler = scheduler;
    this.routeFinder = routeFinder;
  }

  /** Returns how many connections have a poll of the log at this node. */
  public int countWatchers(int logId) {
    LogWatchers watchers = watchersByLogId.get(logId);
    return watchers == null ? 0 : watchers.polls.size();
  }

  /** Handles a poll of a log that is in the chain table. */
  void addWatcher(ClientConnection connection, Request.WatchRoute poll) {
    LogWatchers watchers =
        watchersByLogId.computeIfAbsent(
            poll.logId(), logId -> new LogWatchers(routeFinder.apply(logId)));
    removePoll(watchers, connection);
    if (isOutdated(poll, watchers.route)) {
      connection.sendResponse(new Response.Route(poll.correlationId(), watchers.route));
    } else if (watcherCount >= MAX_WATCHER_COUNT) {
      connection.sendResponse(
          new Response.Refused(
              poll.correlationId(),
              ErrorCode.OVERLOADED,
              "the node holds routeWatcherCount=" + watcherCount,
              null));
    } else {
      watchers.polls.put(connection, poll);
      watcherCount++;
      watchedLogs.computeIfAbsent(connection, _ -> HashSet.newHashSet(1)).add(watchers);
    }
  }

  /** Gives the connection's poll priority at the present or the next change of the head. */
  void handleLateAppend(ClientConnection connection, int logId) {
    LogWatchers watchers = watchersByLogId.get(logId);
    if (watchers == null || !watchers.polls.containsKey(connection)) {
      return;
    }
    if (watchers.isPacingHeadChange && watchers.pacedConnections.contains(connection)) {
      answerPoll(watchers, connection);
    } else {
      watchers.reportTimes.put(connection, scheduler.getMonotonicNanos());
    }
  }

  void handleChainChange(int logId) {
    LogWatchers watchers = watchersByLogId.get(logId);
    if (watchers == null) {
      return;
    }
    LogRoute previous = watchers.route;
    watchers.route = routeFinder.apply(logId);
    if (watchers.route.equals(previous)) {
      return;
    }
    boolean hasNewHead = !getPrefix(previous, 1).equals(getPrefix(watchers.route, 1));
    boolean hasNewSuccessor = !getPrefix(previous, 2).equals(getPrefix(watchers.route, 2));
    long nowNanos = scheduler.getMonotonicNanos();
    var urgentConnections = new ArrayList<ClientConnection>();
    watchers.polls.forEach(
        (connection, poll) -> {
          if (!isOutdated(poll, watchers.route)) {
            return;
          }
          Long reportNanos = watchers.reportTimes.get(connection);
          boolean isLate = reportNanos != null && nowNanos - reportNanos < REPORT_VALIDITY_NANOS;
          // This node never saw a route that the client got from a node with a newer table.
          if ((hasNewHead && isLate)
              || poll.watchesAllMembers()
              || poll.epoch() > previous.epoch()) {
            urgentConnections.add(connection);
          } else if (hasNewSuccessor) {
            watchers.pacedConnections.add(connection);
          }
        });
    urgentConnections.forEach(connection -> answerPoll(watchers, connection));
    watchers.isPacingHeadChange |= hasNewHead;
    watchers.lastPacingNanos = nowNanos;
    sendPacedAnswers(watchers);
  }

  void handleClientClose(ClientConnection connection) {
    Set<LogWatchers> logs = watchedLogs.remove(connection);
    if (logs != null) {
      logs.forEach(watchers -> removePoll(watchers, connection));
    }
  }

  private void sendPacedAnswers(LogWatchers watchers) {
    long intervalNanos =
        watchers.isPacingHeadChange ? HEAD_CHANGE_INTERVAL_NANOS : SUCCESSOR_CHANGE_INTERVAL_NANOS;
    long nowNanos = scheduler.getMonotonicNanos();
    // The timers of a busy node run late.
    int intervalCount =
        Math.clamp((nowNanos - watchers.lastPacingNanos) / intervalNanos, 1, MAX_INTERVAL_COUNT);
    watchers.lastPacingNanos = nowNanos;
    for (int count = 0;
        count < intervalCount * ANSWERS_PER_INTERVAL && !watchers.pacedConnections.isEmpty();
        count++) {
      answerPoll(watchers, watchers.pacedConnections.iterator().next());
    }
    if (watchers.pacedConnections.isEmpty()) {
      watchers.isPacingHeadChange = false;
    } else {
      watchers.pacingTimer.setDelay(intervalNanos);
    }
  }

  private void answerPoll(LogWatchers watchers, ClientConnection connection) {
    Request.WatchRoute poll = Objects.requireNonNull(watchers.polls.get(connection));
    removePoll(watchers, connection);
    connection.sendResponse(new Response.Route(poll.correlationId(), watchers.route));
  }

  private void removePoll(LogWatchers watchers, ClientConnection connection) {
    if (watchers.polls.remove(connection) != null) {
      watchers.pacedConnections.remove(connection);
      watchers.reportTimes.remove(connection);
      watcherCount--;
    }
  }

  private static boolean isOutdated(Request.WatchRoute poll, LogRoute route) {
    return route.isNewerThan(poll.epoch(), poll.addressCount());
  }

  private static List<String> getPrefix(LogRoute route, int addressCount) {
    return route.addresses().subList(0, Math.min(addressCount, route.addresses().size()));
  }
}
