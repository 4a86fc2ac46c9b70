package io.chainlog.controller.admin;

import io.chainlog.cluster.Poll;
import io.chainlog.cluster.ReplicaReport;
import io.chainlog.cluster.TableStamp;
import io.chainlog.controller.state.ClusterState;
import io.chainlog.controller.state.LogRecord;
import org.jspecify.annotations.Nullable;

/** Why a node's state cannot have come from the leader's table. */
record HistoryConflict(Kind kind, String description) {
  enum Kind {
    /** The table's own history went on after the table, so the controllers have lost decisions. */
    NEWER,
    /**
     * The node has followed a leader that the table does not know: a lost one, or that of a copy.
     */
    FORKED,
    OTHER_CLUSTER
  }

  String formatRejection() {
    return kind == Kind.FORKED
        ? description
            + "; if instead the controllers are from a backup, stop them and run: chainlog controller restore"
        : description;
  }

  /**
   * If the table {@code hasResumedWithoutNode}, the decisions that it lacks are another history.
   */
  static @Nullable HistoryConflict findConflict(
      ClusterState state, Poll poll, boolean hasResumedWithoutNode) {
    String nodeId = poll.node().identity().nodeId();
    long clusterId = state.getSettings().clusterId();
    // An empty node may have joined the controllers before they adopted this cluster and its id.
    boolean hasProvisionalId =
        poll.clusterId() == state.getSettings().restore().restoreId() && poll.replicas().isEmpty();
    if (poll.clusterId() != 0 && poll.clusterId() != clusterId && !hasProvisionalId) {
      return new HistoryConflict(
          Kind.OTHER_CLUSTER,
          "the data directory of node %s belongs to cluster %016x, not to cluster %016x"
              .formatted(nodeId, poll.clusterId(), clusterId));
    }
    TableStamp stamp = poll.stamp();
    long version = Math.max(stamp.version(), poll.tableVersion());
    boolean isStampForeign = !state.getLineage().containsStamp(stamp);
    if (isStampForeign && !state.getLineage().containsLeadership(stamp.leadershipId())) {
      return new HistoryConflict(
          Kind.FORKED,
          "node %s at %s has table version %d from a leader that these controllers do not know, as in a restored copy of the cluster"
              .formatted(nodeId, poll.node().clientAddress(), version));
    }
    if (isStampForeign && hasResumedWithoutNode) {
      return new HistoryConflict(
          Kind.FORKED,
          "node %s at %s has table version %d of a history that the cluster has left, as after a restore; save its entries with chainlog node dump, and start it with an empty data directory"
              .formatted(nodeId, poll.node().clientAddress(), version));
    }

    if (isStampForeign || version > state.getTableVersion()) {
      return new HistoryConflict(
          Kind.NEWER,
          "node %s knows table version %d, whose decisions the leader lacks"
              .formatted(nodeId, version));
    }
    for (ReplicaReport report : poll.replicas()) {
      if (!state.hasLog(report.logId())) {
        return new HistoryConflict(
            Kind.NEWER,
            "node %s knows log id %d, which the leader lacks".formatted(nodeId, report.logId()));
      }
      LogRecord log = state.getLog(report.logId());
      if (report.getKnownEpoch() > log.chain().epoch()) {
        return new HistoryConflict(
            Kind.NEWER,
            "node %s knows epoch %d of log %s, but the leader has %d"
                .formatted(nodeId, report.getKnownEpoch(), log.formatName(), log.chain().epoch()));
      }
    }
    return null;
  }
}
