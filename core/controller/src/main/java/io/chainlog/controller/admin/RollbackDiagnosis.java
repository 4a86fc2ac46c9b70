package io.chainlog.controller.admin;

import io.chainlog.cluster.admin.LogStatus.State;
import io.chainlog.controller.planning.ChainView;
import io.chainlog.controller.planning.NodeView;
import io.chainlog.controller.planning.Placement;
import io.chainlog.controller.planning.SuccessionRule;
import io.chainlog.controller.state.UnverifiedState;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;

/** Explains the waits of a log that guard against a rollback of the controllers. */
final class RollbackDiagnosis {
  private RollbackDiagnosis() {}

  static Diagnosis diagnoseUnverifiedLog(
      ChainView view, UnverifiedState unverified, List<NodeView> nodes) {
    Set<String> eligibleIds = SuccessionRule.listEligibleIds(view.log());
    List<NodeView> downNodes =
        nodes.stream().filter(node -> !node.isPolling() && !node.isLost()).toList();
    List<NodeView> downEligibleNodes =
        downNodes.stream().filter(node -> eligibleIds.contains(node.getId())).toList();
    // A source that has lost the end of its replica cannot show which node has succeeded it.
    List<NodeView> awaitedNodes =
        downEligibleNodes.isEmpty()
            ? downNodes.stream()
                .filter(node -> unverified.nodeIds().contains(node.getId()))
                .toList()
            : downEligibleNodes;
    if (awaitedNodes.isEmpty()) {
      return new Diagnosis(State.WAITING, "comparing the replicas with the table", "");
    }
    return new Diagnosis(
        State.WAITING,
        "the controllers have restarted, and %s may know a later epoch than they do"
            .formatted(
                awaitedNodes.stream().map(NodeView::getId).collect(Collectors.joining(", "))),
        Diagnosis.formatRestartAdvice(awaitedNodes)
            + (downEligibleNodes.isEmpty() || LogResumption.hasRunningMembers(view)
                ? Diagnosis.formatResumeAdvice(view)
                : ""));
  }

  /** Adds to {@code diagnosis} that a recruit needs the catalogs of nodes that are down. */
  static Diagnosis addCatalogAdvice(Diagnosis diagnosis, ChainView view, Placement placement) {
    if (diagnosis.state() == State.WHOLE
        || !diagnosis.resolution().isEmpty()
        || !SuccessionRule.awaitsCatalog(view)) {
      return diagnosis;
    }
    List<NodeView> witnesses =
        placement.getNodes().stream().filter(TablePropagation::isWitness).toList();
    return TablePropagation.areMostDown(witnesses)
        ? new Diagnosis(
            diagnosis.state(),
            diagnosis.reason() + "; no chain gains a member while most nodes are down",
            Diagnosis.formatRestartAdvice(witnesses))
        : diagnosis;
  }
}
