package io.chainlog.cluster.admin;

import io.chainlog.cluster.ClusterVersion;
import io.chainlog.cluster.NodeDelay;
import io.chainlog.cluster.NodeUtilization;
import io.chainlog.cluster.wire.SinceVersion;

/**
 * A registered node.
 *
 * @param address the address for clients
 * @param lastPollAgeMs -1 if this leader has had no poll from it
 * @param replicaCount the chains that list it as a member
 * @param clockSkewMs its wall clock minus the cluster time
 * @param latestVersion the highest cluster version that its release supports, or 0 if unknown
 */
public record NodeStatus(
    String id,
    String address,
    State state,
    String httpAddress,
    String host,
    String rack,
    long lastPollAgeMs,
    int replicaCount,
    int headCount,
    long storedBytes,
    long freeDiskBytes,
    boolean diskFull,
    NodeDelay delay,
    long clockSkewMs,
    @SinceVersion(ClusterVersion.RELEASE_1_2) String site,
    @SinceVersion(ClusterVersion.RELEASE_1_2) int latestVersion,
    @SinceVersion(ClusterVersion.RELEASE_1_2) NodeUtilization utilization) {

  /** The first state in this order that applies. */
  public enum State {
    /** Declared lost by an operator. */
    LOST,
    DOWN,
    STOPPING,
    /** May stop without being replaced, and gets no new role. */
    MAINTENANCE,
    /** Marked for draining, and no log depends on it any longer. */
    DRAINED,
    DRAINING,
    /** Delayed appends much more than its peers, and gives up its roles for a while. */
    SLOW,
    /** Was removed from chains repeatedly, and joins none until its backoff ends. */
    BACKOFF,
    UP
  }
}
