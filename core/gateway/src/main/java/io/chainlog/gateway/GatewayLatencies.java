package io.chainlog.gateway;

import io.chainlog.replication.metrics.LatencyHistogram;

/**
 * The stages of an append in a gateway. No decision depends on them.
 *
 * @param queue from its decoding to its first write on a link: the wait for a head, for credit and
 *     for coalescing
 * @param node from the write of an attempt to the decoding of the head's answer
 * @param response from the first answer of an iteration to the last write to a device
 */
public record GatewayLatencies(
    LatencyHistogram queue, LatencyHistogram node, LatencyHistogram response) {
  public GatewayLatencies() {
    this(new LatencyHistogram(), new LatencyHistogram(), new LatencyHistogram());
  }

  /** Adds the durations of {@code other}, and returns this. */
  public GatewayLatencies addDurations(GatewayLatencies other) {
    queue.addDurations(other.queue);
    node.addDurations(other.node);
    response.addDurations(other.response);
    return this;
  }
}
