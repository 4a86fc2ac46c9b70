package io.chainlog.controllerserver.raft;

import io.chainlog.controllerserver.filter.PeerStatus;
import io.chainlog.controllerserver.raft.RpcExtensions.StatusQuery;
import java.io.IOException;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Starts the first election after the loss of a leader, well before Ratis would. The election
 * timeout of Ratis also bounds an election's syncs, so it has to be long enough for a slow disk.
 *
 * <p>A follower queries its peers when a connection closes or the leader is silent. It campaigns if
 * a majority answers, no leader does, and its log is the longest. A follower that alone is cut off
 * from the leader falls behind the others, and so never does. Safety does not depend on this class.
 */
final class LeaderWatch {
  private static final Logger LOGGER = LoggerFactory.getLogger(LeaderWatch.class);
  static final long CHECK_INTERVAL_MS = 50;

  /** The leader sends a heartbeat at each check, so one has been missed after this time. */
  private static final long SILENCE_NANOS = TimeUnit.MILLISECONDS.toNanos(2 * CHECK_INTERVAL_MS);

  /** With the silence before it, this outlasts a pause of 230 ms that begins at any time. */
  private static final long QUERY_TIMEOUT_MS = 180;

  private final Runnable heartbeatSender;
  private final Semaphore closedConnections = new Semaphore(0);
  private volatile long contactNanos;
  private volatile boolean hasSeenLeader;

  /** {@code heartbeatSender} sends a heartbeat to each follower, without waiting. */
  LeaderWatch(Runnable heartbeatSender) {
    this.heartbeatSender = heartbeatSender;
  }

  /** Any thread may call this. */
  void recordLeaderContact() {
    contactNanos = System.nanoTime();
    hasSeenLeader = true;
  }

  /** Any thread may call this. */
  void recordClosedConnection() {
    closedConnections.release();
  }

  /** Waits for at most one check interval, and then checks. One thread calls this in a loop. */
  void runCheck(LocalVoter voter, StatusClient client) throws IOException, InterruptedException {
    long intervalNanos = TimeUnit.MILLISECONDS.toNanos(CHECK_INTERVAL_MS);
    long remainingNanos = contactNanos + SILENCE_NANOS - System.nanoTime();
    boolean connectionClosed =
        closedConnections.tryAcquire(
            remainingNanos > 0 ? Math.min(remainingNanos, intervalNanos) : intervalNanos,
            TimeUnit.NANOSECONDS);
    closedConnections.drainPermits();
    if (voter.getDivision().getInfo().isLeader()) {
      recordLeaderContact();
      heartbeatSender.run();
    }
    long startNanos = System.nanoTime();
    boolean suspected = connectionClosed || startNanos - contactNanos >= SILENCE_NANOS;
    if (!suspected || !hasSeenLeader || !voter.getDivision().getInfo().isFollower()) {
      return;
    }
    PeerStatus self = voter.createStatus();
    List<PeerStatus> replies =
        client.queryPeers(
            new StatusQuery(self, false, 0), self.membership().listIds(), QUERY_TIMEOUT_MS);
    // After a pause of this process, the leader's reply may be waiting in a socket.
    boolean wasPaused =
        TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - startNanos)
            > QUERY_TIMEOUT_MS + CHECK_INTERVAL_MS;
    if (replies.stream().anyMatch(PeerStatus::leader)) {
      recordLeaderContact();
    } else if (!wasPaused && contactNanos - startNanos < 0 && isBestCandidate(self, replies)) {
      LOGGER.info("The leader of term {} does not answer; starting an election", self.term());
      voter.startElection(self.lastEntry());
    }
  }

  /** Every follower applies this rule to the same statuses, so they do not split the vote. */
  private static boolean isBestCandidate(PeerStatus self, List<PeerStatus> replies) {
    Comparator<PeerStatus> order =
        Comparator.comparing(PeerStatus::lastEntry).thenComparing(PeerStatus::id);
    List<String> reachableIds =
        Stream.concat(Stream.of(self), replies.stream()).map(PeerStatus::id).toList();
    return self.term() == self.lastEntry().term()
        && self.membership().hasMajority(reachableIds)
        && replies.stream()
            .allMatch(reply -> reply.term() == self.term() && order.compare(reply, self) < 0);
  }
}
