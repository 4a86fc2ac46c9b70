package io.chainlog.controller.admin;

import io.chainlog.cluster.SiteLabels;
import io.chainlog.cluster.admin.AdminRequest;
import io.chainlog.cluster.admin.AdminResponse;
import io.chainlog.cluster.admin.DurationFormat;
import io.chainlog.controller.planning.ChainHealth;
import io.chainlog.controller.planning.ChainView;
import io.chainlog.controller.planning.NodeView;
import io.chainlog.controller.planning.ReplicaView;
import io.chainlog.controller.state.Change;
import io.chainlog.controller.state.ClusterState;
import io.chainlog.controller.state.Maintenance;
import io.chainlog.controller.state.NodeRecord;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.TimeUnit;

/**
 * Decides which nodes may stop. Nodes in maintenance count as stopped, and grants are committed one
 * at a time, so no two of them together stop a log.
 */
public final class MaintenanceOperations {
  private static final long MAX_DURATION_MS = TimeUnit.DAYS.toMillis(7);

  private final List<NodeView> nodes;
  private final List<ChainView> views;

  MaintenanceOperations(List<NodeView> nodes, List<ChainView> views) {
    this.nodes = nodes;
    this.views = views;
  }

  /** Returns the changes that end the grants which have expired. */
  public static List<Change> planExpiries(ClusterState state, long timeMs) {
    var changes = new ArrayList<Change>();
    for (NodeRecord node : state.getNodes()) {
      if (node.maintenance() != null && node.maintenance().endTimeMs() <= timeMs) {
        changes.add(new Change.PutNode(node.withMaintenance(null)));
      }
    }
    return changes;
  }

  AdminOutcome checkSafeToStop(String nodeId) {
    List<String> reasons = findStopRisks(selectNodes(nodeId, ""));
    return AdminOutcome.createAnswer(new AdminResponse.StopSafety(reasons.isEmpty(), reasons));
  }

  AdminOutcome beginMaintenance(AdminRequest.BeginMaintenance request, long timeMs) {
    AdminException.checkRange("duration_ms", request.durationMs(), 1, MAX_DURATION_MS);
    List<NodeView> selected = selectNodes(request.node(), request.rack());
    List<String> reasons = findStopRisks(selected);
    if (!reasons.isEmpty()) {
      String remedy = formatLengthAdvice(selected);
      throw AdminException.rejectState(
          "maintenance would stop %d logs. %s%s"
              .formatted(
                  reasons.size(),
                  reasons.getFirst(),
                  remedy.isEmpty() ? formatAlternative(selected) : remedy));
    }
    var changes = new ArrayList<Change>();
    for (NodeView node : selected) {
      // A renewal keeps the logs that the node has left since the first grant.
      List<Integer> logIds =
          views.stream()
              .filter(
                  view ->
                      view.log().getMemberIds().contains(node.getId())
                          || node.isInMaintenanceFor(view.getChain().logId()))
              .map(view -> view.getChain().logId())
              .toList();
      changes.add(
          new Change.PutNode(
              node.node()
                  .withMaintenance(
                      node.isLost()
                          ? null
                          : new Maintenance(timeMs + request.durationMs(), logIds))));
    }
    return AdminOutcome.createResult(
        false,
        changes,
        List.of(
            "Nodes %s may stop. For %s, their logs copy nothing to other nodes unless they cannot commit."
                .formatted(listIds(selected), DurationFormat.formatMillis(request.durationMs()))));
  }

  AdminOutcome endMaintenance(AdminRequest.EndMaintenance request) {
    List<NodeView> selected = selectNodes(request.node(), request.rack());
    return AdminOutcome.createResult(
        false,
        selected.stream()
            .map(node -> new Change.PutNode(node.node().withMaintenance(null)))
            .toList(),
        List.of("Nodes %s are not in maintenance.".formatted(listIds(selected))));
  }

