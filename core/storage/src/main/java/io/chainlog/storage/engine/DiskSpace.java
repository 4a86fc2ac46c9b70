package io.chainlog.storage.engine;

import io.chainlog.storage.io.ReservedSpaceDirectory;
import io.chainlog.storage.io.StorageExecutor;
import java.io.IOException;

/** The store's estimate of its free disk space, and the allocated part of its reserve. */
final class DiskSpace {
  private final ReservedSpaceDirectory directory;
  private final TaskRunner tasks;
  private final long reservedBytes;

  /** The last measurement, less the batches that were appended since. */
  private long freeBytes;

  private boolean measuring;

  DiskSpace(ReservedSpaceDirectory directory, TaskRunner tasks, long reservedBytes)
      throws IOException {
    this.directory = directory;
    this.tasks = tasks;
    this.reservedBytes = reservedBytes;
    this.freeBytes = directory.getFreeBytes();
  }

  long getFreeBytes() {
    return freeBytes;
  }

  boolean hasSpaceFor(long byteCount) {
    return freeBytes - byteCount >= reservedBytes;
  }

  /** Compaction frees a full disk, so it leaves only 1/128 of the reserve, for checkpoints. */
  boolean hasCompactionSpaceFor(long byteCount) {
    return freeBytes - byteCount >= reservedBytes / 128;
  }

  boolean isDiskFull() {
    return !hasSpaceFor(0);
  }

  /** Returns whether the disk is about to be full, so that any dead bytes are worth a rewrite. */
  boolean isSpaceCritical() {
    return !hasSpaceFor(reservedBytes / 4);
  }

  boolean isSpaceLow() {
    return !hasSpaceFor(reservedBytes);
  }

  void recordWrite(long byteCount) {
    freeBytes = Math.max(0, freeBytes - byteCount);
  }

  void startMeasurement() {
    if (!measuring) {
      measuring = true;
      tasks.runTask(
          StorageExecutor.TaskQueue.READER,
          directory::getFreeBytes,
          byteCount -> {
            measuring = false;
            freeBytes = byteCount;
          });
    }
  }

  /** Allocates what compaction needs to free a disk that another program has filled. */
  void adjustReserve(long storedBytes) {
    // A restart needs one step for its checkpoint and markers, before which no read is served.
    long targetBytes = Math.max(directory.getStepBytes(), Math.min(reservedBytes, storedBytes) / 2);
    if (!isDiskFull()) {
      tasks.runAction(
          StorageExecutor.TaskQueue.BACKGROUND,
          () -> directory.adjustReserve(targetBytes),
          () -> {});
    }
  }
}
