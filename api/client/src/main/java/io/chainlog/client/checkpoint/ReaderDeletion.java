package io.chainlog.client.checkpoint;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.chainlog.client.ChainlogException;
import io.chainlog.client.NewEntry;
import io.chainlog.protocol.ErrorCode;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** Deletes all registers of one reader or consumer group. */
final class ReaderDeletion {
  /** In the compact JSON of a stored membership, no string can contain these unescaped quotes. */
  private static final String NON_EMPTY_MEMBERS = "\"members\":[{";

  private final CheckpointTopic topic;
  private final String name;
  private final String membershipId;

  ReaderDeletion(CheckpointTopic topic, String name) {
    this.topic = topic;
    this.name = name;
    this.membershipId = CheckpointId.formatGroupClientId(name);
  }

  /** The membership goes last, so a group stays listed until a repetition has deleted the rest. */
  CompletableFuture<Boolean> deleteRegisters() {
    return topic
        .listClientIds(
            clientId ->
                clientId.startsWith(name + ":") && CheckpointId.parseClientId(clientId).isPresent())
        .thenCompose(
            clientIds ->
                Futures.mapConcurrently(
                    List.copyOf(clientIds),
                    clientId -> topic.deleteRegister(clientId, value -> readAndCheckMembership())))
        .thenCompose(
            results ->
                topic
                    .deleteRegister(membershipId, this::checkMembership)
                    .thenApply(hasExisted -> hasExisted || results.contains(true)));
  }

  /** A member's offset is committed after its membership, so one that was read before is safe. */
  private CompletableFuture<Void> readAndCheckMembership() {
    return topic
        .readRegister(membershipId)
        .exceptionallyCompose(
            failure ->
                CheckpointTopic.isValueLost(failure)
                    ? CompletableFuture.completedFuture(Optional.empty())
                    : CompletableFuture.failedFuture(failure))
        .thenCompose(this::checkMembership);
  }

  private CompletableFuture<Void> checkMembership(Optional<NewEntry> membership) {
    if (membership.isPresent()
        && new String(membership.get().payload(), UTF_8).contains(NON_EMPTY_MEMBERS)) {
      throw new ChainlogException(
          ErrorCode.INVALID_ARGUMENT,
          "consumer group %s has members; stop them before deleting it".formatted(name));
    }
    return CompletableFuture.allOf();
  }
}
