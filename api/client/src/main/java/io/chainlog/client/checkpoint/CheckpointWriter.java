package io.chainlog.client.checkpoint;

import io.chainlog.client.ChainlogException;
import io.chainlog.client.ReadPosition;
import io.chainlog.protocol.ErrorCode;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * One store's saves of one checkpoint, one at a time, and the rule that fences a stale instance: a
 * save is refused if it would undo a change that this writer has not seen. That is a higher offset,
 * or a move backwards. Thread-safe.
 */
final class CheckpointWriter {
  /**
   * A requested change.
   *
   * @param isReset whether it replaces any current value
   */
  record Save(ReadPosition position, String metadata, boolean isReset) {}

  private final CheckpointId id;
  private final CheckpointTopic topic;
  private final Supplier<CompletableFuture<Void>> futureFactory;
  private final CheckpointedLogs logs;

  /** The last value that the application loaded or saved. */
  private volatile @Nullable CheckpointRecord seenRecord;

  private boolean isSaving;
  private @Nullable Save queuedSave;
  private @Nullable CompletableFuture<Void> queuedCompletion;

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

  void recordLoad(CheckpointRecord record) {
    seenRecord = record;
  }

  /** Saves that arrive during another one are merged into one save of the last value. */
  CompletableFuture<Void> submitSave(Save save) {
    CompletableFuture<Void> completion;
    synchronized (this) {
      boolean isReset = save.isReset() || (queuedSave != null && queuedSave.isReset());
      queuedSave = new Save(save.position(), save.metadata(), isReset);
      completion = Objects.requireNonNullElseGet(queuedCompletion, futureFactory);
      queuedCompletion = completion;
      if (isSaving) {
        return completion;
      }
      isSaving = true;
    }
    startQueuedSave();
    return completion;
  }

  @SuppressWarnings("FutureReturnValueIgnored") // The callback handles both outcomes.
  private void startQueuedSave() {
    Save save;
    CompletableFuture<Void> completion;
    synchronized (this) {
      save = queuedSave;
      completion = queuedCompletion;
      queuedSave = null;
      queuedCompletion = null;
      if (save == null || completion == null) {
        isSaving = false;
        return;
      }
    }
    logs.findClientId(id)
        .thenCompose(unused -> logs.completePosition(id.log(), save.position()))
        .thenCompose(
            // The read may have revealed that the name denotes another log now.
            position ->
                logs.findClientId(id)
                    .thenCompose(
                        clientId ->
                            writeAfterSeenRecord(
                                clientId, new Save(position, save.metadata(), save.isReset()))))
        .whenComplete(
            (unused, failure) -> {
              startQueuedSave();
              if (failure == null) {
                completion.complete(null);
              } else {
                completion.completeExceptionally(failure);
              }
            });
  }

  private CompletableFuture<Void> writeAfterSeenRecord(String clientId, Save save) {
    CheckpointRecord seen = seenRecord;
    return seen == null ? readAndWrite(clientId, save) : writeRecord(clientId, seen, save);
  }

  private CompletableFuture<Void> readAndWrite(String clientId, Save save) {
    return topic
        .readRegister(clientId)
        .thenApply(value -> value.map(CheckpointRecord::decodeRecord))
        .exceptionallyCompose(
            failure ->
                save.isReset() && isValueLost(failure)
                    ? substituteLostRecord(clientId, save)
                    : CompletableFuture.failedFuture(failure))
        .thenCompose(current -> writeRecord(clientId, current.orElse(null), save));
  }

  private static boolean isValueLost(Throwable failure) {
    ErrorCode code = ChainlogException.findErrorCode(failure);
    return code != null && code.isRequestIdRetired();
  }

  /** Uses a generation above every earlier one, so that running readers cannot undo the reset. */
  private CompletableFuture<Optional<CheckpointRecord>> substituteLostRecord(
      String clientId, Save save) {
    return topic
        .getHighestRequestId(clientId)
        .thenApply(
            requestId ->
                Optional.of(new CheckpointRecord(requestId, save.position(), requestId + 1, "")));
  }

  private CompletableFuture<Void> writeRecord(
      String clientId, @Nullable CheckpointRecord current, Save save) {
    CheckpointRecord next =
        current == null
            ? new CheckpointRecord(0, save.position(), 0, save.metadata())
            : createSuccessor(current, save);
    return topic
        .writeRegister(clientId, next.requestId(), next.encodePayload(), next.encodeHeaders())
        .thenCompose(
            isWritten -> {
              if (!isWritten) {
                return readAndWrite(clientId, save);
              }
              seenRecord = next;
              return CompletableFuture.completedFuture(null);
            });
  }

  private CheckpointRecord createSuccessor(CheckpointRecord current, Save save) {
    CheckpointRecord seen = seenRecord;
    boolean movesBackwards = save.position().offset() < current.position().offset();
    boolean undoesRewind = seen != null && current.generation() > seen.generation();
    boolean undoesProgress =
        movesBackwards && (seen == null || !seen.position().equals(current.position()));
    if (!save.isReset() && (undoesRewind || undoesProgress)) {
      throw new ChainlogException(
          ErrorCode.STALE_CHECKPOINT,
          "STALE_CHECKPOINT: another instance or an operator has set checkpoint %s of log %s to offset=%d; load it before saving offset=%d"
              .formatted(
                  id.name(), id.log(), current.position().offset(), save.position().offset()));
    }
    return new CheckpointRecord(
        current.requestId() + 1,
        save.position(),
        current.generation() + (movesBackwards ? 1 : 0),
        save.metadata());
  }
}
