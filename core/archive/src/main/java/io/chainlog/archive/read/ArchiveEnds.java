package io.chainlog.archive.read;

import static java.util.Objects.requireNonNull;

import io.chainlog.archive.format.ArchiveObject;
import io.chainlog.archive.format.EntryBlock;
import io.chainlog.archive.format.LogLocation;
import io.chainlog.archive.format.ObjectFooter;
import io.chainlog.archive.format.ObjectName;
import io.chainlog.archive.store.ArchiveIntegrityException;
import io.chainlog.archive.store.ObjectStore;
import io.chainlog.archive.store.ObjectStoreException;
import io.chainlog.cluster.ArchiveEnd;
import io.chainlog.cluster.EpochHistory;
import io.chainlog.cluster.LogPosition;
import io.chainlog.cluster.OffsetRange;
import io.chainlog.cluster.OffsetRanges;
import io.chainlog.cluster.archive.EndQuery;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Finds where an archived log ends, for a log that resumes there. */
public final class ArchiveEnds {
  private static final Logger LOGGER = LoggerFactory.getLogger(ArchiveEnds.class);

  private ArchiveEnds() {}

  /**
   * Returns the end of the last entry outside {@code hiddenRanges}, or null if there is no such
   * entry.
   */
  public static @Nullable ArchiveEnd findEnd(ArchivedLog log, List<OffsetRange> hiddenRanges) {
    List<OffsetRange> lostRanges = log.getHistory().lostRanges();
    LogPosition position = findLastEntry(log, OffsetRanges.mergeRanges(lostRanges, hiddenRanges));
    return position == null
        ? null
        : new ArchiveEnd(
            log.getHistory().historyId(),
            position,
            findTrimOffset(log, position.offset()),
            OffsetRanges.intersectRanges(
                lostRanges, OffsetRanges.createRanges(0, position.offset())));
  }

  /**
   * Returns the archived end that the replica of {@code query} lacks, or {@link ArchiveEnd#NONE}.
   * Among the histories that agree with the replica, a later one counts only if it has all entries
   * of the earlier choice, which that of a copy of the cluster has not. A choice that adds nothing
   * to the replica excludes none, because a later history can start after its end.
   *
   * @param historyId the only history to consider, or 0
   */
  public static ArchiveEnd findContinuation(
      ObjectStore store, LogLocation location, long historyId, EndQuery query) {
    ArchivedLog selected = null;
    ArchiveEnd end = null;
    var failures = new TreeMap<Long, ArchiveIntegrityException>();
    for (ArchivedLog log : listHistories(store, location, historyId, failures)) {
      try {
        if (agreesWithReplica(log, query)
            && (end == null
                || !isAfterReplica(end.position(), query)
                || HistorySelector.containsLastEntry(log, requireNonNull(selected)))) {
          end = findIntactEnd(log, query.search().hiddenRanges());
          selected = log;
        }
      } catch (ArchiveIntegrityException e) {
        failures.put(log.getHistory().historyId(), e);
      }
    }
    if (end == null
        && selected != null
        && selected.getHistory().startOffset() == query.search().minOffset()) {
      // A restore that has no entry of the log, but the request ids from before its archive.
      long offset = query.search().minOffset();
      end = new ArchiveEnd(historyId, new LogPosition(0, offset), offset, List.of());
    }
    boolean isLater = end != null && isAfterReplica(end.position(), query);
    long endOffset = isLater ? requireNonNull(end).position().offset() : query.endOffset();
    if (endOffset < query.search().minOffset()) {
      throw new ObjectStoreException(
          "%s has no intact objects up to offset=%d"
              .formatted(store.formatUrl(location.formatDirectory()), query.search().minOffset()),
          null);
    }
    failures.forEach(
        (id, failure) -> {
          if (hasEntryAfter(
              store, new ObjectName(location, id, Long.MAX_VALUE), endOffset, query)) {
            throw new ObjectStoreException(
                "log %s has archived entries after offset=%d, but %s"
                    .formatted(location, endOffset, failure.getMessage()),
                failure);
          }
          LOGGER.warn("log {} cannot resume from a history: {}", location, failure.getMessage());
        });
    return isLater ? requireNonNull(end) : ArchiveEnd.NONE;
  }

  /** Reads only the last object of a history, so that the log waits for the repair of others. */
  private static boolean hasEntryAfter(
      ObjectStore store, ObjectName highestName, long endOffset, EndQuery query) {
    try {
      return highestName.listDescending(store, 1).stream()
          .flatMap(name -> ArchiveObject.openObject(store, name).getFooter().blocks().stream())
          .anyMatch(
              block ->
                  !block.isGap()
                      && block.endOffset() > endOffset
                      && OffsetRanges.findRange(
                              query.search().hiddenRanges(), block.endOffset() - 1)
                          == null);
    } catch (ArchiveIntegrityException _) {
      return false;
    }
  }

