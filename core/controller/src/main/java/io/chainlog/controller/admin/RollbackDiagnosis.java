package io.chainlog.controller.admin;

import io.chainlog.cluster.admin.LogStatus.State;
import io.chainlog.controller.planning.ChainView;
import io.chainlog.controller.planning.LogPlanner;
import io.chainlog.controller.planning.NodeView;
import io.chainlog.controller.planning.Placement;
import io.chainlog.controller.planning.SuccessionRule;
import io.chainlog.controller.state.Change;
import io.chainlog.controller.state.UnverifiedState;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Explains the waits of a log that guard against a rollback of the controllers. */
final class RollbackDiagnosis {
  private RollbackDiagnosis() {}

  static Diagnosis diagnoseUnverifiedLog(
      ChainView view, UnverifiedState unverified, List<NodeView> nodes) {
    Set<String> sourceIds = SuccessionRule.listSourceIds(view.log());
    List<NodeView> downNodes =
        nodes.stream().filter(node -> !node.isPolling() && !node.isLost()).toList();
    List<NodeView> downSources =
        downNodes.stream().filter(node -> sourceIds.contains(node.getId())).toList();
    // A source that has lost the end of its replica cannot show which node has succeeded it.
    List<NodeView> awaitedNodes =
        downSources.isEmpty()
            ? downNodes.stream()
                .filter(node -> unverified.nodeIds().contains(node.getId()))
                .toList()
            : downSources;
    if (awaitedNodes.isEmpty()) {
      return new Diagnosis(State.WAITING, "comparing the replicas with the table", "");
    }
    return new Diagnosis(
        State.WAITING,
        "the controllers have restarted, and %s may know a later epoch than they do"
            .formatted(
                awaitedNodes.stream().map(NodeView::getId).collect(Collectors.joining(", "))),
        Diagnosis.formatRestartAdvice(awaitedNodes)
            + (downSources.isEmpty() || LogResumption.hasRunningMembers(view)
                ? Diagnosis.formatResumeAdvice(view)
                : ""));
  }

  /** Returns the wait of an epoch that needs the catalogs of nodes that are down, or null. */
  static @Nullable Diagnosis diagnoseSuccession(ChainView view, Placement placement) {
    List<NodeView> witnesses =
        placement.getNodes().stream().filter(TablePropagation::isWitness).toList();
    if (!TablePropagation.areMostDown(witnesses)) {
      return null;
    }
    Change.PutLog change = LogPlanner.planLog(view, placement).change();
    return change != null && SuccessionRule.requiresCatalog(view.log(), change.log())
        ? new Diagnosis(
            State.WAITING,
            "the next chain has no member of the last active one, and most nodes are down",
            Diagnosis.formatRestartAdvice(witnesses))
        : null;
  }
}
