package io.chainlog.controller.planning;

import io.chainlog.controller.state.Change;
import io.chainlog.controller.state.EpochRecord;
import io.chainlog.controller.state.LogEditor;
import io.chainlog.controller.state.LogRecord;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Lets controllers with any earlier record of a log notice that it has committed in a later epoch,
 * without a poll from every node.
 *
 * <p>A node becomes a member only after half of the nodes have synced a catalog version since which
 * it has been {@link #listEligibleIds eligible} without interruption. An earlier record therefore
 * either precedes that version, which one node of any majority shows, or names every member of the
 * later epoch. One of those has kept the epoch's marker, and reports it.
 */
public final class SuccessionRule {
  private SuccessionRule() {}

  /** Returns the nodes whose replicas the next running epoch may continue. */
  public static Set<String> listSourceIds(LogRecord log) {
    return log.listSourceIds();
  }

  /** Returns the nodes that can be members of a later epoch without a further catalog version. */
  public static Set<String> listEligibleIds(LogRecord log) {
    return log.listEligibleIds();
  }

  /** Returns whether a live node is eligible for the log, but not admitted yet. */
  public static boolean awaitsCatalog(ChainView view) {
    return view.replicas().values().stream()
        .filter(holder -> holder.awaitsCatalog() && holder.node().isLive())
        .anyMatch(holder -> listEligibleIds(view.log()).contains(holder.getId()));
  }

  /** Returns whether the log is short of members while it {@link #awaitsCatalog}. */
  public static boolean delaysRepair(ChainView view) {
    return view.log().isFenced()
        || new ChainHealth(view).countWritableMembers() < view.topic().chainLength();
  }

  /** Returns the change that lets a later leader admit the learners that this one does, or null. */
  public static Change.@Nullable PutLog recordAdmissions(ChainView view) {
    List<String> nodeIds =
        view.getRegisteredLearners().stream()
            .filter(learner -> !learner.awaitsCatalog())
            .map(ReplicaView::getId)
            .filter(nodeId -> !view.log().admittedNodeIds().contains(nodeId))
            .toList();
    if (nodeIds.isEmpty()) {
      return null;
    }
    LogEditor editor = view.log().editLog();
    nodeIds.forEach(editor::recordAdmission);
    return new Change.PutLog(editor.buildLog(), null);
  }

  /** Returns whether the record shows that the node has already passed this rule. */
  public static boolean hasBeenAdmitted(LogRecord log, String nodeId) {
    return log.admittedNodeIds().contains(nodeId)
        || log.epochs().stream()
            .filter(epoch -> !isChosenByOperator(log, epoch))
            .flatMap(epoch -> epoch.members().stream())
            .anyMatch(member -> member.nodeId().equals(nodeId));
  }

  private static boolean isChosenByOperator(LogRecord log, EpochRecord epoch) {
    return log.dataLosses().stream()
        .anyMatch(loss -> loss.ranges().isEmpty() && loss.epoch() == epoch.epoch());
  }
}
