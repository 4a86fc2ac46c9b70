package io.chainlog.archive.read;

import io.chainlog.archive.format.LogLocation;
import io.chainlog.archive.format.StoredTopic;
import io.chainlog.archive.store.ObjectStore;
import io.chainlog.cluster.TopicDescriptor;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;

/**
 * One of the topics that have had a name, in one archive.
 *
 * @param topic its newest settings
 */
public record RestoreSource(ObjectStore store, TopicDescriptor topic) {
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

  /** A later setting, such as a mistaken retention, may be the reason for the restore. */
  public TopicDescriptor readSettings(long untilMs) {
    return untilMs == Long.MAX_VALUE
        ? topic
        : readVersion(untilMs).withReservation(topic.reservation()).withArchive(topic.archive());
  }

  public LogLocation locateLog(int logIndex) {
    return new LogLocation(topic.name(), topic.topicId(), logIndex);
  }

  /** A reverification or a restore renews the time of the newest settings. */
  private boolean isOlderThan(long timeMs) {
    return readVersion(0).archive().timeMs() < timeMs
        || IntStream.range(0, topic.logIds().size())
            .mapToObj(this::locateLog)
            .filter(location -> HistorySelector.hasHistory(store, location))
            .map(location -> HistorySelector.selectNewestHistory(store, location))
            .map(log -> RestorePlanner.findFirstEntry(log, 0))
            .anyMatch(entry -> entry != null && entry.getTimestampMs() < timeMs);
  }

  private TopicDescriptor readVersion(long timeMs) {
    return StoredTopic.readTopicAt(store, topic.name(), topic.topicId(), timeMs).decodeSettings();
  }
}
