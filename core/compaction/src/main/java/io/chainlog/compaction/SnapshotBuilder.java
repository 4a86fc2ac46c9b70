package io.chainlog.compaction;

import io.chainlog.client.LogEntry;
import io.chainlog.client.LogRange;
import io.chainlog.client.snapshot.RecordAssembler;
import io.chainlog.client.snapshot.SnapshotManifest;
import io.chainlog.client.snapshot.SnapshotRecord;
import io.chainlog.protocol.EntryExtension;
import io.chainlog.protocol.LogGap;
import java.util.ArrayDeque;
import java.util.function.Consumer;

/**
 * Writes the records of the next snapshot: those of the previous one and the later entries, except
 * what has been replaced or has expired. An entry without a key is never replaced, and nor is a
 * loss, whose keys are unknown.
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
    if (input.isDamaged()) {
      salvagePreviousSnapshots(
          scanner
              .findFirstTimestampMs(input.getFromOffset(), input.range().latestOffset())
              .orElse(nowMs));
    } else {
      copyPreviousSnapshot();
    }
    var gaps = new ArrayDeque<>(input.listLostRanges());
    scanner.scanEntries(
        input.getFromOffset(),
        endOffset + 1,
        entry -> {
          while (!gaps.isEmpty() && gaps.peek().toOffset() <= entry.getOffset()) {
            copyGap(gaps.remove(), entry.getTimestampMs());
          }
          if (entry.getOffset() < endOffset) {
            copyEntry(new SnapshotRecord.Kept(entry, 0));
          }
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

  private void copyPreviousSnapshot() {
    SnapshotManifest manifest = input.snapshots().manifest();
    var assembler = new RecordAssembler();
    scanPages(
        manifest.firstPageOffset(),
        manifest.endPageOffset(),
        page ->
            assembler.addPage(page).stream()
                .filter(manifest::includesRecord)
                .forEach(this::copyPreviousRecord));
  }

  private void salvagePreviousSnapshots(long maxTimestampMs) {
    LogRange pages = input.snapshots().range();
    var salvage = new SnapshotSalvage(input, this::copyPreviousRecord);
    scanPages(pages.startOffset(), pages.latestOffset(), salvage::addPage);
    salvage.finishSalvage(maxTimestampMs);
  }

  private void scanPages(long fromOffset, long toOffset, Consumer<LogEntry> visitor) {
    new RangeScanner(client, input.snapshots().name(), input.snapshots().range())
        .scanEntries(
            fromOffset,
            toOffset,
            page -> {
              visitor.accept(page);
              return true;
            });
  }

  /**
   * A tombstone's retention starts only when the values that it replaced can no longer be read. A
   * reader that has seen one of them then has the whole retention to reach the tombstone.
   */
  private void copyPreviousRecord(SnapshotRecord record) {
    if (record instanceof SnapshotRecord.Kept kept) {
      copyEntry(
          kept.tombstoneTimeMs() == 0
              ? new SnapshotRecord.Kept(kept.entry(), retentionStartMs)
              : kept);
    } else {
      copyUnlessExpired(record);
    }
  }

  private void copyGap(LogGap gap, long nextTimestampMs) {
    copyUnlessExpired(
        new SnapshotRecord.Loss(
            Math.max(gap.fromOffset(), input.getFromOffset()),
            gap.toOffset(),
            nextTimestampMs,
            gap.kind() == LogGap.Kind.END));
  }

  private void copyEntry(SnapshotRecord.Kept record) {
    LogEntry entry = record.entry();
    EntryExtension extension = entry.getExtension();
    byte[] key = extension.key();
    if (key != null && latestOffsets.findOffset(key) > entry.getOffset()) {
      return;
    }
    if (key == null || !extension.hasNullValue()) {
      copyUnlessExpired(record);
    } else if (record.tombstoneTimeMs() == 0
        || !input.isTombstoneExpired(record.tombstoneTimeMs(), nowMs)) {
      writer.addTombstone(record);
    }
  }

  private void copyUnlessExpired(SnapshotRecord record) {
    if (!input.isExpired(record.getBounds().timestampMs(), nowMs)) {
      writer.addAgingRecord(record);
    }
  }
}
