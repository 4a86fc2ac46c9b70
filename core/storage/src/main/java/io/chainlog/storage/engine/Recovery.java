package io.chainlog.storage.engine;

import io.chainlog.cluster.LogPosition;
import io.chainlog.protocol.MalformedDataException;
import io.chainlog.protocol.RecordBatch;
import io.chainlog.storage.dedup.ClientFileMigration;
import io.chainlog.storage.dedup.ClientRun;
import io.chainlog.storage.dedup.HintRun;
import io.chainlog.storage.format.FileNumbers;
import io.chainlog.storage.format.RecordScanner;
import io.chainlog.storage.format.ScannedRecord;
import io.chainlog.storage.format.StoreFile;
import io.chainlog.storage.format.StoreFile.Kind;
import io.chainlog.storage.index.DataFile;
import io.chainlog.storage.index.Segment;
import io.chainlog.storage.index.SegmentIndex;
import io.chainlog.storage.io.ReadRetryDirectory;
import io.chainlog.storage.io.StorageDirectory;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.LongPredicate;
import java.util.random.RandomGenerator;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Rebuilds the state from the newest readable checkpoint and the stream after it. It syncs what it
 * reads and changes no file of an existing store, so it can be interrupted at any point.
 */
final class Recovery {
  private static final Logger LOGGER = LoggerFactory.getLogger(Recovery.class);

  private final ReadRetryDirectory directory;
  private final StorageDirectory fallbackDirectory;
  private final Set<String> fileNames;
  private final List<StoreFile> files;

  /** See {@link DivergedCheckpoints#findSupersededFiles}. */
  private final Set<StoreFile> supersededFiles = new HashSet<>();

  /** {@code fallbackDirectory} takes the converted files for which the disk has no space. */
  Recovery(ReadRetryDirectory directory, StorageDirectory fallbackDirectory) throws IOException {
    List<String> names = directory.listFiles();
    this.directory = directory;
    this.fallbackDirectory = fallbackDirectory;
    this.fileNames = new HashSet<>(names);
    this.files = names.stream().map(StoreFile::parseName).filter(Objects::nonNull).toList();
  }

  /**
   * Returns the state of the store, which is created if the directory has none.
   *
   * @throws IOException if the directory belongs to another node than {@code nodeId}, or a read
   *     error hides where a log ends
   */
  StoreState recoverState(String nodeId, RandomGenerator random) throws IOException {
    directory.syncDirectory();
    List<StoreState> states = readCurrentStates();
    if (states.isEmpty()) {
      return createStore(nodeId, random);
    }
    StoreState state = states.size() == 1 ? states.getFirst() : selectLatestStore(states);
    if (!state.nodeId.isEmpty() && !state.nodeId.equals(nodeId)) {
      throw new IOException(
          ("the data directory belongs to nodeId=%s, not to nodeId=%s; start this node with its"
                  + " own directory, or with an empty one")
              .formatted(state.nodeId, nodeId));
    }
    checkFilesExist(state);
    for (LogState log : state.logs.values()) {
      loadUncommittedBatches(log);
    }
    var unusedFiles = new UnusedFiles(directory, state);
    replayStream(state);
    List<StoreFile> copyFiles = unusedFiles.classifyFiles(files, supersededFiles);
    state.logs.values().forEach(Recovery::discardDamagedSuffix);
    for (StoreFile file : copyFiles) {
      CopyReplay.replayFile(directory, state, file);
    }
    state.resolveSuspectFiles();
    state.startGeneration(random);
    migrateClientFiles(state);
    return state;
  }

  /** Returns the state in the current checkpoint of each storage id. */
  private List<StoreState> readCurrentStates() throws IOException {
    var selector = new CheckpointSelector(directory);
    List<StoreState> states = selector.readNewestStates(files);
    for (StoreState state : states) {
      supersededFiles.addAll(
          new DivergedCheckpoints(directory, listCurrentFiles(id -> id == state.storageId))
              .findSupersededFiles(this::replayStream));
    }
    return supersededFiles.isEmpty()
        ? states
        : selector.readNewestStates(listCurrentFiles(_ -> true));
  }

  private List<StoreFile> listCurrentFiles(LongPredicate storageIdFilter) {
    return files.stream()
        .filter(file -> storageIdFilter.test(file.storageId()) && !supersededFiles.contains(file))
        .toList();
  }

  /**
   * Selects among the stores of several disks, as after the extraction of a backup, and abandons
   * the others.
   */
  private StoreState selectLatestStore(List<StoreState> states) throws IOException {
    for (StoreState state : states) {
      replayStream(state);
    }
    long storageId = StoreOrder.findLatestStorageId(states);
    // The comparison has replayed the streams, and recovery starts from the checkpoint.
    StoreState latest =
        new CheckpointSelector(directory)
            .readNewestStates(listCurrentFiles(id -> id == storageId))
            .getFirst();
    for (StoreState state : states) {
      if (state.storageId != storageId) {
        LOGGER.warn(
            "the files of storageId={} belong to an earlier disk, and are kept unused",
            HexFormat.of().toHexDigits(state.storageId));
        latest.abandonedStorageIds.add(state.storageId);
        latest.abandonedStorageIds.addAll(state.abandonedStorageIds);
      }
    }
    return latest;
  }

