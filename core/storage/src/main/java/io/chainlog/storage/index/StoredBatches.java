package io.chainlog.storage.index;

import io.chainlog.cluster.OffsetRange;
import io.chainlog.protocol.RecordBatch;
import java.util.List;

/** The result of reading consecutive batches. Both lists are in ascending order of offset. */
public record StoredBatches(List<RecordBatch> intactBatches, List<OffsetRange> damagedRanges) {}
