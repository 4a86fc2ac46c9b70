package io.chainlog.simulator.invariant;

import io.chainlog.protocol.EntryFormat;
import io.chainlog.protocol.RecordBatch;

/** An entry of a {@link ReferenceLog}, at {@code entryIndex} in the bytes of {@code batch}. */
public record CommittedEntry(
    int logId, long offset, RequestKey key, RecordBatch batch, int entryIndex) {
  public boolean hasSameBytes(byte[] entry) {
    return EntryFormat.isSameEntry(batch.getBytes(), entryIndex, entry, 0);
  }
}
