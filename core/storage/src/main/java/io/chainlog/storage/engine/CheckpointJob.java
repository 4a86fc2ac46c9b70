package io.chainlog.storage.engine;

import io.chainlog.storage.dedup.ClientIndex;
import io.chainlog.storage.dedup.HintRun;
import io.chainlog.storage.dedup.HintTable;
import io.chainlog.storage.format.RowFileWriter;
import io.chainlog.storage.format.StoreFile;
import io.chainlog.storage.format.StoreFile.Kind;
import io.chainlog.storage.index.BatchRun;
import io.chainlog.storage.index.DataFile;
import io.chainlog.storage.io.StorageDirectory;
import java.io.IOException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * One checkpoint, in four steps: a snapshot on the core thread, the writes, the change to the state
 * in memory, and the deletion of what only earlier checkpoints referred to.
 */
final class CheckpointJob {
  private final StoreState state;
  private final StoreFile file;
  private final Checkpoint checkpoint;
  private final Map<DataFile, List<BatchRun>> runsOfNewFiles = new LinkedHashMap<>();
  private final ClientIndex.@Nullable FrozenIds frozenIds;
  private final List<StoreFile> obsoleteFiles;
  private final List<DataFile> obsoleteDataFiles;
  private @Nullable FrozenHints frozenHints;

  private record FrozenHints(HintTable table, HintRun run) {}

  /** Takes the snapshot. All data files but the empty {@code streamFile} have ended. */
  CheckpointJob(StoreState state, DataFile streamFile, int hintTableEntries) {
    this.state = state;
    this.file = state.allocateFile(Kind.CHECKPOINT);
    List<DataFile> dataFiles = selectLiveFiles(streamFile);
    this.obsoleteDataFiles = List.copyOf(state.retiredDataFiles);
    state.retiredDataFiles.clear();
    obsoleteDataFiles.forEach(dataFile -> state.obsoleteDataFiles.add(dataFile.file));
    state.logs.values().forEach(log -> log.clients.startCheckpoint(log.commitOffset));
    var logs = state.logs.values().stream().map(Checkpoint.LogSnapshot::copyLog).toList();
    state.logs.values().forEach(log -> log.segments.takeNewRuns().forEach(this::reserveIndexRows));
    this.frozenIds =
        state.clients.startCheckpoint(
            state.allocateFile(Kind.CLIENT_RUN), state.getLogIdsByIndexId());
    var clientRuns = new ArrayList<>(state.clients.getRuns());
    if (frozenIds != null) {
      clientRuns.add(frozenIds.run());
    }
    var hintRuns = new ArrayList<>(state.hints.getRuns());
    if (state.hints.getActiveHintCount() > 0) {
      HintTable table = state.hints.freezeTable(hintTableEntries);
      var run = new HintRun(state.allocateFile(Kind.HINTS), table.getHintCount());
      frozenHints = new FrozenHints(table, run);
      hintRuns.add(run);
    }
    this.checkpoint =
        new Checkpoint(
            state.clusterVersion,
            state.clusterId,
            state.streamNumber,
            state.nextFileNumber,
            dataFiles,
            hintRuns,
            clientRuns,
            state.nextIndexId,
            logs,
            state.nodeId,
            state.registeredStorageId,
            List.copyOf(state.abandonedStorageIds),
            List.copyOf(state.obsoleteDataFiles));
    this.obsoleteFiles = List.copyOf(state.retiredFiles);
    state.retiredFiles.clear();
    state.retiredFiles.addAll(List.of(file, file.getCompanion()));
  }

  StoreFile getFile() {
    return file;
  }

  /** Makes the checkpoint durable, after all files that it refers to. The stream is synced. */
  void writeFiles(StorageDirectory directory) throws IOException {
    for (Map.Entry<DataFile, List<BatchRun>> entry : runsOfNewFiles.entrySet()) {
      DataFile dataFile = entry.getKey();
      if (entry.getValue().isEmpty()) {
        continue;
      }
      if (dataFile.file.kind() == Kind.COPY) {
        directory.syncFile(dataFile.file.name());
      }
      writeIndex(directory, dataFile, entry.getValue());
    }
    if (frozenHints != null) {
      frozenHints.run.writeTable(directory, frozenHints.table);
    }
    if (frozenIds != null) {
      frozenIds.writer().writeRun(directory);
    }
    directory.syncDirectory();
    checkpoint.writeFile(directory, file);
    directory.syncDirectory();
  }

  static void writeIndex(StorageDirectory directory, DataFile dataFile, List<BatchRun> runs)
      throws IOException {
    var writer = new RowFileWriter(directory, dataFile.indexFile, BatchRun.COLUMN_COUNT);
    for (BatchRun run : runs) {
      run.writeRows(writer);
    }
    writer.finishFile();
  }

  /** Switches lookups and reads from memory to the new files. */
  void installFiles() {
    runsOfNewFiles.forEach(
        (dataFile, runs) -> {
          dataFile.indexed = true;
          runs.forEach(BatchRun::releaseRows);
        });
    if (frozenHints != null) {
      state.hints.replaceFrozenTable(frozenHints.run);
    }
    state.clients.completeCheckpoint(frozenIds);
    state.logs.values().forEach(log -> log.clients.completeCheckpoint());
  }

  /** Deletes obsolete files, and frees the space that was preallocated for ended files. */
  void freeSpace(FileDeleter deleter) {
    deleter.deleteMetadataFiles(obsoleteFiles);
    deleter.deleteDataFiles(obsoleteDataFiles);
    deleter.releasePreallocatedSpace(runsOfNewFiles.keySet());
  }

  private List<DataFile> selectLiveFiles(DataFile streamFile) {
    var liveFiles = new ArrayList<DataFile>();
    state.releaseFilesOfLostRanges();
    Set<DataFile> suspectFiles = state.resolveSuspectFiles();
    for (DataFile dataFile : List.copyOf(state.dataFiles)) {
      if (dataFile.liveBytes > 0 || suspectFiles.contains(dataFile)) {
        liveFiles.add(dataFile);
        if (!dataFile.indexed) {
          runsOfNewFiles.put(dataFile, new ArrayList<>());
        }
      } else if (!dataFile.equals(streamFile)) {
        state.dataFiles.remove(dataFile);
        state.retiredDataFiles.add(dataFile);
      }
    }
    return liveFiles;
  }

  private void reserveIndexRows(BatchRun run) {
    List<BatchRun> runs = runsOfNewFiles.get(run.getDataFile());
    if (runs != null && run.getDataFile().liveBytes > 0) {
      run.reserveRows();
      runs.add(run);
    }
  }
}
