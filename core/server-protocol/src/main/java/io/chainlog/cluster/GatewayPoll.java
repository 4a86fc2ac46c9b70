package io.chainlog.cluster;

/**
 * Registers a gateway, and asks for the table. The answers are those of a {@link Poll}.
 *
 * @param clusterId the cluster from which the gateway has its table, or 0
 * @param sequence increases with every poll of an incarnation
 * @param stamp that of its table, or {@link TableStamp#NONE}
 * @param listed whether clients may use it, which is false during its warm-up and its stop
 */
public record GatewayPoll(
    long clusterId,
    GatewayDescriptor gateway,
    long sequence,
    TableStamp stamp,
    boolean listed,
    VersionRange supportedVersions) {}
