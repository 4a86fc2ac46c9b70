package io.chainlog.controllerserver;

import io.chainlog.cluster.admin.AdminCondition;
import io.chainlog.cluster.admin.AdminRequest.ReplaceController;
import io.chainlog.cluster.admin.AdminResponse;
import io.chainlog.cluster.admin.AdminResponse.Code;
import io.chainlog.cluster.admin.AdminResponse.Failure;
import io.chainlog.controllerserver.config.ControllerConfig;
import io.chainlog.controllerserver.config.ControllerPeer;
import io.chainlog.controllerserver.raft.RaftReplica;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeoutException;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** Runs an operator's request to replace or add one member of the Raft group, on the leader. */
final class ControllerReplacement {
  private static final Duration STARTUP_TIMEOUT = Duration.ofSeconds(20);

  /** Applies to a request without a deadline. */
  private static final Duration DEFAULT_TIMEOUT = Duration.ofSeconds(50);

  private static final Duration MAX_TIMEOUT = Duration.ofDays(1);

  private final RaftReplica replica;
  private final ReplaceController request;
  private final long startNanos = System.nanoTime();
  private final Duration timeout;

  /** {@code timeMs} is the present cluster time. */
  ControllerReplacement(
      RaftReplica replica, ReplaceController request, AdminCondition condition, long timeMs) {
    this.replica = replica;
    this.request = request;
    // The last tenth is for the answer, which must reach the command before it times out.
    timeout =
        condition.deadlineMs() == 0
            ? DEFAULT_TIMEOUT
            : Duration.ofMillis(Math.max(condition.deadlineMs(), timeMs) - timeMs)
                .dividedBy(10)
                .multipliedBy(9);
  }

  /**
   * {@code recordRequest} checks the request's condition and adds it to the history. It runs once
   * the new controller has answered, so that the history omits an attempt that changed nothing.
   */
  CompletableFuture<AdminResponse> replaceController(
      int clusterVersion, Supplier<CompletableFuture<AdminResponse>> recordRequest) {
    ControllerPeer added;
    try {
      added = new ControllerPeer(request.newId(), request.pollAddress(), request.raftAddress());
    } catch (IllegalArgumentException exception) {
      return createFailure(Code.INVALID_ARGUMENT, String.valueOf(exception.getMessage()));
    }
    if (request.oldId().equals(request.newId())) {
      return createFailure(
          Code.INVALID_ARGUMENT,
          "the new id equals the old id '%s'; to keep an id, start it with an empty directory"
              .formatted(request.oldId()));
    }
    List<ControllerPeer> expectedMembers = replica.getMembers();
    var members = new ArrayList<>(expectedMembers);
    boolean isAddition = request.oldId().isEmpty();
    boolean changesGroup =
        isAddition
            ? !members.contains(added)
            : members.removeIf(member -> member.id().equals(request.oldId()));
    // Repeating a replacement whose answer was lost changes nothing and succeeds.
    if (!changesGroup && !members.contains(added)) {
      return createFailure(Code.NOT_FOUND, "no controller has id '" + request.oldId() + "'");
    }
    if (changesGroup) {
      if (isAddition
          && (members.size() == 1 || members.size() == ControllerConfig.MAX_CONTROLLER_COUNT)) {
        return createFailure(
            Code.FAILED_PRECONDITION,
            "only a group of 3 to %d controllers can grow, and this one has %d"
                .formatted(ControllerConfig.MAX_CONTROLLER_COUNT - 1, members.size()));
      }
      if (members.isEmpty()) {
        return createFailure(
            Code.FAILED_PRECONDITION,
            "'%s' is the only controller; move its directory instead".formatted(request.oldId()));
      }
      if (members.stream()
          .flatMap(ControllerReplacement::streamNames)
          .anyMatch(streamNames(added).toList()::contains)) {
        return createFailure(
            Code.INVALID_ARGUMENT, "a controller already has the id or an address of " + added);
      }
      String knownAddress = replica.findRaftAddress(added.id()).orElse(added.raftAddress());
      if (!knownAddress.equals(added.raftAddress())) {
        return createFailure(
            Code.INVALID_ARGUMENT,
            "controller id '%s' has been used at %s; choose an unused id for %s"
                .formatted(added.id(), knownAddress, added.raftAddress()));
      }
      members.add(added);
    }
    List<String> effects =
        List.of(
            "Controller %s copies the state at %s and becomes a voter."
                .formatted(added.id(), added.raftAddress()),
            isAddition
                ? "The group has %d controllers.".formatted(members.size())
                : "Controller %s leaves the group.".formatted(request.oldId()));
    if (request.preview()) {
      return recordRequest
          .get()
          .thenApply(
              response ->
                  response instanceof Failure
                      ? response
                      : new AdminResponse.Result(false, effects));
    }
    if (!limitTimeout(STARTUP_TIMEOUT).isPositive()) {
      return createExpiry();
    }
    Supplier<CompletableFuture<AdminResponse>> change =
        () ->
            recordRequest
                .get()
                .thenCompose(
                    response ->
                        response instanceof Failure
                            ? CompletableFuture.completedFuture(response)
                            : changeMembers(expectedMembers, members, effects));
    if (!changesGroup) {
      return change.get();
    }
    return replica
        .probeController(added, limitTimeout(STARTUP_TIMEOUT))
        .handle((_, failure) -> failure == null)
        .thenCompose(
            hasAnswered ->
                hasAnswered
                    ? checkVersion(clusterVersion, change)
                    : createFailure(
                        Code.FAILED_PRECONDITION,
                        "controller '%s' does not answer at %s; start it with the new controller list first"
                            .formatted(added.id(), added.raftAddress())));
  }

