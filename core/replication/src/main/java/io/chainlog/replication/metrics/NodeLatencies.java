package io.chainlog.replication.metrics;

/**
 * A node's latency histograms. No decision depends on them.
 *
 * @param append per entry, from its arrival at the head's replica to its acknowledgement
 * @param sync per write and sync of the store
 * @param delivery per entry, from its timestamp to its push to the tailing readers
 */
public record NodeLatencies(
    LatencyHistogram append, LatencyHistogram sync, LatencyHistogram delivery) {
  public NodeLatencies() {
    this(new LatencyHistogram(), new LatencyHistogram(), new LatencyHistogram());
  }
}
