package io.chainlog.controller.retention;

import io.chainlog.cluster.ClusterVersion;
import io.chainlog.cluster.ReplicaReport;
import io.chainlog.cluster.TopicDescriptor;
import io.chainlog.controller.planning.ChainView;
import io.chainlog.controller.state.Change;
import io.chainlog.controller.state.ClusterState;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.TimeUnit;

/** When retention may trim. */
public final class RetentionRules {
  private static final long MIN_GAP_MS = TimeUnit.SECONDS.toMillis(5);
  private static final long MAX_GAP_MS = TimeUnit.HOURS.toMillis(1);
  private static final long MIN_SUSPENSION_MS = TimeUnit.DAYS.toMillis(1);
  private static final long MINUTE_MS = TimeUnit.MINUTES.toMillis(1);

  private RetentionRules() {}

  /**
   * Suspends the age limits that the time since the cluster last ran makes unsafe. A restored
   * backup looks like a long outage, and its entries would expire before an operator could keep
   * them.
   */
  public static List<Change> planSuspensions(ClusterState state, long timeMs) {
    long stopTimeMs = state.getRecordedTimeMs();
    return timeMs - stopTimeMs < MIN_GAP_MS
        ? List.of()
        : suspendAgeLimits(state, state.getTopics(), stopTimeMs, timeMs);
  }

  /**
   * Returns the suspensions that a stop of {@code topics} until {@code timeMs} calls for. Each
   * lasts as long as the stop, up to the age limit itself, and at least a day for an operator to
   * act.
   */
  public static List<Change> suspendAgeLimits(
      ClusterState state, List<TopicDescriptor> topics, long stopTimeMs, long timeMs) {
    long gapMs = timeMs - stopTimeMs;
    boolean endsSuspensions = state.getClusterVersion() >= ClusterVersion.RELEASE_1_2;
    var changes = new ArrayList<Change>();
    for (TopicDescriptor topic : topics) {
      long durationMs = Math.max(MIN_SUSPENSION_MS, Math.min(gapMs, topic.retentionMs()));
      // Whole minutes keep the plan equal, and so empty, once it has committed.
      long resumeTimeMs = endsSuspensions ? (timeMs + durationMs) / MINUTE_MS * MINUTE_MS : 0;
      boolean endsEarlier =
          topic.ageLimitResumeTimeMs() > 0 && topic.ageLimitResumeTimeMs() < resumeTimeMs;
      if ((topic.hasActiveAgeLimit() || endsEarlier)
          && gapMs >= Math.clamp(topic.retentionMs() / 2, MIN_GAP_MS, MAX_GAP_MS)) {
        changes.add(new Change.PutTopic(topic.suspendAgeLimit(resumeTimeMs)));
      }
    }
    return changes;
  }

  /** The recorded time passes a further stop only after that has extended the suspension. */
  public static List<Change> planResumptions(ClusterState state) {
    var changes = new ArrayList<Change>();
    for (TopicDescriptor topic : state.getTopics()) {
      long resumeTimeMs = topic.ageLimitResumeTimeMs();
      if (resumeTimeMs > 0 && resumeTimeMs <= state.getRecordedTimeMs()) {
        changes.add(
            new Change.PutTopic(topic.withRetention(topic.retentionBytes(), topic.retentionMs())));
      } else if (resumeTimeMs == 0
          && topic.ageLimitSuspended()
          && state.getClusterVersion() >= ClusterVersion.RELEASE_1_2) {
        // An earlier cluster version recorded no end, and the length of that stop is unknown.
        long durationMs = Math.clamp(topic.retentionMs(), MIN_SUSPENSION_MS, Long.MAX_VALUE / 2);
        changes.add(
            new Change.PutTopic(topic.suspendAgeLimit(state.getRecordedTimeMs() + durationMs)));
      }
    }
    return changes;
  }

  public static String formatSuspension(TopicDescriptor topic) {
    String end =
        topic.ageLimitResumeTimeMs() == 0
            ? ""
            : " until " + Instant.ofEpochMilli(topic.ageLimitResumeTimeMs());
    return "retention by age is suspended on topic %s%s, because the cluster was stopped or restored; to resume it, run: chainlog topic set-retention %s --retention-age %dms --yes"
        .formatted(topic.name(), end, topic.name(), topic.retentionMs());
  }

  /**
   * Returns the highest trim offset that a replica proposes under the topic's present limits, or 0.
   * Each counts only its own entries, so no proposal exceeds that for the whole log.
   */
  public static long findTrimOffset(ChainView view, long topicVersion) {
    // A compaction applies the age limit of its topic.
    if (view.topic().config().isCompacted()
        || (view.topic().retentionBytes() == 0 && !view.topic().hasActiveAgeLimit())) {
      return 0;
    }
    if (view.getRegisteredMembers().stream()
        .filter(view::isHead)
        .noneMatch(head -> head.hasStatus(view.getEpoch(), ReplicaReport.Status.ACTIVE))) {
      return 0;
    }
    return view.replicas().values().stream()
        .filter(
            replica -> view.isHead(replica) || (replica.node().isLive() && !replica.isDiverged()))
        .filter(replica -> replica.node().hasTable(topicVersion))
        .map(replica -> replica.findReport(view.getEpoch()))
        .filter(Objects::nonNull)
        .mapToLong(report -> Math.min(report.retentionOffset(), report.commitOffset()))
        .max()
        .orElse(0);
  }
}
