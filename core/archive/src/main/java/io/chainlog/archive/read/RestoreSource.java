package io.chainlog.archive.read;

import io.chainlog.archive.format.ChainEnd;
import io.chainlog.archive.format.LogLocation;
import io.chainlog.archive.format.StoredTopic;
import io.chainlog.archive.store.ObjectStore;
import io.chainlog.cluster.ArchiveEnd;
import io.chainlog.cluster.TopicDescriptor;
import io.chainlog.protocol.TopicNames;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * One of the topics that have had a name, in one archive.
 *
 * @param topic its newest settings
 */
public record RestoreSource(ObjectStore store, TopicDescriptor topic) {
  /** By which a head's timestamps can be ahead of the controllers' time. */
  private static final long MAX_CLOCK_ERROR_MS = 5000;

  /** Returns the topics that have had {@code name}, the most recently archived first. */
  public static List<RestoreSource> listSources(List<ObjectStore> stores, String name) {
    return stores.stream()
        .flatMap(
            store ->
                StoredTopic.listTopicIds(store, name).stream()
                    .map(topicId -> StoredTopic.readTopic(store, name, topicId).decodeSettings())
                    .map(topic -> new RestoreSource(store, topic)))
        .sorted(Comparator.comparingLong(source -> -source.topic().archive().timeMs()))
        .toList();
  }

  /** Returns the first of {@code sources} that existed before {@code untilMs}, or else the last. */
  public static RestoreSource selectSource(List<RestoreSource> sources, long untilMs) {
    return sources.subList(0, sources.size() - 1).stream()
        .filter(source -> untilMs == Long.MAX_VALUE || source.isOlderThan(untilMs))
        .findFirst()
        .orElse(sources.getLast());
  }

  /** Returns the snapshots of this compacted topic. One {@code set-archive} changes both. */
  public Optional<RestoreSource> findSnapshots() {
    return listSources(List.of(store), TopicNames.formatSnapshotTopic(topic.name())).stream()
        .filter(source -> source.topic.archive().timeMs() == topic.archive().timeMs())
        .filter(source -> source.topic.logIds().size() == topic.logIds().size())
        .findFirst();
  }

  /** Returns the one of a topic's {@code archives} that it had at {@code timeMs}, or the oldest. */
  private static RestoreSource findArchiveAt(List<RestoreSource> archives, long timeMs) {
    return archives.size() == 1 || timeMs == Long.MAX_VALUE
        ? archives.getFirst()
        : archives.stream()
            .filter(source -> source.readVersion(timeMs).archive().timeMs() < timeMs)
            .max(Comparator.comparingLong(source -> source.readVersion(timeMs).archive().timeMs()))
            .orElse(archives.getLast());
  }

  /**
   * Returns the newest of a topic's {@code archives} that has all entries from before {@code
   * untilMs}. A later one lacks those of a backlog, and those that were trimmed before the move.
   *
   * @param archives in the order of {@link #listSources}
   * @throws IllegalArgumentException if each of two has entries that the other lacks
   */
  public static RestoreSource selectArchive(List<RestoreSource> archives, long untilMs) {
    int startIndex = archives.indexOf(findArchiveAt(archives, untilMs));
    RestoreSource selected = archives.get(startIndex);
    for (RestoreSource earlier : archives.subList(startIndex + 1, archives.size())) {
      selected.checkSoleWriter(earlier, untilMs);
      selected = selected.selectLonger(earlier, untilMs, /* movedLater= */ false);
    }
    for (RestoreSource later : archives.subList(0, startIndex).reversed()) {
      selected = later.selectLonger(selected, untilMs, /* movedLater= */ true);
    }
    return selected;
  }

  /** A drill that has resumed one archive cannot see that production writes another. */
  private void checkSoleWriter(RestoreSource earlier, long untilMs) {
    long moveTimeMs = topic.archive().timeMs() + MAX_CLOCK_ERROR_MS;
    for (int index = 0; index < topic.logIds().size() && untilMs > moveTimeMs; index++) {
      if (ArchiveGrowth.listEnds(earlier.store, locateLog(index)).stream()
          .noneMatch(end -> end.timestampMs() > moveTimeMs)) {
        continue;
      }
      ArchivedLog log = findNewestHistory(index);
      ArchivedLog earlierLog = earlier.findNewestHistory(index);
      if (log != null && earlierLog != null) {
        throw new IllegalArgumentException(
            "%s has entries of log %s from after a cluster took %s for it, so two clusters have archived it; select the first with --history %d, or the second with --history %d"
                .formatted(
                    earlier.store.getUrl(),
                    earlierLog.getLocation(),
                    store.getUrl(),
                    earlierLog.getHistory().historyId(),
                    log.getHistory().historyId()));
      }
    }
  }

