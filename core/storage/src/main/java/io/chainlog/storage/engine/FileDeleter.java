package io.chainlog.storage.engine;

import io.chainlog.protocol.InvariantViolationError;
import io.chainlog.storage.destruction.DestructionRecorder;
import io.chainlog.storage.format.StoreFile;
import io.chainlog.storage.index.DataFile;
import io.chainlog.storage.io.StorageDirectory;
import io.chainlog.storage.io.StorageExecutor.TaskQueue;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The only class of a store that deletes or shortens its files. It acts after a checkpoint is
 * durable, and checks against the state at that time that no log holds or suspects an entry there.
 */
final class FileDeleter {
  private static final Logger LOGGER = LoggerFactory.getLogger(FileDeleter.class);

  /** A deletion delays the syncs of appends, so each is followed by a pause this much longer. */
  private static final int PAUSE_FACTOR = 9;

  /** Bounds the pause after a deletion that a stalled disk has delayed. */
  private static final long MAX_PAUSE_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

  /** The inputs of a hint merge can have gigabytes, which must not delay the next checkpoint. */
  private static final long MAX_PROMPT_DELETION_BYTES = 64 << 20;

  /** A failed deletion is repeated after this multiple of {@code checkpointDelayMs}. */
  private static final int RETRY_DELAY_FACTOR = 10;

  private final StoreRuntime runtime;
  private final StorageDirectory directory;
  private final StoreState state;
  private final DiskSpace space;
  private final DestructionRecorder recorder;

  /** Its first file is being deleted. */
  private final ArrayDeque<StoreFile> queuedDataFiles = new ArrayDeque<>();

  FileDeleter(
      StoreRuntime runtime, StoreState state, DiskSpace space, DestructionRecorder recorder) {
    this.runtime = runtime;
    this.directory = runtime.directory();
    this.state = state;
    this.space = space;
    this.recorder = recorder;
  }

  /** Deletes files without entries that the durable checkpoint does not refer to. */
  void deleteMetadataFiles(List<StoreFile> files) {
    var largeFiles = new ArrayList<StoreFile>();
    runOnFiles(
        TaskQueue.CHECKPOINT,
        files,
        file -> {
          if (isLargeHintFile(file)) {
            largeFiles.add(file);
          } else {
            directory.deleteFile(file.name());
          }
        },
        failedFiles -> {
          retryMetadataFiles(failedFiles);
          if (!largeFiles.isEmpty()) {
            runOnFiles(
                TaskQueue.DELETION,
                largeFiles,
                file -> directory.deleteFile(file.name()),
                this::retryMetadataFiles);
          }
        });
  }

  private void retryMetadataFiles(List<StoreFile> failedFiles) {
    if (!failedFiles.isEmpty()) {
      scheduleRetry(() -> deleteMetadataFiles(failedFiles));
    }
  }

  private void scheduleRetry(Runnable retry) {
    runtime.scheduler().schedule(RETRY_DELAY_FACTOR * runtime.getCheckpointDelayNanos(), retry);
  }

  /** Deletes, one at a time, data files that the durable checkpoint lists as obsolete. */
  void deleteDataFiles(List<DataFile> dataFiles) {
    Set<DataFile> suspectFiles = state.resolveSuspectFiles();
    for (DataFile dataFile : dataFiles) {
      if (dataFile.liveBytes > 0 || suspectFiles.contains(dataFile)) {
        throw new InvariantViolationError(
            "cannot delete file=%s, which is suspect or has liveBytes=%d"
                .formatted(dataFile.file.name(), dataFile.liveBytes));
      }
    }
    queueDataFiles(dataFiles.stream().map(dataFile -> dataFile.file).toList());
  }

  private void queueDataFiles(List<StoreFile> files) {
    boolean wasIdle = queuedDataFiles.isEmpty();
    queuedDataFiles.addAll(files);
    if (wasIdle) {
      deleteNextDataFile();
    }
  }

  private boolean isLargeHintFile(StoreFile file) {
    try {
      return file.kind() == StoreFile.Kind.HINTS
          && directory.getFileSize(file.name()) > MAX_PROMPT_DELETION_BYTES;
    } catch (IOException _) {
      return false;
    }
  }

  private void deleteNextDataFile() {
    StoreFile file = queuedDataFiles.peek();
    if (file == null) {
      return;
    }
    recorder.recordDataFile(file.name());
    boolean isLastFile = queuedDataFiles.size() == 1;
    long startNanos = runtime.scheduler().getMonotonicNanos();
    runOnFiles(
        TaskQueue.DELETION,
        List.of(file, file.getCompanion()),
        each -> {
          directory.deleteFile(each.name());
          if (isLastFile && !each.equals(file)) {
            // Otherwise a power loss can make a disk full again.
            syncDirectory();
          }
        },
        failedFiles -> {
          if (failedFiles.isEmpty()) {
            state.obsoleteDataFiles.remove(file);
          } else {
            // It stays obsolete, because recovery keeps a file that the checkpoint does not list.
            scheduleRetry(() -> queueDataFiles(List.of(file)));
          }
          long pauseNanos = PAUSE_FACTOR * (runtime.scheduler().getMonotonicNanos() - startNanos);
          runtime
              .scheduler()
              .schedule(
                  space.isSpaceLow() ? 0 : Math.min(pauseNanos, MAX_PAUSE_NANOS),
                  () -> {
                    queuedDataFiles.remove();
                    deleteNextDataFile();
                  });
        });
  }

  /** Frees the space that was preallocated after the last record of each ended file. */
  void releasePreallocatedSpace(Collection<DataFile> endedFiles) {
    Set<DataFile> suspectFiles = state.resolveSuspectFiles();
    runOnFiles(
        TaskQueue.CHECKPOINT,
        endedFiles.stream().filter(dataFile -> !suspectFiles.contains(dataFile)).toList(),
        dataFile -> {
          if (directory.getFileSize(dataFile.file.name()) > dataFile.length) {
            directory.resizeFile(dataFile.file.name(), dataFile.length);
          }
        },
        _ -> {});
  }

  /** A failure is final, because Linux reports it once, and a checkpoint may depend on it. */
  private void syncDirectory() {
    try {
      directory.syncDirectory();
    } catch (IOException e) {
      throw new UncheckedIOException("cannot sync the data directory", e);
    }
  }

  private interface FileAction<T> {
    void runOn(T file) throws IOException;
  }

  /**
   * An {@link IOException} loses nothing, so it neither stops the store nor holds back the other
   * files. {@code callback} gets the files that had one.
   */
  private <T> void runOnFiles(
      TaskQueue taskQueue, List<T> files, FileAction<T> action, Consumer<List<T>> callback) {
    runtime
        .tasks()
        .runTask(
            taskQueue,
            () -> {
              List<T> failedFiles = new ArrayList<>();
              for (T file : files) {
                try {
                  action.runOn(file);
                } catch (IOException e) {
                  LOGGER.warn("cannot free the space of a file: {}", e.toString());
                  failedFiles.add(file);
                }
              }
              return failedFiles;
            },
            callback);
  }
}
