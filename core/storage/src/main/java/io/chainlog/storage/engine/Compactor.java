package io.chainlog.storage.engine;

import io.chainlog.cluster.TrimBoundary;
import io.chainlog.protocol.RecordBatch;
import io.chainlog.storage.engine.CheckpointRequests.Priority;
import io.chainlog.storage.format.RecordScanner;
import io.chainlog.storage.format.ScannedRecord;
import io.chainlog.storage.index.DataFile;
import io.chainlog.storage.io.StorageExecutor.TaskQueue;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/**
 * Scans data files without their index, one at a time, and writes the batches that it finds to a
 * copy file: the live batches of a file that is damaged, mostly dead or due for an erasure, and the
 * batches of a suspect file that a log lacks. A live batch that the scan does not find becomes
 * missing and suspect.
 */
final class Compactor {
  private static final int STEP_BYTES = 2 << 20;

  /** The delay between scans of a suspect file doubles up to this many times. */
  private static final int MAX_BACKOFF_EXPONENT = 8;

  /** Dead files get an early checkpoint once they are one in this many. */
  private static final int DEAD_FILE_DIVISOR = 64;

  private record Backoff(int exponent, long nextScanNanos) {}

  private final StoreRuntime runtime;
  private final StoreState storeState;
  private final CheckpointRequests checkpoints;
  private final DiskSpace space;
  private final CopyWriter copyWriter;
  private final IntFunction<@Nullable SharedFileLog> logsById;
  private final CompactionPolicy policy = new CompactionPolicy();
  private final ErasureSchedule erasures;

  /** The damaged files to evacuate, with the operations that wait for them. */
  private final Map<DataFile, List<Runnable>> repairs = new LinkedHashMap<>();

  private final Map<DataFile, Backoff> suspectBackoffs = new HashMap<>();
  private ArrayDeque<DataFile> sparseFiles = new ArrayDeque<>();
  private ArrayDeque<DataFile> erasureFiles = new ArrayDeque<>();
  private boolean running;

  /** Whether the running scan only erases dead batches, and is therefore paced. */
  private boolean erasing;

  Compactor(
      StoreRuntime runtime,
      StoreState storeState,
      CheckpointRequests checkpoints,
      DiskSpace space,
      CopyWriter copyWriter,
      IntFunction<@Nullable SharedFileLog> logsById) {
    this.runtime = runtime;
    this.storeState = storeState;
    this.checkpoints = checkpoints;
    this.space = space;
    this.copyWriter = copyWriter;
    this.logsById = logsById;
    this.erasures = new ErasureSchedule(runtime, checkpoints);
  }

  /** Has the files with batches of a deleted log rewritten after the next checkpoint. */
  void recordLogDeletion() {
    erasures.recordLogDeletion();
  }

  /** Runs {@code callback}, possibly inside this call, once no segment is in the damaged file. */
  void repairFile(DataFile dataFile, Runnable callback) {
    dataFile.damaged = true;
    if (!dataFile.indexed) {
      checkpoints.requestCheckpoint(Priority.NOW);
    }
    if (dataFile.liveBytes == 0) {
      callback.run();
    } else {
      repairs.computeIfAbsent(dataFile, _ -> new ArrayList<>()).add(callback);
      startNextFile();
    }
  }

  /** Queues the files to evacuate, and requests the deletion of dead ones. */
  void searchFiles() {
    if (space.isSpaceLow()) {
      // A fingerprint must not keep a trim from freeing a full disk.
      storeState.logs.values().forEach(log -> log.suspectRanges.removeRange(0, log.startOffset));
    }
    Set<DataFile> suspectFiles = storeState.resolveSuspectFiles();
    int deadFileCount = 0;
    for (DataFile dataFile : storeState.dataFiles) {
      if (dataFile.liveBytes > 0 && dataFile.damaged) {
        repairs.putIfAbsent(dataFile, new ArrayList<>());
      } else if (dataFile.liveBytes == 0 && dataFile.indexed && !suspectFiles.contains(dataFile)) {
        deadFileCount++;
      } else if (!dataFile.indexed
          && space.isSpaceCritical()
          && CompactionPolicy.isWorthReclaiming(dataFile)) {
        // Only a checkpoint ends an open file.
        checkpoints.requestCheckpoint(Priority.SOON);
      }
    }
    if (deadFileCount > 0) {
      requestDeletion(deadFileCount);
    }
    sparseFiles = new ArrayDeque<>(policy.selectFiles(storeState.dataFiles, space));
    erasureFiles = new ArrayDeque<>(erasures.selectDueFiles(storeState.dataFiles));
    startNextFile();
  }

