package io.chainlog.replication.read;

import io.chainlog.cluster.memory.MemoryPool;
import io.chainlog.protocol.RecordBatch;
import io.chainlog.replication.copy.BulkPacer;
import io.chainlog.replication.copy.ReadThroughLog;
import io.chainlog.storage.LogStore;
import java.util.ArrayDeque;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Overlapping paced disk reads for one subscription. A read's end offset is estimated from the size
 * of the entries read so far, so that the next read can start before it has finished.
 */
final class ReadAhead {
  private static final int MAX_READ_COUNT = 6;

  private final class DiskRead implements MemoryPool.Requester {
    final long fromOffset;
    final long toOffset;
    final boolean followsRead;
    boolean started;
    int reservedBytes;
    Consumer<List<RecordBatch>> callback = _ -> {};
    @Nullable List<RecordBatch> batches;

    DiskRead(long fromOffset, long toOffset, boolean followsRead) {
      this.fromOffset = fromOffset;
      this.toOffset = toOffset;
      this.followsRead = followsRead;
    }

    /** The read runs when the node's other subscriptions leave enough memory for its result. */
    void startRead(Consumer<List<RecordBatch>> callback) {
      started = true;
      this.callback = callback;
      readAheadBudget.requestReservation(this, reservationBytes);
    }

    @Override
    public void handleReservation(int byteCount) {
      reservedBytes = byteCount;
      runRead(this, callback);
    }

    void releaseReservation() {
      if (batches != null) {
        reservationBytes = Math.max(BulkPacer.CHUNK_BYTES, (int) RecordBatch.countBytes(batches));
      }
      readAheadBudget.releaseReservation(this, reservedBytes);
    }
  }

  private final BulkPacer bulkPacer;
  private final MemoryPool readAheadBudget;
  private final Runnable flushRequester;
  private final LogStore log;
  private final ReadThroughLog readThroughLog;
  private final int readBytes;
  private final ArrayDeque<DiskRead> reads = new ArrayDeque<>();
  private final CatchUpRateLimiter catchUpLimiter;

  /** The first read takes one batch, which shows the size of entries and the lag. */
  private long entriesPerRead = 1;

  private int maxReadCount = 1;
  private boolean waitsForPacer;

  /** Exceeds {@code readBytes} if single batches do. */
  private int reservationBytes = BulkPacer.CHUNK_BYTES;

  ReadAhead(ReadServices services, int readBytes) {
    this.bulkPacer = services.bulkPacer();
    this.readAheadBudget = services.readAheadBudget();
    this.flushRequester = services.flushRequester();
    this.log = services.log();
    this.readThroughLog = services.readThroughLog();
    this.readBytes = readBytes;
    this.catchUpLimiter = new CatchUpRateLimiter(log.getCommitOffset());
  }

  boolean isIdle() {
    return reads.isEmpty();
  }

  void discardReads() {
    // From the last, so that a release starts no read that is about to be discarded.
    while (!reads.isEmpty()) {
      reads.removeLast().releaseReservation();
    }
  }

  /**
   * Returns the batches from the one that contains the committed {@code offset}: none if it is not
   * held, or null if they are still being read, in which case the replica is flushed later.
   */
  @Nullable List<RecordBatch> pollBatches(long offset) {
    while (!reads.isEmpty() && reads.element().toOffset <= offset) {
      reads.remove().releaseReservation();
    }
    if (!reads.isEmpty() && reads.element().fromOffset > offset) {
      discardReads();
    }
    queueReads(offset);
    startNextRead();
    List<RecordBatch> batches = reads.element().batches;
    if (batches == null) {
      return null;
    }
    reads.remove().releaseReservation();
    List<RecordBatch> unsent =
        batches.stream().filter(batch -> batch.getEndOffset() > offset).toList();
    if (!unsent.isEmpty() && unsent.getFirst().getFirstOffset() > offset) {
      // The omitted batch was not the previous read's last one, but a damaged one.
      discardReads();
      return pollBatches(offset);
    }
    return unsent.isEmpty() && !batches.isEmpty() ? pollBatches(offset) : unsent;
  }

  private void queueReads(long offset) {
    long fromOffset = reads.isEmpty() ? offset : reads.getLast().toOffset;
    while (reads.isEmpty()
        || (reads.size() < maxReadCount
            && fromOffset < log.getCommitOffset()
            && log.findCachedBatch(fromOffset) == null)) {
      long toOffset = Math.min(log.getCommitOffset(), fromOffset + entriesPerRead);
      reads.add(new DiskRead(fromOffset, toOffset, !reads.isEmpty()));
      fromOffset = toOffset;
    }
  }

  /** Starts each read when {@code catchUpLimiter} or the pacer permits it, whichever is first. */
  private void startNextRead() {
    DiskRead read;
    while ((read = findUnstartedRead()) != null
        && catchUpLimiter.tryAcquireEntries(
            read.toOffset - read.fromOffset, entriesPerRead, log.getCommitOffset())) {
      read.startRead(_ -> {});
    }
    if (!waitsForPacer && findUnstartedRead() != null) {
      waitsForPacer = true;
      bulkPacer.submitRead(this::startPacedRead);
    }
  }

  private long startPacedRead() {
    waitsForPacer = false;
    DiskRead read = findUnstartedRead();
    if (read == null) {
      return 0;
    }
    long expectedBytes =
        Math.clamp((read.toOffset - read.fromOffset) * readBytes / entriesPerRead, 1, readBytes);
    read.startRead(batches -> bulkPacer.recordTransfer(expectedBytes, batches));
    startNextRead();
    return expectedBytes;
  }

  private @Nullable DiskRead findUnstartedRead() {
    for (DiskRead read : reads) {
      if (!read.started) {
        return read;
      }
    }
    return null;
  }

  private void runRead(DiskRead read, Consumer<List<RecordBatch>> callback) {
    Consumer<List<RecordBatch>> completion =
        batches -> {
          callback.accept(batches);
          if (!batches.isEmpty()) {
            long entryCount = batches.stream().mapToLong(RecordBatch::getEntryCount).sum();
            entriesPerRead = Math.max(1, entryCount * readBytes / RecordBatch.countBytes(batches));
            maxReadCount = MAX_READ_COUNT;
            catchUpLimiter.recordLag(log.getLastTimestampMs() - batches.getLast().getTimestampMs());
          }
          read.batches = batches;
          flushRequester.run();
        };
    // Twice the estimate, because a read that stops early voids the reads after it.
    int maxBytes = 2 * readBytes;
    if (read.followsRead) {
      readThroughLog.readFollowingBatches(read.fromOffset, read.toOffset, maxBytes, completion);
    } else {
      readThroughLog.readBatches(read.fromOffset, read.toOffset, maxBytes, completion);
    }
  }
}
