package io.chainlog.node;

import io.chainlog.cluster.EpochHistory;
import io.chainlog.kafka.cluster.ClusterView;
import io.chainlog.node.runtime.NodeRuntime;
import io.chainlog.replication.ChainTable;
import io.chainlog.replication.node.NodeCore;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Gives the Kafka listener views of the chain table, whose thread builds one only on demand. */
public final class KafkaViewCache {
  /** The contact with the controllers can end without a change of the table. */
  private static final long MAX_AGE_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

  private final Executor tableThread;
  private final ChainTable table;
  private final Function<ClusterView.Table, ClusterView> viewFactory;
  private final ClusterView.LocalReplicas localReplicas;

  private @Nullable CompletableFuture<ClusterView> view;
  private long tableVersion;
  private long requestNanos;

  public KafkaViewCache(
      Executor tableThread,
      ChainTable table,
      Function<ClusterView.Table, ClusterView> viewFactory,
      ClusterView.LocalReplicas localReplicas) {
    this.tableThread = tableThread;
    this.table = table;
    this.viewFactory = viewFactory;
    this.localReplicas = localReplicas;
  }

  static KafkaViewCache createForNode(NodeRuntime runtime, NodeCore core) {
    return new KafkaViewCache(
        runtime.coreLoop(),
        core.getTable(),
        table ->
            new ClusterView(
                runtime.clusterId().get(), runtime.identity().nodeId(), core.isReady(), table),
        new NodeReplicas(runtime.coreLoop(), core));
  }

  synchronized CompletableFuture<ClusterView> getView() {
    long currentVersion = table.getVersion();
    if (view == null
        || currentVersion != tableVersion
        || System.nanoTime() - requestNanos > MAX_AGE_NANOS) {
      tableVersion = currentVersion;
      requestNanos = System.nanoTime();
      view = CompletableFuture.supplyAsync(this::createView, tableThread);
    }
    return view;
  }

  private ClusterView createView() {
    return viewFactory.apply(
        new ClusterView.Table(
            table.getTopics(),
            table::findChain,
            table::listLosses,
            table::findNode,
            table.getGateways(),
            localReplicas,
            table.hasHadLog(),
            table.getClusterVersion(),
            table.getQuotas()));
  }

  private record NodeReplicas(Executor coreThread, NodeCore core)
      implements ClusterView.LocalReplicas {
    @Override
    public CompletableFuture<Long> fetchAppendTime(int logId, long offset) {
      var timestampMs = new CompletableFuture<Long>();
      coreThread.execute(() -> core.findAppendTime(logId, offset, timestampMs::complete));
      return timestampMs;
    }

    @Override
    public CompletableFuture<EpochHistory> fetchHistory(int logId) {
      return CompletableFuture.supplyAsync(() -> core.getEpochHistory(logId), coreThread);
    }
  }
}