  private RestoreSource selectLonger(RestoreSource earlier, long untilMs, boolean movedLater) {
    ArchivedLog longer = null;
    ArchivedLog shorter = null;
    for (int index = 0; index < topic.logIds().size(); index++) {
      ArchivedLog log = findNewestHistory(index);
      ArchivedLog earlierLog = earlier.findNewestHistory(index);
      if (log != null && findEntryEnd(log, untilMs) > earlier.findEndOffset(index)) {
        longer = log;
      } else if (earlierLog != null
          && findEntryEnd(earlierLog, untilMs) > findEndOffset(index)
          && (log == null || HistorySelector.containsLastEntry(earlierLog, log))) {
        shorter = earlierLog;
      }
      if (movedLater
          && earlierLog != null
          && log != null
          && earlierLog.getStartOffset() < log.getStartOffset()
          && findEntryEnd(earlierLog, untilMs) > 0) {
        shorter = earlierLog;
      }
    }
    if (longer != null && shorter != null) {
      throw new IllegalArgumentException(
          "%s has more of log %s, and %s has more of log %s; select the first with --history %d, or the second with --history %d"
              .formatted(
                  earlier.store.getUrl(),
                  shorter.getLocation(),
                  store.getUrl(),
                  longer.getLocation(),
                  shorter.getHistory().historyId(),
                  longer.getHistory().historyId()));
    }
    return shorter == null ? this : earlier;
  }

  public boolean hasAnyHistory(Set<Long> historyIds) {
    return !historyIds.isEmpty()
        && IntStream.range(0, topic.logIds().size())
            .anyMatch(
                index -> !Collections.disjoint(historyIds, locateLog(index).listHistoryIds(store)));
  }

  /** A later setting, such as a mistaken retention, may be the reason for the restore. */
  public TopicDescriptor readSettings(List<ObjectStore> stores, long untilMs) {
    if (untilMs == Long.MAX_VALUE) {
      return topic;
    }
    List<RestoreSource> archives =
        listSources(stores, topic.name()).stream()
            .filter(source -> source.topic.topicId() == topic.topicId())
            .toList();
    return findArchiveAt(archives, untilMs)
        .readVersion(untilMs)
        .withReservation(topic.reservation())
        .withArchive(topic.archive());
  }

  public LogLocation locateLog(int logIndex) {
    return new LogLocation(topic.name(), topic.topicId(), logIndex);
  }

  /** A reverification or a restore renews the time of the newest settings. */
  private boolean isOlderThan(long timeMs) {
    return readVersion(0).archive().timeMs() < timeMs
        || IntStream.range(0, topic.logIds().size())
            .mapToObj(this::findNewestHistory)
            .filter(Objects::nonNull)
            .map(log -> RestorePlanner.findFirstEntry(log, 0))
            .anyMatch(entry -> entry != null && entry.getTimestampMs() < timeMs);
  }

  private @Nullable ArchivedLog findNewestHistory(int logIndex) {
    return HistorySelector.hasHistory(store, locateLog(logIndex))
        ? HistorySelector.selectNewestHistory(store, locateLog(logIndex))
        : null;
  }

  /** Includes a last gap, whose offsets another archive may have from before their loss. */
  private long findEndOffset(int logIndex) {
    return ArchiveGrowth.listEnds(store, locateLog(logIndex)).stream()
        .mapToLong(ChainEnd::offset)
        .reduce(0, Math::max);
  }

  private static long findEntryEnd(ArchivedLog log, long untilMs) {
    ArchiveEnd end = ArchiveEnds.findIntactEnd(log, RestorePlanner.listOmittedRanges(log, untilMs));
    return end == null ? 0 : end.position().offset();
  }

  private TopicDescriptor readVersion(long timeMs) {
    return StoredTopic.readTopicAt(store, topic.name(), topic.topicId(), timeMs).decodeSettings();
  }
}
