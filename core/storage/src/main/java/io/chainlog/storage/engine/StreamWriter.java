package io.chainlog.storage.engine;

import io.chainlog.protocol.RecordBatch;
import io.chainlog.storage.format.Frame;
import io.chainlog.storage.format.RecordType;
import io.chainlog.storage.format.StoreFile;
import io.chainlog.storage.index.DataFile;
import io.chainlog.storage.io.StorageDirectory;
import io.chainlog.storage.io.StorageExecutor.TaskQueue;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Appends the records of all logs to the stream files. A record has its position as soon as it is
 * queued. One round at a time writes and syncs all queued records, file by file.
 */
final class StreamWriter {
  /** Fewer hints take too little memory to justify a delay of syncs. */
  private static final int MIN_HINT_LIMIT = 1024;

  private static final int MIN_ALLOCATION_BYTES = 1 << 20;
  private static final int MAX_ALLOCATION_BYTES = 16 << 20;

  /** The least distance between a frame and its repetition, so that no sector holds both. */
  private static final int REPEAT_DISTANCE_BYTES = 16 << 10;

  private record PendingRepeat(int position, Frame frame) {}

  /** The part of a round that goes to one file. */
  private static final class FileWrite {
    final DataFile dataFile;
    final int position;
    final List<byte[]> parts = new ArrayList<>();
    int endPosition;

    /** The size to which the file is extended first, or 0. */
    int newFileSize;

    /** If the write ends its file: the next one, which is created first. */
    @Nullable StoreFile nextFile;

    boolean synced;

    FileWrite(DataFile dataFile, int position) {
      this.dataFile = dataFile;
      this.position = position;
    }

    void writeAndSync(StorageDirectory directory) throws IOException {
      if (synced) {
        return;
      }
      if (nextFile != null) {
        directory.createFile(nextFile.name());
        directory.syncDirectory();
      }
      if (newFileSize > 0) {
        directory.resizeFile(dataFile.file.name(), newFileSize);
      }
      directory.writeFile(dataFile.file.name(), position, parts);
      directory.syncFile(dataFile.file.name());
      synced = true;
    }
  }

  private static final class Round {
    final long firstChangeNanos;
    final List<FileWrite> writes = new ArrayList<>(1);
    final List<SharedFileLog> logs = new ArrayList<>();
    final List<Runnable> callbacks = new ArrayList<>(0);
    long batchBytes;

    Round(long firstChangeNanos) {
      this.firstChangeNanos = firstChangeNanos;
    }
  }

  private final StoreRuntime runtime;
  private final StoreState storeState;
  private final LongConsumer syncHandler;
  private final ArrayDeque<PendingRepeat> pendingRepeats = new ArrayDeque<>();
  private DataFile dataFile;
  private int position;
  private int allocatedBytes;
  private int recordCount;
  private @Nullable Round queuedRound;
  private @Nullable Round runningRound;

  /** Whether the last record would be a loss if recovery mistook its damage for a torn write. */
  private boolean needsSyncProof;

  /** Nothing is written until a checkpoint has made the outcome of recovery durable. */
  private boolean started;

  /** Whether a checkpoint is running that needs no further round. */
  private boolean checkpointWriting;

  StreamWriter(StoreRuntime runtime, StoreState storeState, LongConsumer syncHandler) {
    this.runtime = runtime;
    this.storeState = storeState;
    this.syncHandler = syncHandler;
    this.dataFile =
        storeState.addDataFile(storeState.getFile(StoreFile.Kind.STREAM, storeState.streamNumber));
  }

  DataFile getDataFile() {
    return dataFile;
  }

  /** Returns the end of the last queued record in {@link #getDataFile}. */
  int getPosition() {
    return position;
  }

  int getRecordCount() {
    return recordCount;
  }

  boolean isStarted() {
    return started;
  }

  void startWriting() {
    started = true;
  }

  void setCheckpointWriting(boolean value) {
    checkpointWriting = value;
  }

  /** Returns whether the deduplication state has outgrown its limit during a checkpoint. */
  private boolean isMemoryExhausted() {
    return storeState.clients.isMemoryExhausted()
        || storeState.hints.getActiveHintCount()
            >= Math.max(MIN_HINT_LIMIT, 2 * runtime.options().hintTableEntries());
  }

  boolean isBusy() {
    return !started || runningRound != null;
  }

  long getUnsyncedBytes() {
    return (queuedRound == null ? 0 : queuedRound.batchBytes)
        + (runningRound == null ? 0 : runningRound.batchBytes);
  }

  long getSyncDelayNanos() {
    Round oldest = runningRound != null ? runningRound : queuedRound;
    return oldest == null ? 0 : runtime.scheduler().getMonotonicNanos() - oldest.firstChangeNanos;
  }

