package io.chainlog.controllerserver;

import io.chainlog.cluster.admin.AdminRequest.ReplaceController;
import io.chainlog.cluster.admin.AdminResponse;
import io.chainlog.cluster.admin.AdminResponse.Code;
import io.chainlog.cluster.admin.AdminResponse.Failure;
import io.chainlog.controllerserver.config.ControllerPeer;
import io.chainlog.controllerserver.raft.RaftReplica;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeoutException;
import java.util.stream.Stream;

/** Runs an operator's request to replace one member of the Raft group, on the leader. */
final class ControllerReplacement {
  private ControllerReplacement() {}

  static CompletableFuture<AdminResponse> replaceController(
      RaftReplica replica, ReplaceController request) {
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
    boolean removed = members.removeIf(member -> member.id().equals(request.oldId()));
    // Repeating a replacement whose answer was lost changes nothing and succeeds.
    if (!removed && !members.contains(added)) {
      return createFailure(Code.NOT_FOUND, "no controller has id '" + request.oldId() + "'");
    }
    if (removed) {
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
            "Controller %s leaves the group.".formatted(request.oldId()));
    if (request.preview()) {
      return CompletableFuture.completedFuture(new AdminResponse.Result(false, effects));
    }
    return replica
        .changeMembers(expectedMembers, members)
        .handle(
            (_, failure) ->
                failure == null
                    ? new AdminResponse.Result(true, effects)
                    : describeFailure(added, failure));
  }

  private static Failure describeFailure(ControllerPeer added, Throwable failure) {
    Throwable cause = failure instanceof CompletionException ? failure.getCause() : failure;
    return cause instanceof TimeoutException
        ? new Failure(
            Code.FAILED_PRECONDITION,
            "controller '%s' does not answer at %s; start it with the new controller list first"
                .formatted(added.id(), added.raftAddress()))
        : new Failure(Code.UNAVAILABLE, "the replacement has not completed: " + cause);
  }

  private static Stream<String> streamNames(ControllerPeer peer) {
    return Stream.of(peer.id(), peer.pollAddress(), peer.raftAddress());
  }

  private static CompletableFuture<AdminResponse> createFailure(Code code, String message) {
    return CompletableFuture.completedFuture(new Failure(code, message));
  }
}
