package io.chainlog.client.checkpoint;

import io.chainlog.client.ChainlogException;
import io.chainlog.client.ReadPosition;
import io.chainlog.client.checkpoint.CheckpointedLogs.CompletedPosition;
import io.chainlog.protocol.ErrorCode;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One store's saves of one checkpoint, one at a time, and the rule that fences a stale instance: a
 * save is refused if it would undo a change that this writer has not seen. That is a higher offset,
 * a move backwards, a reset or a deletion. Thread-safe.
 */
final class CheckpointWriter {
  private static final Logger LOGGER = LoggerFactory.getLogger(CheckpointStore.class);

  /**
   * A requested change.
   *
   * @param isReset whether the save replaces any current value
   * @param guard precedes each write of a reset, and each other write that follows a read; see
   *     {@link CheckpointStore#replaceRecord}
   * @param epoch see {@link CheckpointRecord}; the log is not read if it is above 0
   */
  record Save(
      ReadPosition position,
      String metadata,
      boolean isReset,
      Supplier<CompletableFuture<?>> guard,
      long epoch) {}

  /** What the application knows from one load, if any, and from its later saves. */
  private static final class View {
    volatile @Nullable CheckpointRecord seenRecord;

    View(@Nullable CheckpointRecord seenRecord) {
      this.seenRecord = seenRecord;
    }

    boolean hasMissedRewind(CheckpointRecord current) {
      CheckpointRecord seen = seenRecord;
      if (seen == null) {
        return current.generation() > 0;
      }
      if (current.requestId() > RegisterDeletion.findEndId(seen.requestId())) {
        return true;
      }
      // A client of release 1.0.0 rewinds without a generation.
      return current.generation() > seen.generation()
          || (current.requestId() > seen.requestId()
              && current.position().offset() < seen.position().offset());
    }
  }

  /** A save is judged by the view at its submission, which a later load does not change. */
  private record Submission(Save save, View view, CompletableFuture<Void> completion) {
    /** Returns whether the success of {@code next} implies that this save was valid too. */
    boolean canMergeInto(Submission next) {
      return !save.isReset()
          && !next.save.isReset()
          && view.equals(next.view)
          && save.position().offset() <= next.save.position().offset();
    }
  }

  private final CheckpointId id;
  private final CheckpointTopic topic;
  private final Supplier<CompletableFuture<Void>> futureFactory;
  private final CheckpointedLogs logs;

  private final ArrayDeque<Submission> submissions = new ArrayDeque<>();
  private View currentView = new View(null);
  private boolean isSaving;
  private CompletableFuture<Void> lastCompletion = CompletableFuture.allOf();

  CheckpointWriter(
      CheckpointId id,
      CheckpointTopic topic,
      CheckpointedLogs logs,
      Supplier<CompletableFuture<Void>> futureFactory) {
    this.id = id;
    this.topic = topic;
    this.logs = logs;
    this.futureFactory = futureFactory;
  }

  /** {@code record} is null if the load found no checkpoint. */
  synchronized void recordLoad(@Nullable CheckpointRecord record) {
    currentView = new View(record);
  }

  /** Completes once every earlier save has succeeded or failed. */
  synchronized CompletableFuture<Boolean> awaitSaves() {
    return lastCompletion.handle((unused, failure) -> true);
  }

  /** Ascending saves that arrive during another one are merged into one save of the last value. */
  CompletableFuture<Void> submitSave(Save save) {
    CompletableFuture<Void> completion = futureFactory.get();
    synchronized (this) {
      submissions.add(new Submission(save, currentView, completion));
      lastCompletion = completion;
      if (isSaving) {
        return completion;
      }
      isSaving = true;
    }
    startQueuedSave();
    return completion;
  }

  @SuppressWarnings("FutureReturnValueIgnored") // finishGroup handles both outcomes.
  private void startQueuedSave() {
    // A loop, because the saves of a closed client fail at once.
    for (Deque<Submission> next = pollGroup(); !next.isEmpty(); next = pollGroup()) {
      Deque<Submission> group = next;
      CompletableFuture<Void> write =
          writeSubmission(group.getLast())
              .whenComplete((unused, failure) -> finishGroup(group, failure));
      if (!write.isDone()) {
        write.whenComplete((unused, failure) -> startQueuedSave());
        return;
      }
    }
  }

  private synchronized Deque<Submission> pollGroup() {
    var group = new ArrayDeque<Submission>();
    while (!submissions.isEmpty()
        && (group.isEmpty() || group.getLast().canMergeInto(submissions.element()))) {
      group.add(submissions.remove());
    }
    isSaving = !group.isEmpty();
    return group;
  }

  private void finishGroup(Deque<Submission> group, @Nullable Throwable failure) {
    if (failure == null) {
      group.forEach(submission -> submission.completion().complete(null));
      return;
    }
    LOGGER.warn(
        "cannot save checkpoint {} of log {}: {}", id.name(), id.log(), failure.getMessage());
    if (isCausedByValue(group.getLast().save(), failure)) {
      Submission last = group.removeLast();
      synchronized (this) {
        group.descendingIterator().forEachRemaining(submissions::addFirst);
      }
      last.completion().completeExceptionally(failure);
    } else {
      group.forEach(submission -> submission.completion().completeExceptionally(failure));
    }
  }

  /** Returns whether a save of a lower offset, or of other metadata, might have succeeded. */
  private static boolean isCausedByValue(Save save, Throwable failure) {
    ErrorCode code = ChainlogException.findErrorCode(failure);
    return code == ErrorCode.OFFSET_OUT_OF_RANGE
        || (!save.metadata().isEmpty()
            && (code == null
                || code == ErrorCode.PAYLOAD_TOO_LARGE
                || code == ErrorCode.INVALID_ARGUMENT));
  }

