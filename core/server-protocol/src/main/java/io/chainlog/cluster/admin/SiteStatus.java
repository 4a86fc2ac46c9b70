package io.chainlog.cluster.admin;

/**
 * The nodes that have one site label and were not declared lost.
 *
 * @param down whether most of them do not poll
 * @param outageMs for how long this leader has seen it down, or 0
 * @param waitLeftMs while it is down, the time until spares replace its replicas; otherwise 0
 */
public record SiteStatus(
    String name,
    boolean down,
    int nodeCount,
    int upNodeCount,
    int headCount,
    long outageMs,
    long waitLeftMs) {}
