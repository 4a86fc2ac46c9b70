package io.chainlog.replication.node;

import io.chainlog.protocol.ErrorCode;
import io.chainlog.protocol.LogRoute;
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
import java.util.SequencedMap;
import java.util.SequencedSet;
import java.util.Set;
import java.util.function.IntFunction;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/**
 * The clients' long polls for routes. A route changes just as its chain works off a backlog, and
 * few of a log's producers have an append in that backlog. So only readers, and producers that
 * report a late append, are answered at once. The other answers are paced: fast for a new head, and
 * slowly for a new successor. The new head has the backlog, so it leaves the fast answers to
 * another member if it can. Any other change concerns only readers.
 *
 * <p>A change precedes the new epoch's first message, so its cost must not grow with the producers.
 */
public final class RouteWatchers {
  /** About 25 MB. A client without a poll repeats its request while an operation is late. */
  private static final int MAX_WATCHER_COUNT = 100_000;

  /** A client repeats its report when the wait has doubled, and within these bounds. */
  private static final long MIN_REPORT_VALIDITY_NANOS = 1_000_000_000;

  private static final long MAX_REPORT_VALIDITY_NANOS = 10_000_000_000L;

  private static final long FAST_INTERVAL_NANOS = 500_000;
  private static final long SLOW_INTERVAL_NANOS = 10_000_000;
  private static final int ANSWERS_PER_INTERVAL = 25;
  private static final int MAX_INTERVAL_COUNT = 4;

  private record PacedPoll(Request.WatchRoute request, long sequence) {}

  private static final class LogWatchers {
    /** The polls of readers, and of clients that have a route from a node with a newer table. */
    final Map<ClientConnection, Request.WatchRoute> urgentPolls = new LinkedHashMap<>();

    /** All other polls, in order of arrival. Those below {@code dueSequence} are being answered. */
    final SequencedMap<ClientConnection, PacedPoll> pacedPolls = new LinkedHashMap<>();

    /** When each paced poll's last report of a late append expires. */
    final Map<ClientConnection, Long> reportExpiryTimes = new LinkedHashMap<>();

    LogRoute route;
    int internalCount;
    long nextSequence;
    long dueSequence;

    /** Whether the paced answers announce a new head. */
    boolean isPacingHeadChange;

    /** Set once the log is deleted. Its polls are then refused. */
    @Nullable String deletionMessage;

    LogWatchers(LogRoute route) {
      this.route = route;
    }

    boolean hasDuePoll() {
      return !pacedPolls.isEmpty() && pacedPolls.firstEntry().getValue().sequence() < dueSequence;
    }
  }

  /** One rate for all logs, which take turns, because a failure changes hundreds of routes. */
  private final class AnswerPacer {
    final SequencedSet<LogWatchers> dueLogs = new LinkedHashSet<>();
    final long intervalNanos;
    long intervalStartNanos;
    int remainingAnswerCount;
    boolean isTimerScheduled;

    AnswerPacer(long intervalNanos) {
      this.intervalNanos = intervalNanos;
      intervalStartNanos = scheduler.getMonotonicNanos() - intervalNanos;
    }

    void addLog(LogWatchers watchers) {
      dueLogs.add(watchers);
      if (!isTimerScheduled && countElapsedIntervals() > 0) {
        startIntervals(1);
      }
      sendAnswers();
    }

    private void handleTimer() {
      isTimerScheduled = false;
      // The timers of a busy node run late.
      startIntervals(Math.clamp(countElapsedIntervals(), 1, MAX_INTERVAL_COUNT));
      sendAnswers();
    }

    private long countElapsedIntervals() {
      return (scheduler.getMonotonicNanos() - intervalStartNanos) / intervalNanos;
    }

    private void startIntervals(int count) {
      intervalStartNanos = scheduler.getMonotonicNanos();
      remainingAnswerCount = count * ANSWERS_PER_INTERVAL;
    }

    private void sendAnswers() {
      while (remainingAnswerCount > 0 && !dueLogs.isEmpty()) {
        LogWatchers watchers = dueLogs.removeFirst();
        if (watchers.hasDuePoll()) {
          remainingAnswerCount--;
          answerPoll(watchers, watchers.pacedPolls.firstEntry().getKey());
        }
        if (watchers.hasDuePoll()) {
          dueLogs.add(watchers);
        } else {
          watchers.isPacingHeadChange = false;
        }
      }
      if (!dueLogs.isEmpty() && !isTimerScheduled) {
        isTimerScheduled = true;
        scheduler.schedule(intervalNanos, this::handleTimer);
      }
    }
  }

  private final AnswerPacer fastPacer;
  private final AnswerPacer slowPacer;
  private final Scheduler scheduler;
  private final IntFunction<LogRoute> routeFinder;
  private final IntPredicate isHeadOfLog;
  private final Map<Integer, LogWatchers> watchersByLogId = new HashMap<>();
  private final Map<ClientConnection, Set<LogWatchers>> watchedLogs = new HashMap<>();
  private int watcherCount;

  RouteWatchers(Scheduler scheduler, IntFunction<LogRoute> routeFinder, IntPredicate isHeadOfLog) {
    this.scheduler = scheduler;
    this.routeFinder = routeFinder;
    this.isHeadOfLog = isHeadOfLog;
    fastPacer = new AnswerPacer(FAST_INTERVAL_NANOS);
    slowPacer = new AnswerPacer(SLOW_INTERVAL_NANOS);
  }

