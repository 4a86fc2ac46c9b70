package io.chainlog.controller.admin;

import io.chainlog.cluster.admin.AdminChange;
import io.chainlog.cluster.admin.AdminJson;
import io.chainlog.cluster.admin.AdminRequest;
import io.chainlog.cluster.admin.AdminResponse;
import io.chainlog.cluster.admin.ChangeId;
import io.chainlog.controller.state.Change;
import io.chainlog.controller.state.ClusterState;
import java.util.List;
import java.util.stream.Stream;

/**
 * Makes the outcome of an admin request final.
 *
 * <p>The absence of a change from the history proves nothing, because its command may still commit.
 * A cancellation is therefore recorded under the request's id. A command that was planned earlier
 * then has an outdated revision, and {@link AdminHistory} plans no later one. The record leaves the
 * history after the request's base revision does, without which the request is refused too.
 */
final class ChangeCancellation {
  private static final String SUBJECT = "CancelChange/";

  private ChangeCancellation() {}

  static boolean isCancellation(AdminChange change) {
    return change.subject().equals(SUBJECT);
  }

  /** The result is {@code applied} exactly if the change was. */
  static AdminOutcome cancelChange(
      AdminRequest.CancelChange request,
      String credentialId,
      ClusterState state,
      long timeMs,
      boolean isHalted) {
    ChangeId id = request.change();
    if (id.requestId() == 0) {
      return AdminOutcome.createAnswer(
          AdminException.rejectArgument("change.request_id must not be 0").toResponse());
    }
    List<AdminChange> history = state.getAdminChanges();
    for (AdminChange change : history) {
      if (change.requestId() == id.requestId()) {
        return AdminOutcome.createAnswer(describeOutcome(change));
      }
    }
    if (isHalted) {
      return AdminOutcome.createAnswer(
          new AdminResponse.Failure(
              AdminResponse.Code.UNAVAILABLE,
              "the controller leader has stopped deciding, and its history may be incomplete; see chainlog cluster status"));
    }
    if (!state.hasAdminRevision(id.revision())
        || history.stream()
            .anyMatch(
                change ->
                    change.revision() > id.revision()
                        && change.subject().equals(AdminHistory.ADOPTION_SUBJECT))) {
      return AdminOutcome.createAnswer(
          AdminException.rejectState(
                  "the outcome of change %s is no longer known, because the history after revision %d was dropped or restored; check the current state"
                      .formatted(id.formatId(), id.revision()))
              .toResponse());
    }
    var cancellation =
        new AdminChange(
            state.getNextAdminRevision(),
            timeMs,
            id.requestId(),
            credentialId,
            SUBJECT,
            AdminJson.encodeJson(request),
            List.of("Change %s was not applied, and never will be.".formatted(id.formatId())));
    return new AdminOutcome(
        List.of(new Change.RecordAdminChange(cancellation)), describeOutcome(cancellation));
  }

  private static AdminResponse describeOutcome(AdminChange change) {
    if (isCancellation(change)) {
      return new AdminResponse.Result(false, change.effects());
    }
    String summary = "The change was applied as revision %d.".formatted(change.revision());
    return new AdminResponse.Result(
        true, Stream.concat(Stream.of(summary), change.effects().stream()).toList());
  }
}
