package io.chainlog.node;

import io.chainlog.cluster.ReplicaReport;
import io.chainlog.cluster.SenderRate;
import io.chainlog.cluster.TopicDescriptor;
import io.chainlog.http.monitoring.MetricSet;
import io.chainlog.http.monitoring.ProcessProbe;
import io.chainlog.node.checkpoint.CheckpointCompactor;
import io.chainlog.node.checkpoint.ReaderLagMetrics;
import io.chainlog.node.runtime.LatencyMetrics;
import io.chainlog.protocol.ErrorCode;
import io.chainlog.replication.metrics.NodeLatencies;
import io.chainlog.replication.node.NodeCore;
import io.chainlog.storage.NodeStore;
import io.chainlog.storage.destruction.DestructionReason;
import io.chainlog.storage.destruction.DestructionRecorder;
import io.chainlog.transport.metrics.EventCounts;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Consumer;

/** Reads a node's state for monitoring, on the core thread. */
final class NodeProbe implements ProcessProbe {
  private final NodeDriver driver;
  private final NodeStore store;
  private final Executor coreThread;
  private final EventCounts<ErrorCode> refusals;
  private final ReaderLagMetrics readerLag;

  /** Add the metrics of the services beside the core. */
  private final List<Consumer<MetricSet>> metricSources;

  NodeProbe(
      NodeDriver driver,
      NodeStore store,
      Executor coreThread,
      EventCounts<ErrorCode> refusals,
      ReaderLagMetrics readerLag,
      List<Consumer<MetricSet>> metricSources) {
    this.driver = driver;
    this.store = store;
    this.coreThread = coreThread;
    this.refusals = refusals;
    this.readerLag = readerLag;
    this.metricSources = metricSources;
  }

  @Override
  public CompletableFuture<String> findWaitReason() {
    return CompletableFuture.supplyAsync(driver.getCore()::findWaitReason, coreThread);
  }

  @Override
  public String getReadyMetricName() {
    return "node_ready";
  }

  @Override
  public CompletableFuture<MetricSet> collectMetrics() {
    return CompletableFuture.supplyAsync(this::readMetrics, coreThread);
  }

  private MetricSet readMetrics() {
    NodeCore core = driver.getCore();
    var metrics = new MetricSet();

    metrics.addGauge(
        "node_table_version", "Version of the node's chain table.", core.getTable().getVersion());
    metrics.addGauge(
        "node_client_connections", "Open client connections.", driver.getClientConnectionCount());
    metrics.addFlag("node_disk_full", "Whether the disk refuses appends.", store.isDiskFull());
    metrics.addGauge("node_disk_free_bytes", "Free disk space.", store.getFreeDiskBytes());
    metrics.addGauge(
        "node_unsynced_bytes", "Bytes that wait for a sync.", store.getUnsyncedBytes());
    metrics.addGauge(
        "node_sync_delay_seconds", "Age of the sync in progress.", store.getSyncDelayNanos() / 1e9);
    metrics.addCounters(
        "node_refusals", "Refused requests of the native protocol.", "code", refusals);
    addStorageMetrics(metrics);
    NodeLatencies latencies = core.getLatencies();
    LatencyMetrics.addHistogram(
        metrics,
        "node_append_latency_seconds",
        "Time from an entry's arrival at the head to its acknowledgement.",
        latencies.append());
    LatencyMetrics.addHistogram(
        metrics,
        "node_sync_latency_seconds",
        "Duration of a write and its sync.",
        latencies.sync());
    LatencyMetrics.addHistogram(
        metrics,
        "node_delivery_latency_seconds",
        "Time from an entry's timestamp to its push to tailing readers.",
        latencies.delivery());
    LatencyMetrics.addStage(metrics, "seal", latencies.sealStage());
    LatencyMetrics.addStage(metrics, "sync", latencies.syncStage());
    LatencyMetrics.addStage(metrics, "commit", latencies.commitStage());
    driver.addMetrics(metrics);
    readerLag.addMetrics(metrics, CheckpointCompactor.findHeadedLogs(core));
    metricSources.forEach(source -> source.accept(metrics));
    for (ReplicaReport report : core.createReports()) {
      TopicDescriptor topic = core.getTable().findTopicOfLog(report.logId());
      if (topic != null) {
        String logIndex = Integer.toString(topic.findLogIndex(report.logId()));
        addReplicaMetrics(metrics, report, "topic", topic.name(), "log", logIndex);
        report
            .heaviestSenders()
            .forEach(rate -> addSenderMetrics(metrics, rate, topic.name(), logIndex));
      }
    }
    return metrics;
  }

  private void addStorageMetrics(MetricSet metrics) {
    metrics.addCounter(
        "node_read_errors", "Failed disk reads, retries included.", store.getReadErrorCount());
    metrics.addGauge(
        "node_suspect_files",
        "Data files that are kept because they may hold entries that a replica lacks.",
        store.listSuspectFiles().size());
    DestructionRecorder recorder = store.getDestructionRecorder();
    metrics.addCounter(
        "node_deleted_data_files", "Deleted data files.", recorder.getDataFileCount());
    for (DestructionReason reason : DestructionReason.values()) {
      metrics.addCounter(
          "node_removed_entries",
          "Entries that were truncated, trimmed or deleted.",
          recorder.getEntryCount(reason),
          "reason",
          reason.getLabel());
    }
  }

  private static void addSenderMetrics(
      MetricSet metrics, SenderRate rate, String topic, String logIndex) {
    String[] labels = {
      "topic",
      topic,
      "log",
      logIndex,
      "credential",
      rate.sender().credentialId(),
      "client_id",
      rate.sender().clientId()
    };
    metrics.addGauge(
        "sender_bytes_per_second",
        "Append rate of one of the three heaviest senders of a log.",
        rate.bytesPerSecond(),
        labels);
    metrics.addFlag(
        "sender_throttled", "Whether a quota delays that sender.", rate.throttled(), labels);
  }

  private void addReplicaMetrics(MetricSet metrics, ReplicaReport report, String... labels) {
    metrics.addFlag(
        "replica_head",
        "Whether the replica holds the head's lease, or is the head of an idle log.",
        driver.getCore().isActingOrIdleHead(report.logId()),
        labels);
    metrics.addFlag(
        "replica_active",
        "Whether the replica is a member of an active epoch.",
        report.status() == ReplicaReport.Status.ACTIVE,
        labels);
    metrics.addFlag(
        "replica_diverged",
        "Whether the replica stopped because it disagrees with its chain.",
        report.status() == ReplicaReport.Status.DIVERGED,
        labels);
    metrics.addGauge("replica_epoch", "Highest known epoch.", report.epoch(), labels);
    metrics.addGauge(
        "replica_commit_offset", "Known commit offset.", report.commitOffset(), labels);
    metrics.addGauge("replica_stored_bytes", "Size of the replica.", report.storedBytes(), labels);
    metrics.addGauge(
        "replica_missing_ranges",
        "Offset ranges that are damaged or not yet copied.",
        report.missingRanges().size(),
        labels);
    metrics.addCounter(
        "replica_copied_bytes",
        "Bytes copied from other nodes.",
        report.copy().copiedBytes(),
        labels);
  }
}
