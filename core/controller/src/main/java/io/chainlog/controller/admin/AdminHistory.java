package io.chainlog.controller.admin;

import io.chainlog.cluster.ClusterVersion;
import io.chainlog.cluster.admin.AdminCall;
import io.chainlog.cluster.admin.AdminChange;
import io.chainlog.cluster.admin.AdminCondition;
import io.chainlog.cluster.admin.AdminJson;
import io.chainlog.cluster.admin.AdminRequest;
import io.chainlog.cluster.admin.AdminResponse;
import io.chainlog.cluster.wire.VersionCheck;
import io.chainlog.controller.state.Change;
import io.chainlog.controller.state.ClusterState;
import io.chainlog.controller.state.LogRecord;
import io.chainlog.controller.state.NodeRecord;
import io.chainlog.protocol.TopicNames;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Checks the {@link AdminCondition} of a request against the applied ones, and records it. */
public final class AdminHistory {
  private static final Logger LOGGER = LoggerFactory.getLogger(AdminHistory.class);
  private static final int MAX_RECORDED_EFFECTS = 8;

  /** An adoption depends on every other subject, and can change it. */
  static final String ADOPTION_SUBJECT =
      AdminJson.formatSubject(new AdminRequest.AdoptNodeState(List.of(), false));

  private static final String RESUME_ALL_SUBJECT =
      AdminJson.formatSubject(new AdminRequest.ResumeAllLogs(false));

  private final ClusterState state;

  public AdminHistory(ClusterState state) {
    this.state = state;
  }

  /**
   * Answers a call that is repeated, outdated or too new for the cluster version, and passes any
   * other to {@code planner}.
   */
  public AdminOutcome planCall(
      AdminCall call, long timeMs, boolean isHalted, Function<AdminRequest, AdminOutcome> planner) {
    AdminCondition condition = call.condition();
    String json = AdminJson.encodeJson(call.request());
    List<AdminChange> history = state.getAdminChanges();
    for (AdminChange change : history) {
      if (condition.requestId() == 0 || change.requestId() != condition.requestId()) {
        continue;
      }
      if (ChangeCancellation.isCancellation(change)) {
        return AdminOutcome.createAnswer(
            AdminException.rejectState(
                    "the request was not applied, because revision %d has cancelled it"
                        .formatted(change.revision()))
                .toResponse());
      }
      if (change.request().equals(json)) {
        return AdminOutcome.createAnswer(new AdminResponse.Result(true, change.effects()));
      }
    }
    VersionCheck.Requirement unmet =
        VersionCheck.findUnmetRequirement(call.request(), state.getClusterVersion());
    if (unmet != null) {
      return AdminOutcome.createAnswer(
          AdminException.rejectState(
                  ClusterVersion.formatRefusal(
                      unmet.name(), unmet.version(), state.getClusterVersion()))
              .toResponse());
    }
    if (call.request() instanceof AdminRequest.CancelChange cancel) {
      return ChangeCancellation.cancelChange(cancel, call.credentialId(), state, timeMs, isHalted);
    }
    AdminOutcome outcome = planRequest(call.request(), planner);
    if (outcome.changes().isEmpty()
        || (outcome.response() instanceof AdminResponse.Result preview && !preview.applied())) {
      return outcome;
    }
    if (condition.deadlineMs() != 0 && timeMs > condition.deadlineMs()) {
      return AdminOutcome.createAnswer(
          new AdminResponse.Failure(
              AdminResponse.Code.UNAVAILABLE,
              "the request was not applied, because its deadline passed %d ms ago"
                  .formatted(timeMs - condition.deadlineMs())));
    }
    String subject = AdminJson.formatSubject(call.request());
    long previewRevision =
        call.request() instanceof AdminRequest.AcceptDataLoss loss ? loss.previewRevision() : 0;
    for (long baseRevision : List.of(condition.baseRevision(), previewRevision)) {
      String conflict = findConflict(history, baseRevision, call.request());
      if (conflict != null) {
        return AdminOutcome.createAnswer(
            AdminException.rejectState(
                    "the request is based on revision %d, but %s; check the state and repeat it"
                        .formatted(baseRevision, conflict))
                .toResponse());
      }
    }
    // Programs send these routinely, and they would displace the changes by operators.
    if (call.request() instanceof AdminRequest.TrimCheckpoints
        || call.request() instanceof AdminRequest.TrimCompactedLog
        || call.request() instanceof AdminRequest.DeleteRecords
        || call.request() instanceof AdminRequest.ArchiverRequest) {
      return outcome;
    }
    List<String> effects =
        outcome.response() instanceof AdminResponse.Result result
            ? result.effects().stream().limit(MAX_RECORDED_EFFECTS).toList()
            : List.of();
    // The lost decisions have used revisions too, but fewer than one for each millisecond.
    long revision = Math.max(state.getNextAdminRevision(), isHalted ? timeMs : 0);
    var changes = new ArrayList<>(outcome.changes());
    changes.add(
        new Change.RecordAdminChange(
            new AdminChange(
                revision,
                timeMs,
                condition.requestId(),
                call.credentialId(),
                subject,
                json,
                effects)));
    return new AdminOutcome(changes, outcome.response());
  }