  private List<NodeView> selectNodes(String nodeId, String rack) {
    if (!nodeId.isEmpty() && !rack.isEmpty()) {
      throw AdminException.rejectArgument("expected either a node or a rack, not both");
    }
    List<NodeView> selected =
        nodes.stream()
            .filter(
                node ->
                    rack.isEmpty()
                        ? node.getId().equals(nodeId)
                        : node.node().descriptor().rack().equals(rack))
            .toList();
    if (selected.isEmpty()) {
      throw rack.isEmpty()
          ? AdminException.rejectNode(nodeId)
          : AdminException.rejectName("no node is in rack '%s'".formatted(rack));
    }
    return selected;
  }

  /** No retry succeeds while a chain of one of {@code refused} has no member to spare. */
  private String formatLengthAdvice(List<NodeView> refused) {
    List<String> refusedIds = listIds(refused);
    return views.stream()
        .filter(view -> view.topic().chainLength() <= view.topic().minChainLength())
        .filter(view -> !Collections.disjoint(refusedIds, view.log().getMemberIds()))
        .map(ChainView::topic)
        .findFirst()
        .map(
            topic ->
                " Topic %1$s needs all its members; first run: chainlog topic set-chain-length %1$s %2$d --yes"
                    .formatted(topic.name(), topic.minChainLength() + 1))
        .orElse("");
  }

  /**
   * Names the nodes of a refused rack that may stop, so that one long copy delays only its holders.
   */
  private String formatAlternative(List<NodeView> refused) {
    var safeNodes = new ArrayList<NodeView>();
    for (NodeView node : refused) {
      safeNodes.add(node);
      if (!findStopRisks(safeNodes).isEmpty()) {
        safeNodes.removeLast();
      }
    }
    return safeNodes.isEmpty()
        ? " Retry later."
        : " Retry later, or request maintenance for each of the nodes %s."
            .formatted(listIds(safeNodes));
  }

  /** Returns a sentence for each log that would accept no appends without {@code stopped}. */
  private List<String> findStopRisks(List<NodeView> stopped) {
    List<String> stoppedIds = listIds(stopped);
    var reasons = new ArrayList<String>();
    for (ChainView view : views) {
      if (Collections.disjoint(stoppedIds, view.replicas().keySet())) {
        continue;
      }
      List<ReplicaView> others =
          new ChainHealth(view)
              .getWorkingMembers().stream()
                  .filter(
                      member ->
                          !stoppedIds.contains(member.getId())
                              && member.node().isUsable()
                              && view.isServing(member)
                              && member.hasAllEntries())
                  .toList();
      List<String> grantedIds =
          listIds(
              others.stream().map(ReplicaView::node).filter(NodeView::isInMaintenance).toList());
      List<ReplicaView> remaining =
          others.stream().filter(member -> !member.node().isInMaintenance()).toList();
      if (!view.log().isActive()) {
        reasons.add(
            "Log %s has no active epoch.%s"
                .formatted(view.log().formatName(), formatDiagnosis(view)));
      } else if (stopped.stream().anyMatch(node -> NodeOperations.isNeeded(view, node))
          && !view.isQuorum(remaining)) {
        reasons.add(
            "Log %s would have %s.%s"
                .formatted(
                    view.log().formatName(),
                    formatShortfall(view, remaining),
                    grantedIds.isEmpty()
                        ? formatDiagnosis(view)
                        : " Nodes %s are in maintenance.".formatted(grantedIds)));
      }
    }
    return reasons;
  }

  private static String formatShortfall(ChainView view, List<ReplicaView> members) {
    return members.size() < view.topic().minChainLength()
        ? "%d serving members, and min_chain_length is %d"
            .formatted(members.size(), view.topic().minChainLength())
        : "serving members in %d sites, and min_sites is %d"
            .formatted(
                SiteLabels.countSites(members.stream().map(ReplicaView::getSite)),
                view.topic().minSites());
  }

  private static String formatDiagnosis(ChainView view) {
    Diagnosis diagnosis = Diagnosis.diagnoseChain(new ChainHealth(view));
    return diagnosis.reason().isEmpty()
        ? " Its members are %s.".formatted(view.log().getMemberIds())
        : " It is %s: %s.".formatted(diagnosis.state(), diagnosis.reason());
  }

  private static List<String> listIds(List<NodeView> nodes) {
    return nodes.stream().map(NodeView::getId).toList();
  }
}
