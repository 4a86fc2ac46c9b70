package io.chainlog.controller.admin;

import io.chainlog.cluster.admin.AdminChange;
import io.chainlog.cluster.admin.AdminJson;
import io.chainlog.cluster.admin.AdminRequest;
import io.chainlog.cluster.admin.AdminResponse;
import io.chainlog.controller.planning.NodeView;
import io.chainlog.controller.state.Change;
import io.chainlog.controller.state.ClusterState;
import java.util.List;

/**
 * Keeps a request from giving up a data directory that its preview kept. A node can stop, or
 * restart on another directory, without any admin change, so previews record theirs in the history.
 */
final class DirectoryPreviews {
  static final String SUBJECT_PREFIX = "preview/";

  private final ClusterState state;
  private final AdminRequest request;
  private final String subject;
  private final List<String> effects;

  DirectoryPreviews(ClusterState state, AdminRequest request, List<NodeView> nodes) {
    this.state = state;
    this.request = request;
    subject = SUBJECT_PREFIX + AdminJson.formatSubject(request);
    effects =
        nodes.stream()
            .filter(NodeOperations::mayBeRunning)
            .map(
                node ->
                    "Node %s runs on the data directory %016x."
                        .formatted(node.getId(), node.getIdentity().storageId()))
            .toList();
  }

  /** Adds the record to the outcome of a preview, and checks that of a confirmation. */
  AdminOutcome guardOutcome(AdminOutcome outcome, long baseRevision, long timeMs) {
    if (outcome.response() instanceof AdminResponse.Result result && !result.applied()) {
      return new AdminOutcome(planRecord(timeMs), result);
    }

    checkDirectories(baseRevision);
    return outcome;
  }

  /** Returns no change if the present revision already stands for these directories. */
  private List<Change> planRecord(long timeMs) {
    List<AdminChange> history = state.getAdminChanges();
    boolean followsPreview = !history.isEmpty() && history.getLast().subject().equals(subject);
    if (effects.equals(followsPreview ? history.getLast().effects() : List.of())) {
      return List.of();
    }

    // A rollback may erase the record, so its revision must not be issued again.
    long revision = Math.max(state.getNextAdminRevision(), timeMs);
    return List.of(
        new Change.RecordAdminChange(
            new AdminChange(
                revision, timeMs, 0, "", subject, AdminJson.encodeJson(request), effects)));
  }

  /** The sender has seen one of the previews from {@code baseRevision} on, unless that is 0. */
  private void checkDirectories(long baseRevision) {
    if (baseRevision == 0
        || new AdminHistory(state).findConflict(state.getAdminChanges(), baseRevision, request)
            != null) {
      return;
    }

    for (AdminChange change : state.getAdminChanges()) {
      if (change.revision() >= baseRevision
          && change.subject().equals(subject)
          && !effects.containsAll(change.effects())) {
        throw AdminException.rejectState(
            "a node no longer runs on the data directory that the preview of revision %d kept; repeat the preview"
                .formatted(change.revision()));
      }
    }
  }
}
