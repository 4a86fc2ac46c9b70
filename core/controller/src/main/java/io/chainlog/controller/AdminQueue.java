package io.chainlog.controller;

import io.chainlog.cluster.admin.AdminCall;
import io.chainlog.cluster.admin.AdminRequest;
import io.chainlog.cluster.admin.AdminResponse;
import io.chainlog.controller.admin.AdminOutcome;
import io.chainlog.controller.state.Change;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.function.Consumer;

/** The operators' requests of one leadership. Only those that change the state wait for a turn. */
final class AdminQueue {
  private static final int MAX_QUEUED_CALLS = 256;

  /** Plans a call from the present state, without applying it. */
  interface Planner {
    AdminOutcome planCall(AdminCall call, long nowMs);
  }

  private record QueuedCall(AdminCall call, Consumer<AdminResponse> callback) {}

  private record Answer(AdminResponse response, Consumer<AdminResponse> callback) {}

  private record LogKey(String topic, int index) {}

  private final CommandSubmitter submitter;
  private final Planner planner;
  private final Deque<QueuedCall> calls = new ArrayDeque<>();

  AdminQueue(CommandSubmitter submitter, Planner planner) {
    this.submitter = submitter;
    this.planner = planner;
  }

  void addCall(AdminCall call, Consumer<AdminResponse> callback, long nowMs) {
    AdminOutcome outcome = submitter.hasPendingDecision() ? planner.planCall(call, nowMs) : null;
    if (outcome != null && outcome.changes().isEmpty()) {
      callback.accept(outcome.response());
    } else if (calls.size() == MAX_QUEUED_CALLS) {
      callback.accept(createUnavailable(MAX_QUEUED_CALLS + " admin requests are queued"));
    } else {
      calls.add(new QueuedCall(call, callback));
    }
  }

  /** Answers queued calls until a decision is in flight. */
  void submitCalls(long nowMs) {
    while (!submitter.hasPendingDecision() && !calls.isEmpty()) {
      var changes = new ArrayList<Change>();
      var pendingAnswers = new ArrayList<Answer>();
      var finalAnswers = new ArrayList<Answer>();
      for (QueuedCall queued : takeIndependentCalls()) {
        AdminOutcome outcome = planner.planCall(queued.call(), nowMs);
        changes.addAll(outcome.changes());
        (outcome.changes().isEmpty() ? finalAnswers : pendingAnswers)
            .add(new Answer(outcome.response(), queued.callback()));
      }
      if (!changes.isEmpty()) {
        submitter.submitChanges(
            changes, List.of(), nowMs, isApplied -> sendAnswers(pendingAnswers, isApplied));
      }
      // A callback may add a call, which must not be submitted before these changes.
      sendAnswers(finalAnswers, /* isValid= */ true);
    }
  }

  /**
   * Removes the next call, or the next archiver requests for distinct logs. Each of those reads and
   * changes only the record of its log, so they can share a command and a table version.
   */
  private List<QueuedCall> takeIndependentCalls() {
    var taken = new ArrayList<QueuedCall>();
    var logs = new HashSet<LogKey>();
    while (!calls.isEmpty()
        && calls.getFirst().call().request() instanceof AdminRequest.ArchiverRequest request
        && logs.add(new LogKey(request.topic(), request.log()))) {
      taken.add(calls.removeFirst());
    }
    return taken.isEmpty() ? List.of(calls.removeFirst()) : taken;
  }

  private static void sendAnswers(List<Answer> answers, boolean isValid) {
    for (Answer answer : answers) {
      answer
          .callback()
          .accept(isValid ? answer.response() : createUnavailable("the leader changed"));
    }
  }

  void abandonCalls() {
    while (!calls.isEmpty()) {
      calls.removeFirst().callback().accept(createUnavailable("the leader changed"));
    }
  }

  static AdminResponse createUnavailable(String message) {
    return new AdminResponse.Failure(AdminResponse.Code.UNAVAILABLE, message);
  }
}
