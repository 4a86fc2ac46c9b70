package io.chainlog.controller.admin;

import io.chainlog.cluster.admin.LogStatus.State;
import io.chainlog.controller.planning.ChainView;
import io.chainlog.controller.planning.NodeView;
import io.chainlog.controller.planning.Placement;
import io.chainlog.controller.planning.ReservationPlanner;
import io.chainlog.controller.planning.SuccessionRule;
import io.chainlog.controller.planning.Timeouts;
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

  /**
   * Adds to {@code diagnosis} which nodes have yet to store the catalog that a recruit or a new
   * topic needs.
   */
  static Diagnosis addCatalogAdvice(Diagnosis diagnosis, ChainView view, Placement placement) {
    if (diagnosis.state() != State.WAITING
        && ReservationPlanner.hasEmptyReservation(view.topic())) {
      return diagnoseNewTopic(view, listWitnesses(placement));
    }
    if (diagnosis.state() == State.WHOLE
        || !diagnosis.resolution().isEmpty()
        || !SuccessionRule.awaitsCatalog(view)) {
      return diagnosis;
    }
    List<NodeView> witnesses = listWitnesses(placement);
    if (TablePropagation.areMostDown(witnesses)) {
      return new Diagnosis(
          diagnosis.state(),
          diagnosis.reason() + "; no chain gains a member while most nodes are down",
          Diagnosis.formatRestartAdvice(witnesses));
    }
    List<String> laggingIds = listLaggingIds(witnesses);
    boolean isOverdue =
        view.getRegisteredLearners().stream()
            .anyMatch(
                learner ->
                    learner.awaitsCatalog()
                        && learner.durations().listingMs() >= 2 * Timeouts.UNREACHABLE_MS);
    return isOverdue && 2 * laggingIds.size() > witnesses.size()
        ? new Diagnosis(
            diagnosis.state(),
            diagnosis.reason() + "; fewer than half of the nodes have stored the catalog",
            formatDiskAdvice(laggingIds))
        : diagnosis;
  }

  private static Diagnosis diagnoseNewTopic(ChainView view, List<NodeView> witnesses) {
    String reason = "a new topic accepts appends once half of the nodes have stored it";
    if (TablePropagation.areMostDown(witnesses)) {
      return new Diagnosis(State.WAITING, reason, Diagnosis.formatRestartAdvice(witnesses));
    }
    List<String> laggingIds = listLaggingIds(witnesses);
    boolean isOverdue =
        view.epochAgeMs() >= 2 * Timeouts.UNREACHABLE_MS
            && 2 * laggingIds.size() > witnesses.size();
    return new Diagnosis(State.WAITING, reason, isOverdue ? formatDiskAdvice(laggingIds) : "");
  }

  private static List<NodeView> listWitnesses(Placement placement) {
    return placement.getNodes().stream().filter(TablePropagation::isWitness).toList();
  }

  private static List<String> listLaggingIds(List<NodeView> witnesses) {
    return witnesses.stream()
        .filter(node -> !node.isPolling() || hasPendingCatalog(node))
        .map(NodeView::getId)
        .toList();
  }

  private static String formatDiskAdvice(List<String> nodeIds) {
    return "check the processes and disks of " + String.join(", ", nodeIds);
  }

  private static boolean hasPendingCatalog(NodeView node) {
    return node.poll() != null && node.poll().syncedTableVersion() < node.poll().tableVersion();
  }
}
