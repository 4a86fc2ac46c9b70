package io.chainlog.cluster;

import java.util.List;

/**
 * Orders the reference of a fenced log to find out whether the archive continues its replica. The
 * log starts no epoch before the answer is no.
 *
 * @param lossEpoch the first lost end that the archive may still reduce
 * @param hiddenRanges offsets that earlier decisions gave up, whatever the archive holds there
 * @param minOffset the archive is known to reach it, so the search waits instead of ending lower
 */
public record ArchiveSearch(long lossEpoch, List<OffsetRange> hiddenRanges, long minOffset) {}
