package io.chainlog.cluster;

import io.chainlog.cluster.wire.SinceVersion;
import java.util.List;

/**
 * Registers a gateway, and asks for the table. The answers are those of a {@link Poll}.
 *
 * @param clusterId the cluster from which the gateway has its table, or 0
 * @param sequence increases with every poll of an incarnation
 * @param stamp that of its table, or {@link TableStamp#NONE}
 * @param listed whether clients may use it, which is false during its warm-up, a fault and its stop
 * @param fault why it has left the list by itself, or an empty string
 * @param unreachedNodeIds the members and standbys that do not answer it
 */
public record GatewayPoll(
    long clusterId,
    GatewayDescriptor gateway,
    long sequence,
    TableStamp stamp,
    boolean listed,
    VersionRange supportedVersions,
    @SinceVersion(ClusterVersion.RELEASE_1_3) String fault,
    @SinceVersion(ClusterVersion.RELEASE_1_3) List<String> unreachedNodeIds) {}
