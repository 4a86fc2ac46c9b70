package io.chainlog.gatewayserver;

import io.chainlog.gateway.GatewayCounts;
import io.chainlog.gateway.GatewayLatencies;
import io.chainlog.http.monitoring.MetricSet;
import io.chainlog.http.monitoring.ProcessProbe;
import io.chainlog.node.client.ClientListener;
import io.chainlog.node.client.ClientPort;
import io.chainlog.node.runtime.LatencyMetrics;
import io.chainlog.replication.ChainTable;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/** Reads a gateway's state for monitoring. Each answer needs every one of its loops. */
record GatewayProbe(
    GatewayControl control,
    ClientPort port,
    ClientListener listener,
    Consumer<MetricSet> kafkaMetrics)
    implements ProcessProbe {
  @Override
  public CompletableFuture<String> findWaitReason() {
    return fetchSamples().thenApplyAsync(_ -> control.findWaitReason(), control.getLoop());
  }

  @Override
  public String getReadyMetricName() {
    return "gateway_ready";
  }

  @Override
  public CompletableFuture<MetricSet> collectMetrics() {
    return fetchSamples().thenApplyAsync(this::createMetrics, control.getLoop());
  }

  private CompletableFuture<List<GatewayBackend.Sample>> fetchSamples() {
    List<CompletableFuture<GatewayBackend.Sample>> samples =
        control.getBackends().stream().map(GatewayBackend::fetchSample).toList();
    return CompletableFuture.allOf(samples.toArray(CompletableFuture<?>[]::new))
        .thenApply(_ -> samples.stream().map(CompletableFuture::resultNow).toList());
  }

  private MetricSet createMetrics(List<GatewayBackend.Sample> samples) {
    List<GatewayCounts> counts = samples.stream().map(GatewayBackend.Sample::counts).toList();
    ChainTable table = control.getFollower().getTable();
    var metrics = new MetricSet();
    metrics.addGauge(
        "gateway_table_version", "Version of the gateway's chain table.", table.getVersion());
    metrics.addGauge(
        "gateway_registered_gateways", "Gateways in the chain table.", table.getGateways().size());
    metrics.addGauge(
        "gateway_client_connections", "Open client connections.", listener.getConnectionCount());
    metrics.addCounters(
        "gateway_refusals", "Refused requests of the native protocol.", "code", port.refusals());
    metrics.addCounter(
        "gateway_appends",
        "Appends from native clients.",
        counts.stream().mapToLong(GatewayCounts::appendCount).sum());
    metrics.addCounter(
        "gateway_repeated_appends",
        "Appends that the gateway has sent again.",
        counts.stream().mapToLong(GatewayCounts::repeatCount).sum());
    metrics.addCounter(
        "gateway_link_writes",
        "Writes to nodes and other gateways.",
        counts.stream().mapToLong(GatewayCounts::flushCount).sum());
    metrics.addCounter(
        "gateway_takeovers",
        "Clients that were moved to another gateway.",
        counts.stream().mapToLong(GatewayCounts::takeoverCount).sum());
    metrics.addGauge(
        "gateway_held_bytes",
        "Memory of the unanswered appends.",
        counts.stream().mapToLong(GatewayCounts::heldBytes).sum());
    metrics.addGauge(
        "gateway_unreachable_nodes",
        "Members and standbys that do not answer the gateway.",
        counts.stream().mapToInt(GatewayCounts::unreachableNodeCount).max().orElse(0));
    metrics.addGauge(
        "gateway_write_interval_seconds",
        "Least time between two writes to a node that coalescing-rate requires.",
        counts.stream().mapToLong(GatewayCounts::writeIntervalNanos).max().orElse(0) / 1e9);
    for (int index = 0; index < samples.size(); index++) {
      metrics.addCounter(
          "gateway_loop_cpu_seconds",
          "Processor time of an event loop.",
          samples.get(index).cpuNanos() / 1e9,
          "loop",
          Integer.toString(index));
    }
    addLatencies(metrics, counts);
    kafkaMetrics.accept(metrics);
    return metrics;
  }

  private static void addLatencies(MetricSet metrics, List<GatewayCounts> counts) {
    var latencies = new GatewayLatencies();
    counts.forEach(loopCounts -> latencies.addDurations(loopCounts.latencies()));
    LatencyMetrics.addHistogram(
        metrics,
        "gateway_queue_latency_seconds",
        "Time from an append's arrival to its first write to a head.",
        latencies.queue());
    LatencyMetrics.addHistogram(
        metrics,
        "gateway_node_latency_seconds",
        "Time from an append's write to the head's answer.",
        latencies.node());
    LatencyMetrics.addHistogram(
        metrics,
        "gateway_response_latency_seconds",
        "Time from a head's answer to its write to the client.",
        latencies.response());
  }
}
