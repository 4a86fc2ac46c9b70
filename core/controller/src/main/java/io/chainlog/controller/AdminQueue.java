package io.chainlog.controller;

import io.chainlog.cluster.admin.AdminCall;
import io.chainlog.cluster.admin.AdminResponse;
import io.chainlog.controller.admin.AdminOutcome;
import java.util.ArrayDeque;
import java.util.Deque;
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
      QueuedCall queued = calls.removeFirst();
      AdminOutcome outcome = planner.planCall(queued.call(), nowMs);
      if (outcome.changes().isEmpty()) {
        queued.callback().accept(outcome.response());
      } else {
        submitter.submitChanges(
            outcome.changes(),
            List.of(),
            nowMs,
            isApplied ->
                queued
                    .callback()
                    .accept(
                        isApplied ? outcome.response() : createUnavailable("the leader changed")));
      }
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