  private static List<ArchivedLog> listHistories(
      ObjectStore store,
      LogLocation location,
      long historyId,
      Map<Long, ArchiveIntegrityException> failures) {
    var histories = new ArrayList<ArchivedLog>();
    for (long id : historyId == 0 ? location.listHistoryIds(store) : List.of(historyId)) {
      try {
        histories.add(ArchivedLog.openHistory(store, location, id));
      } catch (ArchiveIntegrityException e) {
        failures.put(id, e);
      }
    }
    histories.sort(Comparator.comparingLong(log -> log.getHistory().timeMs()));
    return histories;
  }

  /** No epoch is issued in two histories, so one entry identifies all before it. */
  private static boolean agreesWithReplica(ArchivedLog log, EndQuery query) {
    long offset = query.committedEntryOffset();
    if (log.getHistory().startOffset() > Math.max(query.commitOffset(), query.startOffset())
        || log.findLostRange(offset - 1) != null) {
      return false;
    }
    LogPosition shared =
        findLastEntry(
            log,
            OffsetRanges.mergeRanges(
                log.getHistory().lostRanges(), OffsetRanges.createRanges(offset, Long.MAX_VALUE)));
    return shared == null || query.history().containsBatch(shared.epoch(), shared.offset() - 1);
  }

  private static boolean isAfterReplica(LogPosition position, EndQuery query) {
    EpochHistory history = query.history();
    return position.offset() > query.commitOffset()
        && position.epoch() >= history.getEpochAt(query.endOffset() - 1)
        && history.findCommonOffset(position, query.endOffset()) < position.offset();
  }

  /** An archiver may have been killed before it could notice that its last object is damaged. */
  static @Nullable ArchiveEnd findIntactEnd(ArchivedLog log, List<OffsetRange> hiddenRanges) {
    List<OffsetRange> skippedRanges = hiddenRanges;
    for (ObjectName name = log.findName(Long.MAX_VALUE);
        name != null;
        name = log.findName(name.firstOffset() - 1)) {
      try {
        return findEnd(log, skippedRanges);
      } catch (ArchiveIntegrityException e) {
        LOGGER.warn("log {} resumes before an object: {}", log.getLocation(), e.getMessage());
        skippedRanges =
            OffsetRanges.mergeRanges(
                hiddenRanges, OffsetRanges.createRanges(name.firstOffset(), Long.MAX_VALUE));
      }
    }
    return null;
  }

  private static @Nullable LogPosition findLastEntry(
      ArchivedLog log, List<OffsetRange> hiddenRanges) {
    long endOffset = Long.MAX_VALUE;
    while (true) {
      OffsetRange hidden = OffsetRanges.findRange(hiddenRanges, endOffset - 1);
      endOffset = hidden == null ? endOffset : hidden.fromOffset();
      ObjectName name = endOffset <= log.getStartOffset() ? null : log.findName(endOffset - 1);
      if (name == null) {
        return null;
      }
      ObjectFooter footer = ArchiveObject.openObject(log.getStore(), name).getFooter();
      if (footer.getEndOffset() < endOffset) {
        endOffset = footer.getEndOffset();
        continue;
      }
      EntryBlock block = footer.findBlock(endOffset - 1);
      if (!block.isGap()) {
        return new LogPosition(footer.findEpoch(endOffset - 1), endOffset);
      }
      endOffset = block.firstOffset();
    }
  }

  private static long findTrimOffset(ArchivedLog log, long endOffset) {
    return Math.max(findRecordedTrimOffset(log, endOffset, 0), log.getStartOffset());
  }

  /**
   * Returns the last trim offset of at least {@code minOffset} in an object that ends at or below
   * {@code endOffset}, or -1.
   */
  static long findRecordedTrimOffset(ArchivedLog log, long endOffset, long minOffset) {
    for (ObjectName name = log.findName(endOffset - 1);
        name != null;
        name = log.findName(name.firstOffset() - 1)) {
      try {
        ObjectFooter footer = ArchiveObject.openObject(log.getStore(), name).getFooter();
        if (footer.getEndOffset() <= endOffset && footer.trimOffset() >= minOffset) {
          return footer.trimOffset();
        }
      } catch (ArchiveIntegrityException _) {
        // An earlier trim offset is valid too, and the copy reports the object.
      }
    }
    return ObjectFooter.UNKNOWN_TRIM_OFFSET;
  }
}
