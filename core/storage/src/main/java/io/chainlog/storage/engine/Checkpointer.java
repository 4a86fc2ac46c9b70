package io.chainlog.storage.engine;

import io.chainlog.storage.format.StoreFile;
import io.chainlog.storage.io.StorageExecutor.TaskQueue;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Starts checkpoints and copy writes, and so owns their exclusion: the snapshot of a checkpoint
 * ends the copy file, which requires that no write to it is running or waiting to be indexed.
 */
final class Checkpointer implements CopyWriter.Listener {
  private final StoreRuntime runtime;
  private final StoreState storeState;
  private final CheckpointRequests checkpoints;
  private final StreamWriter stream;
  private final CopyWriter copyWriter;
  private final FileDeleter fileDeleter;
  private final Runnable completionHandler;
  private boolean running;
  private long lastStreamNumber;
  private @Nullable StoreFile lastFile;

  Checkpointer(
      StoreRuntime runtime,
      StoreState storeState,
      CheckpointRequests checkpoints,
      StreamWriter stream,
      CopyWriter copyWriter,
      FileDeleter fileDeleter,
      Runnable completionHandler) {
    this.runtime = runtime;
    this.storeState = storeState;
    this.checkpoints = checkpoints;
    this.stream = stream;
    this.copyWriter = copyWriter;
    this.fileDeleter = fileDeleter;
    this.completionHandler = completionHandler;
    this.lastStreamNumber = storeState.streamNumber;
  }

  /** Returns the checkpoint and its mirror, unless they are changing. */
  List<StoreFile> listMirroredFiles() {
    return running || lastFile == null ? List.of() : List.of(lastFile, lastFile.getCompanion());
  }

  @Override
  public void startDueWrites() {
    startCheckpointIfDue();
    if (stream.isStarted() && !copyWriter.isFileFull() && !checkpoints.isMemoryFull()) {
      copyWriter.startWrite();
    }
  }

  @Override
  public void handleUnindexedWrite() {
    if (!copyWriter.isFileFull() && !checkpoints.isMemoryFull() && (running || !isDue())) {
      copyWriter.startWrite();
    }
  }

  /** No change to a log may be partly applied. */
  void startCheckpointIfDue() {
    if (running || copyWriter.isWriting() || !isDue()) {
      return;
    }
    boolean isFirst = !stream.isStarted();
    running = true;
    checkpoints.recordStart();
    stream.endFile();
    copyWriter.endFile();
    lastStreamNumber = storeState.streamNumber;
    StoreFile streamFile = stream.getDataFile().file;
    var job =
        new CheckpointJob(storeState, stream.getDataFile(), runtime.options().hintTableEntries());
    TaskRunner.Action task =
        () -> {
          if (isFirst) {
            runtime.directory().createFile(streamFile.name());
          }
          job.writeFiles(runtime.directory());
        };
    stream.runAfterSync(
        () -> {
          stream.setCheckpointWriting(true);
          runtime.tasks().runAction(TaskQueue.CHECKPOINT, task, () -> completeJob(job));
        });
    stream.startRound();
  }

  private boolean isDue() {
    return runtime.isFileFull(stream.getPosition(), stream.getRecordCount())
        || storeState.streamNumber != lastStreamNumber
        || copyWriter.isFileFull()
        || copyWriter.isFileIdle()
        || checkpoints.isDue();
  }

  private void completeJob(CheckpointJob job) {
    running = false;
    stream.setCheckpointWriting(false);
    checkpoints.recordCompletion();
    lastFile = job.getFile();
    job.installFiles();
    job.freeSpace(fileDeleter);
    completionHandler.run();
  }
}
