package io.chainlog.storage.engine;

import io.chainlog.storage.format.StoreFile;
import io.chainlog.storage.io.StorageExecutor.Lane;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Decides when a checkpoint is due, and runs one at a time. */
final class Checkpointer {
  /** How long a change may wait for its checkpoint, in multiples of {@code checkpointDelayMs}. */
  enum Priority {
    NOW(0),
    SOON(1),
    LATER(15);

    private final int delayFactor;

    Priority(int delayFactor) {
      this.delayFactor = delayFactor;
    }
  }

  private final SharedFileStore store;
  private boolean requested;
  private long deadlineNanos;
  private boolean running;
  private long lastStreamNumber;
  private long startedCount;
  private long completedCount;
  private @Nullable StoreFile lastFile;

  Checkpointer(SharedFileStore store, StoreState state) {
    this.store = store;
    this.lastStreamNumber = state.streamNumber;
  }

  /** Returns the sequence number of the checkpoint that will cover a change made now. */
  long getNextSequence() {
    return startedCount + 1;
  }

  boolean isDurable(long sequence) {
    return sequence <= completedCount;
  }

  /** Returns the checkpoint and its mirror, unless they are changing. */
  List<StoreFile> listMirroredFiles() {
    return running || lastFile == null ? List.of() : List.of(lastFile, lastFile.getCompanion());
  }

  void requestCheckpoint(Priority priority) {
    long delayMs = (long) priority.delayFactor * store.options.checkpointDelayMs();
    long deadline = store.scheduler.getMonotonicNanos() + TimeUnit.MILLISECONDS.toNanos(delayMs);
    if (!requested || deadline - deadlineNanos < 0) {
      deadlineNanos = deadline;
    }
    requested = true;
  }

  /** Returns whether copies and rebuilds must wait, so that what is in memory stays bounded. */
  boolean isOverdue() {
    return store.copyWriter.isFileFull()
        || store.state.clients.needsCheckpoint()
        || store.state.hints.getActiveHintCount() >= store.options.hintTableEntries();
  }

  /** Returns whether a checkpoint starts as soon as no copy is being written. */
  boolean isReadyToStart() {
    return !running && isDue();
  }

  /** Starts a checkpoint if one is due. No change to a log may be partly applied. */
  void startIfDue() {
    if (store.copyWriter.isWriting() || !isReadyToStart()) {
      return;
    }
    StreamWriter stream = store.stream;
    boolean isFirst = !stream.isStarted();
    running = true;
    requested = false;
    startedCount++;
    stream.endFile();
    store.copyWriter.endFile();
    lastStreamNumber = store.state.streamNumber;
    StoreFile streamFile = stream.getDataFile().file;
    var job =
        new CheckpointJob(store.state, stream.getDataFile(), store.options.hintTableEntries());
    TaskRunner.Action task =
        () -> {
          if (isFirst) {
            store.directory.createFile(streamFile.name());
          }
          job.writeFiles(store.directory);
        };
    stream.runAfterSync(() -> store.tasks.runAction(Lane.CHECKPOINT, task, () -> completeJob(job)));
    stream.startRound();
  }

  private boolean isDue() {
    return store.isFileFull(store.stream.getPosition(), store.stream.getRecordCount())
        || store.state.streamNumber != lastStreamNumber
        || isOverdue()
        || (requested && store.scheduler.getMonotonicNanos() - deadlineNanos >= 0);
  }

  private void completeJob(CheckpointJob job) {
    running = false;
    completedCount++;
    lastFile = job.getFile();
    job.installFiles();
    job.freeSpace(store.fileDeleter);
    store.handleCheckpoint();
  }
}
