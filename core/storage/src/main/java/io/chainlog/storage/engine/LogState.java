package io.chainlog.storage.engine;

import io.chainlog.cluster.EpochHistory;
import io.chainlog.cluster.LogPosition;
import io.chainlog.cluster.OffsetRange;
import io.chainlog.protocol.EntryFormat;
import io.chainlog.protocol.InvariantViolationError;
import io.chainlog.protocol.RecordBatch;
import io.chainlog.storage.dedup.ClientTable;
import io.chainlog.storage.dedup.HintIndex;
import io.chainlog.storage.index.BatchQueue;
import io.chainlog.storage.index.DataFile;
import io.chainlog.storage.index.RangeSet;
import io.chainlog.storage.index.SegmentMap;
import java.util.List;

/** The state of one log and its transitions, which normal operation and recovery share. */
final class LogState {
  final int logId;
  final SegmentMap segments = new SegmentMap();

  /** All uncommitted batches, after the committed ones that are still cached. */
  final BatchQueue batches = new BatchQueue();

  /** The committed offsets whose entries the deduplication state lacks. */
  final RangeSet uncoveredOffsets = new RangeSet();

  final ClientTable clients;
  EpochHistory history = EpochHistory.EMPTY;
  long startOffset;
  long commitOffset;
  long endOffset;
  long lastTimestampMs;
  long uncommittedBytes;
  boolean damagedSuffix;
  private final HintIndex hints;

  LogState(int logId, long hashSeed, HintIndex hints) {
    this.logId = logId;
    this.clients = new ClientTable(hashSeed);
    this.hints = hints;
  }

  LogPosition getEndPosition() {
    return new LogPosition(history.getLastEpoch(), endOffset);
  }

  List<OffsetRange> listMissingRanges() {
    return segments.listGaps(startOffset, commitOffset);
  }

  /** Returns whether {@code batch} is the one that this log has, or lacks, at its offsets. */
  boolean isOwnBatch(RecordBatch batch) {
    return !batch.isMarker() && history.getEpochAt(batch.getFirstOffset()) == batch.getEpoch();
  }

  void appendMarker(LogPosition marker) {
    history = history.addMarker(marker);
    endOffset = marker.offset();
  }

  void appendBatch(RecordBatch batch, DataFile dataFile, int position) {
    segments.addBatch(batch, dataFile, position);
    addUncommittedBatch(batch);
    endOffset = batch.getEndOffset();
    lastTimestampMs = Math.max(lastTimestampMs, batch.getTimestampMs());
  }

  void addUncommittedBatch(RecordBatch batch) {
    batches.addLast(batch);
    uncommittedBytes += batch.getByteCount();
  }

  void truncateAfter(LogPosition position) {
    while (batches.findNextBatch(position.offset()) != null) {
      RecordBatch batch = batches.removeLast();
      checkBoundary(batch, position.offset());
      uncommittedBytes -= batch.getByteCount();
      segments.removeBatch(batch);
    }
    segments.removeRange(position.offset(), Long.MAX_VALUE);
    history = history.truncateAfter(position.epoch());
    endOffset = position.offset();
  }

  /** Raises the commit offset, and the end offset with it. Absent batches become missing. */
  void commitTo(long offset) {
    for (int index = batches.findIndex(commitOffset); index < batches.getBatchCount(); index++) {
      RecordBatch batch = batches.getBatch(index);
      if (batch.getEndOffset() > offset) {
        checkBoundary(batch, offset);
        break;
      }
      uncoveredOffsets.addRange(commitOffset, batch.getFirstOffset());
      coverBatch(batch);
      uncommittedBytes -= batch.getByteCount();
      commitOffset = batch.getEndOffset();
    }
    uncoveredOffsets.addRange(commitOffset, offset);
    commitOffset = Math.max(commitOffset, offset);
    endOffset = Math.max(endOffset, offset);
  }

  /** Adds the entries of a committed batch to the deduplication state. */
  void coverBatch(RecordBatch batch) {
    byte[] bytes = batch.getBytes();
    long offset = batch.getFirstOffset();
    for (int index = RecordBatch.HEADER_BYTES;
        index < bytes.length;
        index += EntryFormat.getEntryLength(bytes, index)) {
      int idIndex = index + EntryFormat.HEADER_BYTES;
      int idLength = EntryFormat.getClientIdLength(bytes, index);
      long clientHash = clients.hashClientId(bytes, idIndex, idLength);
      long requestId = EntryFormat.getRequestId(bytes, index);
      clients.raiseHighestId(clients.addClient(clientHash, bytes, idIndex, idLength), requestId);
      hints.addHint(HintIndex.computeKey(logId, clientHash, requestId), offset++);
    }
    uncoveredOffsets.removeRange(batch.getFirstOffset(), batch.getEndOffset());
  }

  /** Removes the committed batch at the start offset, and keeps its request ids as trimmed. */
  void trimBatch(RecordBatch batch) {
    byte[] bytes = batch.getBytes();
    for (int index = RecordBatch.HEADER_BYTES;
        index < bytes.length;
        index += EntryFormat.getEntryLength(bytes, index)) {
      int idIndex = index + EntryFormat.HEADER_BYTES;
      int idLength = EntryFormat.getClientIdLength(bytes, index);
      long clientHash = clients.hashClientId(bytes, idIndex, idLength);
      int client = clients.addClient(clientHash, bytes, idIndex, idLength);
      clients.raiseTrimmedId(client, EntryFormat.getRequestId(bytes, index));
    }
    segments.removeBatch(batch);
    raiseStartOffset(batch.getEndOffset());
  }

  void raiseStartOffset(long offset) {
    segments.removeRange(startOffset, offset);
    uncoveredOffsets.removeRange(startOffset, offset);
    startOffset = offset;
  }

  /** Drops all committed batches from memory. */
  void evictCommittedBatches() {
    for (int count = batches.findIndex(commitOffset); count > 0; count--) {
      batches.removeFirst();
    }
  }

  private void checkBoundary(RecordBatch batch, long offset) {
    if (batch.getFirstOffset() < offset) {
      throw new InvariantViolationError(
          "logId=%d: offset=%d is inside %s".formatted(logId, offset, batch));
    }
  }
}
