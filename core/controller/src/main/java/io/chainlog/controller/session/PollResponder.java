package io.chainlog.controller.session;

import io.chainlog.cluster.GatewayPoll;
import io.chainlog.cluster.NodeIdentity;
import io.chainlog.cluster.Poll;
import io.chainlog.cluster.PollReply;
import io.chainlog.cluster.TableUpdate;
import io.chainlog.controller.state.TableSnapshot;
import java.util.ArrayDeque;
import java.util.Deque;
import org.jspecify.annotations.Nullable;

/**
 * Answers the polls of one process on one connection. It runs on the connection's thread and reads
 * only the {@link PublishedState}, so no decision of the core delays an answer. The core's thread
 * calls the package-private methods.
 */
public final class PollResponder {
  private static final int MAX_UNCONFIRMED_POLLS = 32;
  private static final long RESEND_TIMEOUT_MS = 150;

  /** A poll that arrived before the command with {@code commandSequence} was submitted. */
  private record UnconfirmedPoll(long commandSequence, long pollSequence) {}

  private final PublishedState published;
  private final PollConnection connection;
  private final NodeIdentity identity;
  private final Deque<UnconfirmedPoll> unconfirmedPolls = new ArrayDeque<>();

  /** Whether the process gets confirmations and updates. */
  private volatile boolean authorized;

  private volatile long answeredSequence = Long.MIN_VALUE;
  private long confirmedSequence;

  /** The table version that the node has once all sent replies have arrived. */
  private long sentVersion;

  /** When {@code sentVersion} was last taken from a poll. */
  private long versionTimeMs;

  PollResponder(PublishedState published, PollConnection connection, NodeIdentity identity) {
    this.published = published;
    this.connection = connection;
    this.identity = identity;
  }

  /** Returns false if the core must examine {@code poll} before it is answered. */
  public boolean canAnswer(Poll poll) {
    TableSnapshot table = published.getTable();
    return authorized
        && poll.node().identity().equals(identity)
        && poll.clusterId() == table.getClusterId()
        && poll.tableVersion() <= table.getVersion();
  }

  /** The caller is on the connection's thread. A repeated or overtaken poll gets no answer. */
  public void answerPoll(Poll poll, long nowMs) {
    answerPoll(poll.sequence(), poll.tableVersion(), nowMs);
  }

  private void answerPoll(long sequence, long tableVersion, long nowMs) {
    if (sequence <= answeredSequence) {
      return;
    }
    answeredSequence = sequence;
    // A poll that crossed an update names the old version. In a backlog, many of them do.
    if (tableVersion >= sentVersion || nowMs - versionTimeMs >= RESEND_TIMEOUT_MS) {
      sentVersion = tableVersion;
      versionTimeMs = nowMs;
    }
    awaitConfirmation(sequence);
    if (authorized) {
      sendUpdate();
    } else {
      sendAccepted(0, 0, null);
    }
  }

  void setAuthorized(boolean isAuthorized) {
    authorized = isAuthorized;
  }

  /** Has the connection's thread answer {@code poll}, unless it has done so. */
  void requestAnswer(Poll poll, long nowMs) {
    if (poll.sequence() > answeredSequence) {
      connection.executeTask(() -> answerPoll(poll, nowMs));
    }
  }

  void requestAnswer(GatewayPoll poll, long nowMs) {
    connection.executeTask(() -> answerPoll(poll.sequence(), poll.stamp().version(), nowMs));
  }

  /** Has the connection's thread send the table's changes unasked. */
  void requestPush() {
    connection.executeTask(
        () -> {
          if (authorized && connection.isWritable()) {
            sendUpdate();
          }
        });
  }

  private void awaitConfirmation(long pollSequence) {
    long commandSequence = published.getNextSequence();
    UnconfirmedPoll last = unconfirmedPolls.peekLast();
    if (last != null
        && (last.commandSequence() == commandSequence
            || unconfirmedPolls.size() == MAX_UNCONFIRMED_POLLS)) {
      unconfirmedPolls.removeLast();
    }
    unconfirmedPolls.add(new UnconfirmedPoll(commandSequence, pollSequence));
  }

  private void sendUpdate() {
    // In this order, the table has every change that committed before a confirmed poll arrived.
    long committedSequence = published.getCommittedSequence();
    TableSnapshot table = published.getTable();
    while (!unconfirmedPolls.isEmpty()
        && unconfirmedPolls.getFirst().commandSequence() <= committedSequence) {
      confirmedSequence = unconfirmedPolls.removeFirst().pollSequence();
    }
    sendAccepted(confirmedSequence, table.getVersion(), table.findUpdate(sentVersion));
    sentVersion = Math.max(sentVersion, table.getVersion());
  }

  private void sendAccepted(long sequence, long tableVersion, @Nullable TableUpdate update) {
    long clusterId = published.getTable().getClusterId();
    connection.sendReply(
        new PollReply.Accepted(
            clusterId,
            identity.incarnation(),
            sequence,
            update,
            published.readTime(),
            tableVersion));
  }
}
