package io.chainlog.gateway;

/**
 * A snapshot of a gateway's counters and gauges.
 *
 * @param appendCount the appends that devices have sent
 * @param repeatCount the attempts that the gateway has repeated by itself
 * @param flushCount the writes to its links
 * @param takeoverCount the routes that have given a device another primary
 * @param heldBytes the memory of the unanswered appends
 * @param unreachableNodeCount the members and standbys without a responsive link
 * @param writeIntervalNanos that of the {@link WritePacer}
 */
public record GatewayCounts(
    long appendCount,
    long repeatCount,
    long flushCount,
    long takeoverCount,
    long heldBytes,
    int unreachableNodeCount,
    long writeIntervalNanos,
    GatewayLatencies latencies) {}
