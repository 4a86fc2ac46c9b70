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
import io.chainlog.kafka.cluster.ClusterAccess;
import io.chainlog.kafka.cluster.LeaderEpochs;
import io.chainlog.kafka.server.Results;
import io.chainlog.protocol.ErrorCode;
import io.chainlog.protocol.Request;
import io.chainlog.protocol.TopicNames;
import java.security.SecureRandom;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Gatherers;
import java.util.stream.Stream;
import org.apache.kafka.common.protocol.Errors;
import org.jspecify.annotations.Nullable;

/**
 * One group's membership and offsets in the checkpoint topic. Confined to the gateway's loop.
 *
 * <p>The membership is a compare-and-set register, and a coordinator writes it before its first
 * commit. A former coordinator's next write then fails, so it can complete no rebalance, and it
 * cannot replace an offset that its successor has stored.
 */
final class GroupStore {
  /** Longer than a failover. An unreadable log delays the offsets of the others by this much. */
  private static final long VERIFICATION_TIMEOUT_MS = 2000;

  private static final int MAX_CONCURRENT_DELETIONS = 64;

  /** The lowest offset that a commit may have. */
  static final long EARLIEST_OFFSET = -2;

  /** Marks a commit of -1. A consumer then applies its own reset policy, as with Kafka. */
  static final String NO_OFFSET_METADATA = "chainlog:no-offset";

  /**
   * {@code leaderEpoch} is that of the consumer's last record, or {@link LeaderEpochs#NO_EPOCH}.
   */
  record CommittedOffset(long offset, int leaderEpoch, String metadata) {}

  /** {@code value} is null for a deletion. */
  private record Commit(@Nullable CommittedOffset value, CompletableFuture<Void> completion) {}

  /** The group's checkpoint in one log. It never applies to a later log with the same name. */
  private static final class LogOffsets {
    final CheckpointStore checkpoints;
    final CheckpointId id;
    final int logId;

    /** A load waits for it, so a new owner sees its predecessor's commit. */
    @Nullable Commit lastCommit;

    /** The last offset that was loaded or saved, which the next save verifies. */
    volatile long seenOffset;

    LogOffsets(ChainlogClient client, CheckpointId id, int logId) {
      this.id = id;
      this.logId = logId;
      checkpoints = new CheckpointStore(client);
      checkpoints.pinLogId(id.log(), logId);
    }
  }

  private final ClusterAccess cluster;
  private final Executor loop;
  private final CheckpointTopic registers;
  private final ChainlogClient client;
  private final Consumer<Throwable> failureListener;
  private final String checkpointName;
  private final String register;
  private final long writerId = new SecureRandom().nextLong();

  /**
   * Random, because a write of an earlier load can still commit, with a generation unknown here.
   */
  private final int generationGap = new SecureRandom().nextInt(100, 10_000);

  private final Map<LogName, LogOffsets> offsetsByLog = new HashMap<>();

  private GroupSnapshot lastSnapshot;

  /** The former coordinator's value, until this one has replaced it. */
  private @Nullable GroupSnapshot inheritedSnapshot;

  private boolean isSnapshotDeferred;
  private int writtenGeneration;
  private long requestId = Request.NO_REQUEST_ID;
  private @Nullable CompletableFuture<Boolean> lastWrite;

  /** A write of the membership that has not started yet. */
  private @Nullable CompletableFuture<Boolean> nextProof;

  /** {@code failureListener} runs on the loop if the membership cannot be loaded or stored. */
  GroupStore(
      ChainlogClient client,
      ClusterAccess cluster,
      String groupId,
      Consumer<Throwable> failureListener) {
    this.client = client;
    this.failureListener = failureListener;
    this.cluster = cluster;
    loop = cluster.loop();
    registers = new CheckpointTopic(client, TopicNames.CHECKPOINTS);
    checkpointName = GroupNames.toCheckpointName(groupId);
    register = GroupNames.toRegister(groupId);
    lastSnapshot = GroupSnapshot.createEmpty(groupId);
  }

  CompletableFuture<GroupSnapshot> loadSnapshot() {
    return reportFailure(readSnapshot())
        .thenApply(
            snapshot -> {
              lastSnapshot = snapshot;
              writtenGeneration = snapshot.generation();
              inheritedSnapshot = snapshot.writerId() == 0 ? null : snapshot;
              return snapshot;
            });
  }

  String getGroupId() {
    return lastSnapshot.groupId();
  }

  int getUnwrittenGeneration() {
    return writtenGeneration + generationGap;
  }

  /**
   * A member's heartbeats wait behind its request, so the wait must be a fraction of its session.
   */
  long getVerificationTimeoutMs() {
    return lastSnapshot.members().stream()
        .mapToLong(member -> member.sessionTimeoutMs() / 3)
        .reduce(VERIFICATION_TIMEOUT_MS, Math::min);
  }

