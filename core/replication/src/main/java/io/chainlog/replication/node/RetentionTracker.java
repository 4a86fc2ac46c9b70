package io.chainlog.replication.node;

import io.chainlog.cluster.ClusterTime;
import io.chainlog.cluster.TopicDescriptor;
import io.chainlog.protocol.Scheduler;
import io.chainlog.replication.ChainTable;
import io.chainlog.replication.ClusterClock;
import io.chainlog.storage.LogStore;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.concurrent.TimeUnit;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/** Finds, in the head, the offset to which a topic's retention limits would trim a log. */
final class RetentionTracker {
  private static final long INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(1);

  private final Scheduler scheduler;
  private final ChainTable table;
  private final ClusterClock clock;
  private final LogStore log;
  private @Nullable TopicDescriptor topic;
  private long lastCheckNanos;
  private long retentionOffset;

  RetentionTracker(LogStore log, Scheduler scheduler, ChainTable table, ClusterClock clock) {
    this.scheduler = scheduler;
    this.table = table;
    this.clock = clock;
    this.log = log;
    this.lastCheckNanos = scheduler.getMonotonicNanos();
  }

  /** Returns 0 for an offset found under limits that have changed since. */
  long getRetentionOffset() {
    return isTopicCurrent(topic) ? retentionOffset : 0;
  }

  void handleTick() {
    if (scheduler.getMonotonicNanos() - lastCheckNanos < INTERVAL_NANOS) {
      return;
    }
    lastCheckNanos = scheduler.getMonotonicNanos();
    retentionOffset = getRetentionOffset();
    TopicDescriptor checkedTopic = table.findTopicOfLog(log.getLogId());
    topic = checkedTopic;
    LongConsumer offsetRecorder =
        offset -> {
          if (isTopicCurrent(checkedTopic)) {
            retentionOffset = Math.max(retentionOffset, Math.min(offset, log.getCommitOffset()));
          }
        };
    if (checkedTopic != null && checkedTopic.retentionBytes() > 0) {
      log.findSizeBoundary(checkedTopic.retentionBytes(), offsetRecorder);
    }
    OptionalLong timeMs = clock.findConfirmedTimeMs();
    if (checkedTopic != null && checkedTopic.hasActiveAgeLimit() && timeMs.isPresent()) {
      // A timestamp can be behind the cluster time by the tolerated skew.
      log.findTimestamp(
          timeMs.getAsLong() - ClusterTime.MAX_SKEW_MS - checkedTopic.retentionMs(),
          offsetRecorder);
    }
  }

  private boolean isTopicCurrent(@Nullable TopicDescriptor checkedTopic) {
    return Objects.equals(checkedTopic, table.findTopicOfLog(log.getLogId()));
  }
}
