package io.chainlog.cluster;

import io.chainlog.cluster.wire.SinceVersion;

/**
 * What one sender has recently appended to one log.
 *
 * @param throttled whether a quota has delayed or refused it
 */
@SinceVersion(ClusterVersion.RELEASE_1_2)
public record SenderRate(Sender sender, long bytesPerSecond, boolean throttled) {}