  /** Starts with a file that a read waits for, then with one that may fill a missing range. */
  void startNextFile() {
    if (running) {
      return;
    }
    DataFile damagedFile =
        repairs.keySet().stream()
            .filter(file -> file.indexed || file.liveBytes == 0)
            .findFirst()
            .orElse(null);
    DataFile suspectFile = damagedFile == null ? findDueSuspectFile() : null;
    erasing = false;
    if (damagedFile != null) {
      startScan(damagedFile, /* evacuates= */ true);
    } else if (suspectFile != null) {
      startScan(suspectFile, /* evacuates= */ false);
    } else {
      DataFile sparseFile = findMovableFile(sparseFiles);
      erasing = sparseFile == null;
      DataFile dataFile = erasing ? findMovableFile(erasureFiles) : sparseFile;
      if (dataFile != null) {
        startScan(dataFile, /* evacuates= */ true);
      }
    }
  }

  /** A file without live bytes may already have been deleted. */
  private @Nullable DataFile findMovableFile(ArrayDeque<DataFile> files) {
    return files.stream()
        .filter(file -> file.liveBytes > 0 && space.hasCompactionSpaceFor(file.liveBytes))
        .findFirst()
        .orElse(null);
  }

  private @Nullable DataFile findDueSuspectFile() {
    suspectBackoffs.keySet().retainAll(storeState.resolveSuspectFiles());
    for (LogState log : storeState.logs.values()) {
      for (DataFile dataFile : log.suspectRanges.getFiles()) {
        Backoff backoff = suspectBackoffs.get(dataFile);
        if (dataFile.indexed
            && log.suspectRanges.overlapsRange(dataFile, 0, log.commitOffset)
            && (backoff == null
                || runtime.scheduler().getMonotonicNanos() - backoff.nextScanNanos >= 0)) {
          return dataFile;
        }
      }
    }
    return null;
  }

  private void startScan(DataFile dataFile, boolean evacuates) {
    running = true;
    dataFile.evacuating = evacuates;
    sparseFiles.remove(dataFile);
    erasureFiles.remove(dataFile);
    // A suspect file may have intact records after the last one that recovery applied.
    runtime
        .tasks()
        .runTask(
            TaskQueue.BACKGROUND,
            () ->
                new RecordScanner(
                    runtime.directory(),
                    dataFile.file,
                    dataFile.file.readSize(runtime.directory())),
            scanner -> scanFile(dataFile, scanner));
  }

  private void scanFile(DataFile dataFile, RecordScanner scanner) {
    if (dataFile.liveBytes == 0 && !storeState.resolveSuspectFiles().contains(dataFile)) {
      finishFile(dataFile);
      return;
    }
    long startNanos = runtime.scheduler().getMonotonicNanos();
    int startPosition = scanner.getPosition();
    // A repeated task continues the scan, so the batches are collected outside it.
    var batchesByLog = new TreeMap<Integer, List<RecordBatch>>();
    runtime
        .tasks()
        .runTask(
            TaskQueue.BACKGROUND,
            () -> readBatches(scanner, batchesByLog),
            hasMore ->
                storeBatches(
                    dataFile,
                    batchesByLog,
                    () ->
                        finishStep(
                            startNanos,
                            scanner.getPosition() - startPosition,
                            hasMore
                                ? () -> scanFile(dataFile, scanner)
                                : () -> storeUncommittedBatches(dataFile))));
  }

