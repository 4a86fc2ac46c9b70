package io.chainlog.storage.engine;

import io.chainlog.storage.dedup.HintIndex;
import io.chainlog.storage.dedup.HintRun;
import io.chainlog.storage.format.StoreFile;
import io.chainlog.storage.index.DataFile;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Everything that a checkpoint stores and that recovery rebuilds. */
final class StoreState {
  private static final Logger LOGGER = LoggerFactory.getLogger(StoreState.class);

  final long storageId;
  final TreeMap<Integer, LogState> logs = new TreeMap<>();
  final Set<DataFile> dataFiles = new LinkedHashSet<>();
  final HintIndex hints = new HintIndex();

  /** One file of all clients, followed by files of changes. */
  final List<StoreFile> clientFiles = new ArrayList<>();

  /** Files that the last checkpoint may refer to, which are deleted after the next one. */
  final List<StoreFile> retiredFiles = new ArrayList<>();

  /** The format version of the checkpoint that recovery read. */
  int recoveredFormatVersion = Checkpoint.FORMAT_VERSION;

  long clusterId;

  /** The stream file to which records are appended. */
  long streamNumber;

  /** The next number for a file of any kind but the stream's. */
  long nextFileNumber;

  /** Whether the next checkpoint must write all clients, because no list of changes will do. */
  boolean needsAllClients;

  /** The items in all client files, which recovery must merge. */
  long clientItemCount;

  StoreState(long storageId) {
    this.storageId = storageId;
  }

  StoreFile getFile(StoreFile.Kind kind, long number) {
    return StoreFile.createIdentity(storageId, kind, number);
  }

  StoreFile allocateFile(StoreFile.Kind kind) {
    return getFile(kind, nextFileNumber++);
  }

  DataFile addDataFile(StoreFile file) {
    var dataFile = new DataFile(file);
    dataFiles.add(dataFile);
    return dataFile;
  }

  LogState openLog(int logId) {
    return logs.computeIfAbsent(logId, _ -> new LogState(logId, storageId, hints));
  }

  void deleteLog(int logId) {
    LogState log = logs.remove(logId);
    if (log != null) {
      log.segments.removeRange(0, Long.MAX_VALUE);
      needsAllClients = true;
    }
  }

  /** Turns whatever is still stored in a file that cannot be read into missing ranges. */
  void abandonDataFile(DataFile dataFile) {
    for (LogState log : logs.values()) {
      if (log.segments.removeFile(dataFile)) {
        LOGGER.warn("logId={} lost batches in damaged file={}", log.logId, dataFile.file.name());
      }
    }
  }

  /** Drops all runs if a damaged one is still in use. Every log must then be read again. */
  void abandonHintRun(HintRun run) {
    if (hints.getRuns().contains(run)) {
      LOGGER.warn("file={} is damaged, rebuilding the hints of all logs", run.file().name());
      hints.getRuns().forEach(retired -> retiredFiles.add(retired.file()));
      hints.replaceRuns(hints.getRuns(), List.of());
      logs.values()
          .forEach(log -> log.uncoveredOffsets.addRange(log.startOffset, log.commitOffset));
    }
  }
}
