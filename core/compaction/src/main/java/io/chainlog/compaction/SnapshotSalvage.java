package io.chainlog.compaction;

import io.chainlog.client.LogEntry;
import io.chainlog.client.snapshot.RecordAssembler;
import io.chainlog.client.snapshot.SnapshotLog;
import io.chainlog.client.snapshot.SnapshotPage;
import io.chainlog.client.snapshot.SnapshotRecord;
import java.util.function.Consumer;

/**
 * Recovers the records of a damaged snapshot log, with a loss for all offsets that missing pages
 * may have held. The log starts with the last snapshot that was followed by a trim. Later pages, of
 * complete or abandoned snapshots, repeat offsets.
 */
final class SnapshotSalvage {
  private static final long NO_MISSING_PAGE = -1;

  private final RecordAssembler assembler = new RecordAssembler();
  private final Consumer<SnapshotRecord> output;

  /** The start of the compacted log itself. */
  private final long endOffset;

  /** Each offset below it has been passed on, was removed by a compaction, or is in a loss. */
  private long coveredOffset;

  private long nextPageOffset;

  /** The first page that is missing after the last record. */
  private long missingPageOffset = NO_MISSING_PAGE;

  SnapshotSalvage(CompactionInput input, Consumer<SnapshotRecord> output) {
    this.output = output;
    SnapshotLog log = input.snapshots();
    endOffset = input.getFromOffset();
    coveredOffset = input.range().startOffset();
    nextPageOffset = log.range().startOffset();
    if (log.manifest().firstPageOffset() < nextPageOffset) {
      missingPageOffset = log.manifest().firstPageOffset();
    }
  }

  void addPage(LogEntry entry) {
    if (entry.getOffset() != nextPageOffset && missingPageOffset == NO_MISSING_PAGE) {
      missingPageOffset = nextPageOffset;
    }
    nextPageOffset = entry.getOffset() + 1;
    SnapshotPage page = SnapshotPage.decodePage(entry);
    long intactEndOffset =
        missingPageOffset == NO_MISSING_PAGE ? entry.getOffset() : missingPageOffset;
    if (page != null
        && page.manifest().endOffset() >= endOffset
        && page.manifest().endPageOffset() == intactEndOffset) {
      // The last record was the last one of a complete snapshot.
      coveredOffset = endOffset;
    }
    assembler.addPage(entry).forEach(this::addRecord);
  }

  /** Follows the last page. No entry below the end offset is later than {@code timestampMs}. */
  void finishSalvage(long timestampMs) {
    addLoss(endOffset, timestampMs);
  }

  private void addRecord(SnapshotRecord record) {
    SnapshotPage.Bounds bounds = record.getBounds();
    if (missingPageOffset != NO_MISSING_PAGE) {
      addLoss(Math.min(record.fromOffset(), endOffset), bounds.timestampMs());
      missingPageOffset = NO_MISSING_PAGE;
    }
    if (record instanceof SnapshotRecord.Loss loss && loss.fromOffset() < coveredOffset) {
      addLoss(Math.min(loss.toOffset(), endOffset), loss.timestampMs());
    } else if (record.fromOffset() >= coveredOffset && record.fromOffset() < endOffset) {
      output.accept(record);
    }
    coveredOffset = Math.max(coveredOffset, bounds.offset() + 1);
  }

  private void addLoss(long toOffset, long timestampMs) {
    if (coveredOffset < toOffset) {
      output.accept(
          new SnapshotRecord.Loss(coveredOffset, toOffset, timestampMs, /* isLostEnd= */ false));
      coveredOffset = toOffset;
    }
  }
}
