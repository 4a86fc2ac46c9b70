package io.chainlog.controller.admin;

import io.chainlog.cluster.admin.AdminRequest;
import io.chainlog.controller.planning.NodeView;
import io.chainlog.controller.planning.Timeouts;
import io.chainlog.controller.session.ClusterObserver;
import io.chainlog.controller.state.Change;
import io.chainlog.controller.state.ClusterState;
import io.chainlog.controller.state.NodeRecord;
import io.chainlog.controller.state.UnverifiedState;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;

/**
 * The decisions that wait until the nodes have a version of the table.
 *
 * <ul>
 *   <li>A deleted topic's name is reused once every node that is not lost has the deletion. A node
 *       resolves names without the controllers, for any length of time.
 *   <li>A node joins, and a raised retention limit is confirmed, once half of the nodes have synced
 *       that catalog. Restored controllers resume by themselves only with most of their nodes, and
 *       so with one that has it.
 *   <li>An empty node also needs a catalog of its own to join. Without one, it would count as a
 *       witness that has lost its catalog.
 * </ul>
 */
public final class TablePropagation {
  private final ClusterState state;
  private final ClusterObserver observer;
  private final long nowMs;

  public TablePropagation(ClusterState state, ClusterObserver observer, long nowMs) {
    this.state = state;
    this.observer = observer;
    this.nowMs = nowMs;
  }

  /** Returns the changes that release names, admit joining nodes and verify returned ones. */
  public List<Change> planChanges() {
    var changes = new ArrayList<Change>();
    if (!state.getReservedTopicNames().isEmpty()) {
      long version =
          listExpectedNodes().stream()
              .mapToLong(node -> node.poll() == null ? 0 : node.poll().tableVersion())
              .min()
              .orElse(state.getTableVersion());
      if (Collections.min(state.getReservedTopicNames().values()) <= version) {
        changes.add(new Change.ReleaseTopicNames(version));
      }
    }
    List<NodeRecord> joiningNodes = state.getNodes().stream().filter(NodeRecord::joining).toList();
    long syncedVersion = joiningNodes.isEmpty() ? 0 : findSyncedVersion();
    for (NodeRecord node : joiningNodes) {
      if (state.getNodeVersion(node.getIdentity().nodeId()) <= syncedVersion
          && hasStoredCatalog(observer.viewNode(node, nowMs))) {
        changes.add(new Change.PutNode(node.withJoining(false)));
      }
    }
    changes.addAll(planVerification());
    return changes;
  }

  private List<Change> planVerification() {
    UnverifiedState unverified = state.getSettings().restore().unverified();
    if (unverified.nodeIds().isEmpty()) {
      return List.of();
    }
    UnverifiedState remaining =
        new StateVerifier(state, observer.viewNodes(nowMs))
            .selectUnverified(unverified.nodeIds(), unverified.logIds());
    return StateVerifier.planProgress(state, remaining);
  }

  /** Returns whether the next polls may turn a refusal of the request into a success. */
  public boolean delaysRequest(AdminRequest request) {
    return switch (request) {
      case AdminRequest.CreateTopic create ->
          state.findTopic(create.topic()) == null
              && (!listNameHolders(create.topic()).isEmpty() || hasJoiningNode());
      case AdminRequest.SetChainLength _, AdminRequest.AcceptDataLoss _, AdminRequest.Rebalance _ ->
          hasJoiningNode();
      default -> false;
    };
  }

  void checkNameReleased(String name) {
    List<NodeView> nodes = listNameHolders(name);
    if (!nodes.isEmpty()) {
      throw AdminException.rejectState(
          "the nodes %s have not confirmed the deletion of topic '%s', and may still serve it; %s"
              .formatted(listIds(nodes), name, formatAdvice(nodes, "repeat the request")));
    }
  }

  /** Returns the highest table version whose catalog half of the nodes have synced. */
  public long findSyncedVersion() {
    long[] versions =
        listWitnesses().stream().mapToLong(TablePropagation::getSyncedVersion).sorted().toArray();
    return versions.length == 0 ? state.getTableVersion() : versions[versions.length / 2];
  }

  public String formatSyncWait(long version) {
    List<NodeView> nodes =
        listWitnesses().stream().filter(node -> getSyncedVersion(node) < version).toList();
    return "fewer than half of the nodes have stored the catalog; "
        + formatAdvice(nodes, "check the disks of " + listIds(nodes));
  }

  List<String> listWarnings() {
    return listExpectedNodes().stream()
        .filter(node -> node.isJoining() && node.uptimeMs() >= 2 * Timeouts.UNREACHABLE_MS)
        .map(
            node ->
                "node %s gets no replica, because %s".formatted(node.getId(), formatJoinWait(node)))
        .toList();
  }

  private String formatJoinWait(NodeView node) {
    long version = state.getNodeVersion(node.getId());
    return version <= findSyncedVersion() && !hasStoredCatalog(node)
        ? "it has not stored the catalog; check its disk"
        : formatSyncWait(version);
  }

  /** A node with replicas has joined before, and a log may need it although its disk is full. */
  private static boolean hasStoredCatalog(NodeView node) {
    return getSyncedVersion(node) > 0 || (node.poll() != null && !node.poll().replicas().isEmpty());
  }

  private boolean hasJoiningNode() {
    return listExpectedNodes().stream().anyMatch(NodeView::isJoining);
  }

  private List<NodeView> listNameHolders(String name) {
    Long version = state.getReservedTopicNames().get(name);
    return version == null
        ? List.of()
        : listExpectedNodes().stream().filter(node -> !node.hasTable(version)).toList();
  }

  private List<NodeView> listExpectedNodes() {
    return observer.viewNodes(nowMs).stream().filter(node -> !node.isLost()).toList();
  }

  private List<NodeView> listWitnesses() {
    return observer.viewNodes(nowMs).stream().filter(TablePropagation::isWitness).toList();
  }

  static boolean areMostDown(List<NodeView> witnesses) {
    return 2 * witnesses.stream().filter(NodeView::isPolling).count() < witnesses.size();
  }

  static boolean isWitness(NodeView node) {
    return !node.isLost() && !node.node().joining();
  }

  private static long getSyncedVersion(NodeView node) {
    return node.poll() == null ? 0 : node.poll().syncedTableVersion();
  }

  private static String formatAdvice(List<NodeView> nodes, String adviceIfAllPoll) {
    String advice = Diagnosis.formatRestartAdvice(nodes);
    return advice.isEmpty() ? adviceIfAllPoll : advice;
  }

  private static List<String> listIds(List<NodeView> nodes) {
    return nodes.stream().map(NodeView::getId).toList();
  }
}
