package io.chainlog.controller.admin;

import io.chainlog.cluster.DeletionOrder;
import io.chainlog.cluster.admin.AdminRequest;
import io.chainlog.controller.planning.ChainView;
import io.chainlog.controller.planning.ReplicaView;
import io.chainlog.controller.state.Change;

/** Admin requests about one log. */
final class LogOperations {
  private LogOperations() {}

  static AdminOutcome trimLog(AdminRequest.TrimLog request, ChainView view) {
    AdminException.checkRange("offset", request.offset(), 0, Long.MAX_VALUE);
    String name = view.log().formatName();
    // The commit offset is up to one poll old, so a caller that has just appended may retry.
    if (request.offset() > view.getCommitOffset()) {
      throw AdminException.rejectArgument(
          "offset %d is past the commit offset %d of log %s"
              .formatted(request.offset(), view.getCommitOffset(), name));
    }
    long trimOffset = view.getChain().trimOffset();
    return AdminOutcome.createResult(
        request.preview(),
        new Change.PutLog(view.log().editLog().raiseTrimOffset(request.offset()).buildLog(), null),
        "Log %s loses up to %d entries below offset %d."
            .formatted(name, Math.max(0, request.offset() - trimOffset), request.offset()));
  }

  static AdminOutcome deleteReplica(AdminRequest.DeleteReplica request, ChainView view) {
    String name = view.log().formatName();
    ReplicaView replica = view.replicas().get(request.node());
    if (replica == null || replica.report() == null || !replica.isDiverged()) {
      throw AdminException.rejectState(
          "node '%s' reports no diverged replica of log %s".formatted(request.node(), name));
    }
    // An emptied member of an epoch would still count as a witness of that epoch.
    if (view.log().dependsOnStorage(replica.getIdentity())) {
      throw AdminException.rejectState(
          "log %s has had no active epoch without node %s; add a node that can replace it"
              .formatted(name, request.node()));
    }
    var order =
        new DeletionOrder(
            replica.getIdentity(),
            DeletionOrder.Kind.DIVERGED_REPLICA,
            replica.report().durablePosition().offset());
    return AdminOutcome.createResult(
        request.preview(),
        new Change.PutLog(view.log().editLog().orderDeletion(order).buildLog(), null),
        "Node %s deletes its replica of log %s (%d bytes), with entries that no other replica has."
            .formatted(request.node(), name, replica.getStoredBytes()));
  }
}
