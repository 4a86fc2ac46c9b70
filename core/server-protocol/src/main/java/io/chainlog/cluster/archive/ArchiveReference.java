package io.chainlog.cluster.archive;

import io.chainlog.cluster.TopicDescriptor;
import io.chainlog.protocol.TopicNames;

/**
 * Identifies one log in an archive.
 *
 * @param historyId the last history that an archiver has verified, or 0 if the controllers know
 *     none
 * @param expiredOffset the objects below it may be deleted
 */
public record ArchiveReference(
    String url, String topic, long topicId, int logIndex, long historyId, long expiredOffset) {
  /**
   * Returns whether readers of {@code topic} get its trimmed entries from the archive. Those of
   * {@code checkpoints}, of a compacted topic and of its snapshots are obsolete values.
   */
  public static boolean isServed(TopicDescriptor topic) {
    return topic.archive().isEnabled()
        && !topic.name().equals(TopicNames.CHECKPOINTS)
        && !topic.config().isCompacted()
        && !TopicNames.isSnapshotTopic(topic.name());
  }
}
