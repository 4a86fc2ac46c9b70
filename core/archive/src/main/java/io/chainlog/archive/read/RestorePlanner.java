package io.chainlog.archive.read;

import io.chainlog.archive.format.ArchiveObject;
import io.chainlog.client.LogEntry;
import io.chainlog.cluster.ArchiveEnd;
import io.chainlog.cluster.ClusterTime;
import io.chainlog.cluster.LogPosition;
import io.chainlog.cluster.OffsetRange;
import io.chainlog.cluster.OffsetRanges;
import io.chainlog.cluster.admin.RestoredTopic;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Finds what an archive can restore of a topic. It reads a few objects of each log. */
public final class RestorePlanner {
  /** The plan for a log of which the archive has no history. */
  public static final RestoredTopic.RestoredLog ABSENT_LOG =
      new RestoredTopic.RestoredLog(0, 0, 0, LogPosition.ZERO, 0);

  private RestorePlanner() {}

  /**
   * Plans the restore of the entries that are older than {@code untilMs}.
   *
   * @throws IllegalArgumentException if all of those have expired
   */
  public static RestoredTopic.RestoredLog planLog(ArchivedLog log, long untilMs) {
    return planEnd(log, ArchiveEnds.findEnd(log, listOmittedRanges(log, untilMs)));
  }

  /**
   * Returns the time before which no checkpoint was saved after an entry of {@code log} that a
   * restore to {@code untilMs} omits. The clocks of their heads can be wrong in opposite
   * directions.
   */
  public static long findCheckpointUntilMs(ArchivedLog log, long untilMs) {
    LogEntry omitted = untilMs == Long.MAX_VALUE ? null : findFirstEntry(log, untilMs);
    return omitted == null
        ? untilMs
        : Math.clamp(omitted.getTimestampMs() - 2 * ClusterTime.MAX_SKEW_MS, 1, untilMs);
  }

  /**
   * Requires that {@code restored} has every checkpoint that was current at its end. Those from
   * before the archive's start are only in the copies of a later compaction.
   *
   * @param firstOffset that of the topic
   * @throws IllegalArgumentException if it may lack one
   */
  public static void checkCheckpoints(
      ArchivedLog log, RestoredTopic.RestoredLog restored, long firstOffset) {
    long startOffset = log.getStartOffset();
    if (startOffset > firstOffset
        && ArchiveEnds.findRecordedTrimOffset(log, restored.end().offset(), startOffset) < 0) {
      throw new IllegalArgumentException(
          "the archive lacks checkpoints of the time of the restore, because the entries of log %s below offset=%d %s"
              .formatted(
                  log.getLocation(),
                  startOffset,
                  restored.expiredOffset() > 0 ? "have expired" : "were never archived"));
    }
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

  static RestoredTopic.RestoredLog planEnd(ArchivedLog log, @Nullable ArchiveEnd end) {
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

  /** Returns the offsets that a restore to {@code untilMs} omits. */
  static List<OffsetRange> listOmittedRanges(ArchivedLog log, long untilMs) {
    LogEntry later = untilMs == Long.MAX_VALUE ? null : findFirstEntry(log, untilMs);
    return later == null ? List.of() : OffsetRanges.createRanges(later.getOffset(), Long.MAX_VALUE);
  }

  /** Returns the first entry from {@code fromTimeMs} on. */
  static @Nullable LogEntry findFirstEntry(ArchivedLog log, long fromTimeMs) {
    var entries = new ArrayList<LogEntry>();
    var visitor =
        new ArchiveScanner.Visitor() {
          @Override
          public boolean visitEntry(LogEntry entry) {
            entries.add(entry);
            return false;
          }

          @Override
          public void visitGap(long fromOffset, long toOffset) {}
        };
    var range = new ScanRange(ScanRange.OLDEST, fromTimeMs, Long.MAX_VALUE, null);
    new ArchiveScanner(log, range, visitor, Runnable::run).scanEntries();
    return entries.isEmpty() ? null : entries.getFirst();
  }

  private static long findLastEpoch(ArchivedLog log) {
    ArchiveEnd end = ArchiveEnds.findIntactEnd(log, List.of());
    return end == null ? 0 : end.position().epoch();
  }
}
