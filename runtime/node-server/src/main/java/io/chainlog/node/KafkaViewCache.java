package io.chainlog.node;

import io.chainlog.cluster.EpochHistory;
import io.chainlog.kafka.cluster.ClusterView;
import io.chainlog.node.runtime.NodeRuntime;
import io.chainlog.replication.ChainTable;
import io.chainlog.replication.node.NodeCore;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Gives the Kafka gateway views of the chain table. The core thread builds one only on demand. */
final class KafkaViewCache implements ClusterView.LocalReplicas {
  /** The contact with the controllers can end without a change of the table. */
  private static final long MAX_AGE_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

  private final NodeRuntime runtime;
  private final NodeCore core;
  private @Nullable CompletableFuture<ClusterView> view;
  private long tableVersion;
  private long requestNanos;

  KafkaViewCache(NodeRuntime runtime, NodeCore core) {
    this.runtime = runtime;
    this.core = core;
  }

  synchronized CompletableFuture<ClusterView> getView() {
    long currentVersion = core.getTable().getVersion();
    if (view == null
        || currentVersion != tableVersion
        || System.nanoTime() - requestNanos > MAX_AGE_NANOS) {
      tableVersion = currentVersion;
      requestNanos = System.nanoTime();
      view = CompletableFuture.supplyAsync(this::createView, runtime.coreLoop());
    }
    return view;
  }

  private ClusterView createView() {
    ChainTable table = core.getTable();
    return new ClusterView(
        runtime.clusterId().get(),
        runtime.identity().nodeId(),
        core.isReady(),
        new ClusterView.Table(
            table.getTopics(),
            table::findChain,
            table::findNode,
            this,
            table.hasHadLog(),
            table.getClusterVersion()));
  }

  @Override
  public CompletableFuture<Long> fetchAppendTime(int logId, long offset) {
    var timestampMs = new CompletableFuture<Long>();
    runtime.coreLoop().execute(() -> core.findAppendTime(logId, offset, timestampMs::complete));
    return timestampMs;
  }

  @Override
  public CompletableFuture<EpochHistory> fetchHistory(int logId) {
    return CompletableFuture.supplyAsync(() -> core.getEpochHistory(logId), runtime.coreLoop());
  }
}
