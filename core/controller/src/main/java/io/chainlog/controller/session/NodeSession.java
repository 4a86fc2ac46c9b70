package io.chainlog.controller.session;

import io.chainlog.cluster.NodeIdentity;
import io.chainlog.cluster.Poll;
import io.chainlog.cluster.ReplicaReport;
import io.chainlog.cluster.Suspicion;
import io.chainlog.controller.planning.Timeouts;
import io.chainlog.controller.state.ClusterState;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntConsumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** What the leader knows about one process from its polls. */
final class NodeSession {
  private final PublishedState published;
  private final long firstPollTimeMs;
  private Map<Integer, ReplicaTracker> replicas = new LinkedHashMap<>();
  private Poll poll;
  private @Nullable PollConnection connection;

  /** Present exactly while {@code connection} is. */
  private @Nullable PollResponder responder;

  private long pollTimeMs;

  /** When the last poll arrived. Unlike {@code pollTimeMs}, a leader's pause never moves it. */
  private long pollArrivalMs;

  private long liveSinceMs;

  NodeSession(PublishedState published, Poll firstPoll, long nowMs) {
    this.published = published;
    poll = firstPoll;
    firstPollTimeMs = nowMs;
    pollTimeMs = nowMs;
    pollArrivalMs = nowMs;
    liveSinceMs = nowMs;
  }

  /** Returns whether a later poll, or this one on this connection, has been recorded. */
  boolean isOutdated(PollConnection source, Poll next) {
    return next.sequence() < poll.sequence()
        || (next.sequence() == poll.sequence() && usesConnection(source));
  }

  /**
   * Records a poll, and passes each log that may need a decision to {@code changedLogs}. A
   * suspicion concerns only the logs that its suspect holds in {@code state}.
   */
  void recordPoll(
      PollConnection source, Poll next, ClusterState state, long nowMs, IntConsumer changedLogs) {
    boolean wasSilent = connection == null || measureTimeSinceLastPollMs(nowMs) >= Timeouts.LIVE_MS;
    boolean hasChanged =
        wasSilent
            || next.stopping() != poll.stopping()
            || next.diskFull() != poll.diskFull()
            || next.warmingUp() != poll.warmingUp();
    liveSinceMs = wasSilent ? nowMs : liveSinceMs;
    if (!usesConnection(source)) {
      setAuthorized(false);
      connection = source;
      responder = new PollResponder(published, source, getIdentity());
      source.setResponder(responder);
    }
    // Only a failure changes an idle log, and a node may have thousands of those.
    List<Suspicion> newFailures = next.suspicions().stream().filter(this::isNewFailure).toList();
    List<Suspicion> changedSuspicions = listDifferences(poll.suspicions(), next.suspicions());
    // A process that gets no replies learns no epoch and loses its majority, like a silent one.
    if (next.leaderContact() || nowMs - pollArrivalMs >= Timeouts.LIVE_MS) {
      pollTimeMs = nowMs;
    }
    poll = next;
    pollArrivalMs = nowMs;
    Map<Integer, ReplicaTracker> previous = replicas;
    replicas = LinkedHashMap.newLinkedHashMap(next.replicas().size());
    for (ReplicaReport report : next.replicas()) {
      ReplicaTracker tracker = previous.remove(report.logId());
      if (tracker == null
          || tracker.recordReport(report, nowMs)
          || hasChanged
          || hasSuspectHolder(
              state, report.logId(), report.activity().busy() ? changedSuspicions : newFailures)) {
        changedLogs.accept(report.logId());
      }
      replicas.put(report.logId(), tracker != null ? tracker : new ReplicaTracker(report, nowMs));
    }
    previous.keySet().forEach(changedLogs::accept);
  }

  private static List<Suspicion> listDifferences(List<Suspicion> first, List<Suspicion> second) {
    return Stream.concat(
            first.stream().filter(suspicion -> !containsEquivalent(second, suspicion)),
            second.stream().filter(suspicion -> !containsEquivalent(first, suspicion)))
        .toList();
  }

  /** The figures of a peer on probation change in every poll, and no decision depends on them. */
  private static boolean containsEquivalent(List<Suspicion> suspicions, Suspicion suspicion) {
    return (suspicion.isCurrent() || suspicion.slowness().isAtLeast(Suspicion.Slowness.PRESENT))
        ? suspicions.contains(suspicion)
        : suspicions.stream().anyMatch(suspicion::hasSameVerdict);
  }

  private static boolean hasSuspectHolder(
      ClusterState state, int logId, List<Suspicion> suspicions) {
    return !suspicions.isEmpty()
        && state.hasLog(logId)
        && suspicions.stream()
            .map(suspicion -> suspicion.suspect().nodeId())
            .anyMatch(state.getLog(logId).chain().holders()::contains);
  }

  private boolean isNewFailure(Suspicion suspicion) {
    boolean isFailure =
        suspicion.severity() == Suspicion.Severity.FAILED
            || (suspicion.isCurrent() && suspicion.reason() == Suspicion.Reason.DISCONNECTED);
    return isFailure && poll.suspicions().stream().noneMatch(suspicion::hasSameVerdict);
  }

  /** Sets whether the process gets confirmations and updates on its present connection. */
  void setAuthorized(boolean isAuthorized) {
    if (responder != null) {
      responder.setAuthorized(isAuthorized);
    }
  }

  void answerPoll(long nowMs) {
    if (responder != null) {
      responder.requestAnswer(poll, nowMs);
    }
  }

  void pushUpdate() {
    if (responder != null) {
      responder.requestPush();
    }
  }

  @SuppressWarnings("ReferenceEquality")
  boolean usesConnection(PollConnection other) {
    return connection == other;
  }

  void recordDisconnect(IntConsumer changedLogs) {
    setAuthorized(false);
    connection = null;
    responder = null;
    listLogs(changedLogs);
  }

  void listLogs(IntConsumer consumer) {
    replicas.keySet().forEach(consumer::accept);
  }

  void discountPause(long pauseMs) {
    pollTimeMs += pauseMs;
  }

  /** Returns the time since the last poll, minus the extra delay that this poll announced. */
  long measureTimeSinceLastPollMs(long nowMs) {
    return nowMs - pollTimeMs - poll.extraDelayMs();
  }

  boolean isDisconnected() {
    return connection == null;
  }

  NodeIdentity getIdentity() {
    return poll.node().identity();
  }

  Poll getPoll() {
    return poll;
  }

  long getPollTimeMs() {
    return pollTimeMs;
  }

  long getPollArrivalMs() {
    return pollArrivalMs;
  }

  long getFirstPollTimeMs() {
    return firstPollTimeMs;
  }

  long getLiveSinceMs() {
    return liveSinceMs;
  }

  @Nullable ReplicaTracker findReplica(int logId) {
    return replicas.get(logId);
  }
}
