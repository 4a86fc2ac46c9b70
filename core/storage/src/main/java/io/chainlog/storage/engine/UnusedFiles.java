package io.chainlog.storage.engine;

import io.chainlog.storage.format.FileNumbers;
import io.chainlog.storage.format.StoreFile;
import io.chainlog.storage.format.StoreFile.Kind;
import io.chainlog.storage.index.DataFile;
import io.chainlog.storage.io.ReadRetryDirectory;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Decides during recovery what happens to the files that the recovered state does not use. A data
 * file is retired only if the checkpoint lists it as obsolete, or if the checkpoint's own process
 * created it later. Any other is <em>foreign</em>: it comes from a backup or belongs to a lost
 * checkpoint, may hold the last copy of an entry, and is kept.
 */
final class UnusedFiles {
  private static final Logger LOGGER = LoggerFactory.getLogger(UnusedFiles.class);

  private final ReadRetryDirectory directory;
  private final StoreState state;
  private final long firstStreamNumber;
  private final long firstUnusedNumber;

  /** Creates the classifier from the state of the checkpoint, before the stream is replayed. */
  UnusedFiles(ReadRetryDirectory directory, StoreState state) {
    this.directory = directory;
    this.state = state;
    this.firstStreamNumber = state.streamNumber;
    this.firstUnusedNumber = state.nextFileNumber;
  }

  /**
   * Retires files, and moves the state's sequence numbers past those of all {@code files}.
   *
   * @param supersededFiles foreign files that are known to be older than the state
   * @return the copy files that were written after the checkpoint
   * @throws IOException if a read error hides whether a later stream file has records
   */
  List<StoreFile> classifyFiles(List<StoreFile> files, Set<StoreFile> supersededFiles)
      throws IOException {
    var copyFiles = new ArrayList<StoreFile>();
    state.obsoleteDataFiles.retainAll(new HashSet<>(files));
    var knownFiles = new HashSet<StoreFile>();
    state.dataFiles.forEach(
        dataFile -> knownFiles.addAll(List.of(dataFile.file, dataFile.indexFile)));
    state.clients.getRuns().forEach(run -> knownFiles.addAll(run.listCopies()));
    state.hints.getRuns().forEach(run -> knownFiles.add(run.file()));
    for (StoreFile file : files) {
      if (knownFiles.contains(file) || state.abandonedStorageIds.contains(file.storageId())) {
        continue;
      }
      if (file.storageId() != state.storageId) {
        state.abandonedStorageIds.add(file.storageId());
        keepForeignFile(file, /* mayBeNewer= */ true);
        continue;
      }
      long sequence = FileNumbers.getSequence(file.number());
      if (!file.isDataFile()) {
        state.retiredFiles.add(file);
      } else if (state.recoveredFormatVersion > 1
          && isCreatedAfterCheckpoint(file)
          && !state.obsoleteDataFiles.contains(file)) {
        copyFiles.add(file);
      } else if (state.obsoleteDataFiles.contains(file)
          || isCreatedAfterCheckpoint(file)
          || isEmpty(file)) {
        state.retiredDataFiles.add(new DataFile(file));
      } else {
        boolean mayBeNewer =
            file.kind() == Kind.STREAM
                && sequence >= FileNumbers.getSequence(firstStreamNumber)
                && !supersededFiles.contains(file);
        if (mayBeNewer) {
          // An interrupted start leaves an empty one, which must not flag the logs as damaged.
          directory.checkReadsSucceeded(List.of(file.name()));
        }
        keepForeignFile(file, mayBeNewer);
      }
      if (file.kind() == Kind.STREAM || file.kind() == Kind.STREAM_INDEX) {
        state.streamNumber = skipSequence(state.streamNumber, sequence);
      } else {
        state.nextFileNumber = skipSequence(state.nextFileNumber, sequence);
      }
    }
    return copyFiles;
  }

  /** Format version 1 has neither generations nor a list of obsolete files. */
  private boolean isCreatedAfterCheckpoint(StoreFile file) {
    return FileNumbers.getGeneration(file.number()) == FileNumbers.getGeneration(firstUnusedNumber)
        && (state.recoveredFormatVersion == 1
            || (file.kind() == Kind.COPY && file.number() >= firstUnusedNumber));
  }

  private boolean isEmpty(StoreFile file) {
    try {
      return directory.getFileSize(file.name()) == 0;
    } catch (IOException _) {
      return false;
    }
  }

  /** A file that may be newer than the checkpoint shows that any log may have lost its suffix. */
  private void keepForeignFile(StoreFile file, boolean mayBeNewer) {
    LOGGER.warn("file={} is unknown to the checkpoint, and is kept unused", file.name());
    if (mayBeNewer) {
      state.logs.values().forEach(log -> log.damagedSuffix = true);
    }
  }

  private static long skipSequence(long number, long usedSequence) {
    return number + Math.max(0, usedSequence + 1 - FileNumbers.getSequence(number));
  }
}
