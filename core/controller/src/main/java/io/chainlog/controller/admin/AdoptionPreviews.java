package io.chainlog.controller.admin;

import io.chainlog.cluster.admin.AdminChange;
import io.chainlog.cluster.admin.AdminJson;
import io.chainlog.cluster.admin.AdminRequest;
import io.chainlog.controller.planning.NodeView;
import io.chainlog.controller.state.Change;
import io.chainlog.controller.state.ClusterState;
import java.util.List;

/**
 * Keeps an adoption from giving up a data directory that its preview kept. A node can restart on
 * another directory without any admin change, so previews record theirs in the admin history.
 */
final class AdoptionPreviews {
  static final String SUBJECT = "AdoptionPreview/";

  private final ClusterState state;
  private final List<String> effects;

  AdoptionPreviews(ClusterState state, List<NodeView> nodes) {
    this.state = state;
    effects =
        nodes.stream()
            .filter(NodeView::isLive)
            .map(
                node ->
                    "Node %s runs on the data directory %016x."
                        .formatted(node.getId(), node.getIdentity().storageId()))
            .toList();
  }

  /** Returns no change if the last revision is an equal preview. */
  List<Change> planRecord(AdminRequest preview, long timeMs) {
    List<AdminChange> history = state.getAdminChanges();
    if (!history.isEmpty() && history.getLast().effects().equals(effects)) {
      return List.of();
    }

    long revision = Math.max(state.getNextAdminRevision(), timeMs);
    return List.of(
        new Change.RecordAdminChange(
            new AdminChange(
                revision, timeMs, 0, "", SUBJECT, AdminJson.encodeJson(preview), effects)));
  }

  /** The sender has seen one of the previews from {@code baseRevision} on, unless that is 0. */
  void checkDirectories(long baseRevision) {
    for (AdminChange change : state.getAdminChanges().reversed()) {
      // AdminHistory reports any other change after baseRevision as the conflict.
      if (baseRevision == 0
          || change.revision() < baseRevision
          || !change.subject().equals(SUBJECT)) {
        return;
      }

      if (!effects.containsAll(change.effects())) {
        throw AdminException.rejectState(
            "a node no longer runs on the data directory that the preview of revision %d kept; repeat the preview"
                .formatted(change.revision()));
      }
    }
  }
}
