package io.chainlog.storage.engine;

import io.chainlog.protocol.RecordBatch;
import io.chainlog.storage.engine.CheckpointRequests.Priority;
import io.chainlog.storage.format.Frame;
import io.chainlog.storage.format.StoreFile;
import io.chainlog.storage.index.DataFile;
import io.chainlog.storage.io.StorageExecutor.TaskQueue;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Writes copied and relocated batches to copy files. A checkpoint syncs the file and makes the
 * batches durable together with their deduplication state. Until then {@link CopyReplay} recovers
 * those that survive.
 */
final class CopyWriter {
  /** The offset in the frame of a batch that compaction moved before its commit. */
  static final long UNCOMMITTED_OFFSET = -1;

  private static final int MAX_WRITE_BYTES = 768 << 10;

  /** Bounds what the checkpoint's sync must flush, because appends wait behind it. */
  private static final int SYNC_INTERVAL_BYTES = 16 << 20;

  /** Bounds the time for which one completion occupies the core thread. */
  private static final int MAX_WRITE_ENTRIES = 8192;

  /** Decides when {@link #startWrite} runs. */
  interface Listener {
    /** Requests may be queued, and every completed write is indexed. */
    void startDueWrites();

    /** A write has completed. A next write that starts now overlaps the indexing of this one. */
    void handleUnindexedWrite();
  }

  /**
   * Batches to store.
   *
   * @param source the file that they were read from, or null if they come from a peer
   */
  private record Request(
      SharedFileLog log, List<RecordBatch> batches, @Nullable DataFile source, Runnable callback) {

    /** Is checked before the write and again after it, because the log may change in between. */
    boolean needsBatch(RecordBatch batch) {
      LogState state = log.state;
      if (log.isDeleted() || !state.isOwnBatch(batch)) {
        return false;
      }
      long fromOffset = batch.getFirstOffset();
      long toOffset = batch.getEndOffset();
      if (state.segments.overlapsRange(fromOffset, toOffset)) {
        return source != null && source.evacuating && state.segments.isStoredIn(source, fromOffset);
      }
      return state.isMissingBatch(batch)
          && (source == null || state.suspectRanges.overlapsRange(source, fromOffset, toOffset));
    }
  }

  private record Placement(Request request, RecordBatch batch, int position, boolean committed) {
    int getEndPosition() {
      return position + batch.getByteCount();
    }
  }

  private final StoreRuntime runtime;
  private final StoreState storeState;
  private final CheckpointRequests checkpoints;
  private final DiskSpace space;
  private final ArrayDeque<Request> requests = new ArrayDeque<>();
  private @Nullable DataFile openFile;
  private int recordCount;
  private boolean writing;
  private long lastWriteNanos;
  private @Nullable Listener listener;

  CopyWriter(
      StoreRuntime runtime,
      StoreState storeState,
      CheckpointRequests checkpoints,
      DiskSpace space) {
    this.runtime = runtime;
    this.storeState = storeState;
    this.checkpoints = checkpoints;
    this.space = space;
  }

  void setListener(Listener listener) {
    this.listener = listener;
  }

  void storeBatches(
      SharedFileLog log, List<RecordBatch> batches, @Nullable DataFile source, Runnable callback) {
    requests.add(new Request(log, List.copyOf(batches), source, callback));
    getListener().startDueWrites();
  }

  boolean isWriting() {
    return writing;
  }

  boolean isFileFull() {
    return openFile != null && runtime.isFileFull(openFile.length, recordCount);
  }

  /** Returns whether the open file got no write for {@code checkpointDelayMs}. */
  boolean isFileIdle() {
    return openFile != null
        && runtime.scheduler().getMonotonicNanos() - lastWriteNanos
            >= runtime.getCheckpointDelayNanos();
  }

  /** Starts a new file for later batches. No write may be running. */
  void endFile() {
    openFile = null;
    recordCount = 0;
  }

