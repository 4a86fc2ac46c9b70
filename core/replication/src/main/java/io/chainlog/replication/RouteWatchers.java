package io.chainlog.replication;

import io.chainlog.protocol.ErrorCode;
import io.chainlog.protocol.LogRoute;
import io.chainlog.protocol.Request;
import io.chainlog.protocol.Response;
import io.chainlog.protocol.Scheduler;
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
 * The clients' long polls for routes. A change of the head answers all polls of its log at once. A
 * change of the successor is not urgent, and comes just as the chain works off a backlog, so those
 * answers are paced. Other changes concern only readers.
 */
public final class RouteWatchers {
  /** About 25 MB. A client without a poll repeats its request while an operation is late. */
  private static final int MAX_WATCHER_COUNT = 100_000;

  private static final long PACING_INTERVAL_NANOS = 10_000_000;
  private static final int ANSWERS_PER_INTERVAL = 25;

  private static final class LogWatchers {
    final Map<ClientConnection, Request.WatchRoute> polls = new LinkedHashMap<>();

    /** The connections whose answer is due and not urgent. */
    final Set<ClientConnection> pacedConnections = new LinkedHashSet<>();

    LogRoute route;
    boolean isPacing;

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
    var urgentConnections = new ArrayList<ClientConnection>();
    watchers.polls.forEach(
        (connection, poll) -> {
          if (!isOutdated(poll, watchers.route)) {
            return;
          }
          // This node never saw a route that the client got from a node with a newer table.
          if (hasNewHead || poll.watchesAllMembers() || poll.epoch() > previous.epoch()) {
            urgentConnections.add(connection);
          } else if (hasNewSuccessor) {
            watchers.pacedConnections.add(connection);
          }
        });
    urgentConnections.forEach(connection -> answerPoll(watchers, connection));
    schedulePacedAnswers(watchers);
  }

  void handleClientClose(ClientConnection connection) {
    Set<LogWatchers> logs = watchedLogs.remove(connection);
    if (logs != null) {
      logs.forEach(watchers -> removePoll(watchers, connection));
    }
  }

  private void schedulePacedAnswers(LogWatchers watchers) {
    if (watchers.isPacing || watchers.pacedConnections.isEmpty()) {
      return;
    }
    watchers.isPacing = true;
    scheduler.schedule(
        PACING_INTERVAL_NANOS,
        () -> {
          watchers.isPacing = false;
          watchers.pacedConnections.stream()
              .limit(ANSWERS_PER_INTERVAL)
              .toList()
              .forEach(connection -> answerPoll(watchers, connection));
          schedulePacedAnswers(watchers);
        });
  }

  private void answerPoll(LogWatchers watchers, ClientConnection connection) {
    Request.WatchRoute poll = Objects.requireNonNull(watchers.polls.get(connection));
    removePoll(watchers, connection);
    connection.sendResponse(new Response.Route(poll.correlationId(), watchers.route));
  }

  private void removePoll(LogWatchers watchers, ClientConnection connection) {
    if (watchers.polls.remove(connection) != null) {
      watchers.pacedConnections.remove(connection);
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
