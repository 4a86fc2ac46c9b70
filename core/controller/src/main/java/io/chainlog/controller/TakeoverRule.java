package io.chainlog.controller;

import io.chainlog.cluster.Poll;
import io.chainlog.controller.state.ClusterState;
import java.util.HashMap;
import java.util.Map;

/**
 * Tells a follower to campaign when most nodes reach it and get no answer from the leader. The
 * consensus library keeps such a leader, because it still reaches the other controllers. The leader
 * cannot decide this itself: to it, those nodes look stopped.
 */
final class TakeoverRule {
  private static final long BASE_DELAY_MS = 500;

  /** Followers campaign one after another, so that they do not split the vote. */
  private static final long DELAY_PER_RANK_MS = 250;

  /** Longer than the interval at which a node without a leader polls all controllers. */
  private static final long POLL_EXPIRY_MS = 500;

  /** By node id: the time of the last poll, if that had no contact with the leader. */
  private final Map<String, Long> pollTimesMs = new HashMap<>();

  private String leaderAddress = "";
  private long majoritySinceMs;

  /**
   * Records a poll that this follower has redirected, and returns whether it should campaign.
   *
   * @param knownLeaderAddress empty during an election, and until the leader has committed a
   *     command
   * @param rank the follower's index among the followers
   */
  boolean recordPoll(
      Poll poll, ClusterState state, String knownLeaderAddress, int rank, long nowMs) {
    if (!knownLeaderAddress.equals(leaderAddress)) {
      leaderAddress = knownLeaderAddress;
      pollTimesMs.clear();
    }
    String nodeId = poll.node().identity().nodeId();
    if (poll.leaderContact()
        || leaderAddress.isEmpty()
        || poll.clusterId() != state.getSettings().clusterId()
        || state.findNode(nodeId) == null) {
      pollTimesMs.remove(nodeId);
      return false;
    }
    pollTimesMs.values().removeIf(timeMs -> nowMs - timeMs > POLL_EXPIRY_MS);
    if (2L * pollTimesMs.size() <= state.countExpectedNodes()) {
      majoritySinceMs = nowMs;
    }
    pollTimesMs.put(nodeId, nowMs);
    if (nowMs - majoritySinceMs < BASE_DELAY_MS + rank * DELAY_PER_RANK_MS) {
      return false;
    }
    pollTimesMs.clear();
    return true;
  }
}