  /**
   * Planning changes no state, so the leader can go on after a defect in it. Otherwise the repeated
   * request would stop each next leader.
   */
  private static AdminOutcome planRequest(
      AdminRequest request, Function<AdminRequest, AdminOutcome> planner) {
    try {
      return planner.apply(request);
    } catch (RuntimeException exception) {
      String requestType = request.getClass().getSimpleName();
      LOGGER.error("Planning a request of type={} failed", requestType, exception);
      return AdminOutcome.createAnswer(
          AdminException.rejectState(
                  "%s was not applied, because of an internal error: %.300s"
                      .formatted(requestType, exception))
              .toResponse());
    }
  }

  /**
   * Ends a halt with a revision of all topics if a log is fenced: a rollback may have erased the
   * record of a loss preview, and kept the revision that it printed.
   */
  Optional<Change> planPreviewExpiry(long timeMs) {
    return state.getLogs().stream()
        .filter(LogRecord::isFenced)
        .findFirst()
        .map(
            log ->
                new Change.RecordAdminChange(
                    new AdminChange(
                        timeMs,
                        timeMs,
                        0,
                        "",
                        "topic/",
                        AdminJson.encodeJson(
                            new AdminRequest.AcceptDataLoss(log.topic(), log.index(), 0, 0, true)),
                        List.of(
                            "The controllers have restarted during a recovery, so earlier previews are outdated."))));
  }

  @Nullable String findConflict(
      List<AdminChange> history, long baseRevision, AdminRequest request) {
    if (baseRevision == 0) {
      return null;
    }
    if (!state.hasAdminRevision(baseRevision)) {
      return "the cluster is at revision " + state.getAdminRevision();
    }
    String subject = AdminJson.formatSubject(request);
    // A loss in the compacted log can invalidate the snapshot too.
    String compactedSubject =
        request instanceof AdminRequest.TrimCompactedLog trim
            ? AdminJson.formatSubject(
                new AdminRequest.DeleteRecords(
                    TopicNames.removeSnapshotSuffix(trim.topic()), trim.log(), 0))
            : subject;
    String json = AdminJson.encodeJson(request);
    return history.stream()
        .filter(change -> change.revision() > baseRevision)
        .filter(change -> !change.subject().startsWith(DirectoryPreviews.SUBJECT_PREFIX))
        .filter(change -> !isTrimBeforeLoss(change, request))
        .filter(change -> !(isIdempotent(request) && change.request().equals(json)))
        .filter(
            change ->
                hasOverlap(subject, change.subject())
                    || change.subject().equals(compactedSubject)
                    || change.subject().equals(ADOPTION_SUBJECT)
                    || subject.equals(ADOPTION_SUBJECT))
        .map(change -> "revision %d has applied %s".formatted(change.revision(), change.request()))
        .findFirst()
        .orElse(null);
  }

  /** A trim makes no loss larger, and a periodic one must not outdate every preview. */
  private static boolean isTrimBeforeLoss(AdminChange change, AdminRequest request) {
    return request instanceof AdminRequest.AcceptDataLoss
        && change.request().startsWith("{\"type\":\"TrimLog\",");
  }

  private boolean hasOverlap(String firstSubject, String secondSubject) {
    List<String> secondPrefixes = expandSubject(secondSubject);
    return expandSubject(firstSubject).stream()
        .anyMatch(
            first ->
                secondPrefixes.stream()
                    .anyMatch(second -> first.startsWith(second) || second.startsWith(first)));
  }

  /** Returns {@code subject}, and the subjects of the nodes or topics that it contains. */
  private List<String> expandSubject(String subject) {
    var subjects = new ArrayList<>(List.of(subject));
    if (subject.equals(RESUME_ALL_SUBJECT)) {
      subjects.add("topic/");
    } else if (subject.startsWith("site/") || subject.startsWith("rack/")) {
      for (NodeRecord node : state.getNodes()) {
        if (subject.equals("site/" + node.descriptor().site() + "/")
            || subject.equals("rack/" + node.descriptor().rack() + "/")) {
          subjects.add("node/" + node.getIdentity().nodeId() + "/");
        }
      }
    }
    return subjects;
  }

  /** A request that gives up data does not identify it, so a repetition can give up other data. */
  private static boolean isIdempotent(AdminRequest request) {
    return !(request instanceof AdminRequest.AcceptDataLoss
        || request instanceof AdminRequest.DeclareNodeLost
        || request instanceof AdminRequest.DeclareSiteLost
        || request instanceof AdminRequest.ResumeLog
        || request instanceof AdminRequest.ResumeAllLogs
        || request instanceof AdminRequest.RemoveNode
        || request instanceof AdminRequest.DeleteReplica
        || request instanceof AdminRequest.AdoptNodeState);
  }
}
