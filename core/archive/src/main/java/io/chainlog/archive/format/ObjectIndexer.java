package io.chainlog.archive.format;

import io.chainlog.cluster.LogPosition;
import io.chainlog.protocol.EntryFormat;
import io.chainlog.protocol.RecordBatch;
import java.util.ArrayList;
import java.util.List;

/** Derives an object's indexes from its batches, for an upload and for a verification. */
final class ObjectIndexer {
  final KeyIndex keys = new KeyIndex();
  final RequestIdRun requestIds = new RequestIdRun();
  final List<LogPosition> epochs = new ArrayList<>();
  int keylessCount;
  long maxProducerTimestampMs;

  /** Adds the entries from {@code firstOffset} on. */
  void addBatch(RecordBatch batch, long firstOffset, int blockIndex) {
    if (epochs.isEmpty() || epochs.getLast().epoch() != batch.getEpoch()) {
      epochs.add(new LogPosition(batch.getEpoch(), firstOffset));
    }
    byte[] bytes = batch.getBytes();
    int entryIndex = batch.findEntryIndex(firstOffset);
    for (long offset = firstOffset; offset < batch.getEndOffset(); offset++) {
      requestIds.addEntry(bytes, entryIndex, offset);
      maxProducerTimestampMs =
          Math.max(maxProducerTimestampMs, EntryFormat.getProducerTimestampMs(bytes, entryIndex));
      byte[] key = EntryFormat.decodeExtension(bytes, entryIndex).key();
      if (key == null) {
        keylessCount++;
      } else {
        keys.addKey(key, blockIndex);
      }
      entryIndex += EntryFormat.getEntryLength(bytes, entryIndex);
    }
  }
}
