package io.chainlog.compaction;

import io.chainlog.client.LogEntry;
import io.chainlog.client.snapshot.RecordAssembler;
import io.chainlog.client.snapshot.SnapshotLog;
import io.chainlog.client.snapshot.SnapshotRecord;
import io.chainlog.protocol.EntryExtension;

/**
 * Writes the records of the next snapshot: those of the previous one and the later entries, except
 * what has been replaced or has expired. An entry without a key is never replaced.
 */
final class SnapshotBuilder {
  private final CompactionClient client;
  private final CompactionInput input;
  private final SnapshotWriter writer;
  private final KeyOffsetMap latestOffsets;
  private final long nowMs;

  /** The start for the previous snapshot's tombstones that have none, or 0 to leave them so. */
  private final long retentionStartMs;

  /** The last entry in {@code latestOffsets}. It stays in the log, so that every read finds one. */
  private long endOffset;

  /** {@code nowMs} must follow the queries of {@code input} and its {@link TrimConfirmation}. */
  SnapshotBuilder(
      CompactionClient client,
      CompactionResources resources,
      CompactionInput input,
      long nowMs,
      boolean startsRetention) {
    this.client = client;
    this.input = input;
    this.nowMs = nowMs;
    retentionStartMs = startsRetention ? nowMs + TrimConfirmation.REMOVED_MEMBER_DELAY_MS : 0;
    writer = new SnapshotWriter(client, resources, input.snapshots(), nowMs);
    latestOffsets = new KeyOffsetMap(resources.keyMapBytes());
    endOffset = input.getFromOffset();
  }

  /** Covers the entries below {@code limitOffset}, or as many as the memory for keys allows. */
  void writeRecords(long limitOffset) {
    var scanner = new RangeScanner(client, input.log(), input.range());
    scanner.scanEntries(input.getFromOffset(), limitOffset, this::mapEntry);
    copyPreviousSnapshot();
    scanner.scanEntries(
        input.getFromOffset(),
        endOffset,
        entry -> {
          copyRecord(new SnapshotRecord(entry, 0));
          return true;
        });
    writer.flushRecords();
  }

  void commitSnapshot() {
    writer.commitSnapshot(endOffset);
  }

  private boolean mapEntry(LogEntry entry) {
    byte[] key = entry.getKey();
    if (key != null && !latestOffsets.putOffset(key, entry.getOffset())) {
      return false;
    }
    endOffset = entry.getOffset();
    return true;
  }

  /**
   * After a loss it takes what is left of any snapshot. The log starts with the last one that was
   * followed by a trim, and later pages repeat offsets.
   */
  private void copyPreviousSnapshot() {
    SnapshotLog previous = input.snapshots();
    var assembler = new RecordAssembler();
    new RangeScanner(client, previous.name(), previous.range())
        .scanEntries(
            input.isDamaged()
                ? previous.range().startOffset()
                : previous.manifest().firstPageOffset(),
            input.isDamaged()
                ? previous.range().latestOffset()
                : previous.manifest().endPageOffset(),
            page -> {
              assembler.addPage(page).forEach(this::copyPreviousRecord);
              return true;
            });
  }

  /**
   * A tombstone's retention starts only when the values that it replaced can no longer be read. A
   * reader that has seen one of them then has the whole retention to reach the tombstone.
   */
  private void copyPreviousRecord(SnapshotRecord record) {
    long offset = record.entry().getOffset();
    if (offset > writer.getLastOffset() && offset < input.getFromOffset()) {
      copyRecord(
          record.tombstoneTimeMs() == 0
              ? new SnapshotRecord(record.entry(), retentionStartMs)
              : record);
    }
  }

  private void copyRecord(SnapshotRecord record) {
    LogEntry entry = record.entry();
    EntryExtension extension = entry.getExtension();
    byte[] key = extension.key();
    if (key != null && latestOffsets.findOffset(key) > entry.getOffset()) {
      return;
    }
    if (key == null || !extension.hasNullValue()) {
      if (!input.isExpired(entry.getTimestampMs(), nowMs)) {
        writer.addValue(entry);
      }
    } else if (record.tombstoneTimeMs() == 0
        || !input.isTombstoneExpired(record.tombstoneTimeMs(), nowMs)) {
      writer.addTombstone(record);
    }
  }
}
