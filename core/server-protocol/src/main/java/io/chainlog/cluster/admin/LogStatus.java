package io.chainlog.cluster.admin;

import io.chainlog.cluster.CopyProgress;
import java.util.List;

/**
 * One log and its chain.
 *
 * @param log the index in the topic
 * @param active whether the marker of {@code epoch} has committed
 * @param members from head to tail
 * @param otherReplicas learners, and replicas outside the chain that have diverged
 * @param waitReason why the log is not whole, or empty
 * @param resolution the command or action that ends the wait, or empty if it ends by itself
 */
public record LogStatus(
    String topic,
    int log,
    int logId,
    long epoch,
    State state,
    boolean active,
    int chainLength,
    long startOffset,
    long commitOffset,
    long storedBytes,
    long appendsPerSecond,
    long appendBytesPerSecond,
    List<Replica> members,
    List<Replica> otherReplicas,
    String waitReason,
    String resolution) {

  /** The health of a chain. */
  public enum State {
    /** Active on at least {@code chainLength} live members, each of which holds the whole log. */
    WHOLE,
    /** Active on a chain of full length, in which a member is still copying. */
    COPYING,
    /** Active on fewer than {@code chainLength} members. */
    SHORT,
    /** Commits nothing at present. */
    WAITING
  }

  /**
   * A node's replica of the log.
   *
   * @param copyTimeLeftMs -1 if a copy has bytes left and no rate
   */
  public record Replica(
      String node, ReplicaState state, long storedBytes, CopyProgress copy, long copyTimeLeftMs) {}

  /** The role of a replica. */
  public enum ReplicaState {
    SERVING,
    SYNCING,
    /** A member whose process has failed, and which stays listed until it is replaced. */
    DOWN,
    LEARNER,
    DIVERGED
  }
}