  /** Paces an erasure, unless the repair of a file waits for it. */
  private void finishStep(long startNanos, int scannedBytes, Runnable nextStep) {
    if (erasing && repairs.isEmpty()) {
      long elapsedNanos = runtime.scheduler().getMonotonicNanos() - startNanos;
      long delayNanos = ErasureSchedule.computeScanNanos(scannedBytes) - elapsedNanos;
      runtime.scheduler().schedule(Math.max(0, delayNanos), nextStep);
    } else {
      nextStep.run();
    }
  }

  /** Adds the batches of one step, and returns whether more may follow. */
  private static boolean readBatches(
      RecordScanner scanner, Map<Integer, List<RecordBatch>> batchesByLog) throws IOException {
    for (int end = scanner.getPosition() + STEP_BYTES; scanner.getPosition() < end; ) {
      ScannedRecord record = scanner.readRecord();
      if (record == null) {
        return false;
      }
      if (record.batch() != null) {
        batchesByLog
            .computeIfAbsent(record.frame().logId(), _ -> new ArrayList<>())
            .add(record.batch());
      }
    }
    return true;
  }

  /** Queues all logs at once, so that their batches share a few writes. */
  private void storeBatches(
      DataFile source, Map<Integer, List<RecordBatch>> batchesByLog, Runnable callback) {
    var pendingCount = new AtomicInteger(1);
    Runnable completion =
        () -> {
          if (pendingCount.decrementAndGet() == 0) {
            callback.run();
          }
        };
    batchesByLog.forEach(
        (logId, batches) -> {
          SharedFileLog log = logsById.apply(logId);
          if (log != null) {
            for (RecordBatch batch : batches) {
              if (log.state.isLastTrimmedBatch(batch, source)) {
                log.importTrimBoundary(TrimBoundary.createAfter(batch));
              }
            }
            pendingCount.incrementAndGet();
            copyWriter.storeBatches(log, batches, source, completion);
          }
        });
    completion.run();
  }

  /**
   * Moves the uncommitted batches that an evacuation could not read from memory. They may have been
   * acknowledged, and recovery would cut the log at the first one that no file holds.
   */
  private void storeUncommittedBatches(DataFile dataFile) {
    var batchesByLog = new TreeMap<Integer, List<RecordBatch>>();
    if (dataFile.evacuating && dataFile.liveBytes > 0) {
      for (LogState log : storeState.logs.values()) {
        for (RecordBatch batch = log.batches.findNextBatch(log.commitOffset);
            batch != null;
            batch = log.batches.findNextBatch(batch.getEndOffset())) {
          batchesByLog.computeIfAbsent(log.logId, _ -> new ArrayList<>()).add(batch);
        }
      }
    }
    storeBatches(dataFile, batchesByLog, () -> finishFile(dataFile));
  }

  private void finishFile(DataFile dataFile) {
    Backoff previous = suspectBackoffs.get(dataFile);
    int exponent = previous == null ? 0 : Math.min(previous.exponent + 1, MAX_BACKOFF_EXPONENT);
    long delayNanos = runtime.getCheckpointDelayNanos() / 2;
    suspectBackoffs.put(
        dataFile,
        new Backoff(exponent, runtime.scheduler().getMonotonicNanos() + (delayNanos << exponent)));
    if (dataFile.evacuating) {
      dataFile.evacuating = false;
      storeState.markUnreadable(dataFile);
      requestDeletion(1);
      Objects.requireNonNullElse(repairs.remove(dataFile), List.<Runnable>of())
          .forEach(Runnable::run);
    }
    running = false;
    runtime.scheduler().schedule(0, this::startNextFile);
  }

  private void requestDeletion(int deadFileCount) {
    Priority priority =
        deadFileCount * DEAD_FILE_DIVISOR >= storeState.dataFiles.size()
            ? Priority.SOON
            : Priority.LATER;
    checkpoints.requestCheckpoint(space.isSpaceLow() ? Priority.NOW : priority);
  }
}
