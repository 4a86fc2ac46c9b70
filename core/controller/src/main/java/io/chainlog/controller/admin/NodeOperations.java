package io.chainlog.controller.admin;

import io.chainlog.cluster.NodeIdentity;
import io.chainlog.controller.planning.ChainView;
import io.chainlog.controller.planning.NodeView;
import io.chainlog.controller.planning.Placement;
import io.chainlog.controller.planning.Timeouts;
import io.chainlog.controller.state.Change;
import io.chainlog.controller.state.NodeRecord;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;

/** Admin requests about one node. */
final class NodeOperations {
  private final NodeView node;

  /** The logs of which the node is a holder. */
  private final List<ChainView> views;

  NodeOperations(NodeView node, List<ChainView> allViews) {
    this.node = node;
    views = allViews.stream().filter(view -> view.replicas().containsKey(node.getId())).toList();
  }

  NodeView getNode() {
    return node;
  }

  /** Returns whether the log needs the node as a member or, if not whole, as a source. */
  static boolean isNeeded(ChainView view, NodeView node) {
    return view.log().dependsOnStorage(node.getIdentity())
        || view.log().getMemberIds().contains(node.getId())
        || (view.replicas().containsKey(node.getId()) && !view.isFullyReplicated());
  }

  AdminOutcome drainNode(boolean preview, Placement placement) {
    var effects = new ArrayList<String>();
    effects.add("Node %s gets no new replicas.".formatted(node.getId()));
    for (ChainView view : views) {
      List<String> memberIds = view.log().getMemberIds();
      if (memberIds.contains(node.getId())) {
        boolean hasTarget =
            placement.getNodes().stream()
                .anyMatch(other -> other.isAvailable() && !memberIds.contains(other.getId()));
        effects.add(
            "Log %s (%d bytes) moves to another node%s."
                .formatted(
                    view.log().formatName(),
                    view.getLogBytes(),
                    hasTarget ? "" : " once one is added"));
      }
    }
    return AdminOutcome.createResult(
        preview, List.of(new Change.PutNode(node.node().withDraining(true))), effects);
  }

  AdminOutcome undrainNode() {
    return AdminOutcome.createResult(
        false,
        new Change.PutNode(node.node().withDraining(false)),
        "Node %s can get replicas again.".formatted(node.getId()));
  }

  AdminOutcome removeNode(boolean preview) {
    List<String> dependentLogs = listLogs(view -> isNeeded(view, node));
    if (!dependentLogs.isEmpty() && !node.isLost()) {
      throw AdminException.rejectState(
          "%d logs still need node %s, such as %s; drain it, or declare it lost"
              .formatted(dependentLogs.size(), node.getId(), dependentLogs.getFirst()));
    }
    return AdminOutcome.createResult(
        preview,
        new Change.PutNode(node.node().withPresence(NodeRecord.Presence.REMOVED)),
        "Node %s is removed. Its process exits, and its data directory can never join again."
            .formatted(node.getId()));
  }

  static boolean mayBeRunning(NodeView node) {
    return !node.isLost() && node.timeSinceLastPollMs() < Timeouts.UNREACHABLE_MS;
  }

  static Change.PutNode planLoss(NodeView node) {
    if (mayBeRunning(node)) {
      throw AdminException.rejectState(
          "node %s may be running: it has been silent for only %d ms"
              .formatted(node.getId(), node.getPollAgeMs()));
    }
    return new Change.PutNode(node.node().withPresence(NodeRecord.Presence.LOST));
  }

  /** Of a running node, it gives up only the earlier directories for which a log waits. */
  AdminOutcome declareLost(boolean preview) {
    List<NodeIdentity> earlierMembers =
        views.stream()
            .flatMap(view -> view.log().listEarlierStorages(node.getIdentity()).stream())
            .toList();
    boolean staysExpected = mayBeRunning(node) && !earlierMembers.isEmpty();
    var lostMembers = new ArrayList<>(earlierMembers);
    if (!staysExpected) {
      lostMembers.add(node.getIdentity());
    }
    NodeRecord next =
        (staysExpected ? node.node() : planLoss(node).node())
            .withLostStorageIds(
                earlierMembers.stream().map(NodeIdentity::storageId).distinct().toList());
    var effects = new ArrayList<String>();
    effects.add(
        "No recovery waits for %snode %s."
            .formatted(staysExpected ? "the earlier data directory of " : "", node.getId()));
    for (String name :
        listLogs(view -> lostMembers.stream().anyMatch(view.log()::dependsOnStorage))) {
      effects.add(
          "Log %s may be left with one restarted disk. If it resumes from that disk, and the disk lost synced writes, the last acknowledged entries are lost."
              .formatted(name));
    }
    return AdminOutcome.createResult(preview, List.of(new Change.PutNode(next)), effects);
  }

  private List<String> listLogs(Predicate<ChainView> condition) {
    return views.stream().filter(condition).map(view -> view.log().formatName()).toList();
  }
}
