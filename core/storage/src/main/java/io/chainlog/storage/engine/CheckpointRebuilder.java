package io.chainlog.storage.engine;

import io.chainlog.cluster.ClusterVersion;
import io.chainlog.cluster.OffsetRange;
import io.chainlog.protocol.RecordBatch;
import io.chainlog.storage.dedup.ClientRunSalvage;
import io.chainlog.storage.format.Frame;
import io.chainlog.storage.format.RecordScanner;
import io.chainlog.storage.format.RecordType;
import io.chainlog.storage.format.ScannedRecord;
import io.chainlog.storage.format.StoreFile;
import io.chainlog.storage.index.BatchRun;
import io.chainlog.storage.index.DataFile;
import io.chainlog.storage.io.ReadRetryDirectory;
import io.chainlog.storage.io.StorageDirectory;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.random.RandomGenerator;

/**
 * Writes indexes and a checkpoint for data files that have neither. Each log gets a damaged suffix,
 * because nothing shows that the newest file is present. The store rebuilds the deduplication state
 * after it has started.
 */
public final class CheckpointRebuilder {
  /** {@code missingRanges} includes trimmed offsets, because no data file records a trim. */
  public record RebuiltLog(int logId, long endOffset, List<OffsetRange> missingRanges) {}

  /**
   * The ids by which the controllers will know the directory.
   *
   * @param clusterId applies if the data file that recorded it was deleted; 0 if unknown
   * @param clusterVersion the highest that the cluster is known to have finalized
   */
  public record Identity(long clusterId, long storageId, int clusterVersion) {
    public Identity(long clusterId, long storageId) {
      this(clusterId, storageId, ClusterVersion.OLDEST);
    }
  }

  private final StorageDirectory directory;
  private final StoreState state;
  private final Map<Integer, HistoryEvidence> evidenceByLogId = new HashMap<>();

  private CheckpointRebuilder(StorageDirectory directory, long storageId) {
    this.directory = directory;
    this.state = new StoreState(storageId);
  }

  /**
   * Reads {@code dataFiles} twice, and changes none of them.
   *
   * @param dataFiles all data files of {@code directory}: at least one, and all of one storage id
   * @param assumesComplete whether the replicas lacked no range, and no data file is lost or
   *     damaged
   * @throws IOException if a read fails, because the checkpoint would omit intact entries
   */
  public static List<RebuiltLog> rebuildCheckpoint(
      StorageDirectory directory,
      List<StoreFile> dataFiles,
      Set<Integer> logIds,
      boolean assumesComplete,
      Identity identity,
      RandomGenerator random)
      throws IOException {
    var checkedDirectory = new ReadRetryDirectory(directory, () -> 0);
    var rebuilder = new CheckpointRebuilder(checkedDirectory, dataFiles.getFirst().storageId());
    rebuilder.state.registeredStorageId = identity.storageId();
    rebuilder.state.clusterId = identity.clusterId();
    rebuilder.state.clusterVersion = identity.clusterVersion();
    for (StoreFile file : dataFiles) {
      rebuilder.collectEvidence(file);
      checkedDirectory.checkReadsSucceeded(List.of(file.name()));
    }
    ClientRunSalvage salvage = rebuilder.readClientRuns();
    // The former runs stay until the first start, and a second rebuild would read both.
    rebuilder.state.nextIndexId = salvage.getNextIndexId();
    for (int logId : logIds) {
      rebuilder.createLog(logId, assumesComplete);
    }
    for (StoreFile file : dataFiles) {
      rebuilder.indexFile(file);
      checkedDirectory.checkReadsSucceeded(List.of(file.name()));
    }
    rebuilder.writeClientRuns(salvage, random);
    Recovery.writeFirstCheckpoint(directory, rebuilder.state, random);
    return rebuilder.state.logs.values().stream()
        .map(
            log ->
                new RebuiltLog(log.logId, log.endOffset, log.segments.listGaps(0, log.endOffset)))
        .toList();
  }

