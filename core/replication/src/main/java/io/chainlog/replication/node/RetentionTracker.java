package io.chainlog.replication.node;

import io.chainlog.cluster.ClusterTime;
import io.chainlog.cluster.OffsetRange;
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

  /** A timestamp can be behind the cluster time, and that behind the true time. */
  private static final long MAX_TIMESTAMP_LAG_MS =
      ClusterTime.MAX_SKEW_MS + ClusterTime.MAX_DISAGREEMENT_MS;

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
      findExpiredEnd(
          timeMs.getAsLong() - MAX_TIMESTAMP_LAG_MS - checkedTopic.retentionMs(), offsetRecorder);
    }
  }

  /** If {@code expiryMs} falls in a missing range, the held entries before that still expire. */
  private void findExpiredEnd(long expiryMs, LongConsumer callback) {
    log.findTimestamp(
        expiryMs,
        offset -> {
          if (offset >= 0) {
            callback.accept(offset);
          } else {
            log.getMissingRanges().stream()
                .mapToLong(OffsetRange::fromOffset)
                .filter(endOffset -> endOffset > log.getStartOffset())
                .findFirst()
                .ifPresent(endOffset -> reportEndIfExpired(endOffset, expiryMs, callback));
          }
        });
  }

  private void reportEndIfExpired(long endOffset, long expiryMs, LongConsumer callback) {
    log.readBatches(
        endOffset - 1,
        endOffset,
        /* maxBytes= */ 1,
        batches -> {
          if (!batches.isEmpty() && batches.getFirst().getTimestampMs() < expiryMs) {
            callback.accept(endOffset);
          }
        });
  }

  private boolean isTopicCurrent(@Nullable TopicDescriptor checkedTopic) {
    return Objects.equals(checkedTopic, table.findTopicOfLog(log.getLogId()));
  }
}
