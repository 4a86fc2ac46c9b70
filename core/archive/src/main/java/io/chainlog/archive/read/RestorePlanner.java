package io.chainlog.archive.read;

import io.chainlog.archive.format.ArchiveObject;
import io.chainlog.archive.format.LogLocation;
import io.chainlog.archive.format.ObjectName;
import io.chainlog.archive.format.StoredTopic;
import io.chainlog.archive.store.ArchiveIntegrityException;
import io.chainlog.archive.store.ObjectStore;
import io.chainlog.client.LogEntry;
import io.chainlog.client.snapshot.SnapshotPage;
import io.chainlog.cluster.ArchiveEnd;
import io.chainlog.cluster.LogPosition;
import io.chainlog.cluster.OffsetRange;
import io.chainlog.cluster.OffsetRanges;
import io.chainlog.cluster.TopicDescriptor;
import io.chainlog.cluster.admin.RestoredTopic;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Finds what an archive can restore of a topic. It reads a few objects of each log. */
public final class RestorePlanner {
  private RestorePlanner() {}

  /** Returns the settings of the topic that had {@code name} last. */
  public static TopicDescriptor readNewestTopic(ObjectStore store, String name) {
    return StoredTopic.listTopicIds(store, name).stream()
        .map(topicId -> StoredTopic.readTopic(store, name, topicId).decodeSettings())
        .max(Comparator.comparingLong(topic -> topic.archive().timeMs()))
        .orElseThrow(
            () ->
                new IllegalArgumentException(
                    "the archive at %s has no topic '%s'".formatted(store.getUrl(), name)));
  }

  /**
   * Plans the restore of the entries that are older than {@code untilMs}.
   *
   * @throws IllegalArgumentException if all of those have expired
   */
  public static RestoredTopic.RestoredLog planLog(ArchivedLog log, long untilMs) {
    List<OffsetRange> hiddenRanges =
        untilMs == Long.MAX_VALUE ? List.of() : findLaterOffsets(log, untilMs);
    return planEnd(log, ArchiveEnds.findEnd(log, hiddenRanges));
  }

  /**
   * Plans the restore of a snapshot log up to its last snapshot that has only entries which {@code
   * compactedLog} restores.
   *
   * @throws IllegalArgumentException if that snapshot has expired
   */
  public static RestoredTopic.RestoredLog planSnapshotLog(
      ArchivedLog log, RestoredTopic.RestoredLog compactedLog) {
    long maxOffset = Math.max(compactedLog.end().offset() - 1, compactedLog.startOffset());
    ArchiveEnd end = ArchiveEnds.findEnd(log, List.of());
    while (end != null) {
      long offset = end.position().offset() - 1;
      SnapshotPage page = SnapshotPage.decodePage(readEntry(log, offset));
      if (page != null && page.manifest().endOffset() <= maxOffset) {
        break;
      }
      long nextOffset = page == null ? offset : Math.min(offset, page.manifest().firstPageOffset());
      end = ArchiveEnds.findEnd(log, OffsetRanges.createRanges(nextOffset, Long.MAX_VALUE));
    }
    return planEnd(log, end);
  }

  /** {@code offset} must not be in a gap. */
  public static LogEntry readEntry(ArchivedLog log, long offset) {
    ArchiveObject object = log.getObject(offset);
    return object.readBlocks(List.of(object.getFooter().findBlock(offset))).getFirst().stream()
        .filter(batch -> batch.getEndOffset() > offset)
        .map(batch -> new LogEntry(batch, batch.findEntryIndex(offset), offset))
        .findFirst()
        .orElseThrow();
  }

  private static RestoredTopic.RestoredLog planEnd(ArchivedLog log, @Nullable ArchiveEnd end) {
    long startOffset = log.getHistory().startOffset();
    if (end != null) {
      // Its archiver may have stopped before it had read the object back.
      ArchiveObject last = log.getObject(end.position().offset() - 1);
      last.verifySections();
      log.checkPredecessor(last);
    } else if (log.getStartOffset() > startOffset) {
      throw new IllegalArgumentException(
          "the entries of log %s up to the time of the restore have expired"
              .formatted(log.getLocation()));
    }
    return new RestoredTopic.RestoredLog(
        log.getHistory().historyId(),
        startOffset,
        log.getStartOffset() > startOffset ? log.getStartOffset() : 0,
        end == null ? LogPosition.ZERO : end.position(),
        findLastEpoch(log));
  }

  /** Returns the time of the log's newest archived entry in any history, or 0. */
  public static long findLastTimestamp(ObjectStore store, LogLocation location) {
    long timestampMs = 0;
    for (long historyId : location.listHistoryIds(store)) {
      for (ObjectName name :
          new ObjectName(location, historyId, Long.MAX_VALUE).listDescending(store, 1)) {
        try {
          timestampMs =
              Math.max(timestampMs, ArchiveObject.openObject(store, name).getEnd().timestampMs());
        } catch (ArchiveIntegrityException _) {
          // No archiver continues a history after such an object.
        }
      }
    }
    return timestampMs;
  }

  private static List<OffsetRange> findLaterOffsets(ArchivedLog log, long untilMs) {
    var ranges = new ArrayList<OffsetRange>();
    var visitor =
        new ArchiveScanner.Visitor() {
          @Override
          public boolean visitEntry(LogEntry entry) {
            ranges.add(new OffsetRange(entry.getOffset(), Long.MAX_VALUE));
            return false;
          }

          @Override
          public void visitGap(long fromOffset, long toOffset) {}
        };
    var range = new ScanRange(ScanRange.OLDEST, untilMs, Long.MAX_VALUE, null);
    new ArchiveScanner(log, range, visitor, Runnable::run).scanEntries();
    return ranges;
  }

  private static long findLastEpoch(ArchivedLog log) {
    ArchiveEnd end = ArchiveEnds.findIntactEnd(log, List.of());
    return end == null ? 0 : end.position().epoch();
  }
}