  private void collectEvidence(StoreFile file) throws IOException {
    var scanner = new RecordScanner(directory, file, directory.getFileSize(file.name()));
    Frame previousFrame = null;
    for (ScannedRecord record; (record = scanner.readRecord()) != null; ) {
      Frame frame = record.frame();
      RecordBatch batch = record.batch();
      if (record.skippedBytes() > 0) {
        previousFrame = null;
      }
      if (batch != null) {
        boolean isCommittedCopy =
            file.kind() == StoreFile.Kind.COPY && frame.offset() != CopyWriter.UNCOMMITTED_OFFSET;
        getEvidence(frame).addBatch(batch, isCommittedCopy ? batch.getEndOffset() : frame.offset());
      }
      switch (frame.type()) {
        case CLUSTER -> state.clusterId = frame.argument();
        case COMMIT, SKIP, PREVIOUS_EPOCH ->
            getEvidence(frame).addCommit(frame.argument(), frame.offset());
        case MARKER, CONTINUING_MARKER, SKIPPING_MARKER, LAST_MARKER ->
            getEvidence(frame).addMarker(frame, previousFrame);
        default -> {}
      }
      if (frame.type() != RecordType.REPEAT) {
        previousFrame = frame;
      }
    }
  }

  /** Only the former runs know the ids of trimmed entries. */
  private ClientRunSalvage readClientRuns() throws IOException {
    var salvage = new ClientRunSalvage(directory);
    long[] runNumbers =
        directory.listFiles().stream()
            .map(StoreFile::parseName)
            .filter(Objects::nonNull)
            .filter(file -> file.storageId() == state.storageId && file.isClientRun())
            .mapToLong(StoreFile::number)
            .distinct()
            .sorted()
            .toArray();
    for (long number : runNumbers) {
      salvage.addRun(state.getFile(StoreFile.Kind.CLIENT_RUN, number));
    }
    return salvage;
  }

  private void writeClientRuns(ClientRunSalvage salvage, RandomGenerator random)
      throws IOException {
    // The new runs must not take the names of the former ones.
    state.startGeneration(random);
    for (LogState log : state.logs.values()) {
      state.clients.replaceRuns(
          List.of(),
          salvage.writeRuns(
              log.logId, log.clients.indexId, () -> state.allocateFile(StoreFile.Kind.CLIENT_RUN)));
    }
  }

  private HistoryEvidence getEvidence(Frame frame) {
    return evidenceByLogId.computeIfAbsent(frame.logId(), _ -> new HistoryEvidence());
  }

  private void createLog(int logId, boolean assumesComplete) throws IOException {
    HistoryEvidence evidence = evidenceByLogId.get(logId);
    if (evidence == null) {
      throw new IOException(
          "the data files have no record of logId=%d, only of logIds=%s"
              .formatted(logId, new TreeSet<>(evidenceByLogId.keySet())));
    }
    HistoryEvidence.Result result = evidence.deriveHistory(assumesComplete);
    LogState log = state.openLog(logId);
    log.history = result.history();
    log.commitTo(result.commitOffset());
    log.endOffset = result.endOffset();
    log.damagedSuffix = true;
    log.rebuilt = true;
  }

  /** Writes the index at once, so that only one file's rows are in memory. */
  private void indexFile(StoreFile file) throws IOException {
    DataFile dataFile = state.addDataFile(file);
    var scanner = new RecordScanner(directory, file, directory.getFileSize(file.name()));
    for (ScannedRecord record; (record = scanner.readRecord()) != null; ) {
      RecordBatch batch = record.batch();
      LogState log = state.logs.get(record.frame().logId());
      if (batch == null) {
        continue;
      }
      if (log != null
          && log.isOwnBatch(batch)
          && batch.getEndOffset() <= log.endOffset
          && !log.segments.overlapsRange(batch.getFirstOffset(), batch.getEndOffset())) {
        log.segments.addBatch(batch, dataFile, record.getPayloadPosition());
        log.lastTimestampMs = Math.max(log.lastTimestampMs, batch.getTimestampMs());
      } else {
        dataFile.batchBytes += batch.getByteCount();
      }
    }
    dataFile.length = scanner.getPosition();
    List<BatchRun> runs =
        state.logs.values().stream().flatMap(log -> log.segments.takeNewRuns().stream()).toList();
    // Only a finalized cluster stores producer timestamps, whose bounds an older format would drop.
    if (runs.stream().anyMatch(BatchRun::hasLeadingTimestamp)) {
      state.clusterVersion = Math.max(state.clusterVersion, ClusterVersion.RELEASE_1_2);
    }
    runs.forEach(BatchRun::reserveRows);
    directory.syncFile(file.name());
    CheckpointJob.writeIndex(directory, dataFile, runs);
    runs.forEach(BatchRun::releaseRows);
    dataFile.indexed = true;
  }
}
