package io.chainlog.controllerserver;

import io.chainlog.cluster.admin.AdminCall;
import io.chainlog.cluster.admin.AdminRequest;
import io.chainlog.cluster.admin.AdminResponse;
import io.chainlog.cluster.admin.ArchiveStatus;
import io.chainlog.cluster.admin.ArchivedLogStatus;
import io.chainlog.cluster.admin.ClusterStatus;
import io.chainlog.cluster.admin.LogStatus;
import io.chainlog.cluster.admin.NodeStatus;
import io.chainlog.cluster.admin.SiteStatus;
import io.chainlog.controller.admin.StatusWarnings;
import io.chainlog.controllerserver.raft.RaftReplica;
import io.chainlog.http.monitoring.MetricSet;
import io.chainlog.http.monitoring.ProcessProbe;
import java.util.Locale;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;

/** A controller's readiness and metrics. Only the leader adds those of the whole cluster. */
final class ControllerProbe implements ProcessProbe {
  private final CoreDriver driver;
  private final RaftReplica replica;
  private final Executor coreThread;

  ControllerProbe(CoreDriver driver, RaftReplica replica, Executor coreThread) {
    this.driver = driver;
    this.replica = replica;
    this.coreThread = coreThread;
  }

  @Override
  public CompletableFuture<String> findWaitReason() {
    return CompletableFuture.supplyAsync(this::describeWait, coreThread);
  }

  /**
   * A rolling restart waits for readiness, and must not look like a cold start to the next leader.
   */
  private String describeWait() {
    String reason = replica.getStatus().describeWait();
    return reason.isEmpty() && !replica.hasFollowedLeader()
        ? "no command of the leader has been applied yet"
        : reason;
  }

  @Override
  public String getReadyMetricName() {
    return "controller_ready";
  }

  @Override
  public CompletableFuture<MetricSet> collectMetrics() {
    var status = new CompletableFuture<Optional<ClusterStatus>>();
    driver.handleAdmin(
        new AdminCall(new AdminRequest.GetStatus(Long.MAX_VALUE)),
        response ->
            status.complete(
                response instanceof AdminResponse.Status(var cluster)
                    ? Optional.of(cluster)
                    : Optional.empty()),
        _ -> status.complete(Optional.empty()));
    return status.thenApplyAsync(this::createMetrics);
  }

  private MetricSet createMetrics(Optional<ClusterStatus> cluster) {
    RaftReplica.Status raft = replica.getStatus();
    var metrics = new MetricSet();

    metrics.addFlag(
        "controller_leader", "Whether it leads with a confirmed majority.", cluster.isPresent());
    metrics.addGauge("controller_term", "Raft term.", raft.term());
    metrics.addGauge("controller_commit_index", "Raft commit index.", raft.commitIndex());
    cluster.ifPresent(status -> addClusterMetrics(metrics, status));
    return metrics;
  }

  private static void addClusterMetrics(MetricSet metrics, ClusterStatus status) {
    ClusterStatus.Counters counters = status.counters();
    metrics.addCounter("controller_polls", "Polls that this process handled.", counters.polls());
    metrics.addFlag(
        "cluster_halted", "Whether the leader has stopped deciding.", !status.halt().isEmpty());
    metrics.addCounter("cluster_reconfigurations", "New epochs.", counters.reconfigurations());
    metrics.addCounter("cluster_removals", "Members removed for a fault.", counters.removals());
    metrics.addGauge(
        "cluster_warnings", "Warnings in the cluster status.", status.warnings().size());
    metrics.addGauge(
        "cluster_controllers_down",
        "Controllers that the leader does not reach.",
        status.controllers().stream().filter(controller -> !controller.up()).count());
    metrics.addGauge(
        "cluster_colocated_logs",
        "Logs with two members on one rack or host.",
        StatusWarnings.listColocatedLogs(status.nodes(), status.logs()).size());
    for (NodeStatus node : status.nodes()) {
      metrics.addGauge(
          "cluster_clock_skew_seconds",
          "A node's wall clock minus the cluster time.",
          node.clockSkewMs() / 1000.0,
          "node",
          node.id());
    }
    for (SiteStatus site : status.sites()) {
      metrics.addFlag(
          "cluster_site_down",
          "Whether most nodes of the site do not poll.",
          site.down(),
          "site",
          site.name());
      metrics.addGauge(
          "cluster_site_nodes_up",
          "Nodes of the site that poll.",
          site.upNodeCount(),
          "site",
          site.name());
      metrics.addGauge(
          "cluster_site_heads", "Heads in the site.", site.headCount(), "site", site.name());
    }
    for (NodeStatus.State state : NodeStatus.State.values()) {
      long count = status.nodes().stream().filter(node -> node.state() == state).count();
      metrics.addGauge("cluster_nodes", "Nodes by state.", count, "state", formatState(state));
    }
    for (LogStatus.State state : LogStatus.State.values()) {
      long count = status.logs().stream().filter(log -> log.state() == state).count();
      metrics.addGauge("cluster_logs", "Logs by state.", count, "state", formatState(state));
    }
    for (LogStatus log : status.logs()) {
      addLogMetrics(metrics, log, "topic", log.topic(), "log", Integer.toString(log.log()));
    }
    for (ArchiveStatus archive : status.archives()) {
      for (ArchivedLogStatus log : archive.logs()) {
        addArchiveMetrics(
            metrics, log, "topic", archive.topic().name(), "log", Integer.toString(log.log()));
      }
    }
  }

  private static void addArchiveMetrics(
      MetricSet metrics, ArchivedLogStatus log, String... labels) {
    metrics.addGauge(
        "log_archived_offset", "End of the verified archive.", log.archivedOffset(), labels);
    metrics.addGauge(
        "log_archive_lag_seconds",
        "How long the oldest unarchived entry has waited.",
        log.lagMs() / 1000.0,
        labels);
    metrics.addFlag(
        "log_archive_failing", "Whether the last upload failed.", !log.failure().isEmpty(), labels);
  }

  private static void addLogMetrics(MetricSet metrics, LogStatus log, String... labels) {
    metrics.addFlag(
        "log_whole", "Whether the chain is whole.", log.state() == LogStatus.State.WHOLE, labels);
    metrics.addFlag(
        "log_waiting",
        "Whether the log commits nothing.",
        log.state() == LogStatus.State.WAITING,
        labels);
    metrics.addGauge(
        "log_diverged_replicas",
        "Replicas with entries that the log has given up.",
        StatusWarnings.listDivergedNodeIds(log).size(),
        labels);
    metrics.addGauge(
        "log_complete_copies",
        "Live members that hold the whole log.",
        log.members().stream()
            .filter(member -> member.state() == LogStatus.ReplicaState.SERVING)
            .count(),
        labels);
    metrics.addGauge(
        "log_chain_length", "Copies that the topic requires.", log.chainLength(), labels);
    metrics.addGauge("log_epoch", "Current epoch.", log.epoch(), labels);
    metrics.addGauge(
        "log_commit_offset", "The end of the committed offsets.", log.commitOffset(), labels);
    metrics.addGauge("log_stored_bytes", "Size of one replica.", log.storedBytes(), labels);
    metrics.addGauge(
        "log_append_bytes_per_second", "Recent append rate.", log.appendBytesPerSecond(), labels);
    metrics.addGauge(
        "log_copy_remaining_bytes",
        "Bytes that members have yet to copy.",
        log.members().stream().mapToLong(member -> member.copy().remainingBytes()).sum(),
        labels);
  }

  private static String formatState(Enum<?> state) {
    return state.name().toLowerCase(Locale.ROOT);
  }
}
