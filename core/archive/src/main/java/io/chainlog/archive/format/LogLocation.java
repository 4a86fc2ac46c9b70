package io.chainlog.archive.format;

import io.chainlog.archive.store.ObjectStore;
import java.util.List;

/** Identifies a log in an archive. The log id is absent, because a restore can change it. */
public record LogLocation(String topic, long topicId, int logIndex) {
  public String formatDirectory() {
    return StoredTopic.formatDirectory(topic, topicId) + logIndex + "/";
  }

  public String formatDirectory(long historyId) {
    return formatDirectory() + historyId + "/";
  }

  /** Returns the ids of the log's histories, in no particular order. */
  public List<Long> listHistoryIds(ObjectStore store) {
    return JsonDocuments.listIds(store, formatDirectory());
  }

  @Override
  public String toString() {
    return topic + "/" + logIndex;
  }
}