  /** Queues a batch, and returns its position in {@link #getDataFile}. */
  int appendBatch(int logId, RecordBatch batch, long commitOffset) {
    addFrame(Frame.createBatchFrame(logId, beginRecord(), batch, commitOffset));
    getQueuedRound().batchBytes += batch.getByteCount();
    addPart(getQueuedWrite(), batch.getBytes());
    return position - batch.getByteCount();
  }

  void appendRecord(RecordType type, int logId, long argument, long offset) {
    addFrame(new Frame(type, logId, beginRecord(), argument, offset));
  }

  /** Queues a record without which recovery could not apply the later records of its log. */
  void appendRepeatedRecord(RecordType type, int logId, long argument, long offset) {
    var frame = new Frame(type, logId, beginRecord(), argument, offset);
    pendingRepeats.add(new PendingRepeat(position, frame));
    addFrame(frame);
  }

  /** Tells {@code log} when the queued round starts and when it is synced. */
  void addRoundLog(SharedFileLog log) {
    getQueuedRound().logs.add(log);
  }

  /** Records the end positions of all logs, until a record proves that they are synced. */
  void appendSyncProof() {
    if (needsSyncProof) {
      boolean sharesRound = queuedRound != null;
      appendRecord(RecordType.SYNCED, 0, storeState.computeEndDigest(), 0);
      needsSyncProof = sharesRound;
    }
  }

  /** Continues the stream in a new file, unless the present one is empty. */
  void endFile() {
    if (position > 0) {
      StoreFile nextFile = storeState.getFile(StoreFile.Kind.STREAM, ++storeState.streamNumber);
      addRepeats(0);
      addFrame(new Frame(RecordType.END, 0, getQueuedWrite().position, 0, 0));
      getQueuedWrite().nextFile = nextFile;
      dataFile = storeState.addDataFile(nextFile);
      position = 0;
      allocatedBytes = 0;
      recordCount = 0;
    }
  }

  /** Runs {@code callback} once all present records are synced, possibly inside this call. */
  void runAfterSync(Runnable callback) {
    Round last = queuedRound != null ? queuedRound : runningRound;
    if (last == null) {
      callback.run();
    } else {
      last.callbacks.add(callback);
    }
  }

  void startRound() {
    Round round = queuedRound;
    if (round == null || isBusy()) {
      return;
    }
    // Without a sync nothing commits, whichever role this node has in a chain.
    if (checkpointWriting && isMemoryExhausted()) {
      return;
    }
    queuedRound = null;
    runningRound = round;
    round.logs.forEach(SharedFileLog::handleRoundStart);
    runtime
        .tasks()
        .runAction(
            TaskQueue.WRITER,
            () -> {
              for (FileWrite write : round.writes) {
                write.writeAndSync(runtime.directory());
              }
            },
            () -> completeRound(round));
  }

  private void completeRound(Round round) {
    runningRound = null;
    round.writes.forEach(write -> write.dataFile.length = write.endPosition);
    round.logs.forEach(SharedFileLog::handleRoundSync);
    round.callbacks.forEach(Runnable::run);
    syncHandler.accept(round.batchBytes);
  }

  /** Adds what must precede the next record, and returns that record's synced position. */
  private int beginRecord() {
    // A checkpoint normally ends the file at half of this size.
    if (position >= 2 * runtime.options().dataFileBytes()) {
      endFile();
    }
    addRepeats(REPEAT_DISTANCE_BYTES);
    needsSyncProof = true;
    return getQueuedWrite().position;
  }

  private void addRepeats(int minDistanceBytes) {
    while (!pendingRepeats.isEmpty()
        && position - pendingRepeats.element().position >= minDistanceBytes) {
      PendingRepeat repeat = pendingRepeats.remove();
      FileWrite write = getQueuedWrite();
      addFrame(
          new Frame(RecordType.REPEAT, repeat.frame.logId(), write.position, repeat.position, 0));
      addPart(write, repeat.frame.encodeFrame(dataFile.file, repeat.position));
    }
  }

  private void addFrame(Frame frame) {
    addPart(getQueuedWrite(), frame.encodeFrame(dataFile.file, position));
    recordCount++;
  }

  private void addPart(FileWrite write, byte[] part) {
    write.parts.add(part);
    position += part.length;
    write.endPosition = position;
    // DataFileDump takes a file that ends with its last record for a cut one.
    if (position >= allocatedBytes) {
      int stepBytes = Math.clamp(position, MIN_ALLOCATION_BYTES, MAX_ALLOCATION_BYTES);
      allocatedBytes = position + (int) Math.min(stepBytes, runtime.options().dataFileBytes());
      write.newFileSize = allocatedBytes;
    }
  }

  private Round getQueuedRound() {
    if (queuedRound == null) {
      queuedRound = new Round(runtime.scheduler().getMonotonicNanos());
    }
    return queuedRound;
  }

  private FileWrite getQueuedWrite() {
    List<FileWrite> writes = getQueuedRound().writes;
    if (writes.isEmpty() || writes.getLast().nextFile != null) {
      writes.add(new FileWrite(dataFile, position));
    }
    return writes.getLast();
  }
}
