package io.chainlog.storage.engine;

import io.chainlog.cluster.OffsetRange;
import io.chainlog.protocol.RecordBatch;
import io.chainlog.storage.index.Segment;
import io.chainlog.storage.index.SegmentIndex;
import io.chainlog.storage.index.StoredBatches;
import io.chainlog.storage.io.StorageExecutor.TaskQueue;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Reads and searches one log. An operation takes one segment at a time and looks at the log again
 * after each, because trimming, repair and compaction continue while it waits for the disk.
 */
final class LogReader {
  private static final Logger LOGGER = LoggerFactory.getLogger(LogReader.class);

  private interface SegmentTask<T> {
    T runOn(SegmentIndex index) throws IOException;
  }

  private final StoreRuntime runtime;
  private final Compactor compactor;
  private final SharedFileLog log;
  private final LogState state;
  private boolean measuring;

  LogReader(StoreRuntime runtime, Compactor compactor, SharedFileLog log, LogState state) {
    this.runtime = runtime;
    this.compactor = compactor;
    this.log = log;
    this.state = state;
  }

  void readBatches(
      long fromOffset,
      long toOffset,
      int maxBytes,
      boolean skipsPartialBatch,
      Consumer<List<RecordBatch>> callback) {
    var read = new BatchRead(fromOffset, toOffset, maxBytes, callback);
    read.skipsPartialBatch = skipsPartialBatch;
    if (!read.startDiskRead()) {
      log.deferTask(read::continueRead);
    }
  }

  /** Searches from the batch boundary {@code fromOffset}, before which all batches are older. */
  void findTimestamp(long timestampMs, long fromOffset, LongConsumer callback) {
    long offset =
        Math.max(
            Math.max(fromOffset, state.startOffset),
            state.segments.findOlderEndOffset(timestampMs));
    Segment segment = state.segments.findNextSegment(offset);
    while (segment != null && segment.getLastTimestampMs() < timestampMs) {
      offset = segment.toOffset();
      segment = state.segments.findNextSegment(offset);
    }
    long olderEndOffset = offset;
    if (offset >= state.commitOffset || segment == null) {
      callback.accept(offset >= state.commitOffset ? state.commitOffset : -1);
      return;
    }
    Segment candidate = segment;
    runOnSegment(
        candidate,
        index -> index.findTimestamp(timestampMs),
        found -> {
          if (found == candidate.toOffset()) {
            findTimestamp(timestampMs, found, callback);
          } else if (found == candidate.fromOffset() && found > olderEndOffset) {
            callback.accept(-1);
          } else {
            callback.accept(Math.clamp(found, state.startOffset, state.commitOffset));
          }
        },
        () -> findTimestamp(timestampMs, fromOffset, callback));
  }

  /** See {@link io.chainlog.storage.LogStore#findProducerTimestamp}. */
  void findProducerTimestamp(long timestampMs, LongConsumer callback) {
    Segment segment =
        state.segments.getSegments().stream()
            .filter(next -> next.getLastTimestampMs() >= next.findEarliestAppendTimeMs(timestampMs))
            .findFirst()
            .orElse(null);
    long fromOffset =
        Math.min(segment == null ? Long.MAX_VALUE : segment.fromOffset(), state.commitOffset);
    if (!state.segments.listGaps(state.startOffset, fromOffset).isEmpty()) {
      callback.accept(-1);
    } else if (segment == null) {
      callback.accept(fromOffset);
    } else {
      // A later segment may have a greater lead.
      findTimestamp(
          segment.findEarliestAppendTimeMs(timestampMs),
          fromOffset,
          offset -> callback.accept(Math.min(offset, segment.toOffset())));
    }
  }

  /** Replaces, in the background, the estimated sizes that trims and damage have left. */
  void startMeasurement() {
    if (!measuring) {
      measuring = true;
      measureSegments(() -> measuring = false);
    }
  }

  /** Runs {@code callback}, possibly inside this call, once all segments have exact sizes. */
  private void measureSegments(Runnable callback) {
    Segment segment = state.segments.findEstimatedSegment();
    if (segment == null) {
      callback.run();
      return;
    }
    record ByteRange(int fromBytes, int toBytes) {}
    runOnSegment(
        segment,
        index ->
            new ByteRange(
                index.countBytesBefore(segment.fromOffset()),
                index.countBytesThrough(segment.toOffset() - 1)),
        range -> {
          state.segments.recordSize(segment, range.fromBytes(), range.toBytes());
          measureSegments(callback);
        },
        () -> measureSegments(callback));
  }

  void findSizeBoundary(long byteCount, LongConsumer callback) {
    measureSegments(() -> searchMeasuredSegments(byteCount, callback));
  }

