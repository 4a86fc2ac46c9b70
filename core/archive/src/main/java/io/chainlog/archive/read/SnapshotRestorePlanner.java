package io.chainlog.archive.read;

import io.chainlog.archive.format.ObjectName;
import io.chainlog.archive.store.ArchiveIntegrityException;
import io.chainlog.client.snapshot.SnapshotManifest;
import io.chainlog.client.snapshot.SnapshotPage;
import io.chainlog.cluster.ArchiveEnd;
import io.chainlog.cluster.OffsetRanges;
import io.chainlog.cluster.TopicDescriptor;
import io.chainlog.cluster.admin.RestoredTopic;
import org.jspecify.annotations.Nullable;

/**
 * Ends a restored snapshot log at its last intact snapshot that was made before the time of the
 * restore, and has only entries which the compacted log restores. That snapshot must have all keys
 * that the restored log has trimmed.
 */
public final class SnapshotRestorePlanner {
  private final ArchivedLog compactedLog;
  private final RestoredTopic.RestoredLog restored;
  private final TopicDescriptor topic;

  /** The first bad object that the search has passed. */
  private @Nullable ArchiveIntegrityException damage;

  /** {@code restored} is the plan for {@code compactedLog}, which is of {@code topic}. */
  public SnapshotRestorePlanner(
      ArchivedLog compactedLog, RestoredTopic.RestoredLog restored, TopicDescriptor topic) {
    this.compactedLog = compactedLog;
    this.restored = restored;
    this.topic = topic;
  }

  /**
   * Plans the restore of {@code log}, which is null if it has no history.
   *
   * @throws IllegalArgumentException if the archive has no such snapshot
   * @throws ArchiveIntegrityException if a bad object may have it
   */
  public RestoredTopic.RestoredLog planLog(@Nullable ArchivedLog log, long untilMs) {
    // Without an entry, nothing shows that the snapshot at the archive's start precedes untilMs.
    if (untilMs < Long.MAX_VALUE
        && restored.end().offset() == 0
        && restored.startOffset() > topic.getFirstOffset()) {
      throw createRefusal(restored.startOffset());
    }
    long trimOffset =
        Math.max(
            compactedLog.getStartOffset(),
            ArchiveEnds.findRecordedTrimOffset(compactedLog, restored.end().offset(), 0));
    // An object that was uploaded after untilMs can have the trim offset of a later compaction.
    // Without an age limit, its snapshot lacks only entries that restored ones have replaced.
    RestoredTopic.RestoredLog plan = findPlan(log, untilMs, trimOffset);
    if (plan == null && untilMs < Long.MAX_VALUE && !topic.config().appliesRetention()) {
      plan = findPlan(log, Long.MAX_VALUE, trimOffset);
    }
    if (plan == null) {
      throw damage != null ? damage : createRefusal(trimOffset);
    }
    return plan;
  }

  /**
   * Returns null if the last snapshot from before {@code untilMs} ends below {@code trimOffset}.
   */
  private RestoredTopic.@Nullable RestoredLog findPlan(
      @Nullable ArchivedLog log, long untilMs, long trimOffset) {
    if (log == null) {
      return trimOffset <= topic.getFirstOffset() ? RestorePlanner.ABSENT_LOG : null;
    }
    long maxOffset = Math.max(restored.end().offset() - 1, restored.startOffset());
    for (long endOffset = Long.MAX_VALUE; ; ) {
      RestoredTopic.RestoredLog plan;
      SnapshotManifest manifest = SnapshotManifest.NONE;
      try {
        ArchiveEnd end =
            ArchiveEnds.findEnd(log, OffsetRanges.createRanges(endOffset, Long.MAX_VALUE));
        if (end != null) {
          long offset = end.position().offset() - 1;
          SnapshotPage page = SnapshotPage.decodePage(RestorePlanner.readEntry(log, offset));
          if (page == null
              || page.manifest().endOffset() > maxOffset
              || page.manifest().timeMs() >= untilMs) {
            endOffset = page == null ? offset : Math.min(offset, page.manifest().firstPageOffset());
            continue;
          }
          manifest = page.manifest();
        }
        plan = RestorePlanner.planEnd(log, end);
      } catch (ArchiveIntegrityException e) {
        ObjectName name = log.findName(endOffset - 1);
        if (name == null) {
          throw e;
        }
        damage = damage == null ? e : damage;
        endOffset = name.firstOffset();
        continue;
      }
      // The restored cluster reports a snapshot that was given up, as the former one did.
      long planEndOffset = plan.end().offset();
      boolean isGivenUp =
          endOffset == Long.MAX_VALUE
              && log.getHistory().lostRanges().stream()
                  .anyMatch(range -> range.toOffset() > planEndOffset);
      boolean hasPages =
          manifest.byteCount() == 0 || manifest.firstPageOffset() >= log.getStartOffset();
      return isGivenUp
              || trimOffset <= Math.max(topic.getFirstOffset(), hasPages ? manifest.endOffset() : 0)
          ? plan
          : null;
    }
  }

  private IllegalArgumentException createRefusal(long trimOffset) {
    return new IllegalArgumentException(
        "the archive has no snapshot that precedes the selected entries and has the keys of log %s below offset=%d"
            .formatted(compactedLog.getLocation(), trimOffset));
  }
}
