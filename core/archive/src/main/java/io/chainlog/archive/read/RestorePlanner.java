package io.chainlog.archive.read;

import io.chainlog.archive.format.ArchiveObject;
import io.chainlog.archive.format.LogLocation;
import io.chainlog.archive.format.ObjectName;
import io.chainlog.archive.format.StoredTopic;
import io.chainlog.archive.store.ArchiveIntegrityException;
import io.chainlog.archive.store.ObjectStore;
import io.chainlog.client.LogEntry;
import io.chainlog.cluster.ArchiveEnd;
import io.chainlog.cluster.LogPosition;
import io.chainlog.cluster.OffsetRange;
import io.chainlog.cluster.TopicDescriptor;
import io.chainlog.cluster.admin.RestoredTopic;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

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
    ArchiveEnd end = ArchiveEnds.findEnd(log, hiddenRanges);
    long startOffset = log.getHistory().startOffset();
    if (end != null) {
      // Its archiver may have stopped before it had read the object back.
      ArchiveObject last = log.getObject(end.position().offset() - 1);
      last.verifySections();
      log.checkPredecessor(last);
    } else if (log.getStartOffset() > startOffset) {
      throw new IllegalArgumentException(
          "the entries of log %s from before %s have expired"
              .formatted(log.getLocation(), Instant.ofEpochMilli(untilMs)));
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
