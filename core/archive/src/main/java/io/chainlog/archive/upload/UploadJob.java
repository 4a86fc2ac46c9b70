package io.chainlog.archive.upload;

import io.chainlog.archive.format.LogLocation;
import io.chainlog.cluster.TopicDescriptor;
import io.chainlog.cluster.admin.ArchivedLogStatus;
import io.chainlog.protocol.TopicNames;
import org.jspecify.annotations.Nullable;

/**
 * A log to archive, as one status of the cluster has shown it.
 *
 * @param highestLogId of any log that this archiver has seen in the cluster
 * @param active whether the log accepts appends. Otherwise its reads may time out.
 * @param limit null if the job may upload the whole log
 */
public record UploadJob(
    long clusterId,
    int highestLogId,
    TopicDescriptor topic,
    long timeMs,
    ArchivedLogStatus log,
    boolean active,
    @Nullable Limit limit) {
  /** {@code endOffset} was the log's latest offset after a status had shown {@code trimOffset}. */
  public record Limit(long trimOffset, long endOffset) {
    static final Limit NO_ENTRIES = new Limit(0, 0);
  }

  UploadJob withLimit(Limit value) {
    return new UploadJob(clusterId, highestLogId, topic, timeMs, log, active, value);
  }

  boolean isOfCheckpoints() {
    return topic.name().equals(TopicNames.CHECKPOINTS);
  }

  public LogLocation getLocation() {
    return new LogLocation(topic.name(), topic.topicId(), log.log());
  }
}
