package io.chainlog.controller.session;

import io.chainlog.cluster.NodeIdentity;
import io.chainlog.cluster.Poll;
import io.chainlog.cluster.PollReply;
import io.chainlog.cluster.ReplicaReport;
import io.chainlog.cluster.TableUpdate;
import io.chainlog.controller.PollConnection;
import io.chainlog.controller.planning.Timeouts;
import io.chainlog.controller.state.ClusterState;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;

/** What the leader knows about one process from its polls. */
final class NodeSession {
  private static final int MAX_UNCONFIRMED_POLLS = 32;
  private static final long RESEND_TIMEOUT_MS = 150;

  /** A poll that arrived before the command with {@code commandSequence} was submitted. */
  private record UnconfirmedPoll(long commandSequence, long pollSequence) {}

  private final Deque<UnconfirmedPoll> unconfirmedPolls = new ArrayDeque<>();
  private final long firstPollTimeMs;
  private Map<Integer, ReplicaTracker> replicas = new LinkedHashMap<>();
  private Poll poll;
  private @Nullable PollConnection connection;
  private long pollTimeMs;

  /** When the last poll arrived. Unlike {@code pollTimeMs}, a leader's pause never moves it. */
  private long pollArrivalMs;

  private long liveSinceMs;
  private long confirmedSequence;

  /** The table version that the node has once all sent replies have arrived. */
  private long sentVersion;

  /** When {@code sentVersion} was last taken from a poll. */
  private long versionTimeMs;

  NodeSession(Poll firstPoll, long nowMs) {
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

  /** Records a poll, and passes each log that may need a decision to {@code changedLogs}. */
  void recordPoll(PollConnection source, Poll next, long nowMs, IntConsumer changedLogs) {
    boolean wasSilent = connection == null || measureSilenceMs(nowMs) >= Timeouts.LIVE_MS;
    boolean hasChanged =
        wasSilent || next.stopping() != poll.stopping() || next.diskFull() != poll.diskFull();
    liveSinceMs = wasSilent ? nowMs : liveSinceMs;
    // A poll that crossed an update names the old version. In a backlog, many of them do.
    if (!usesConnection(source)
        || next.tableVersion() >= sentVersion
        || nowMs - versionTimeMs >= RESEND_TIMEOUT_MS) {
      sentVersion = next.tableVersion();
      versionTimeMs = nowMs;
    }
    connection = source;
    poll = next;
    pollArrivalMs = nowMs;
    pollTimeMs = nowMs;
    Map<Integer, ReplicaTracker> previous = replicas;
    replicas = LinkedHashMap.newLinkedHashMap(next.replicas().size());
    for (ReplicaReport report : next.replicas()) {
      ReplicaTracker tracker = previous.remove(report.logId());
      if (tracker == null || tracker.recordReport(report, nowMs) || hasChanged) {
        changedLogs.accept(report.logId());
      }
      replicas.put(report.logId(), tracker != null ? tracker : new ReplicaTracker(report, nowMs));
    }
    previous.keySet().forEach(changedLogs::accept);
  }

  /** Notes that the latest poll is confirmed by the commit of {@code nextCommandSequence}. */
  void awaitConfirmation(long nextCommandSequence) {
    UnconfirmedPoll last = unconfirmedPolls.peekLast();
    if (last != null
        && (last.commandSequence() == nextCommandSequence
            || unconfirmedPolls.size() == MAX_UNCONFIRMED_POLLS)) {
      unconfirmedPolls.removeLast();
    }
    unconfirmedPolls.add(new UnconfirmedPoll(nextCommandSequence, poll.sequence()));
  }

  /** Sends the table's changes and the polls that {@code committedSequence} has confirmed. */
  void sendUpdate(ClusterState state, long committedSequence) {
    while (!unconfirmedPolls.isEmpty()
        && unconfirmedPolls.getFirst().commandSequence() <= committedSequence) {
      confirmedSequence = unconfirmedPolls.removeFirst().pollSequence();
    }
    sendAccepted(state, confirmedSequence, state.findUpdate(sentVersion));
    sentVersion = Math.max(sentVersion, state.getTableVersion());
  }

  /** Tells the process that this is the leader, and nothing else. */
  void sendAcknowledgement(ClusterState state) {
    sendAccepted(state, 0, null);
  }

  private void sendAccepted(ClusterState state, long sequence, @Nullable TableUpdate update) {
    if (connection != null) {
      long clusterId = state.getSettings().clusterId();
      connection.sendReply(
          new PollReply.Accepted(clusterId, getIdentity().incarnation(), sequence, update));
    }
  }

  @SuppressWarnings("ReferenceEquality")
  boolean usesConnection(PollConnection other) {
    return connection == other;
  }

  void recordDisconnect(IntConsumer changedLogs) {
    connection = null;
    listLogs(changedLogs);
  }

  void listLogs(IntConsumer consumer) {
    replicas.keySet().forEach(consumer::accept);
  }

  void discountPause(long pauseMs) {
    pollTimeMs += pauseMs;
  }

  /** Returns the time since the last poll, minus the extra delay that this poll announced. */
  long measureSilenceMs(long nowMs) {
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
