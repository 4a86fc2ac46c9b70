package io.chainlog.storage.engine;

import io.chainlog.protocol.RecordBatch;
import io.chainlog.storage.format.RecordScanner;
import io.chainlog.storage.format.ScannedRecord;
import io.chainlog.storage.index.DataFile;
import io.chainlog.storage.io.StorageExecutor.Lane;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * Replaces data files that are damaged or mostly dead, one at a time. It scans the file without its
 * index and moves the live batches to a copy file. Whatever the scan does not find becomes missing,
 * and the next checkpoint deletes the file.
 */
final class Compactor {
  private static final int STEP_BYTES = 2 << 20;

  private final SharedFileStore store;

  /** The files to replace, with the operations that wait for them. */
  private final Map<DataFile, List<Runnable>> queuedFiles = new LinkedHashMap<>();

  /** The live bytes of the mostly dead files at the previous search. */
  private Map<DataFile, Integer> previousLiveBytes = new HashMap<>();

  private boolean running;

  Compactor(SharedFileStore store) {
    this.store = store;
  }

  /** Runs {@code callback}, possibly inside this call, once no log refers to the damaged file. */
  void repairFile(DataFile dataFile, Runnable callback) {
    dataFile.damaged = true;
    if (!dataFile.indexed) {
      store.checkpointer.requestCheckpoint(Checkpointer.Priority.NOW);
    }
    if (dataFile.liveBytes == 0) {
      callback.run();
    } else {
      queuedFiles.computeIfAbsent(dataFile, _ -> new ArrayList<>()).add(callback);
      startNextFile();
    }
  }

  /** Queues the files to replace. One that is still losing batches will probably die by itself. */
  void searchFiles() {
    var liveBytes = new HashMap<DataFile, Integer>();
    for (DataFile dataFile : store.state.dataFiles) {
      if (dataFile.indexed && dataFile.liveBytes == 0) {
        store.checkpointer.requestCheckpoint(Checkpointer.Priority.SOON);
      } else if (dataFile.indexed && dataFile.liveBytes < dataFile.batchBytes / 2) {
        liveBytes.put(dataFile, dataFile.liveBytes);
      }
      if (dataFile.liveBytes > 0
          && (dataFile.damaged
              || dataFile.liveBytes == previousLiveBytes.getOrDefault(dataFile, 0))) {
        queuedFiles.putIfAbsent(dataFile, new ArrayList<>());
      }
    }
    previousLiveBytes = liveBytes;
    startNextFile();
  }

  /** Starts with a file that a read waits for, if there is one. */
  void startNextFile() {
    DataFile next = null;
    for (Map.Entry<DataFile, List<Runnable>> entry : queuedFiles.entrySet()) {
      DataFile dataFile = entry.getKey();
      if ((dataFile.indexed || dataFile.liveBytes == 0)
          && (next == null || !entry.getValue().isEmpty())) {
        next = dataFile;
      }
    }
    if (next != null && !running) {
      running = true;
      scanFile(next, new RecordScanner(store.directory, next.file, next.length), new TreeMap<>());
    }
  }

  private void scanFile(
      DataFile dataFile, RecordScanner scanner, Map<Integer, List<RecordBatch>> batchesByLog) {
    if (dataFile.liveBytes == 0) {
      finishFile(dataFile);
      return;
    }
    store.tasks.runTask(
        Lane.BACKGROUND,
        () -> readBatches(scanner, batchesByLog),
        hasMore ->
            moveBatches(
                dataFile,
                batchesByLog.entrySet().iterator(),
                hasMore
                    ? () -> scanFile(dataFile, scanner, new TreeMap<>())
                    : () -> finishFile(dataFile)));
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

  private void moveBatches(
      DataFile source, Iterator<Map.Entry<Integer, List<RecordBatch>>> logs, Runnable callback) {
    while (logs.hasNext()) {
      Map.Entry<Integer, List<RecordBatch>> entry = logs.next();
      SharedFileLog log = store.findLog(entry.getKey());
      if (log != null) {
        store.copyWriter.storeBatches(
            log, entry.getValue(), source, () -> moveBatches(source, logs, callback));
        return;
      }
    }
    callback.run();
  }

  private void finishFile(DataFile dataFile) {
    store.state.abandonDataFile(dataFile);
    store.checkpointer.requestCheckpoint(Checkpointer.Priority.SOON);
    List<Runnable> callbacks = queuedFiles.getOrDefault(dataFile, List.of());
    queuedFiles.remove(dataFile);
    callbacks.forEach(Runnable::run);
    running = false;
    store.scheduler.schedule(0, this::startNextFile);
  }
}
