package io.chainlog.controller.admin;

import io.chainlog.cluster.admin.AdminRequest;
import io.chainlog.cluster.admin.AdminResponse;
import io.chainlog.controller.planning.NodeView;
import io.chainlog.controller.state.Change;
import io.chainlog.controller.state.ClusterSettings;
import io.chainlog.controller.state.ClusterState;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongSupplier;

/** The admin requests that a halted leader accepts. */
public final class HaltOperations {
  private final ClusterState state;
  private final StaleStateGuard guard;
  private final NodeObservations observations;
  private final long nowMs;

  public HaltOperations(ClusterState state, StaleStateGuard guard, long nowMs) {
    this.state = state;
    this.guard = guard;
    observations = guard.getObservations();
    this.nowMs = nowMs;
  }

  public AdminOutcome planRequest(
      AdminRequest request, long baseRevision, long clusterTimeMs, LongSupplier random) {
    boolean isCatalogMissing =
        observations.listObservations().stream()
            .anyMatch(observation -> observation.needsCatalog() && observation.isRecent(nowMs));
    if (!observations.hasObservedNodes(nowMs)
        || isCatalogMissing
        || !guard.planLostFinalization(nowMs).isEmpty()) {
      return AdminOutcome.createAnswer(
          new AdminResponse.Failure(
              AdminResponse.Code.UNAVAILABLE, "not all nodes have polled yet"));
    }
    try {
      return switch (request) {
        case AdminRequest.AdoptNodeState adopt -> {
          checkNoNodeMissing();
          new ForkDetector(state, observations, nowMs).checkSingleHistory(adopt.trustedNodes());
          LogIdConflicts.checkTombstones(state, observations);
          LogIdConflicts.checkListedTopics(state, observations);
          AdminOutcome outcome =
              new Adoption(state, guard, adopt, nowMs)
                  .planAdoption(clusterTimeMs, random.getAsLong());
          yield new DirectoryPreviews(state, adopt, observations.viewNodes(nowMs))
              .guardOutcome(outcome, baseRevision, clusterTimeMs);
        }
        case AdminRequest.ResumeAllLogs resume when guard.hasAgreeingPolls(nowMs) ->
            new DirectoryPreviews(state, resume, observations.viewNodes(nowMs))
                .guardOutcome(
                    LogResumption.endHalt(guard, nowMs, clusterTimeMs, resume.preview()),
                    baseRevision,
                    clusterTimeMs);
        case AdminRequest.DeclareNodeLost lost ->
            new DirectoryPreviews(state, lost, List.of())
                .guardOutcome(planLoss(lost), baseRevision, clusterTimeMs);
        case AdminRequest.DeclareSiteLost(String site, boolean preview) -> {
          List<NodeView> nodes = SiteOperations.selectNodes(site, observations.viewNodes(nowMs));
          yield planLosses(nodes, "the %d nodes of site %s".formatted(nodes.size(), site), preview);
        }
        default ->
            AdminOutcome.createAnswer(
                new AdminResponse.Failure(
                    guard.awaitsOnlyPolls() && !guard.awaitsStatement(nowMs)
                        ? AdminResponse.Code.UNAVAILABLE
                        : AdminResponse.Code.FAILED_PRECONDITION,
                    "the controller leader has stopped deciding: %s; %s"
                        .formatted(guard.getReason(), guard.formatAdvice(nowMs))));
      };
    } catch (AdminException exception) {
      return AdminOutcome.createAnswer(exception.toResponse());
    }
  }

  private void checkNoNodeMissing() {
    List<NodeView> missingNodes = observations.findMissingNodes(nowMs);
    if (!missingNodes.isEmpty()) {
      throw AdminException.rejectState(
          "a node that does not poll may hold the only copy of acknowledged entries; "
              + Diagnosis.formatRestartAdvice(missingNodes));
    }
  }

  private AdminOutcome planLoss(AdminRequest.DeclareNodeLost request) {
    NodeView node =
        observations.viewNodes(nowMs).stream()
            .filter(view -> view.getId().equals(request.node()))
            .findFirst()
            .orElseThrow(() -> AdminException.rejectNode(request.node()));
    return planLosses(List.of(node), "node " + node.getId(), request.preview());
  }

  private AdminOutcome planLosses(List<NodeView> nodes, String subject, boolean preview) {
    ClusterSettings settings = state.getSettings();
    var changes = new ArrayList<Change>();
    for (NodeView node : nodes) {
      changes.add(NodeOperations.planLoss(node));
      settings = settings.withRestore(settings.restore().addLostNode(node.getId()));
    }
    changes.add(new Change.PutSettings(settings));
    return AdminOutcome.createResult(
        preview,
        changes,
        List.of(
            "No adoption waits for %s. Entries that only lost nodes hold are given up."
                .formatted(subject)));
  }
}