  private void searchMeasuredSegments(long byteCount, LongConsumer callback) {
    // Under retention the boundary is near the start, so the search begins there.
    long excessBytes =
        state.segments.getByteCount() - state.uncommittedBytes - Math.max(0, byteCount);
    Segment segment = state.segments.findNextSegment(0);
    if (segment == null || excessBytes < 0) {
      callback.accept(state.startOffset);
      return;
    }
    for (Segment next;
        segment.byteCount() <= excessBytes
            && (next = state.segments.findNextSegment(segment.toOffset())) != null;
        segment = next) {
      excessBytes -= segment.byteCount();
    }
    long keptBytes = segment.byteCount() - excessBytes;
    runOnSegment(
        segment,
        index -> index.findSizeBoundary(keptBytes),
        found -> callback.accept(Math.clamp(found, state.startOffset, state.endOffset)),
        () -> findSizeBoundary(byteCount, callback));
  }

  /** Runs {@code retry} instead of {@code callback} once a damaged index has been replaced. */
  private <T> void runOnSegment(
      Segment segment, SegmentTask<T> task, Consumer<T> callback, Runnable retry) {
    var index = new SegmentIndex(runtime.directory(), segment);
    runtime
        .tasks()
        .runRead(
            TaskQueue.READER,
            () -> task.runOn(index),
            result -> log.runUnlessDeleted(() -> callback.accept(result)),
            () -> compactor.repairFile(segment.getDataFile(), () -> log.runUnlessDeleted(retry)));
  }

  private final class BatchRead {
    private final long toOffset;
    private final Consumer<List<RecordBatch>> callback;
    private final List<RecordBatch> batches = new ArrayList<>();
    private long offset;
    private long remainingBytes;
    private boolean skipsPartialBatch;

    BatchRead(long fromOffset, long toOffset, int maxBytes, Consumer<List<RecordBatch>> callback) {
      this.offset = fromOffset;
      this.toOffset = toOffset;
      this.remainingBytes = Math.max(1, maxBytes);
      this.callback = callback;
    }

    void continueRead() {
      for (RecordBatch batch; needsBatch() && (batch = log.findCachedBatch(offset)) != null; ) {
        addBatch(batch);
      }
      if (!startDiskRead()) {
        callback.accept(batches);
      }
    }

    /** Returns false unless the next batch is needed and only on disk. */
    boolean startDiskRead() {
      Segment segment = state.segments.findSegment(offset);
      RecordBatch cached = state.batches.findNextBatch(offset);
      // A cached batch may not be written yet, so the disk read ends before it.
      long limit = cached == null ? toOffset : Math.min(toOffset, cached.getFirstOffset());
      if (!needsBatch() || segment == null || limit <= offset) {
        return false;
      }
      long fromOffset = offset;
      long maxBytes = remainingBytes;
      boolean skips = skipsPartialBatch;
      runOnSegment(
          segment,
          index ->
              index.readBatches(
                  state.logId,
                  skips ? index.findBatchBoundary(fromOffset, limit) : fromOffset,
                  limit,
                  maxBytes,
                  runtime.tasks()::reserveResultBytes),
          stored -> addStoredBatches(segment, stored),
          this::continueRead);
      return true;
    }

    private void addStoredBatches(Segment segment, StoredBatches stored) {
      for (RecordBatch batch : stored.intactBatches()) {
        if (skipsPartialBatch || batch.getFirstOffset() <= offset) {
          addBatch(batch);
        }
      }
      stored.damagedRanges().forEach(range -> removeDamagedBatch(segment, range));
      continueRead();
    }

    private boolean needsBatch() {
      return offset >= state.startOffset && offset < toOffset && remainingBytes > 0;
    }

    private void addBatch(RecordBatch batch) {
      skipsPartialBatch = false;
      batches.add(batch);
      offset = batch.getEndOffset();
      remainingBytes -= batch.getByteCount();
    }
  }

  private void removeDamagedBatch(Segment segment, OffsetRange range) {
    if (state.segments.isStoredIn(segment.getDataFile(), range.fromOffset())) {
      if (!segment.getDataFile().damaged) {
        LOGGER.warn(
            "logId={}: the batch at offset={} in file={} is damaged or unreadable",
            state.logId,
            range.fromOffset(),
            segment.getDataFile().file.name());
      }
      // The repair writes an uncommitted batch again from memory.
      long toOffset = Math.min(range.toOffset(), state.commitOffset);
      if (range.fromOffset() < toOffset) {
        state.segments.removeRange(range.fromOffset(), toOffset);
        state.suspectRanges.addRange(segment.getDataFile(), range.fromOffset(), toOffset);
      }
      compactor.repairFile(segment.getDataFile(), () -> {});
    }
  }
}
