package io.chainlog.archive.upload;

import io.chainlog.archive.format.LogLocation;
import io.chainlog.cluster.TopicDescriptor;
import io.chainlog.cluster.admin.ArchivedLogStatus;

/** A log to archive, as one status of the cluster has shown it. */
public record UploadJob(TopicDescriptor topic, long timeMs, ArchivedLogStatus log) {
  public LogLocation getLocation() {
    return new LogLocation(topic.name(), topic.topicId(), log.log());
  }
}
