package io.chainlog.cluster.admin;

import io.chainlog.cluster.ClusterVersion;
import io.chainlog.cluster.wire.SinceVersion;

/**
 * A heavy or throttled sender of one log.
 *
 * @param credentialId empty without security
 */
@SinceVersion(ClusterVersion.RELEASE_1_2)
public record SenderStatus(
    String topic,
    int log,
    String credentialId,
    String clientId,
    long bytesPerSecond,
    boolean throttled) {}