  /** Fails if another coordinator has written since the load, or if an earlier write has failed. */
  CompletableFuture<Boolean> writeSnapshot(GroupSnapshot snapshot) {
    lastSnapshot = snapshot;
    isSnapshotDeferred = false;
    writtenGeneration = snapshot.generation();
    CompletableFuture<Boolean> write =
        lastWrite == null
            ? storeSnapshot(snapshot)
            : lastWrite.thenCompose(_ -> storeSnapshot(snapshot));
    lastWrite = write;
    return reportFailure(write);
  }

  /** Keeps {@code snapshot} while no log takes appends. It is written before the next commit. */
  void deferSnapshot(GroupSnapshot snapshot) {
    lastSnapshot = snapshot;
    isSnapshotDeferred = true;
  }

  void writeDeferredSnapshot() {
    if (isSnapshotDeferred) {
      var _ = writeSnapshot(lastSnapshot);
    }
  }

  /** Members repeat unchanged offsets every few seconds, and those commits are skipped. */
  CompletableFuture<Void> commitOffset(
      LogName log, int logId, CommittedOffset value, boolean isMember) {
    LogOffsets offsets = getLogOffsets(log, logId);
    Commit last = offsets.lastCommit;
    if (isMember
        && last != null
        && value.equals(last.value())
        && !last.completion().isCompletedExceptionally()) {
      return last.completion();
    }
    writeDeferredSnapshot();
    CompletableFuture<Boolean> takeover =
        lastWrite == null ? writeSnapshot(lastSnapshot) : lastWrite;
    CompletableFuture<Void> completion =
        runAfterCommit(
            offsets,
            () ->
                takeover
                    .thenCompose(_ -> resolveOffset(log, value))
                    .thenCompose(resolved -> verifyAndSave(offsets, resolved, isMember)));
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
          return offsets
              .checkpoints
              .loadRecord(offsets.id)
              .thenApply(
                  record -> {
                    offsets.seenOffset = record.map(seen -> seen.position().offset()).orElse(0L);
                    return record;
                  });
        });
  }

  /** Returns, on the loop, whether the group has or has had an offset in {@code log}. */
  CompletableFuture<Boolean> hasStoredOffset(LogName log, int logId) {
    return registers
        .getHighestRequestId(new CheckpointId(checkpointName, log).formatClientId(logId))
        .thenApply(highestId -> highestId >= 0)
        .whenCompleteAsync((_, _) -> {}, loop);
  }

  CompletableFuture<Void> deleteOffset(LogName log, int logId) {
    LogOffsets offsets = getLogOffsets(log, logId);
    CompletableFuture<Void> completion =
        runAfterCommit(
            offsets,
            () ->
                offsets
                    .checkpoints
                    .deleteCheckpoint(offsets.id, _ -> proveRole())
                    .thenRun(() -> {}));
    offsets.lastCommit = new Commit(null, completion);
    return completion;
  }

  /**
   * Deletes the group's offsets and then its membership, and returns whether any existed. Nothing
   * else may use this store from the call on.
   */
  CompletableFuture<Boolean> deleteRegisters(Supplier<CompletableFuture<Set<String>>> lister) {
    return Results.mapAll(
            offsetsByLog.values(), offsets -> runAfterCommit(offsets, CompletableFuture::allOf))
        .thenCompose(_ -> lastWrite == null ? CompletableFuture.completedFuture(true) : lastWrite)
        .thenCompose(_ -> lister.get())
        .thenCompose(this::deleteOffsetRegisters)
        .thenComposeAsync(_ -> registers.deleteRegister(register, this::checkMembership), loop);
  }

  int getCachedLogCount() {
    return offsetsByLog.size();
  }

  /** The next commit to such a log reads its checkpoint first, as at a new coordinator. */
  void evictIdleLogs() {
    offsetsByLog.keySet().removeIf(log -> !hasUnfinishedCommit(log));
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

  /** A few at a time, because a group can have thousands. The first one writes the membership. */
  private CompletableFuture<?> deleteOffsetRegisters(Set<String> clientIds) {
    CompletableFuture<?> deletions = CompletableFuture.allOf();
    for (List<String> window :
        clientIds.stream()
            .filter(clientId -> !clientId.equals(register))
            .gather(Gatherers.windowFixed(MAX_CONCURRENT_DELETIONS))
            .toList()) {
      deletions =
          deletions.thenCompose(
              _ ->
                  Results.mapAll(
                      window, clientId -> registers.deleteRegister(clientId, _ -> proveRole())));
    }
    return deletions;
  }

  /** Fails if another coordinator has stored a membership since the load. */
  private CompletableFuture<Void> checkMembership(Optional<NewEntry> stored) {
    return CompletableFuture.runAsync(
        () -> {
          if (stored
              .map(entry -> GroupSnapshot.decodeSnapshot(entry.payload()))
              .filter(current -> current.writerId() != writerId && !isInheritedSnapshot(current))
              .isPresent()) {
            throw Errors.NOT_COORDINATOR.exception();
          }
        },
        loop);
  }

  /** Safe on any thread. A value that was read before its success is not a later coordinator's. */
  private CompletableFuture<Boolean> proveRole() {
    return CompletableFuture.allOf().thenComposeAsync(_ -> joinNextProof(), loop);
  }

  /** The commits of many logs share one write, which starts after all of them have asked for it. */
  private CompletableFuture<Boolean> joinNextProof() {
    if (nextProof == null) {
      nextProof =
          (lastWrite == null ? CompletableFuture.allOf() : lastWrite)
              .handleAsync((_, _) -> true, loop)
              .thenCompose(
                  _ -> {
                    nextProof = null;
                    return writeSnapshot(lastSnapshot);
                  });
    }
    return nextProof;
  }

  private LogOffsets getLogOffsets(LogName log, int logId) {
    LogOffsets offsets = offsetsByLog.get(log);
    if (offsets == null || offsets.logId != logId) {
      offsets = new LogOffsets(client, new CheckpointId(checkpointName, log), logId);
      offsetsByLog.put(log, offsets);
    }
    return offsets;
  }

  /** kafkajs resets an offset by committing -2 for the log's start, or -1 for none. */
  private CompletableFuture<CommittedOffset> resolveOffset(LogName log, CommittedOffset value) {
    if (value.offset() >= 0) {
      return CompletableFuture.completedFuture(value);
    }
    return client
        .getOffsetRange(log)
        .thenCombineAsync(
            cluster.getView(),
            (range, view) ->
                value.offset() == EARLIEST_OFFSET
                    ? new CommittedOffset(
                        Math.max(range.startOffset(), view.findDeletedEndOffset(log)),
                        LeaderEpochs.NO_EPOCH,
                        value.metadata())
                    : new CommittedOffset(
                        range.latestOffset(), LeaderEpochs.NO_EPOCH, NO_OFFSET_METADATA),
            loop);
  }

  /**
   * A member commits before it joins again, so a commit that waited for an unreadable log would
   * block every rebalance. It is stored with an epoch instead, by which a load verifies it.
   */
  private CompletableFuture<Void> verifyAndSave(
      LogOffsets offsets, CommittedOffset value, boolean isMember) {
    CompletableFuture<Void> check =
        checkEpoch(offsets, value).thenCompose(_ -> probeArchive(offsets, value));
    CompletableFuture<Boolean> timeout = cluster.startTimer(getVerificationTimeoutMs());
    var _ = check.whenComplete((_, _) -> timeout.complete(false));
    return timeout
        .thenCompose(
            hasTimedOut ->
                hasTimedOut
                    ? findMaxEpoch(offsets, value, isMember)
                    : CompletableFuture.completedFuture(0L))
        .thenCompose(
            maxEpoch ->
                maxEpoch > 0 && !check.isDone()
                    ? saveOffset(offsets, value, maxEpoch)
                    : check.thenCompose(_ -> saveOffset(offsets, value, 0)))
        .thenRun(() -> offsets.seenOffset = value.offset());
  }

  /** Ends once the archive has answered the reads that a verified save needs. */
  private CompletableFuture<Void> probeArchive(LogOffsets offsets, CommittedOffset value) {
    LogName log = offsets.id.log();
    return cluster
        .getView()
        .thenCompose(
            view -> {
              long endOffset = view.findArchivedEndOffset(log);
              return Results.mapAll(
                  Stream.of(value.offset(), offsets.seenOffset)
                      .filter(offset -> offset > 0 && offset <= endOffset)
                      .toList(),
                  // The save reports a failure.
                  offset -> client.findEntry(log, offset - 1).handle((_, _) -> offset));
            })
        .thenRun(() -> {});
  }

  /**
   * Returns an upper bound for the epoch of the consumer's last entry, or a value below 1 if there
   * is none. A tool's offset has no such entry, and may be past the end of the log.
   */
  private CompletableFuture<Long> findMaxEpoch(
      LogOffsets offsets, CommittedOffset value, boolean isMember) {
    if (value.leaderEpoch() != LeaderEpochs.NO_EPOCH || !isMember) {
      return CompletableFuture.completedFuture(
          LeaderEpochs.toChainEpoch(offsets.logId, value.leaderEpoch()));
    }
    return cluster
        .fetchConfirmedView()
        .thenApply(
            view ->
                LeaderEpochs.toChainEpoch(offsets.logId, view.findLeaderEpoch(offsets.id.log())));
  }

  /**
   * Refuses an offset whose previous entry is newer than any that the consumer has read. That entry
   * has replaced the consumer's, after a data loss or the re-creation of the topic. It always
   * queries the log, so its completion also shows that the log is readable.
   */
  private CompletableFuture<Void> checkEpoch(LogOffsets offsets, CommittedOffset value) {
    if (value.leaderEpoch() == LeaderEpochs.NO_EPOCH || value.offset() == 0) {
      return client.getOffsetRange(offsets.id.log()).thenAccept(_ -> {});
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
   * consumer that has moved back after a data loss also replaces the abandoned position, and any
   * commit replaces one that is lost or cannot be verified.
   *
   * @param maxEpoch 0 if the log is readable
   */
  private CompletableFuture<Void> saveOffset(
      LogOffsets offsets, CommittedOffset value, long maxEpoch) {
    ReadPosition position = ReadPosition.ofOffset(value.offset());
    Supplier<CompletableFuture<?>> guard =
        () ->
            (maxEpoch > 0 ? CompletableFuture.allOf() : checkEpoch(offsets, value))
                .thenCompose(_ -> proveRole());
    return offsets
        .checkpoints
        .saveRecord(offsets.id, position, value.metadata(), maxEpoch, this::proveRole)
        .exceptionallyCompose(
            failure -> {
              ErrorCode code = ChainlogException.findErrorCode(failure);
              return code == ErrorCode.STALE_CHECKPOINT
                      || code == ErrorCode.HISTORY_CHANGED
                      || code == ErrorCode.ARCHIVE_CORRUPT
                      || CheckpointTopic.isValueLost(failure)
                  ? offsets.checkpoints.replaceRecord(
                      offsets.id, position, value.metadata(), maxEpoch, guard)
                  : CompletableFuture.failedFuture(failure);
            });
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
        .readForWrite(register)
        .thenApplyAsync(
            stored -> {
              requestId = stored.nextRequestId() - 1;
              return stored
                  .value()
                  .map(entry -> GroupSnapshot.decodeSnapshot(entry.payload()))
                  .orElse(
                      stored.isDeleted()
                          ? GroupSnapshot.createEmpty(lastSnapshot.groupId())
                          : lastSnapshot);
            },
            loop)
        .exceptionallyCompose(
            failure ->
                CheckpointTopic.isValueLost(failure)
                    ? substituteLostSnapshot()
                    : CompletableFuture.failedFuture(failure))
        .whenCompleteAsync((_, _) -> {}, loop);
  }

  /** The members join again. The substitute has no writer id, so it fences a former coordinator. */
  private CompletableFuture<GroupSnapshot> substituteLostSnapshot() {
    return registers
        .getHighestRequestId(register)
        .thenApplyAsync(
            highestId -> {
              requestId = highestId;
              return GroupSnapshot.createEmpty(lastSnapshot.groupId());
            },
            loop);
  }

  /** A group that exceeds the nodes' payload limit is stored without its members. */
  private CompletableFuture<Boolean> storeSnapshot(GroupSnapshot snapshot) {
    return compareAndSet(snapshot.encodeSnapshot(writerId))
        .exceptionallyComposeAsync(
            failure -> {
              if (ChainlogException.findErrorCode(failure) != ErrorCode.PAYLOAD_TOO_LARGE) {
                return CompletableFuture.failedFuture(failure);
              }
              // The next write must follow the last stored one.
              requestId--;
              return compareAndSet(snapshot.removeMembers().encodeSnapshot(writerId));
            },
            loop);
  }

  /** Compaction also writes the register, with an unchanged value. */
  private CompletableFuture<Boolean> compareAndSet(byte[] json) {
    return registers
        .writeRegister(register, ++requestId, json, List.of())
        .thenComposeAsync(
            isWritten -> {
              if (isWritten) {
                inheritedSnapshot = null;
                return CompletableFuture.completedFuture(true);
              }
              return readSnapshot()
                  .thenCompose(
                      current ->
                          current.writerId() == writerId || isInheritedSnapshot(current)
                              ? compareAndSet(json)
                              : CompletableFuture.failedFuture(Errors.NOT_COORDINATOR.exception()));
            },
            loop);
  }

  private boolean isInheritedSnapshot(GroupSnapshot snapshot) {
    return inheritedSnapshot != null
        && Arrays.equals(
            snapshot.encodeSnapshot(snapshot.writerId()),
            inheritedSnapshot.encodeSnapshot(inheritedSnapshot.writerId()));
  }
}
