package io.chainlog.kafka.group;

import io.chainlog.client.ChainlogClient;
import io.chainlog.client.ChainlogException;
import io.chainlog.client.LogName;
import io.chainlog.client.NewEntry;
import io.chainlog.client.ReadPosition;
import io.chainlog.client.checkpoint.CheckpointId;
import io.chainlog.client.checkpoint.CheckpointRecord;
import io.chainlog.client.checkpoint.CheckpointStore;
import io.chainlog.client.checkpoint.CheckpointTopic;
import io.chainlog.protocol.ErrorCode;
import io.chainlog.protocol.Request;
import io.chainlog.protocol.TopicNames;
import java.security.SecureRandom;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.apache.kafka.common.protocol.Errors;
import org.jspecify.annotations.Nullable;

/**
 * One group's membership and offsets in the checkpoint topic. Confined to the gateway's loop.
 *
 * <p>The membership is a compare-and-set register, and a coordinator writes it before its first
 * commit. A former coordinator's next write then fails, so it can complete no rebalance, and it
 * cannot move an offset back.
 */
final class GroupStore {
  private record Commit(long offset, String metadata, CompletableFuture<Void> completion) {}

  private final Executor loop;
  private final CheckpointTopic registers;
  private final ChainlogClient client;
  private final Consumer<Throwable> failureListener;
  private final String checkpointName;
  private final String register;
  private final long writerId = new SecureRandom().nextLong();

  /** The latest commit of each log. A load waits for it, so a new owner sees its predecessor's. */
  private final Map<LogName, Commit> lastCommits = new HashMap<>();

  private CheckpointStore checkpoints;

  private GroupSnapshot lastSnapshot;
  private long requestId = Request.NO_REQUEST_ID;
  private @Nullable CompletableFuture<Boolean> lastWrite;

  /** {@code failureListener} runs on the loop if the membership cannot be loaded or stored. */
  GroupStore(
      ChainlogClient client, Executor loop, String groupId, Consumer<Throwable> failureListener) {
    this.client = client;
    this.failureListener = failureListener;
    this.loop = loop;
    registers = new CheckpointTopic(client, TopicNames.CHECKPOINTS);
    checkpoints = new CheckpointStore(client);
    checkpointName = GroupNames.toCheckpointName(groupId);
    register = GroupNames.toRegister(groupId);
    lastSnapshot = GroupSnapshot.createEmpty(groupId);
  }

  CompletableFuture<GroupSnapshot> loadSnapshot() {
    return reportFailure(readSnapshot()).thenApply(snapshot -> lastSnapshot = snapshot);
  }

  /** Fails if another coordinator has written since the load, or if an earlier write has failed. */
  CompletableFuture<Boolean> writeSnapshot(GroupSnapshot snapshot) {
    lastSnapshot = snapshot;
    byte[] json = snapshot.encodeSnapshot(writerId);
    CompletableFuture<Boolean> write =
        lastWrite == null ? compareAndSet(json) : lastWrite.thenCompose(_ -> compareAndSet(json));
    lastWrite = write;
    return reportFailure(write);
  }

  /** Members repeat unchanged offsets every few seconds, and those commits are skipped. */
  CompletableFuture<Void> commitOffset(
      LogName log, long offset, String metadata, boolean isMember) {
    Commit last = lastCommits.get(log);
    if (isMember
        && last != null
        && last.offset() == offset
        && last.metadata().equals(metadata)
        && !last.completion().isCompletedExceptionally()) {
      return last.completion();
    }
    CompletableFuture<Boolean> takeover =
        lastWrite == null ? writeSnapshot(lastSnapshot) : lastWrite;
    var id = new CheckpointId(checkpointName, log);
    CompletableFuture<Void> completion =
        runAfterCommit(
            last,
            () ->
                takeover.thenCompose(_ -> saveOffset(id, ReadPosition.ofOffset(offset), metadata)));
    lastCommits.put(log, new Commit(offset, metadata, completion));
    return completion;
  }

  CompletableFuture<Optional<CheckpointRecord>> loadOffset(LogName log) {
    Commit last = lastCommits.get(log);
    return runAfterCommit(
        last,
        () -> {
          // An operator may have changed the checkpoint since, so the next commit is not skipped.
          lastCommits.remove(log, last);
          return checkpoints.loadRecord(new CheckpointId(checkpointName, log));
        });
  }

  CompletableFuture<Map<CheckpointId, CheckpointRecord>> listOffsets() {
    return checkpoints.listRecords(id -> id.name().equals(checkpointName));
  }

  /**
   * In Kafka the last commit wins, but only a coordinator that proves its role may undo another.
   */
  private CompletableFuture<Void> saveOffset(
      CheckpointId id, ReadPosition position, String metadata) {
    return checkpoints
        .saveRecord(id, position, metadata)
        .exceptionallyComposeAsync(
            failure ->
                ChainlogException.findErrorCode(failure) == ErrorCode.STALE_CHECKPOINT
                    ? writeSnapshot(lastSnapshot)
                        .thenCompose(_ -> checkpoints.resetRecord(id, position, metadata))
                    : CompletableFuture.failedFuture(failure),
            loop);
  }

  private <T> CompletableFuture<T> runAfterCommit(
      @Nullable Commit commit, Supplier<CompletableFuture<T>> operation) {
    return (commit == null ? CompletableFuture.allOf() : commit.completion())
        .handle((_, _) -> operation)
        .thenCompose(Supplier::get)
        .exceptionallyComposeAsync(
            failure -> {
              if (ChainlogException.findErrorCode(failure) != ErrorCode.UNKNOWN_TOPIC) {
                return CompletableFuture.failedFuture(failure);
              }
              // A store refuses a topic that was deleted and created again.
              checkpoints = new CheckpointStore(client);
              return operation.get();
            },
            loop)
        // The next operation on this log starts on the thread that completes this one.
        .whenCompleteAsync((_, _) -> {}, loop);
  }

  private <T> CompletableFuture<T> reportFailure(CompletableFuture<T> operation) {
    return operation.whenCompleteAsync(
        (_, failure) -> {
          if (failure != null) {
            failureListener.accept(failure);
          }
        },
        loop);
  }

  private CompletableFuture<GroupSnapshot> readSnapshot() {
    return registers
        .readRegister(register)
        .thenApplyAsync(
            value -> {
              requestId = value.map(NewEntry::requestId).orElse(Request.NO_REQUEST_ID);
              return value
                  .map(entry -> GroupSnapshot.decodeSnapshot(entry.payload()))
                  .orElse(lastSnapshot);
            },
            loop);
  }

  /** Compaction also writes the register, with an unchanged value. */
  private CompletableFuture<Boolean> compareAndSet(byte[] json) {
    return registers
        .writeRegister(register, ++requestId, json, List.of())
        .thenComposeAsync(
            isWritten ->
                isWritten
                    ? CompletableFuture.completedFuture(true)
                    : readSnapshot()
                        .thenCompose(
                            current ->
                                current.writerId() == writerId
                                    ? compareAndSet(json)
                                    : CompletableFuture.failedFuture(
                                        Errors.NOT_COORDINATOR.exception())),
            loop);
  }
}
