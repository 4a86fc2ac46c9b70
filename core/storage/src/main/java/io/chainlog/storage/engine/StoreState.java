package io.chainlog.storage.engine;

import io.chainlog.cluster.ClusterVersion;
import io.chainlog.storage.dedup.ClientIndex;
import io.chainlog.storage.dedup.ClientRun;
import io.chainlog.storage.dedup.HintIndex;
import io.chainlog.storage.dedup.HintRun;
import io.chainlog.storage.dedup.LogClients;
import io.chainlog.storage.format.FileNumbers;
import io.chainlog.storage.format.Hashing;
import io.chainlog.storage.format.StoreFile;
import io.chainlog.storage.index.DataFile;
import io.chainlog.storage.index.Segment;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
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

  /** Data files that no log refers to, and that the next checkpoint makes obsolete. */
  final List<DataFile> retiredDataFiles = new ArrayList<>();

  /** Data files that await their deletion. Every checkpoint lists them until then. */
  final Set<StoreFile> obsoleteDataFiles = new LinkedHashSet<>();

  /** The format version of the checkpoint that recovery read. */
  int recoveredFormatVersion = ClusterVersion.OLDEST;

  /**
   * The format version of the next checkpoint. It rises only with the committed cluster version.
   */
  int clusterVersion = ClusterVersion.OLDEST;

  /** The storage ids of the files that the directory held when this store was created. */
  final Set<Long> abandonedStorageIds = new TreeSet<>();

  /** The node that the directory belongs to. Format version 1 stores none. */
  String nodeId = "";

  /** The id by which the controllers know the directory. Only a rebuild makes it differ. */
  long registeredStorageId;

  long clusterId;

  /** The stream file to which records are appended. */
  long streamNumber;

  /** The next number for a file of any kind but the stream's. */
  long nextFileNumber;

  /** The next number under which a new replica's rows are stored in the client index. */
  int nextIndexId;

  /** The client runs that this process has abandoned. */
  long lostClientRunCount;

  /** Counts the deletions since this object was created. */
  long deletedLogCount;

  StoreState(long storageId) {
    this.storageId = storageId;
    this.registeredStorageId = storageId;
    this.clients = new ClientIndex(storageId);
  }

  StoreFile getFile(StoreFile.Kind kind, long number) {
    return StoreFile.createIdentity(storageId, kind, number);
  }

  StoreFile allocateFile(StoreFile.Kind kind) {
    long number = nextFileNumber++;
    // Release 1.0.0 must find the checkpoint to refuse its version, and parses no generation.
    return getFile(
        kind, kind == StoreFile.Kind.CHECKPOINT ? FileNumbers.getSequence(number) : number);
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

  Map<Integer, Integer> getLogIdsByIndexId() {
    return logs.values().stream()
        .collect(Collectors.toMap(log -> log.clients.indexId, log -> log.logId));
  }

  void deleteLog(int logId) {
    LogState log = logs.remove(logId);
    if (log != null) {
      deletedLogCount++;
      log.segments.removeRange(0, Long.MAX_VALUE);
    }
  }

  /** Makes the segments in a file that cannot be read missing and suspect. The file is kept. */
  void markUnreadable(DataFile dataFile) {
    if (dataFile.liveBytes == 0) {
      return;
    }
    for (LogState log : logs.values()) {
      for (Segment segment : log.segments.removeFile(dataFile)) {
        log.suspectRanges.addRange(dataFile, segment.fromOffset(), segment.toOffset());
        LOGGER.warn(
            "logId={}: fromOffset={} toOffset={} is unreadable in file={}, which is kept until the range is repaired",
            log.logId,
            segment.fromOffset(),
            segment.toOffset(),
            dataFile.file.name());
      }
    }
  }

  /** Drops the suspect ranges that no log needs any longer, and returns the files of the others. */
  Set<DataFile> resolveSuspectFiles() {
    var files = new LinkedHashSet<DataFile>();
    for (LogState log : logs.values()) {
      log.resolveSuspectRanges();
      files.addAll(log.suspectRanges.getFiles());
    }
    return files;
  }

  /**
   * Stops using the files that are suspect only for ranges that were given up. They may hold the
   * last copy of those entries, so they stay on disk as foreign files; see {@link UnusedFiles}.
   */
  void releaseFilesOfLostRanges() {
    for (DataFile dataFile : resolveSuspectFiles()) {
      if (dataFile.liveBytes == 0
          && dataFile.indexed
          && logs.values().stream()
              .allMatch(
                  log -> log.suspectRanges.isWithinRanges(dataFile, log.gapOffsets.listRanges()))) {
        logs.values().forEach(log -> log.suspectRanges.removeFile(dataFile));
        dataFiles.remove(dataFile);
        LOGGER.warn(
            "file={} may hold entries that were given up, and is kept unused",
            dataFile.file.name());
      }
    }
  }

  /** Returns an odd hash of the end positions of all logs that have a marker. */
  long computeEndDigest() {
    long digest = 0;
    for (LogState log : logs.values()) {
      long epoch = log.history.getLastEpoch();
      if (epoch > 0) {
        digest =
            Hashing.mixValue(
                Hashing.mixValue(Hashing.mixValue(digest, log.logId), epoch), log.endOffset);
      }
    }
    return digest | 1;
  }

  /** Continues both sequences of file numbers in a new generation. */
  void startGeneration(RandomGenerator random) {
    long generation = FileNumbers.drawGeneration(random);
    streamNumber = FileNumbers.combineNumber(generation, FileNumbers.getSequence(streamNumber));
    nextFileNumber = FileNumbers.combineNumber(generation, FileNumbers.getSequence(nextFileNumber));
  }

  /** Drops all runs if a damaged one is still in use. Every log must then be read again. */
  void abandonHintRun(HintRun run) {
    if (hints.getRuns().contains(run)) {
      LOGGER.warn("file={} is damaged, rebuilding the hints of all logs", run.file().name());
      hints.getRuns().forEach(retired -> retiredFiles.add(retired.file()));
      hints.replaceRuns(hints.getRuns(), List.of());
      logs.values().forEach(LogState::uncoverHints);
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
