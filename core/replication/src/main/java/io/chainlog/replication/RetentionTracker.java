package io.chainlog.replication;

import io.chainlog.cluster.ClusterTime;
import io.chainlog.cluster.TopicDescriptor;
import io.chainlog.storage.LogStore;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.concurrent.TimeUnit;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/** Finds, in the head, the offset to which a topic's retention limits would trim a log. */
final class RetentionTracker {
  private static final long INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(1);

  private final NodeContext node;
  private final LogStore log;
  private @Nullable TopicDescriptor topic;
  private long lastCheckNanos;
  private long retentionOffset;

  RetentionTracker(ReplicaContext replica) {
    this.node = replica.getNode();
    this.log = replica.getLog();
    this.lastCheckNanos = node.getNowNanos();
  }

  /** Returns 0 for an offset found under limits that have changed since. */
  long getRetentionOffset() {
    return isTopicCurrent(topic) ? retentionOffset : 0;
  }

  void handleTick() {
    if (node.getNowNanos() - lastCheckNanos < INTERVAL_NANOS) {
      return;
    }
    lastCheckNanos = node.getNowNanos();
    retentionOffset = getRetentionOffset();
    TopicDescriptor checkedTopic = node.getTable().findTopicOfLog(log.getLogId());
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
    OptionalLong timeMs = node.getClock().findConfirmedTimeMs();
    if (checkedTopic != null && checkedTopic.hasActiveAgeLimit() && timeMs.isPresent()) {
      // A timestamp can be behind the cluster time by the tolerated skew.
      log.findTimestamp(
          timeMs.getAsLong() - ClusterTime.MAX_SKEW_MS - checkedTopic.retentionMs(),
          offsetRecorder);
    }
  }

  private boolean isTopicCurrent(@Nullable TopicDescriptor checkedTopic) {
    return Objects.equals(checkedTopic, node.getTable().findTopicOfLog(log.getLogId()));
  }
}
