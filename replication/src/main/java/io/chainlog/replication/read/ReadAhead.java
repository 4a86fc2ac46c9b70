package io.chainlog.replication.read;

import io.chainlog.protocol.RecordBatch;
import io.chainlog.replication.ReplicaContext;
import io.chainlog.storage.LogStore;
import java.util.ArrayDeque;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Overlapping paced disk reads for one subscription. A read's end offset is estimated from the size
 * of the entries read so far, so that the next read can start before it has finished.
 */
final class ReadAhead {
  private static final int MAX_READ_COUNT = 4;

  private static final class DiskRead {
    final long fromOffset;
    final long toOffset;
    @Nullable List<RecordBatch> batches;

    DiskRead(long fromOffset, long toOffset) {
      this.fromOffset = fromOffset;
      this.toOffset = toOffset;
    }
  }

  private final ReplicaContext replica;
  private final LogStore log;
  private final int readBytes;
  private final ArrayDeque<DiskRead> reads = new ArrayDeque<>();
  private long entriesPerRead = Long.MAX_VALUE / 2;

  ReadAhead(ReplicaContext replica, int readBytes) {
    this.replica = replica;
    this.log = replica.getLog();
    this.readBytes = readBytes;
  }

  boolean isIdle() {
    return reads.isEmpty();
  }

  void discardReads() {
    reads.clear();
  }

  /**
   * Returns the batches from the one that contains the committed {@code offset}: none if it is not
   * held, or null if they are still being read, in which case the replica is flushed later.
   */
  @Nullable List<RecordBatch> pollBatches(long offset) {
    while (!reads.isEmpty() && reads.element().toOffset <= offset) {
      reads.remove();
    }
    if (!reads.isEmpty() && reads.element().fromOffset > offset) {
      reads.clear();
    }
    startReads(offset);
    List<RecordBatch> batches = reads.element().batches;
    if (batches == null) {
      return null;
    }
    reads.remove();
    List<RecordBatch> unsent =
        batches.stream().filter(batch -> batch.getEndOffset() > offset).toList();
    return unsent.isEmpty() && !batches.isEmpty() ? pollBatches(offset) : unsent;
  }

  private void startReads(long offset) {
    long fromOffset = reads.isEmpty() ? offset : reads.getLast().toOffset;
    while (reads.isEmpty()
        || (reads.size() < MAX_READ_COUNT
            && fromOffset < log.getCommitOffset()
            && log.findCachedBatch(fromOffset) == null)) {
      var read =
          new DiskRead(fromOffset, Math.min(log.getCommitOffset(), fromOffset + entriesPerRead));
      reads.add(read);
      replica.getNode().getBulkPacer().submitTransfer(() -> runRead(read));
      fromOffset = read.toOffset;
    }
  }

  private void runRead(DiskRead read) {
    if (!reads.contains(read)) {
      return;
    }
    // Twice the estimate, because a read that stops early voids the reads after it.
    log.readBatches(
        read.fromOffset,
        read.toOffset,
        2 * readBytes,
        batches -> {
          replica.getNode().getBulkPacer().recordTransfer(batches);
          if (!batches.isEmpty()) {
            long entryCount =
                batches.getLast().getEndOffset() - batches.getFirst().getFirstOffset();
            entriesPerRead = Math.max(1, entryCount * readBytes / RecordBatch.countBytes(batches));
          }
          read.batches = batches;
          replica.requestFlush();
        });
  }
}
