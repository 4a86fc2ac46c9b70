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
import io.chainlog.kafka.cluster.LeaderEpochs;
import io.chainlog.protocol.ErrorCode;
import io.chainlog.protocol.Request;
import io.chainlog.protocol.TopicNames;
import java.security.SecureRandom;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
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
  /**
   * {@code leaderEpoch} is that of the consumer's last record, or {@link LeaderEpochs#NO_EPOCH}.
   */
  record CommittedOffset(long offset, int leaderEpoch, String metadata) {}

  private record Commit(CommittedOffset value, CompletableFuture<Void> completion) {}

  /** The group's checkpoint in one log. It never applies to a later log with the same name. */
  private static final class LogOffsets {
    final CheckpointStore checkpoints;
    final CheckpointId id;
    final int logId;

    /** A load waits for it, so a new owner sees its predecessor's commit. */
    @Nullable Commit lastCommit;

    LogOffsets(ChainlogClient client, CheckpointId id, int logId) {
      this.id = id;
      this.logId = logId;
      checkpoints = new CheckpointStore(client);
      checkpoints.pinLogId(id.log(), logId);
    }
  }

  private final Executor loop;
  private final CheckpointTopic registers;
  private final ChainlogClient client;
  private final Consumer<Throwable> failureListener;
  private final String checkpointName;
  private final String register;
  private final long writerId = new SecureRandom().nextLong();

  private final Map<LogName, LogOffsets> offsetsByLog = new HashMap<>();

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
      LogName log, int logId, CommittedOffset value, boolean isMember) {
    LogOffsets offsets = getLogOffsets(log, logId);
    Commit last = offsets.lastCommit;
    if (isMember
        && last != null
        && last.value().equals(value)
        && !last.completion().isCompletedExceptionally()) {
      return last.completion();
    }
    CompletableFuture<Boolean> takeover =
        lastWrite == null ? writeSnapshot(lastSnapshot) : lastWrite;
    CompletableFuture<Void> completion =
        runAfterCommit(offsets, () -> takeover.thenCompose(_ -> saveOffset(offsets, value)));
    offsets.lastCommit = new Commit(value, completion);
    return completion;
  }

  CompletableFuture<Optional<CheckpointRecord>> loadOffset(LogName log, int logId) {
    LogOffsets offsets = getLogOffsets(log, logId);
    Commit last = offsets.lastCommit;
    return runAfterCommit(
        offsets,
        () -> {
          // An operator may have changed the checkpoint since, so the next commit is not skipped.
          if (Objects.equals(offsets.lastCommit, last)) {
            offsets.lastCommit = null;
          }
          return offsets.checkpoints.loadRecord(offsets.id);
        });
  }

  boolean hasUnfinishedWrites() {
    return (lastWrite != null && !lastWrite.isDone())
        || offsetsByLog.keySet().stream().anyMatch(this::hasUnfinishedCommit);
  }

  boolean hasUnfinishedCommit(LogName log) {
    LogOffsets offsets = offsetsByLog.get(log);
    return offsets != null
        && offsets.lastCommit != null
        && !offsets.lastCommit.completion().isDone();
  }

  private LogOffsets getLogOffsets(LogName log, int logId) {
    LogOffsets offsets = offsetsByLog.get(log);
    if (offsets == null || offsets.logId != logId) {
      offsets = new LogOffsets(client, new CheckpointId(checkpointName, log), logId);
      offsetsByLog.put(log, offsets);
    }
    return offsets;
  }

  /**
   * Refuses an offset whose previous entry is newer than any that the consumer has read. That entry
   * has replaced the consumer's, after a data loss or the re-creation of the topic.
   */
  private CompletableFuture<Void> checkEpoch(LogOffsets offsets, CommittedOffset value) {
    if (value.leaderEpoch() == LeaderEpochs.NO_EPOCH || value.offset() == 0) {
      return CompletableFuture.allOf();
    }
    long chainEpoch = LeaderEpochs.toChainEpoch(offsets.logId, value.leaderEpoch());
    return client
        .findEntry(offsets.id.log(), value.offset() - 1)
        .thenAccept(
            entry -> {
              if (entry.isPresent() && entry.get().getEpoch() > chainEpoch) {
                throw Errors.OFFSET_OUT_OF_RANGE.exception();
              }
            });
  }

  /**
   * In Kafka the last commit wins, but only a coordinator that proves its role may undo another. A
   * consumer that has moved back after a data loss also replaces the abandoned position.
   */
  private CompletableFuture<Void> saveOffset(LogOffsets offsets, CommittedOffset value) {
    ReadPosition position = ReadPosition.ofOffset(value.offset());
    return checkEpoch(offsets, value)
        .thenCompose(_ -> offsets.checkpoints.saveRecord(offsets.id, position, value.metadata()))
        .exceptionallyComposeAsync(
            failure -> {
              ErrorCode code = ChainlogException.findErrorCode(failure);
              return code == ErrorCode.STALE_CHECKPOINT || code == ErrorCode.HISTORY_CHANGED
                  ? writeSnapshot(lastSnapshot)
                      .thenCompose(_ -> checkEpoch(offsets, value))
                      .thenCompose(
                          _ ->
                              offsets.checkpoints.resetRecord(
                                  offsets.id, position, value.metadata()))
                  : CompletableFuture.failedFuture(failure);
            },
            loop);
  }

  private <T> CompletableFuture<T> runAfterCommit(
      LogOffsets offsets, Supplier<CompletableFuture<T>> operation) {
    Commit commit = offsets.lastCommit;
    return (commit == null ? CompletableFuture.allOf() : commit.completion())
        .handle((_, _) -> operation)
        .thenCompose(Supplier::get)
        // The client may have cached the routes of a deleted topic with the same name.
        .exceptionallyCompose(
            failure ->
                ChainlogException.findErrorCode(failure) == ErrorCode.UNKNOWN_TOPIC
                    ? client
                        .getRoutes(offsets.id.log().topic())
                        .thenComposeAsync(_ -> operation.get(), loop)
                    : CompletableFuture.failedFuture(failure))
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
