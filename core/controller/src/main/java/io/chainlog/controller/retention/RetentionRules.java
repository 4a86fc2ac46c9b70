package io.chainlog.controller.retention;

import io.chainlog.cluster.ReplicaReport;
import io.chainlog.cluster.TopicDescriptor;
import io.chainlog.controller.planning.ChainView;
import io.chainlog.controller.state.Change;
import io.chainlog.controller.state.ClusterState;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.TimeUnit;

/** When retention may trim. */
public final class RetentionRules {
  private static final long MIN_GAP_MS = TimeUnit.SECONDS.toMillis(5);
  private static final long MAX_GAP_MS = TimeUnit.HOURS.toMillis(1);

  private RetentionRules() {}

  /**
   * Suspends the age limits that the time since the cluster last ran makes unsafe. A restored
   * backup looks like a long outage, and its entries would expire before an operator could keep
   * them.
   */
  public static List<Change> planSuspensions(ClusterState state, long timeMs) {
    long gapMs = timeMs - state.getRecordedTimeMs();
    return gapMs < MIN_GAP_MS ? List.of() : suspendAgeLimits(state.getTopics(), gapMs);
  }

  /** Returns the suspensions that a stop of {@code topics} for {@code gapMs} calls for. */
  public static List<Change> suspendAgeLimits(List<TopicDescriptor> topics, long gapMs) {
    return topics.stream()
        .filter(TopicDescriptor::hasActiveAgeLimit)
        .filter(topic -> gapMs >= Math.clamp(topic.retentionMs() / 2, MIN_GAP_MS, MAX_GAP_MS))
        .<Change>map(topic -> new Change.PutTopic(topic.suspendAgeLimit()))
        .toList();
  }

  public static String formatSuspension(TopicDescriptor topic) {
    return "retention by age is suspended on topic %s, because the cluster was stopped or restored; to resume it, run: chainlog topic set-retention %s --retention-age %dms --yes"
        .formatted(topic.name(), topic.name(), topic.retentionMs());
  }

  /**
   * Returns the highest trim offset that a replica proposes under the topic's present limits, or 0.
   * Each counts only its own entries, so no proposal exceeds that for the whole log.
   */
  public static long findTrimOffset(ChainView view, long topicVersion) {
    if (view.topic().retentionBytes() == 0 && !view.topic().hasActiveAgeLimit()) {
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
