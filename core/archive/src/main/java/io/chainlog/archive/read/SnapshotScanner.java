package io.chainlog.archive.read;

import static java.util.Objects.requireNonNull;

import io.chainlog.client.LogEntry;
import io.chainlog.client.snapshot.RecordAssembler;
import io.chainlog.client.snapshot.SnapshotManifest;
import io.chainlog.client.snapshot.SnapshotPage;
import io.chainlog.client.snapshot.SnapshotRecord;
import io.chainlog.cluster.TopicDescriptor;
import java.util.Arrays;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/** Reads the current entries of a compacted log that precede its archive, from a snapshot. */
public final class SnapshotScanner implements ArchiveScanner.Visitor {
  private final RecordAssembler assembler = new RecordAssembler();
  private final ArchivedLog log;
  private final ScanRange range;
  private final ArchiveScanner.Visitor visitor;
  private SnapshotManifest manifest = SnapshotManifest.NONE;
  private boolean isStopped;

  /** {@code range} starts at {@link ScanRange#OLDEST}. */
  public SnapshotScanner(ArchivedLog log, ScanRange range, ArchiveScanner.Visitor visitor) {
    this.log = log;
    this.range = range;
    this.visitor = visitor;
  }

  /**
   * Returns false if the visitor has ended the scan.
   *
   * @param snapshots null if the snapshot log has no history
   * @throws IllegalArgumentException if the archive has no snapshot with those entries
   */
  public boolean scanEntries(
      @Nullable ArchivedLog snapshots, TopicDescriptor topic, Executor executor) {
    var planner =
        new SnapshotRestorePlanner(log, RestorePlanner.planLog(log, Long.MAX_VALUE), topic);
    long endOffset = planner.planLog(snapshots, Long.MAX_VALUE).end().offset();
    if (snapshots != null && endOffset > 0) {
      LogEntry last = RestorePlanner.readEntry(snapshots, endOffset - 1);
      manifest = requireNonNull(SnapshotPage.decodePage(last)).manifest();
      if (manifest.byteCount() > 0) {
        var pages = new ScanRange(manifest.firstPageOffset(), 0, Long.MAX_VALUE, null);
        new ArchiveScanner(snapshots, pages, this, executor).scanEntries();
      }
    }
    if (!isStopped && manifest.endOffset() < log.getStartOffset()) {
      visitor.visitGap(
          Math.max(topic.getFirstOffset(), manifest.endOffset()), log.getStartOffset());
    }
    return !isStopped;
  }

  @Override
  public boolean visitEntry(LogEntry page) {
    for (SnapshotRecord record : assembler.addPage(page)) {
      if (record.fromOffset() >= log.getStartOffset()) {
        return false;
      }
      switch (record) {
        case SnapshotRecord.Kept kept when isSelected(kept.entry()) ->
            isStopped = !visitor.visitEntry(kept.entry());
        case SnapshotRecord.Loss loss when manifest.includesRecord(loss) ->
            visitor.visitGap(loss.fromOffset(), loss.toOffset());
        default -> {}
      }
      if (isStopped) {
        return false;
      }
    }
    return page.getOffset() + 1 < manifest.endPageOffset();
  }

  @Override
  public void visitGap(long fromOffset, long toOffset) {
    if (fromOffset < manifest.endPageOffset()) {
      throw new IllegalArgumentException(
          "the snapshot of log %s has lost its pages from offset=%d"
              .formatted(log.getLocation(), fromOffset));
    }
  }

  private boolean isSelected(LogEntry entry) {
    return entry.getTimestampMs() >= range.fromTimeMs()
        && entry.getTimestampMs() < range.toTimeMs()
        && (range.key() == null || Arrays.equals(range.key(), entry.getKey()));
  }
}