  private void replayStream(StoreState state) throws IOException {
    long generation = FileNumbers.getGeneration(state.streamNumber);
    long lastStreamNumber =
        files.stream()
            .filter(file -> file.storageId() == state.storageId && file.kind() == Kind.STREAM)
            .mapToLong(StoreFile::number)
            .filter(number -> FileNumbers.getGeneration(number) == generation)
            .max()
            .orElse(-1);
    List<DataFile> replayedFiles =
        new StreamReplay(directory, state).replayFiles(fileNames, lastStreamNumber);
    directory.checkReadsSucceeded(
        replayedFiles.stream().map(dataFile -> dataFile.file.name()).toList());
  }

  /**
   * Starts an empty store. A new storage id tells the controller that it holds no earlier entry.
   */
  private StoreState createStore(String nodeId, RandomGenerator random) throws IOException {
    var state = new StoreState(random.nextLong(1, Long.MAX_VALUE));
    state.nodeId = nodeId;
    files.forEach(file -> state.abandonedStorageIds.add(file.storageId()));
    if (!files.isEmpty()) {
      LOGGER.error(
          "no checkpoint is intact, so the node starts empty; {} files such as {} are kept unused."
              + " If they hold the last replica of a log, run 'chainlog node rebuild'",
          files.size(),
          files.getFirst().name());
    }
    writeFirstCheckpoint(directory, state, random);
    return state;
  }

  /** Makes a state durable that no checkpoint or stream file precedes. */
  static void writeFirstCheckpoint(
      StorageDirectory directory, StoreState state, RandomGenerator random) throws IOException {
    state.startGeneration(random);
    var streamFile = new DataFile(state.getFile(Kind.STREAM, state.streamNumber));
    directory.createFile(streamFile.file.name());
    var job = new CheckpointJob(state, streamFile, /* hintTableEntries= */ 1);
    job.writeFiles(directory);
    job.installFiles();
  }

  private void checkFilesExist(StoreState state) {
    for (DataFile dataFile : state.dataFiles) {
      if (!fileNames.contains(dataFile.file.name())) {
        state.markUnreadable(dataFile);
      }
      dataFile.damaged = !fileNames.contains(dataFile.indexFile.name());
    }
    for (HintRun run : state.hints.getRuns()) {
      if (!fileNames.contains(run.file().name())) {
        state.abandonHintRun(run);
      }
    }
    for (ClientRun run : state.clients.getRuns()) {
      if (run.listCopies().stream().noneMatch(copy -> fileNames.contains(copy.name()))) {
        state.abandonClientRun(run);
      }
    }
  }

  /** The new runs take unused file numbers, and the first checkpoint replaces the old files. */
  private void migrateClientFiles(StoreState state) throws IOException {
    var migration =
        new ClientFileMigration(
            directory, fallbackDirectory, () -> state.allocateFile(Kind.CLIENT_RUN));
    for (StoreFile file : state.version1ClientFiles) {
      try {
        migration.convertFile(file);
      } catch (MalformedDataException e) {
        directory.checkReadsSucceeded(List.of(file.name(), file.getCompanion().name()));
        LOGGER.warn("rebuilding the client index: {}", e.getMessage());
        state.uncoverAllClients();
      }
    }
    state.clients.replaceRuns(List.of(), migration.finishRuns());
  }

  private void loadUncommittedBatches(LogState log) throws IOException {
    long offset = log.commitOffset;
    for (Segment segment; (segment = log.segments.findNextSegment(offset)) != null; ) {
      offset = Math.max(offset, segment.fromOffset());
      List<RecordBatch> batches = readBatches(log, segment, offset);
      directory.checkReadsSucceeded(List.of(segment.getDataFile().file.name()));
      // If a batch is damaged, the intact ones after it are cut off too.
      log.suspectRanges.addRange(segment.getDataFile(), offset, segment.toOffset());
      batches.forEach(log::addUncommittedBatch);
      for (RecordBatch batch : batches) {
        log.segments.removeRange(offset, batch.getFirstOffset());
        offset = batch.getEndOffset();
      }
      log.segments.removeRange(offset, segment.toOffset());
      offset = segment.toOffset();
    }
  }

  /** Returns the intact batches of a segment from an offset on, without its index if need be. */
  private List<RecordBatch> readBatches(LogState log, Segment segment, long fromOffset)
      throws IOException {
    DataFile dataFile = segment.getDataFile();
    try {
      return new SegmentIndex(directory, segment)
          .readBatches(log.logId, fromOffset, Long.MAX_VALUE, Long.MAX_VALUE, _ -> {})
          .intactBatches();
    } catch (MalformedDataException e) {
      LOGGER.warn("scanning a data file, because its index is damaged: {}", e.getMessage());
    }
    dataFile.damaged = true;
    var batchesByOffset = new TreeMap<Long, RecordBatch>();
    var scanner = new RecordScanner(directory, dataFile.file, dataFile.length);
    for (ScannedRecord record; (record = scanner.readRecord()) != null; ) {
      RecordBatch batch = record.batch();
      if (batch != null
          && record.frame().logId() == log.logId
          && log.isOwnBatch(batch)
          && batch.getFirstOffset() >= fromOffset
          && batch.getEndOffset() <= segment.toOffset()) {
        batchesByOffset.put(batch.getFirstOffset(), batch);
      }
    }
    return new ArrayList<>(batchesByOffset.values());
  }

  private static void discardDamagedSuffix(LogState log) {
    var gaps = log.segments.listGaps(log.commitOffset, log.endOffset);
    if (!gaps.isEmpty()) {
      long offset = gaps.getFirst().fromOffset();
      log.truncateAfter(new LogPosition(log.history.getEpochAt(offset), offset));
      log.damagedSuffix = true;
    }
    if (log.damagedSuffix) {
      LOGGER.warn("logId={} may have lost synced entries from offset={}", log.logId, log.endOffset);
    }
  }
}
