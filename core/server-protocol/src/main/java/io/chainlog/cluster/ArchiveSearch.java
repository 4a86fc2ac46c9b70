package io.chainlog.cluster;

import com.fasterxml.jackson.annotation.JsonCreator;
import io.chainlog.cluster.wire.SinceVersion;
import java.util.List;

/**
 * Orders the reference of a fenced log to find out whether the archive continues its replica. The
 * log starts no epoch before the answer is no.
 *
 * @param lossEpoch the first lost end that the archive may still reduce
 * @param hiddenRanges offsets that earlier decisions gave up, whatever the archive holds there
 * @param minOffset the archive is known to reach it, so the search waits instead of ending lower
 * @param stopTimeMs the last cluster time that the controllers recorded before a cold start, or 0.
 *     Disks from a snapshot do not know the histories that began later, so those count too, unless
 *     they show that they are of a copy of the cluster.
 */
public record ArchiveSearch(
    long lossEpoch,
    List<OffsetRange> hiddenRanges,
    long minOffset,
    @SinceVersion(ClusterVersion.RELEASE_1_3) long stopTimeMs) {
  @JsonCreator
  public ArchiveSearch {}

  public ArchiveSearch(long lossEpoch, List<OffsetRange> hiddenRanges, long minOffset) {
    this(lossEpoch, hiddenRanges, minOffset, 0);
  }
}
