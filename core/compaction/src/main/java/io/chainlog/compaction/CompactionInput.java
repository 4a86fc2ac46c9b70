package io.chainlog.compaction;

import io.chainlog.client.LogName;
import io.chainlog.client.LogRange;
import io.chainlog.client.snapshot.SnapshotLog;
import io.chainlog.cluster.TopicDescriptor;
import io.chainlog.cluster.TopicSetting;
import io.chainlog.protocol.LogGap;
import java.util.List;

/**
 * A log and its snapshot log at the start of a compaction.
 *
 * @param snapshots queried after {@code range}, so that it has the snapshot of every trim
 */
record CompactionInput(TopicDescriptor topic, LogName log, LogRange range, SnapshotLog snapshots) {
  /** Returns whether an accepted data loss has taken a part of the snapshot. */
  boolean isDamaged() {
    long compactedOffset = range.getCompactedOffset();
    return !snapshots.coversOffset(compactedOffset > range.startOffset() ? compactedOffset : 0);
  }

  /** Returns whether either log still holds what the newest snapshot replaces. */
  boolean needsTrim() {
    return !isDamaged()
        && (snapshots.manifest().endOffset() > range.getCompactedOffset()
            || snapshots.manifest().firstPageOffset() > snapshots.range().startOffset());
  }

  /** Returns the first offset that the previous compaction has left in the log. */
  long getFromOffset() {
    return range.getCompactedOffset();
  }

  /** Returns the gaps of the log itself. */
  List<LogGap> listLostRanges() {
    return range.gaps().stream().filter(gap -> gap.toOffset() > getFromOffset()).toList();
  }

  long getSetting(TopicSetting setting) {
    return topic.config().getNumber(setting);
  }

  /** Returns whether the age limit removes an entry that was appended at {@code timestampMs}. */
  boolean isExpired(long timestampMs, long nowMs) {
    return topic.hasActiveAgeLimit() && timestampMs < nowMs - topic.retentionMs();
  }

  boolean isTombstoneExpired(long tombstoneTimeMs, long nowMs) {
    return tombstoneTimeMs <= nowMs - getSetting(TopicSetting.DELETE_RETENTION_MS);
  }
}
