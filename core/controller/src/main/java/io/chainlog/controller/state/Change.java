package io.chainlog.controller.state;

import com.fasterxml.jackson.annotation.JsonProperty;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import io.chainlog.cluster.ClusterVersion;
import io.chainlog.cluster.GatewayDescriptor;
import io.chainlog.cluster.TopicDescriptor;
import io.chainlog.cluster.admin.AdminChange;
import io.chainlog.cluster.admin.Reconfiguration;
import io.chainlog.cluster.wire.SinceVersion;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One step of a {@link Command}. */
@JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME, property = "type")
public sealed interface Change {
  record PutSettings(ClusterSettings settings) implements Change {}

  record PutNode(NodeRecord node) implements Change {}

  record PutTopic(TopicDescriptor topic) implements Change {}

  /** Replaces all registered gateways. */
  @SinceVersion(ClusterVersion.RELEASE_1_2)
  record PutGateways(List<GatewayDescriptor> gateways) implements Change {}

  /** {@code cause} is present exactly if an existing log gets a new epoch. */
  record PutLog(LogRecord log, @Nullable Cause cause) implements Change {}

  /** Removes the topic with this id, if it is listed, and its logs, and keeps a tombstone. */
  record DeleteTopic(TopicDescriptor topic) implements Change {}

  /** Removes only a name. The same decision gives the topic's logs to other topics. */
  record UnlistTopic(String name) implements Change {}

  /**
   * Ends the reservations of deleted topics' names, which every node knows as of {@code version}.
   */
  record ReleaseTopicNames(long version) implements Change {}

  /** Stamps the table versions from this one on with the id of a new leader. */
  record StartLeadership(long leadershipId) implements Change {}

  /**
   * Commits a cluster version, together with the changes of {@link UpgradeInitializer}.
   *
   * @param seed a random value, from which the initializer derives ids
   */
  @SinceVersion(ClusterVersion.RELEASE_1_2)
  record FinalizeUpgrade(int version, long seed) implements Change {}

  record RecordAdminChange(AdminChange change) implements Change {}

  /** Sets the recorded commit offset after an operator has accepted data loss or resumed a log. */
  record ResetCommitOffset(int logId, long commitOffset) implements Change {}

  /**
   * Skips the table versions up to {@code version}, which a lost history may have used. From then
   * on, no earlier stamp of {@code inheritedLeadershipIds} conflicts with the table.
   */
  record SkipTableVersions(
      long version, @JsonProperty(defaultValue = "[]") List<Long> inheritedLeadershipIds)
      implements Change {}

  /**
   * Why a log gets a new epoch.
   *
   * @param failedNodes the members that the epoch treats as faulty
   */
  record Cause(Reconfiguration.Kind kind, List<String> failedNodes, String reason) {}
}
