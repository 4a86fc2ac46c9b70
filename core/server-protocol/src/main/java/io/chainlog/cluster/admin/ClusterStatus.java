package io.chainlog.cluster.admin;

import io.chainlog.cluster.ClusterVersion;
import io.chainlog.cluster.Quota;
import io.chainlog.cluster.wire.SinceVersion;
import java.util.List;

/**
 * The controller leader's view of the cluster.
 *
 * @param whole whether every log is {@link LogStatus.State#WHOLE}
 * @param halt why the leader has stopped deciding, or empty
 * @param changes the most recent reconfigurations, oldest first
 * @param warnings a sentence for each condition, other than the state of a log or node, that needs
 *     an operator
 * @param archives one for each topic that has an archive
 */
public record ClusterStatus(
    long clusterId,
    long tableVersion,
    boolean whole,
    String halt,
    long copyLimitBytesPerSecond,
    List<NodeStatus> nodes,
    List<ControllerStatus> controllers,
    List<LogStatus> logs,
    List<Reconfiguration> changes,
    Counters counters,
    List<String> warnings,
    @SinceVersion(ClusterVersion.RELEASE_1_2) List<ArchiveStatus> archives,
    @SinceVersion(ClusterVersion.RELEASE_1_2) List<SiteStatus> sites,
    @SinceVersion(ClusterVersion.RELEASE_1_2) int clusterVersion,
    @SinceVersion(ClusterVersion.RELEASE_1_2) List<GatewayStatus> gateways,
    @SinceVersion(ClusterVersion.RELEASE_1_2) List<Quota> quotas,
    @SinceVersion(ClusterVersion.RELEASE_1_2) List<SenderStatus> heaviestSenders) {

  /** A log's status costs the leader about 35 us, so a poller takes a seventh of a processor. */
  private static final int POLLED_LOGS_PER_MS = 4;

  public ClusterStatus {
    clusterVersion = ClusterVersion.decodeField(clusterVersion);
  }

  /** Returns the pause before the next poll, which keeps its load independent of the log count. */
  public long computePollIntervalMs(long minIntervalMs) {
    return Math.max(minIntervalMs, logs.size() / POLLED_LOGS_PER_MS);
  }

  /**
   * Totals.
   *
   * @param polls handled by this controller process, so it restarts with a new leader
   * @param adminRequests handled by this controller process
   * @param commands applied since the cluster was created
   * @param reconfigurations new epochs since the cluster was created, without each log's first
   * @param removals members removed for a fault since the cluster was created
   */
  public record Counters(
      long polls, long adminRequests, long commands, long reconfigurations, long removals) {}
}