  /** Writes queued batches, unless a write is running or they must wait for disk space. */
  void startWrite() {
    if (writing || requests.stream().noneMatch(this::hasSpaceFor)) {
      return;
    }
    boolean isNewFile = openFile == null;
    if (openFile == null) {
      openFile = storeState.addDataFile(storeState.allocateFile(StoreFile.Kind.COPY));
    }
    DataFile dataFile = openFile;
    var taken = new ArrayList<Request>();
    List<Placement> placements = takeRequests(dataFile.length, taken);
    int position = dataFile.length;
    boolean syncs =
        !placements.isEmpty()
            && placements.getLast().getEndPosition() / SYNC_INTERVAL_BYTES
                > position / SYNC_INTERVAL_BYTES;
    writing = true;
    runtime
        .tasks()
        .runAction(
            TaskQueue.COPY,
            () -> {
              if (isNewFile) {
                runtime.directory().createFile(dataFile.file.name());
              }
              runtime
                  .directory()
                  .writeFile(dataFile.file.name(), position, encodeParts(dataFile, placements));
              if (syncs) {
                runtime.directory().syncFile(dataFile.file.name());
              }
            },
            () -> completeWrite(dataFile, placements, taken));
  }

  private boolean hasSpaceFor(Request request) {
    return request.source == null ? space.hasSpaceFor(0) : space.hasCompactionSpaceFor(0);
  }

  private List<Placement> takeRequests(int startPosition, List<Request> taken) {
    var placements = new ArrayList<Placement>();
    int position = startPosition;
    int entryCount = 0;
    Iterator<Request> iterator = requests.iterator();
    while (iterator.hasNext()
        && position - startPosition < MAX_WRITE_BYTES
        && entryCount < MAX_WRITE_ENTRIES) {
      Request request = iterator.next();
      if (!hasSpaceFor(request)) {
        continue;
      }
      iterator.remove();
      taken.add(request);
      for (RecordBatch batch : request.batches) {
        if (request.needsBatch(batch)) {
          placements.add(
              new Placement(
                  request,
                  batch,
                  position + Frame.BYTES,
                  batch.getEndOffset() <= request.log.getCommitOffset()));
          position += Frame.BYTES + batch.getByteCount();
          entryCount += batch.getEntryCount();
        }
      }
    }
    return placements;
  }

  private static List<byte[]> encodeParts(DataFile dataFile, List<Placement> placements) {
    var parts = new ArrayList<byte[]>();
    for (Placement placement : placements) {
      int logId = placement.request.log.getLogId();
      var frame =
          Frame.createBatchFrame(
              logId, 0, placement.batch, placement.committed ? 0 : UNCOMMITTED_OFFSET);
      parts.add(frame.encodeFrame(dataFile.file, placement.position - Frame.BYTES));
      parts.add(placement.batch.getBytes());
    }
    return parts;
  }

  private void completeWrite(DataFile dataFile, List<Placement> placements, List<Request> taken) {
    writing = false;
    for (Placement placement : placements) {
      dataFile.length = placement.getEndPosition();
      recordCount++;
    }
    lastWriteNanos = runtime.scheduler().getMonotonicNanos();
    getListener().handleUnindexedWrite();
    for (Placement placement : placements) {
      if (placement.request.needsBatch(placement.batch)) {
        placement.request.log.addCopiedBatch(placement.batch, dataFile, placement.position);
      } else {
        dataFile.batchBytes += placement.batch.getByteCount();
      }
    }
    checkpoints.requestCheckpoint(Priority.LATER);
    for (Request request : taken) {
      if (request.source == null) {
        request.batches.forEach(request.log::coverTrimmedBatch);
      }
      if (request.source == null && request.log.getMissingRanges().isEmpty()) {
        checkpoints.requestCheckpoint(Priority.NOW);
      }
    }
    getListener().startDueWrites();
    taken.forEach(request -> request.callback.run());
  }

  private Listener getListener() {
    return Objects.requireNonNull(listener, "setListener must precede every request");
  }
}
