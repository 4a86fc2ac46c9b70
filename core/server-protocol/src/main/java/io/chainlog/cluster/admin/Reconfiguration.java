package io.chainlog.cluster.admin;

import java.util.List;

/**
 * A new epoch of one log.
 *
 * @param sequence increases by one with each new epoch in the cluster, from 1
 * @param timeMs the leader's wall clock at the decision
 * @param members node ids from head to tail; empty for {@link Kind#FENCE}
 * @param removed the nodes that left the chain; a fault is the cause only for {@link Kind#FAILURE}
 */
public record Reconfiguration(
    long sequence,
    long timeMs,
    String topic,
    int log,
    long epoch,
    Kind kind,
    List<String> members,
    List<String> removed,
    List<String> added,
    String reason) {

  /** The cause of a reconfiguration. */
  public enum Kind {
    /** A member failed, or was reported by the other members. */
    FAILURE,
    /** A learner joined. */
    JOIN,
    /** A node stops or drains, or a head or a replica moves. */
    PLANNED,
    /** No member covers the log alone, so all holders must report. */
    FENCE,
    /** A chain was formed from the reports of a fenced epoch. */
    RECOVERY
  }
}
