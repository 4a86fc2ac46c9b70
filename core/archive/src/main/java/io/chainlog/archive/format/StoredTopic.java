package io.chainlog.archive.format;

import io.chainlog.archive.store.ArchiveIntegrityException;
import io.chainlog.archive.store.ObjectStore;
import io.chainlog.cluster.TopicDescriptor;
import io.chainlog.cluster.admin.AdminJson;
import io.chainlog.protocol.KeyHashType;
import io.chainlog.protocol.TopicNames;
import java.util.HexFormat;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/**
 * One version of a topic's settings.
 *
 * @param settings the whole {@link TopicDescriptor}, as the release that wrote it defines it
 */
public record StoredTopic(
    String name, long topicId, int logCount, KeyHashType keyHash, JsonNode settings) {
  private static final String TOPICS_DIRECTORY = "topics/";

  public static List<String> listNames(ObjectStore store) {
    return store.listDirectories(TOPICS_DIRECTORY);
  }

  /** Returns the ids of all archived topics that have had {@code name}. */
  public static List<Long> listTopicIds(ObjectStore store, String name) {
    return TopicNames.PATTERN.matcher(TopicNames.removeSnapshotSuffix(name)).matches()
        ? JsonDocuments.listIds(store, TOPICS_DIRECTORY + name + "/")
        : List.of();
  }

  /** Returns the newest version. */
  public static StoredTopic readTopic(ObjectStore store, String name, long topicId) {
    String directory = formatSettingsDirectory(name, topicId);
    List<String> keys = store.listKeys(directory, "", 1);
    StoredTopic topic =
        keys.isEmpty()
            ? null
            : JsonDocuments.findDocument(store, keys.getFirst(), StoredTopic.class);
    if (topic == null) {
      throw ArchiveIntegrityException.createMissing(
          store.formatUrl(directory + "*"), "it has the settings of topic " + name);
    }
    return topic;
  }

  /** Returns the last intact version from before {@code timeMs}, or else the oldest one. */
  public static StoredTopic readTopicAt(ObjectStore store, String name, long topicId, long timeMs) {
    String boundKey = formatSettingsKey(name, topicId, timeMs);
    List<String> keys =
        store.listKeys(formatSettingsDirectory(name, topicId), "", Integer.MAX_VALUE);
    return Stream.concat(
            keys.stream().filter(key -> key.compareTo(boundKey) > 0), keys.reversed().stream())
        .map(key -> findIntactVersion(store, key))
        .filter(Objects::nonNull)
        .findFirst()
        .orElseGet(() -> readTopic(store, name, topicId));
  }

  /** Adds a version unless the newest one is intact and equal, and verifies the result. */
  public static void storeTopic(ObjectStore store, TopicDescriptor topic, long timeMs) {
    // Parsed from text like a stored tree, so that equal numbers have equal node types.
    JsonNode settings = JsonDocuments.MAPPER.readTree(AdminJson.encodeJson(topic));
    var stored =
        new StoredTopic(
            topic.name(), topic.topicId(), topic.logIds().size(), topic.keyHash(), settings);
    List<String> keys =
        store.listKeys(formatSettingsDirectory(topic.name(), topic.topicId()), "", 1);
    if (!keys.isEmpty() && stored.equals(findIntactVersion(store, keys.getFirst()))) {
      // Its creator may have been killed before its sync.
      store.syncObject(keys.getFirst());
      return;
    }
    String key = formatSettingsKey(topic.name(), topic.topicId(), timeMs);
    JsonDocuments.createDocument(store, key, stored);
    store.syncObject(key);
    readTopic(store, topic.name(), topic.topicId());
  }

  public TopicDescriptor decodeSettings() {
    return AdminJson.decodeTopic(settings.toString());
  }

  public LogLocation locateLog(int logIndex) {
    return new LogLocation(name, topicId, logIndex);
  }

  static String formatDirectory(String name, long topicId) {
    return TOPICS_DIRECTORY + name + "/" + topicId + "/";
  }

  private static String formatSettingsDirectory(String name, long topicId) {
    return formatDirectory(name, topicId) + "settings/";
  }

  private static String formatSettingsKey(String name, long topicId, long timeMs) {
    return formatSettingsDirectory(name, topicId)
        + HexFormat.of().toHexDigits(Long.MAX_VALUE - timeMs);
  }

  /** An archiver replaces a damaged version by a newer one. */
  private static @Nullable StoredTopic findIntactVersion(ObjectStore store, String key) {
    try {
      return JsonDocuments.findDocument(store, key, StoredTopic.class);
    } catch (ArchiveIntegrityException _) {
      return null;
    }
  }
}
