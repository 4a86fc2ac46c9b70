package io.chainlog.replication.metrics;

/**
 * A node's latency histograms. No decision depends on them.
 *
 * @param append per entry, from its arrival at the head's replica to its acknowledgement
 * @param sync per write and sync of the store
 * @param delivery per entry, from its timestamp to its push to the tailing readers
 * @param sealStage the part of {@code append} until the entry's batch is sealed
 * @param syncStage the next part, until the head has synced it
 * @param commitStage the rest
 */
public record NodeLatencies(
    LatencyHistogram append,
    LatencyHistogram sync,
    LatencyHistogram delivery,
    LatencyHistogram sealStage,
    LatencyHistogram syncStage,
    LatencyHistogram commitStage) {
  public NodeLatencies() {
    this(
        new LatencyHistogram(),
        new LatencyHistogram(),
        new LatencyHistogram(),
        new LatencyHistogram(),
        new LatencyHistogram(),
        new LatencyHistogram());
  }
}