  /** A controller that cannot read the log would become a voter and then exit. */
  private CompletableFuture<AdminResponse> checkVersion(
      int clusterVersion, Supplier<CompletableFuture<AdminResponse>> change) {
    int latestVersion = replica.getLatestVersion(request.newId());
    return latestVersion >= clusterVersion
        ? change.get()
        : createFailure(
            Code.FAILED_PRECONDITION,
            "controller '%s' supports cluster versions up to %d, but the cluster is at version %d; upgrade it"
                .formatted(request.newId(), latestVersion, clusterVersion));
  }

  private CompletableFuture<AdminResponse> changeMembers(
      List<ControllerPeer> expectedMembers, List<ControllerPeer> members, List<String> effects) {
    Duration changeTimeout = limitTimeout(MAX_TIMEOUT);
    if (!changeTimeout.isPositive()) {
      return createExpiry();
    }
    return replica
        .changeMembers(expectedMembers, members, changeTimeout)
        .thenCompose(_ -> replica.awaitReplication(request.newId(), limitTimeout(MAX_TIMEOUT)))
        .handle(
            (_, failure) ->
                failure == null
                    ? new AdminResponse.Result(true, effects)
                    : describeFailure(failure));
  }

  private Duration limitTimeout(Duration maxTimeout) {
    return Collections.min(List.of(maxTimeout, timeout.minusNanos(System.nanoTime() - startNanos)));
  }

  private Failure describeFailure(Throwable failure) {
    Throwable cause = failure instanceof CompletionException ? failure.getCause() : failure;
    return new Failure(
        Code.UNAVAILABLE,
        "the replacement has not completed, and 'chainlog cluster status' lists the controllers: "
            + (cause instanceof TimeoutException
                ? "controller '%s' has not copied the state in time".formatted(request.newId())
                : cause));
  }

  private static CompletableFuture<AdminResponse> createExpiry() {
    return createFailure(
        Code.UNAVAILABLE,
        "the deadline of the replacement has passed; 'chainlog cluster status' lists the controllers");
  }

  private static Stream<String> streamNames(ControllerPeer peer) {
    return Stream.of(peer.id(), peer.pollAddress(), peer.raftAddress());
  }

  private static CompletableFuture<AdminResponse> createFailure(Code code, String message) {
    return CompletableFuture.completedFuture(new Failure(code, message));
  }
}