  private CompletableFuture<Void> writeSubmission(Submission submission) {
    Save save = submission.save();
    // Pinned first, because the end query can replace the client's id of a deleted log.
    CompletableFuture<String> pinnedClientId = logs.findClientId(id);
    // A plain offset is checked when its fingerprint is read. This query runs beside the others.
    CompletableFuture<Void> endCheck =
        save.position().hasFingerprint() && save.epoch() == 0
            ? pinnedClientId.thenCompose(
                unused -> logs.checkEndOffset(id.log(), save.position().offset()))
            : CompletableFuture.allOf();
    return pinnedClientId
        .thenCompose(unused -> completePosition(save, submission.view()))
        .thenCompose(
            completed ->
                // Only a read of the log would have revealed that the name denotes another one now.
                (completed.position().equals(save.position())
                        ? logs.findCurrentClientId(id)
                        : logs.findClientId(id))
                    .thenCompose(clientId -> endCheck.thenApply(unused -> clientId))
                    .thenCompose(
                        clientId ->
                            writeAfterSeenRecord(
                                clientId,
                                new Save(
                                    completed.position(),
                                    save.metadata(),
                                    save.isReset(),
                                    save.guard(),
                                    completed.epoch()),
                                submission.view())));
  }

  /**
   * A fingerprint that is read now is the reader's only if the log still has the history that the
   * reader last loaded or saved. That is therefore checked after the read.
   */
  private CompletableFuture<CompletedPosition> completePosition(Save save, View view) {
    if (save.epoch() > 0) {
      return CompletableFuture.completedFuture(
          new CompletedPosition(save.position(), save.epoch()));
    }
    CompletableFuture<CompletedPosition> completed =
        logs.completePosition(id.log(), save.position());
    CheckpointRecord seen = view.seenRecord;
    if (seen == null || save.isReset() || save.position().hasFingerprint()) {
      return completed;
    }
    return completed.thenCompose(
        position ->
            logs.checkPosition(id.log(), seen.position(), seen.epoch())
                .thenApply(unused -> position));
  }

  private CompletableFuture<Void> writeAfterSeenRecord(String clientId, Save save, View view) {
    CheckpointRecord seen = view.seenRecord;
    return seen == null
        ? readAndWrite(clientId, save, view)
        : writeRecord(clientId, createSuccessor(seen, save, view), save, view, save.isReset());
  }

  private CompletableFuture<Void> readAndWrite(String clientId, Save save, View view) {
    return topic
        .readForWrite(clientId)
        .thenApply(
            register ->
                register
                    .value()
                    .map(value -> createSuccessor(CheckpointRecord.decodeRecord(value), save, view))
                    .orElseGet(() -> createFirstRecord(register, save, view)))
        .exceptionallyCompose(
            failure ->
                save.isReset() && CheckpointTopic.isValueLost(failure)
                    ? substituteLostRecord(clientId, save)
                        .thenApply(current -> createSuccessor(current, save, view))
                    : CompletableFuture.failedFuture(failure))
        .thenCompose(next -> writeRecord(clientId, next, save, view, /* runsGuard= */ true));
  }

  /** Uses a generation above every earlier one, so that running readers cannot undo the reset. */
  private CompletableFuture<CheckpointRecord> substituteLostRecord(String clientId, Save save) {
    return topic
        .getHighestRequestId(clientId)
        .thenApply(
            requestId -> new CheckpointRecord(requestId, save.position(), requestId + 1, ""));
  }

  private CompletableFuture<Void> writeRecord(
      String clientId, CheckpointRecord next, Save save, View view, boolean runsGuard) {
    return (runsGuard ? save.guard().get() : CompletableFuture.allOf())
        .thenCompose(
            unused ->
                topic.writeRegister(
                    clientId, next.requestId(), next.encodePayload(), next.encodeHeaders()))
        .thenCompose(
            isWritten -> {
              if (!isWritten) {
                return readAndWrite(clientId, save, view);
              }
              view.seenRecord = next;
              return CompletableFuture.completedFuture(null);
            });
  }

  private CheckpointRecord createFirstRecord(
      CheckpointTopic.Register register, Save save, View view) {
    if (register.isDeleted() && view.seenRecord != null && !save.isReset()) {
      throw new ChainlogException(
          ErrorCode.STALE_CHECKPOINT,
          "STALE_CHECKPOINT: checkpoint %s of log %s was deleted; load it before saving offset=%d"
              .formatted(id.name(), id.log(), save.position().offset()));
    }
    long requestId = register.nextRequestId();
    return new CheckpointRecord(
        requestId,
        save.position(),
        save.isReset() ? requestId + 1 : 0,
        save.metadata(),
        save.epoch());
  }

  private CheckpointRecord createSuccessor(CheckpointRecord current, Save save, View view) {
    CheckpointRecord seen = view.seenRecord;
    boolean movesBackwards = save.position().offset() < current.position().offset();
    boolean undoesRewind = view.hasMissedRewind(current);
    boolean undoesProgress =
        movesBackwards && (seen == null || !seen.position().equals(current.position()));
    if (!save.isReset() && (undoesRewind || undoesProgress)) {
      throw new ChainlogException(
          ErrorCode.STALE_CHECKPOINT,
          "STALE_CHECKPOINT: another instance or an operator has set checkpoint %s of log %s to offset=%d; load it before saving offset=%d"
              .formatted(
                  id.name(), id.log(), current.position().offset(), save.position().offset()));
    }
    long requestId = current.requestId() + 1;
    // A save of release 1.0.0 erases the generation, so a counter could repeat a value.
    return new CheckpointRecord(
        requestId,
        save.position(),
        save.isReset() || movesBackwards ? requestId + 1 : current.generation(),
        save.metadata(),
        save.epoch());
  }
}
