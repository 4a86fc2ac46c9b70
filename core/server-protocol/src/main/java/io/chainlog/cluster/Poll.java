package io.chainlog.cluster;

import java.util.List;

/**
 * A node's whole state, sent to the controller leader every 100 ms (400 ms if idle) and at once
 * after a change that needs a decision. The first poll of an incarnation registers it.
 *
 * @param clusterId the cluster that the data directory belongs to, or 0 for a new directory
 * @param sequence increases with every poll of an incarnation
 * @param tableVersion the version of the node's copy of the table, or 0
 * @param stopping whether the process waits to leave its chains so that it can exit
 * @param majorityContact whether a recent poll was confirmed, without which a head admits nothing
 * @param extraDelayMs how much later than usual the next poll may follow, because the node is idle
 * @param suspicions at most one for each peer
 * @param replicas a report for every replica on the node's disk
 * @param topics those of the node's table after a {@link PollReply.Halted}, and otherwise none
 */
public record Poll(
    long clusterId,
    NodeDescriptor node,
    long sequence,
    long tableVersion,
    boolean stopping,
    boolean diskFull,
    boolean majorityContact,
    long freeDiskBytes,
    int extraDelayMs,
    NodeDelay delay,
    List<Suspicion> suspicions,
    List<ReplicaReport> replicas,
    List<TopicDescriptor> topics) {
  public Poll withReports(List<Suspicion> nextSuspicions, List<ReplicaReport> nextReplicas) {
    return new Poll(
        clusterId,
        node,
        sequence,
        tableVersion,
        stopping,
        diskFull,
        majorityContact,
        freeDiskBytes,
        extraDelayMs,
        delay,
        nextSuspicions,
        nextReplicas,
        topics);
  }
}
