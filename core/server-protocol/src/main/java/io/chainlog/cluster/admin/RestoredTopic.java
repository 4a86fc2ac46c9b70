package io.chainlog.cluster.admin;

import io.chainlog.cluster.LogPosition;
import io.chainlog.cluster.TopicDescriptor;
import java.util.List;

/**
 * What an archive has of one topic.
 *
 * @param topic its settings. Of {@code archive}, a restore uses {@code archiveId} as the hash of
 *     the archive's ends, and {@code timeMs} as the last time at which the restored state was
 *     current. The command of 1.2.0 sends the archived values, which are a mismatch and an earlier
 *     time.
 */
public record RestoredTopic(String url, TopicDescriptor topic, List<RestoredLog> logs) {
  /**
   * One log.
   *
   * @param historyId 0 if the archive has none
   * @param end the epoch and end offset of the last entry to restore, or {@code ZERO}
   * @param lastEpoch the highest of the history, also after {@code end}
   */
  public record RestoredLog(
      long historyId, long startOffset, long expiredOffset, LogPosition end, long lastEpoch) {}
}
