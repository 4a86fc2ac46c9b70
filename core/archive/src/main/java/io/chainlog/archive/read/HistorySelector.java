package io.chainlog.archive.read;

import io.chainlog.archive.format.ArchiveObject;
import io.chainlog.archive.format.LogLocation;
import io.chainlog.archive.format.ObjectFooter;
import io.chainlog.archive.format.ObjectName;
import io.chainlog.archive.format.StoredHistory;
import io.chainlog.archive.store.ArchiveIntegrityException;
import io.chainlog.archive.store.ObjectStore;
import io.chainlog.cluster.ArchiveEnd;
import io.chainlog.cluster.OffsetRanges;
import io.chainlog.protocol.TopicNames;
import java.time.Instant;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/**
 * Chooses the history that a reader without a cluster gets. A copy of a cluster looks like its
 * restarted original, so the archive cannot tell which of two conflicting histories is the real
 * one.
 */
public final class HistorySelector {
  private HistorySelector() {}

  /**
   * Returns the history in {@code chosenIds}. If that is empty, returns the newest one, provided
   * that it has the last entry of every other one.
   *
   * @throws IllegalArgumentException if that selects no history
   */
  public static ArchivedLog selectHistory(
      ObjectStore store, LogLocation location, Set<Long> chosenIds) {
    List<ArchivedLog> histories = listHistories(store, location, chosenIds);
    ArchivedLog newest = histories.getLast();
    for (ArchivedLog other : histories.subList(0, histories.size() - 1)) {
      if (!continuesHistory(newest, other)) {
        throw new IllegalArgumentException(
            "log %s has conflicting histories, after a restore or from a copy of the cluster: %s and %s; select one with --history"
                .formatted(location, formatHistory(other), formatHistory(newest)));
      }
    }
    return newest;
  }

  /** Returns the newest history, whatever entries the others have. */
  public static ArchivedLog selectNewestHistory(ObjectStore store, LogLocation location) {
    return listHistories(store, location, Set.of()).getLast();
  }

  /** Returns at least one, and the newest last. */
  private static List<ArchivedLog> listHistories(
      ObjectStore store, LogLocation location, Set<Long> chosenIds) {
    List<Long> historyIds = location.listHistoryIds(store);
    List<ArchivedLog> histories =
        historyIds.stream()
            .filter(id -> chosenIds.isEmpty() || chosenIds.contains(id))
            .map(id -> findHistory(store, location, id))
            .flatMap(Optional::stream)
            .sorted(Comparator.comparingLong(log -> log.getHistory().timeMs()))
            .toList();
    if (histories.isEmpty()) {
      // A damaged document is the better explanation.
      historyIds.forEach(id -> StoredHistory.findHistory(store, location, id));
      if (chosenIds.isEmpty()) {
        throw ArchiveIntegrityException.createMissing(
            store.formatUrl(location.formatDirectory() + "*/history"),
            "log %s has no history in the archive".formatted(location));
      }
      throw new IllegalArgumentException(
          "log %s has the histories %s, and none of them is selected"
              .formatted(location, historyIds));
    }
    return histories;
  }

  /** Returns false if no archiver has got as far as storing a history of the log. */
  public static boolean hasHistory(ObjectStore store, LogLocation location) {
    return location.listHistoryIds(store).stream()
        .anyMatch(id -> findHistory(store, location, id).isPresent());
  }

  /**
   * An archiver that is killed, or whose write is damaged, leaves a directory without an intact
   * history. It uploads no entry before it has read that back.
   */
  private static Optional<ArchivedLog> findHistory(
      ObjectStore store, LogLocation location, long id) {
    try {
      return Optional.of(ArchivedLog.openHistory(store, location, id));
    } catch (ArchiveIntegrityException e) {
      if (new ObjectName(location, id, Long.MAX_VALUE).listDescending(store, 1).isEmpty()) {
        return Optional.empty();
      }
      throw e;
    }
  }

  /** A reader gets no entry of a damaged last object, so only those before it must agree. */
  private static boolean continuesHistory(ArchivedLog log, ArchivedLog other) {
    try {
      return containsLastEntry(log, other);
    } catch (ArchiveIntegrityException e) {
      ArchiveEnd end = ArchiveEnds.findIntactEnd(log, List.of());
      if (end == null) {
        throw e;
      }
      ArchiveEnd otherEnd =
          ArchiveEnds.findIntactEnd(
              other, OffsetRanges.createRanges(end.position().offset(), Long.MAX_VALUE));
      return otherEnd != null && hasEqualEntry(log, other, otherEnd.position().offset() - 1);
    }
  }

  private static boolean hasEqualEntry(ArchivedLog log, ArchivedLog other, long offset) {
    return offset >= log.getStartOffset()
        && log.getObject(offset).readFingerprint(offset)
            == other.getObject(offset).readFingerprint(offset);
  }

  static boolean containsLastEntry(ArchivedLog log, ArchivedLog other) {
    ObjectName name = other.findOwnName(Long.MAX_VALUE);
    if (name == null || log.forksFrom(name.historyId(), name.firstOffset())) {
      return true;
    }
    ArchiveObject last = log.findLastObject();
    if (last == null || name.firstOffset() < log.getStartOffset()) {
      return false;
    }
    ObjectFooter footer;
    try {
      footer = ArchiveObject.openObject(other.getStore(), name).getFooter();
    } catch (ArchiveIntegrityException _) {
      // A new history is the repair of such an object.
      return last.getEnd().offset() > name.firstOffset();
    }
    long offset = footer.getEndOffset() - 1;
    // A restore resumes this topic before a gap at its end.
    if (footer.findBlock(offset).isGap()
        && log.getLocation().topic().equals(TopicNames.CHECKPOINTS)) {
      ArchiveEnd end = ArchiveEnds.findEnd(other, List.of());
      long entryOffset = end == null ? -1 : end.position().offset() - 1;
      return entryOffset < log.getStartOffset()
          || (entryOffset < last.getEnd().offset() && hasEqualEntry(log, other, entryOffset));
    }
    return offset < last.getEnd().offset()
        && log.getObject(offset).readFingerprint(offset) == footer.lastFingerprint();
  }

  private static String formatHistory(ArchivedLog log) {
    return "%d (from offset %d, created %s)"
        .formatted(
            log.getHistory().historyId(),
            log.getHistory().forkOffset(),
            Instant.ofEpochMilli(log.getHistory().timeMs()));
  }
}
