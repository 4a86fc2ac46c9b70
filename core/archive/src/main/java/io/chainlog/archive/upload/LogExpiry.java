package io.chainlog.archive.upload;

import io.chainlog.archive.format.EntryBlock;
import io.chainlog.archive.format.ExpiryMarkers;
import io.chainlog.archive.format.IdSummary;
import io.chainlog.archive.format.LogLocation;
import io.chainlog.archive.format.ObjectName;
import io.chainlog.archive.format.OffsetKeys;
import io.chainlog.archive.read.ArchiveEnds;
import io.chainlog.archive.read.ArchivedLog;
import io.chainlog.archive.read.ArchivedRequestIds;
import io.chainlog.archive.read.RestorePlanner;
import io.chainlog.archive.store.ArchiveIntegrityException;
import io.chainlog.archive.store.ObjectStore;
import io.chainlog.cluster.ArchiveEnd;
import io.chainlog.cluster.OffsetRanges;
import io.chainlog.cluster.TopicDescriptor;
import io.chainlog.cluster.admin.ArchivedLogStatus;
import io.chainlog.cluster.archive.ArchiveReference;
import java.util.List;

/**
 * Deletes the old objects of one log. The caller runs {@link #keepRequestIds}, has the controllers
 * commit the new start, and then runs {@link #deleteObjects}. After a failure, it starts again.
 */
public final class LogExpiry {
  private static final int PAGE_SIZE = 1000;

  private final ObjectStore store;
  private final ArchivedLog log;
  private final long offset;

  private LogExpiry(ArchivedLog log, long offset) {
    this.store = log.getStore();
    this.log = log;
    this.offset = offset;
  }

  /**
   * Selects the objects whose entries are all trimmed and older than {@code beforeMs}. The one with
   * the last trimmed entry stays, because each new history is compared with it.
   */
  public static LogExpiry planExpiry(
      ObjectStore store, TopicDescriptor topic, ArchivedLogStatus status, long beforeMs) {
    if (!status.confirmed()) {
      throw new IllegalArgumentException(
          "no archiver has confirmed log %s/%d yet; run chainlog archive run"
              .formatted(topic.name(), status.log()));
    }
    var location = new LogLocation(topic.name(), topic.topicId(), status.log());
    ArchivedLog log =
        ArchivedLog.openHistory(store, location, status.historyId())
            .raiseStartOffset(topic.archive().getExpiredOffset(status.log()));
    long limit = status.trimOffset() - 1;
    if (limit >= log.getStartOffset()) {
      limit = Math.min(limit, log.findOffsetByTime(beforeMs, log.getObject(limit).getName()));
      // A restore needs a last entry. Of the checkpoints, it needs all that were current at
      // beforeMs.
      ArchiveEnd end =
          ArchiveEnds.findEnd(
              log,
              ArchiveReference.isServed(topic)
                  ? List.of()
                  : OffsetRanges.createRanges(limit, Long.MAX_VALUE));
      limit =
          end == null
              ? 0
              : Math.min(
                  limit,
                  ArchiveReference.isServed(topic)
                      ? end.position().offset() - 1
                      : end.trimOffset());
    }
    long offset =
        limit < log.getStartOffset()
            ? log.getStartOffset()
            : log.getObject(limit).getName().firstOffset();
    if (ArchiveReference.isServed(topic) && offset > log.getStartOffset()) {
      offset = keepEntryOfTime(log, offset, beforeMs);
    }
    return new LogExpiry(log, offset > log.getHistory().startOffset() ? offset : 0);
  }

  /** A restore to any time after {@code timeMs} needs a last entry, also of a log that was idle. */
  private static long keepEntryOfTime(ArchivedLog log, long offset, long timeMs) {
    EntryBlock block = log.getObject(offset).getFooter().findBlock(offset);
    if (!block.isGap()
        && log.findLostRange(offset) == null
        && (block.lastTimestampMs() <= timeMs
            || RestorePlanner.readEntry(log, offset).getTimestampMs() <= timeMs)) {
      return offset;
    }
    ArchiveEnd end = ArchiveEnds.findEnd(log, OffsetRanges.createRanges(offset, Long.MAX_VALUE));
    return end == null
        ? offset
        : log.getObject(end.position().offset() - 1).getName().firstOffset();
  }

  /** Returns the log's new start, or 0 if none of its entries expires. */
  public long getOffset() {
    return offset;
  }

  /**
   * Makes sure that intact summaries have the request ids of all objects that will be deleted, and
   * keeps the fingerprint of their last entry.
   */
  public void keepRequestIds() {
    keepLastFingerprint();
    String directory = IdSummary.formatDirectory(log.getLocation(), log.getHistory().historyId());
    for (long endOffset = offset; endOffset > log.getStartOffset(); ) {
      IdSummary summary = ArchivedRequestIds.findSummary(log, endOffset);
      if (summary == null || summary.getEndOffset() < endOffset) {
        String key = OffsetKeys.formatKey(directory, endOffset);
        // A damaged summary may occupy the key.
        store.deleteObjects(List.of(key));
        IdSummarizer.summarizeIds(log, endOffset);
        summary = IdSummary.readSummary(store, key);
      } else {
        syncSummaries(endOffset);
      }
      endOffset = summary.exact().range().fromOffset();
    }
  }

  /** A summary can be of any history, and its creator may have been killed before its sync. */
  private void syncSummaries(long endOffset) {
    for (long historyId : log.getLocation().listHistoryIds(store)) {
      store.syncObject(
          OffsetKeys.formatKey(IdSummary.formatDirectory(log.getLocation(), historyId), endOffset));
    }
  }

  private void keepLastFingerprint() {
    if (offset <= log.getStartOffset()) {
      return;
    }
    try {
      long fingerprint = log.getObject(offset - 1).getFooter().lastFingerprint();
      ExpiryMarkers.storeFingerprint(store, log.getLocation(), offset, fingerprint);
    } catch (ArchiveIntegrityException _) {
      // An expiry is a way to remove a damaged object whose ids a summary has.
    }
  }

  /** Returns the number of deleted objects, of all histories. */
  public long deleteObjects() {
    if (offset == 0) {
      return 0;
    }
    ExpiryMarkers.storeMarker(store, log.getLocation(), offset);
    long objectCount = 0;
    for (long historyId : log.getLocation().listHistoryIds(store)) {
      for (long endOffset = offset; endOffset > 0; ) {
        List<ObjectName> names =
            new ObjectName(log.getLocation(), historyId, endOffset - 1)
                .listDescending(store, PAGE_SIZE);
        store.deleteObjects(names.stream().map(ObjectName::formatKey).toList());
        objectCount += names.size();
        endOffset = names.size() < PAGE_SIZE ? 0 : names.getLast().firstOffset();
      }
    }
    return objectCount;
  }
}
