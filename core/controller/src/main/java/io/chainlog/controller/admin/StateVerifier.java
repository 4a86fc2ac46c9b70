package io.chainlog.controller.admin;

import io.chainlog.cluster.Poll;
import io.chainlog.controller.planning.NodeView;
import io.chainlog.controller.planning.SuccessionRule;
import io.chainlog.controller.retention.RetentionRules;
import io.chainlog.controller.state.Change;
import io.chainlog.controller.state.ClusterSettings;
import io.chainlog.controller.state.ClusterState;
import io.chainlog.controller.state.LogRecord;
import io.chainlog.controller.state.UnverifiedState;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Collectors;

/**
 * Finds what the nodes that are down may know beyond a table that most catalogs confirm. By the
 * {@link SuccessionRule}, a log has committed in no later epoch if all its eligible nodes report
 * none. As slack, its sources must also have intact replicas.
 *
 * <p>The first later epoch to commit needs the marker or the report of a source. If no source has
 * restarted, none has forgotten that epoch, so the learners need not poll.
 */
final class StateVerifier {
  private final ClusterState state;
  private final Map<String, NodeView> nodesById;

  /** No poll in {@code nodes} may have a {@link HistoryConflict}. */
  StateVerifier(ClusterState state, List<NodeView> nodes) {
    this.state = state;
    nodesById = nodes.stream().collect(Collectors.toMap(NodeView::getId, Function.identity()));
  }

  /** Returns those of the nodes and logs that the present polls leave unverified. */
  UnverifiedState selectUnverified(Collection<String> nodeIds, Collection<Integer> logIds) {
    List<String> downIds =
        selectExpectedNodes(nodeIds).stream()
            .filter(node -> !node.isPolling())
            .map(NodeView::getId)
            .toList();
    if (downIds.isEmpty()) {
      return UnverifiedState.NONE;
    }
    UnverifiedState previous = state.getSettings().restore().unverified();
    return new UnverifiedState(
        downIds,
        logIds.stream()
            .filter(logId -> state.hasLog(logId) && !isVerified(state.getLog(logId)))
            .sorted()
            .toList(),
        previous.logIds().isEmpty() ? state.getRecordedTimeMs() : previous.stopTimeMs(),
        previous.lastStopTimeMs());
  }

  /**
   * Returns the changes that record {@code remaining}. A log that it no longer lists has served no
   * reads since its stop, so its wait counts as an outage for retention by age.
   */
  static List<Change> planProgress(ClusterState state, UnverifiedState remaining) {
    ClusterSettings settings = state.getSettings();
    UnverifiedState previous = settings.restore().unverified();
    if (remaining.nodeIds().equals(previous.nodeIds())
        && remaining.logIds().equals(previous.logIds())) {
      return List.of();
    }
    var changes = new ArrayList<>(planSuspensions(state, remaining, state.getRecordedTimeMs()));
    changes.add(new Change.PutSettings(settings.withUnverified(remaining)));
    return changes;
  }

  static List<Change> planSuspensions(ClusterState state, UnverifiedState remaining, long timeMs) {
    UnverifiedState previous = state.getSettings().restore().unverified();
    return RetentionRules.suspendAgeLimits(
        state,
        state.getTopics().stream()
            .filter(
                topic ->
                    topic.logIds().stream()
                        .anyMatch(
                            logId -> previous.containsLog(logId) && !remaining.containsLog(logId)))
            .toList(),
        previous.stopTimeMs(),
        timeMs);
  }

  private boolean isVerified(LogRecord log) {
    Set<String> sourceIds = SuccessionRule.listSourceIds(log);
    Set<String> awaitedIds =
        sourceIds.stream().allMatch(nodeId -> hasKeptRunning(nodeId, log))
            ? sourceIds
            : SuccessionRule.listEligibleIds(log);
    return selectExpectedNodes(awaitedIds).stream().allMatch(NodeView::isPolling)
        && selectExpectedNodes(sourceIds).stream()
            .allMatch(source -> hasIntactReplica(source, log));
  }

  /** The log's record is older than the halt, whereas a node's can name a later process. */
  private boolean hasKeptRunning(String nodeId, LogRecord log) {
    NodeView node = nodesById.get(nodeId);
    Poll poll = node == null || node.isLost() ? null : node.poll();
    return poll != null
        && log.epochs().stream()
            .anyMatch(epoch -> epoch.members().contains(poll.node().identity()));
  }

  /** A removed node has no view. */
  private List<NodeView> selectExpectedNodes(Collection<String> nodeIds) {
    return nodeIds.stream()
        .map(nodesById::get)
        .filter(node -> node != null && !node.isLost())
        .toList();
  }

  private static boolean hasIntactReplica(NodeView node, LogRecord log) {
    Poll poll = node.poll();
    return poll != null
        && log.listEarlierStorages(node.getIdentity()).isEmpty()
        && poll.replicas().stream()
            .anyMatch(
                report ->
                    report.logId() == log.chain().logId()
                        && report.durablePosition().epoch() > 0
                        && !report.damagedSuffix());
  }
}
