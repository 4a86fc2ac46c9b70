package io.chainlog.storage.engine;

import io.chainlog.protocol.InvariantViolationError;
import io.chainlog.storage.destruction.DestructionRecorder;
import io.chainlog.storage.format.StoreFile;
import io.chainlog.storage.index.DataFile;
import io.chainlog.storage.io.StorageDirectory;
import io.chainlog.storage.io.StorageExecutor;
import java.io.IOException;
import java.util.Collection;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The only class of a store that deletes or shortens its files. It acts after a checkpoint is
 * durable, and checks against the state at that time that no log holds or suspects an entry there.
 */
final class FileDeleter {
  private static final Logger LOGGER = LoggerFactory.getLogger(FileDeleter.class);

  private final StoreState state;
  private final StorageDirectory directory;
  private final TaskRunner tasks;
  private final DestructionRecorder recorder;

  FileDeleter(
      StoreState state,
      StorageDirectory directory,
      TaskRunner tasks,
      DestructionRecorder recorder) {
    this.state = state;
    this.directory = directory;
    this.tasks = tasks;
    this.recorder = recorder;
  }

  /** Deletes files that the durable checkpoint does not refer to. */
  void deleteFiles(List<StoreFile> files) {
    Set<StoreFile> dataFiles =
        files.stream().filter(StoreFile::isDataFile).collect(Collectors.toSet());
    if (!dataFiles.isEmpty()) {
      Stream.concat(state.dataFiles.stream(), state.resolveSuspectFiles().stream())
          .filter(used -> dataFiles.contains(used.file))
          .findAny()
          .ifPresent(
              used -> {
                throw new InvariantViolationError(
                    "cannot delete file=%s, which is in use with liveBytes=%d"
                        .formatted(used.file.name(), used.liveBytes));
              });
    }
    for (StoreFile file : files) {
      if (file.isDataFile()) {
        recorder.recordDataFile(file.name());
      }
    }
    runOnFiles(files, file -> directory.deleteFile(file.name()));
  }

  /** Frees the space that was preallocated after the last record of each ended file. */
  void releasePreallocatedSpace(Collection<DataFile> endedFiles) {
    Set<DataFile> suspectFiles = state.resolveSuspectFiles();
    runOnFiles(
        endedFiles.stream().filter(dataFile -> !suspectFiles.contains(dataFile)).toList(),
        dataFile -> {
          if (directory.getFileSize(dataFile.file.name()) > dataFile.length) {
            directory.resizeFile(dataFile.file.name(), dataFile.length);
          }
        });
  }

  private interface FileAction<T> {
    void runOn(T file) throws IOException;
  }

  /** A failure only wastes space, so it neither stops the store nor holds back the other files. */
  private <T> void runOnFiles(List<T> files, FileAction<T> action) {
    tasks.runAction(
        StorageExecutor.Lane.CHECKPOINT,
        () -> {
          for (T file : files) {
            try {
              action.runOn(file);
            } catch (IOException e) {
              LOGGER.warn("cannot free the space of a file: {}", e.toString());
            }
          }
        },
        () -> {});
  }
}