  /** Returns how many servers, or how many other clients, have a poll of the log at this node. */
  public int countWatchers(int logId, boolean areInternal) {
    LogWatchers watchers = watchersByLogId.get(logId);
    if (watchers == null) {
      return 0;
    }
    return areInternal
        ? watchers.internalCount
        : watchers.urgentPolls.size() + watchers.pacedPolls.size() - watchers.internalCount;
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
      if (poll.watchesAllMembers() || poll.epoch() > watchers.route.epoch()) {
        watchers.urgentPolls.put(connection, poll);
      } else {
        watchers.pacedPolls.put(connection, new PacedPoll(poll, watchers.nextSequence++));
      }
      watcherCount++;
      watchers.internalCount += connection.isInternal() ? 1 : 0;
      watchedLogs.computeIfAbsent(connection, _ -> HashSet.newHashSet(1)).add(watchers);
    }
  }

  /** Gives the connection's poll priority at the present or the next change of the head. */
  void handleLateAppend(ClientConnection connection, Request.ReportLateAppend report) {
    LogWatchers watchers = watchersByLogId.get(report.logId());
    PacedPoll poll = watchers == null ? null : watchers.pacedPolls.get(connection);
    if (watchers == null || poll == null) {
      return;
    }
    if (watchers.isPacingHeadChange && poll.sequence() < watchers.dueSequence) {
      answerPoll(watchers, connection);
    } else {
      long validityNanos =
          Math.min(
              MIN_REPORT_VALIDITY_NANOS + report.waitedMs() * 1_000_000L,
              MAX_REPORT_VALIDITY_NANOS);
      watchers.reportExpiryTimes.put(connection, scheduler.getMonotonicNanos() + validityNanos);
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
    for (var entry : List.copyOf(watchers.urgentPolls.entrySet())) {
      if (isOutdated(entry.getValue(), watchers.route)) {
        answerPoll(watchers, entry.getKey());
      }
    }
    if (getPrefix(previous, 2).equals(getPrefix(watchers.route, 2))
        || !watchers.route.isNewerThan(previous.epoch(), previous.addresses().size())) {
      return;
    }
    boolean isFast = fastPacer.dueLogs.contains(watchers);
    if (!getPrefix(previous, 1).equals(getPrefix(watchers.route, 1))) {
      answerLateClients(watchers);
      boolean hasOtherAnnouncer =
          isHeadOfLog.test(logId)
              && watchers.route.addresses().stream()
                  .skip(1)
                  .anyMatch(previous.addresses()::contains);
      isFast = !hasOtherAnnouncer;
      watchers.isPacingHeadChange = true;
    }
    startPacedAnswers(watchers, isFast);
  }

  /** Refuses the log's polls, because a client whose head is down sends no other request. */
  void handleLogDeletion(int logId, String message) {
    LogWatchers watchers = watchersByLogId.remove(logId);
    if (watchers != null) {
      watchers.deletionMessage = message;
      List.copyOf(watchers.urgentPolls.keySet())
          .forEach(connection -> answerPoll(watchers, connection));
      startPacedAnswers(watchers, /* isFast= */ true);
    }
  }

  void handleClientClose(ClientConnection connection) {
    Set<LogWatchers> logs = watchedLogs.remove(connection);
    if (logs != null) {
      logs.forEach(watchers -> removePoll(watchers, connection));
    }
  }

  private void answerLateClients(LogWatchers watchers) {
    long nowNanos = scheduler.getMonotonicNanos();
    var connections = new ArrayList<ClientConnection>();
    watchers.reportExpiryTimes.forEach(
        (connection, expiryNanos) -> {
          if (nowNanos - expiryNanos < 0) {
            connections.add(connection);
          }
        });
    watchers.reportExpiryTimes.clear();
    connections.forEach(connection -> answerPoll(watchers, connection));
  }

  private void startPacedAnswers(LogWatchers watchers, boolean isFast) {
    watchers.dueSequence = watchers.nextSequence;
    (isFast ? slowPacer : fastPacer).dueLogs.remove(watchers);
    (isFast ? fastPacer : slowPacer).addLog(watchers);
  }

  private void answerPoll(LogWatchers watchers, ClientConnection connection) {
    Request.WatchRoute poll = Objects.requireNonNull(removePoll(watchers, connection));
    connection.sendResponse(
        watchers.deletionMessage == null
            ? new Response.Route(poll.correlationId(), watchers.route)
            : new Response.Refused(
                poll.correlationId(), ErrorCode.UNKNOWN_TOPIC, watchers.deletionMessage, null));
  }

  private Request.@Nullable WatchRoute removePoll(
      LogWatchers watchers, ClientConnection connection) {
    PacedPoll paced = watchers.pacedPolls.remove(connection);
    Request.WatchRoute poll =
        paced == null ? watchers.urgentPolls.remove(connection) : paced.request();
    if (poll != null) {
      watchers.reportExpiryTimes.remove(connection);
      watcherCount--;
      watchers.internalCount -= connection.isInternal() ? 1 : 0;
      Set<LogWatchers> logs = watchedLogs.get(connection);
      if (logs != null) {
        logs.remove(watchers);
      }
    }
    return poll;
  }

  private static boolean isOutdated(Request.WatchRoute poll, LogRoute route) {
    return route.isNewerThan(poll.epoch(), poll.addressCount());
  }

  private static List<String> getPrefix(LogRoute route, int addressCount) {
    return route.addresses().subList(0, Math.min(addressCount, route.addresses().size()));
  }
}
