package io.chainlog.controller.state;

import com.fasterxml.jackson.annotation.JsonTypeInfo;
import io.chainlog.cluster.TopicDescriptor;
import io.chainlog.cluster.admin.Reconfiguration;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One step of a {@link Command}. */
@JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME, property = "type")
public sealed interface Change {
  record PutSettings(ClusterSettings settings) implements Change {}

  record PutNode(NodeRecord node) implements Change {}

  record PutTopic(TopicDescriptor topic) implements Change {}

  /** {@code cause} is present exactly if an existing log gets a new epoch. */
  record PutLog(LogRecord log, @Nullable Cause cause) implements Change {}

  /** Lowers the recorded commit offset after an operator has accepted data loss. */
  record ResetCommitOffset(int logId, long commitOffset) implements Change {}

  /** Skips the table versions up to {@code version}, which a lost history may have used. */
  record SkipTableVersions(long version) implements Change {}

  /**
   * Why a log gets a new epoch.
   *
   * @param failedNodes the members that the epoch treats as faulty
   */
  record Cause(Reconfiguration.Kind kind, List<String> failedNodes, String reason) {}
}
