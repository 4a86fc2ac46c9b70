package io.chainlog.cluster;

import io.chainlog.cluster.wire.SinceVersion;
import java.util.List;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/**
 * A node's whole state, sent to the controller leader every 100 ms (400 ms if idle) and at once
 * after a change that needs a decision. The first poll of an incarnation registers it.
 *
 * @param clusterId the cluster that the data directory belongs to, or 0 for a new directory
 * @param sequence increases with every poll of an incarnation
 * @param tableVersion the version of the node's copy of the table, or 0
 * @param stopping whether the process waits to leave its chains so that it can exit
 * @param majorityContact whether a recent poll was confirmed, without which a head admits nothing
 * @param leaderContact whether a leader has recently answered a poll, even without confirming it
 * @param extraDelayMs how much later than usual the next poll may follow, because the node is idle
 * @param suspicions at most one for each peer
 * @param replicas a report for every replica on the node's disk
 * @param stamp that of the node's table, or before it has one, that of its stored catalog
 * @param catalog present only if a {@link PollReply.Halted} has asked for it
 * @param warmingUp whether the process still compiles its code, and so would delay a chain
 * @param syncedTableVersion the highest table version whose catalog this process has synced, or 0
 * @param clockSteady whether its wall clock has kept pace with a time that several hosts
 *     established
 * @param site the node's label. It is not part of {@code node}, because a new process does not know
 *     whether the cluster version has sites.
 * @param stoppedIncarnations the earlier processes that were shut down, and of which this directory
 *     has every synced write; see {@link ShutdownRecord}
 * @param diskBacklogMs how long writes have recently waited behind others, or 0 if the disk keeps
 *     up or makes no progress
 * @param awaitsTime whether it has had no cluster time, without which a head admits nothing
 */
public record Poll(
    long clusterId,
    NodeDescriptor node,
    long sequence,
    long tableVersion,
    boolean stopping,
    boolean diskFull,
    boolean majorityContact,
    boolean leaderContact,
    long freeDiskBytes,
    int extraDelayMs,
    NodeDelay delay,
    List<Suspicion> suspicions,
    List<ReplicaReport> replicas,
    long wallClockMs,
    TableStamp stamp,
    CatalogRecord.@Nullable Stored catalog,
    boolean warmingUp,
    long syncedTableVersion,
    boolean clockSteady,
    String site,
    VersionRange supportedVersions,
    List<Long> stoppedIncarnations,
    @SinceVersion(ClusterVersion.RELEASE_1_2) NodeUtilization utilization,
    @SinceVersion(ClusterVersion.RELEASE_1_3) PeerNoise noise,
    @SinceVersion(ClusterVersion.RELEASE_1_3) int diskBacklogMs,
    @SinceVersion(ClusterVersion.RELEASE_1_3) boolean awaitsTime) {
  /** The part of {@code freeDiskBytes} that a node keeps for appends in flight and compaction. */
  public static final long RESERVED_DISK_BYTES = 1L << 30;

  public Poll withReports(List<Suspicion> nextSuspicions, List<ReplicaReport> nextReplicas) {
    return new Poll(
        clusterId,
        node,
        sequence,
        tableVersion,
        stopping,
        diskFull,
        majorityContact,
        leaderContact,
        freeDiskBytes,
        extraDelayMs,
        delay,
        nextSuspicions,
        nextReplicas,
        wallClockMs,
        stamp,
        catalog,
        warmingUp,
        syncedTableVersion,
        clockSteady,
        site,
        supportedVersions,
        stoppedIncarnations,
        utilization,
        noise,
        diskBacklogMs,
        awaitsTime);
  }

  /** Returns whether {@code process} has ended, and the sender has all that it acknowledged. */
  public boolean succeedsProcess(NodeIdentity process) {
    return node.identity().nodeId().equals(process.nodeId())
        && node.identity().storageId() == process.storageId()
        && stoppedIncarnations.contains(process.incarnation());
  }

  public Poll omitReplicas(IntPredicate isOmittedLogId) {
    return replicas.stream().noneMatch(report -> isOmittedLogId.test(report.logId()))
        ? this
        : withReports(
            suspicions,
            replicas.stream().filter(report -> !isOmittedLogId.test(report.logId())).toList());
  }
}
