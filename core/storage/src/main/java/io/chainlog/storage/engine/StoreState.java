package io.chainlog.storage.engine;

import io.chainlog.storage.dedup.ClientIndex;
import io.chainlog.storage.dedup.ClientRun;
import io.chainlog.storage.dedup.HintIndex;
import io.chainlog.storage.dedup.HintRun;
import io.chainlog.storage.dedup.LogClients;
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

  final ClientIndex clients;

  /** The client files of a checkpoint of format version 1, until recovery has converted them. */
  final List<StoreFile> version1ClientFiles = new ArrayList<>();

  /** Files that the last checkpoint may refer to, which are deleted after the next one. */
  final List<StoreFile> retiredFiles = new ArrayList<>();

  /** The format version of the checkpoint that recovery read. */
  int recoveredFormatVersion = Checkpoint.FORMAT_VERSION;

  long clusterId;

  /** The stream file to which records are appended. */
  long streamNumber;

  /** The next number for a file of any kind but the stream's. */
  long nextFileNumber;

  /** The next number under which a new replica's rows are stored in the client index. */
  int nextIndexId;

  /** The client runs that this process has abandoned. */
  long lostClientRunCount;

  StoreState(long storageId) {
    this.storageId = storageId;
    this.clients = new ClientIndex(storageId);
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
    LogState log = logs.get(logId);
    return log != null ? log : addLog(logId, clients.createClients(nextIndexId));
  }

  LogState addLog(int logId, LogClients logClients) {
    var log = new LogState(logId, logClients, clients, hints);
    nextIndexId = Math.max(nextIndexId, logClients.indexId + 1);
    logs.put(logId, log);
    return log;
  }

  void deleteLog(int logId) {
    LogState log = logs.remove(logId);
    if (log != null) {
      log.segments.removeRange(0, Long.MAX_VALUE);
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

  /** Drops a damaged run if it is still in use. All ids must then be read or imported again. */
  void abandonClientRun(ClientRun run) {
    if (clients.getRuns().contains(run)) {
      LOGGER.warn(
          "file={} and its mirror are damaged, rebuilding the client index", run.file().name());
      clients.replaceRuns(List.of(run), List.of());
      retireClientRun(run);
      lostClientRunCount++;
      uncoverAllClients();
    }
  }

  void uncoverAllClients() {
    logs.values().forEach(log -> log.clients.uncoverRange(0, log.commitOffset));
  }

  void retireClientRun(ClientRun run) {
    retiredFiles.addAll(run.listCopies());
  }
}
