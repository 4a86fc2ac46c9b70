package io.chainlog.storage.engine;

import io.chainlog.cluster.LogPosition;
import io.chainlog.protocol.MalformedDataException;
import io.chainlog.protocol.RecordBatch;
import io.chainlog.storage.dedup.ClientFileMigration;
import io.chainlog.storage.dedup.ClientRun;
import io.chainlog.storage.dedup.HintRun;
import io.chainlog.storage.format.RecordScanner;
import io.chainlog.storage.format.ScannedRecord;
import io.chainlog.storage.format.StoreFile;
import io.chainlog.storage.format.StoreFile.Kind;
import io.chainlog.storage.index.DataFile;
import io.chainlog.storage.index.Segment;
import io.chainlog.storage.index.SegmentIndex;
import io.chainlog.storage.io.StorageDirectory;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Rebuilds the state from the newest readable checkpoint and the stream after it. It syncs what it
 * reads and changes no file of an existing store, so it can be interrupted at any point.
 */
final class Recovery {
  private static final Logger LOGGER = LoggerFactory.getLogger(Recovery.class);

  private final StorageDirectory directory;
  private final Set<String> fileNames;
  private final List<StoreFile> files;

  Recovery(StorageDirectory directory) throws IOException {
    List<String> names = directory.listFiles();
    this.directory = directory;
    this.fileNames = new HashSet<>(names);
    this.files = names.stream().map(StoreFile::parseName).filter(Objects::nonNull).toList();
  }

  StoreState recoverState(RandomGenerator random) throws IOException {
    directory.syncDirectory();
    StoreState state = readNewestCheckpoint();
    if (state == null) {
      return createStore(random);
    }
    checkFilesExist(state);
    for (LogState log : state.logs.values()) {
      loadUncommittedBatches(log);
    }
    long lastStreamNumber = -1;
    for (StoreFile file : files) {
      if (file.storageId() == state.storageId && file.kind() == Kind.STREAM) {
        lastStreamNumber = Math.max(lastStreamNumber, file.number());
      }
    }
    new StreamReplay(directory, state).replayFiles(fileNames, lastStreamNumber);
    state.logs.values().forEach(Recovery::discardDamagedSuffix);
    retireUnusedFiles(state);
    migrateClientFiles(state);
    return state;
  }

  private @Nullable StoreState readNewestCheckpoint() throws IOException {
    List<StoreFile> checkpoints =
        files.stream()
            .filter(file -> file.kind() == Kind.CHECKPOINT || file.kind() == Kind.CHECKPOINT_MIRROR)
            .map(file -> StoreFile.createIdentity(file.storageId(), Kind.CHECKPOINT, file.number()))
            .distinct()
            .sorted(Comparator.comparingLong(StoreFile::number).reversed())
            .toList();
    for (StoreFile checkpoint : checkpoints) {
      try {
        StoreState state = Checkpoint.readState(directory, checkpoint);
        for (StoreFile copy : List.of(checkpoint, checkpoint.getCompanion())) {
          if (fileNames.contains(copy.name())) {
            directory.syncFile(copy.name());
          }
        }
        return state;
      } catch (MalformedDataException e) {
        LOGGER.warn("ignoring an incomplete checkpoint: {}", e.getMessage());
      }
    }
    return null;
  }

  /** Starts an empty store. A new storage id tells the controller that it vouches for nothing. */
  private StoreState createStore(RandomGenerator random) throws IOException {
    var state = new StoreState(random.nextLong(1, Long.MAX_VALUE));
    if (!files.isEmpty()) {
      LOGGER.error(
          "no checkpoint is readable, so the node starts empty; {} files such as {} are kept unused",
          files.size(),
          files.getFirst().name());
    }
    StoreFile file = state.allocateFile(Kind.CHECKPOINT);
    directory.createFile(state.getFile(Kind.STREAM, 0).name());
    directory.syncDirectory();
    new Checkpoint(0, 0, state.nextFileNumber, List.of(), List.of(), List.of(), 0, List.of())
        .writeFile(directory, file);
    directory.syncDirectory();
    state.retiredFiles.addAll(List.of(file, file.getCompanion()));
    return state;
  }

  private void checkFilesExist(StoreState state) {
    for (DataFile dataFile : state.dataFiles) {
      if (!fileNames.contains(dataFile.file.name())) {
        state.abandonDataFile(dataFile);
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
    var migration = new ClientFileMigration(directory, () -> state.allocateFile(Kind.CLIENT_RUN));
    for (StoreFile file : state.version1ClientFiles) {
      try {
        migration.convertFile(file);
      } catch (MalformedDataException e) {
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
          .readBatches(fromOffset, Long.MAX_VALUE, Long.MAX_VALUE)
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

  private void retireUnusedFiles(StoreState state) {
    var usedFiles = new HashSet<StoreFile>();
    state.dataFiles.forEach(
        dataFile -> usedFiles.addAll(List.of(dataFile.file, dataFile.indexFile)));
    state.clients.getRuns().forEach(run -> usedFiles.addAll(run.listCopies()));
    state.hints.getRuns().forEach(run -> usedFiles.add(run.file()));
    for (StoreFile file : files) {
      if (file.storageId() == state.storageId && !usedFiles.contains(file)) {
        state.retiredFiles.add(file);
        if (file.kind() != Kind.STREAM && file.kind() != Kind.STREAM_INDEX) {
          state.nextFileNumber = Math.max(state.nextFileNumber, file.number() + 1);
        }
      }
    }
  }
}
