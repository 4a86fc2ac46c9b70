package io.chainlog.storage.engine;

import io.chainlog.storage.engine.CheckpointRequests.Priority;
import io.chainlog.storage.index.DataFile;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/**
 * Bounds the time for which removed batches stay in a data file that other batches keep alive.
 *
 * <p>A file does not record whose dead batches it holds, so the deletion of a log makes every file
 * with dead bytes due. So does a start, because no deadline is stored. Other dead bytes wait for a
 * day, within which retention usually empties the file, or one rewrite covers the trims of all its
 * logs.
 */
final class ErasureSchedule {
  /** In multiples of {@code checkpointDelayMs}: 24 hours by default. */
  private static final int TRIM_DELAY_FACTOR = 43_200;

  /**
   * A deleted log may share every file of the store, so the rewrites must leave room for appends.
   */
  private static final long SCAN_BYTES_PER_SECOND = 64 << 20;

  private final StoreRuntime runtime;
  private final CheckpointRequests checkpoints;
  private Map<DataFile, Long> deadlinesNanos = new HashMap<>();

  /** The checkpoint that follows the last deletion, and so every write of that log's batches. */
  private long deletionSequence;

  private boolean isDeletionPending;

  ErasureSchedule(StoreRuntime runtime, CheckpointRequests checkpoints) {
    this.runtime = runtime;
    this.checkpoints = checkpoints;
    // The previous process may have ended between a deletion and its rewrites.
    recordLogDeletion();
  }

  /** Returns the least time that the scan of {@code byteCount} bytes for an erasure takes. */
  static long computeScanNanos(long byteCount) {
    return TimeUnit.SECONDS.toNanos(byteCount) / SCAN_BYTES_PER_SECOND;
  }

  /** The caller requests a checkpoint. */
  void recordLogDeletion() {
    deletionSequence = checkpoints.getNextSequence();
    isDeletionPending = true;
  }

  /** Returns the files to rewrite now. A file without live bytes is deleted instead. */
  List<DataFile> selectDueFiles(Collection<DataFile> files) {
    long nowNanos = runtime.scheduler().getMonotonicNanos();
    long newDeadlineNanos = nowNanos + TRIM_DELAY_FACTOR * runtime.getCheckpointDelayNanos();
    var nextDeadlinesNanos = new HashMap<DataFile, Long>();
    var dueFiles = new ArrayList<DataFile>();
    for (DataFile file : files) {
      if (file.liveBytes == 0 || file.liveBytes >= file.batchBytes) {
        continue;
      }
      long deadlineNanos =
          isDeletionPending ? nowNanos : deadlinesNanos.getOrDefault(file, newDeadlineNanos);
      nextDeadlinesNanos.put(file, deadlineNanos);
      if (nowNanos - deadlineNanos < 0) {
        continue;
      }
      if (file.indexed) {
        dueFiles.add(file);
      } else {
        // Only a checkpoint ends an open file.
        checkpoints.requestCheckpoint(Priority.SOON);
      }
    }
    deadlinesNanos = nextDeadlinesNanos;
    isDeletionPending &= !checkpoints.isDurable(deletionSequence);
    return dueFiles;
  }
}
