package io.chainlog.storage.engine;

import io.chainlog.cluster.EpochHistory;
import io.chainlog.cluster.LogPosition;
import io.chainlog.cluster.OffsetRange;
import io.chainlog.cluster.OffsetRanges;
import io.chainlog.cluster.TrimBoundary;
import io.chainlog.protocol.EntryFormat;
import io.chainlog.protocol.InvariantViolationError;
import io.chainlog.protocol.RecordBatch;
import io.chainlog.storage.dedup.ClientIndex;
import io.chainlog.storage.dedup.ClientQuery;
import io.chainlog.storage.dedup.HintIndex;
import io.chainlog.storage.dedup.LogClients;
import io.chainlog.storage.index.BatchQueue;
import io.chainlog.storage.index.DataFile;
import io.chainlog.storage.index.RangeSet;
import io.chainlog.storage.index.SegmentMap;
import io.chainlog.storage.index.SuspectRanges;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The state of one log and its transitions, which normal operation and recovery share. */
final class LogState {
  final int logId;
  final SegmentMap segments = new SegmentMap();
  final SuspectRanges suspectRanges = new SuspectRanges();

  /** All uncommitted batches, after the committed ones that are still cached. */
  final BatchQueue batches = new BatchQueue();

  /** The committed offsets from the start offset on whose entries have no hints. */
  final RangeSet uncoveredOffsets = new RangeSet();

  /** The offsets of gap batches, whose entries an operator has given up. */
  final RangeSet gapOffsets = new RangeSet();

  final LogClients clients;
  EpochHistory history = EpochHistory.EMPTY;
  long startOffset;

  /** The exact offset of the last trim, from format version 5 on. It can be inside a batch. */
  long trimOffset;

  long commitOffset;
  long endOffset;
  long lastTimestampMs;
  TrimBoundary trimBoundary = TrimBoundary.UNKNOWN;

  /** Whether the previous process may have been waiting for the fingerprint of the boundary. */
  boolean resumesBoundaryWait;

  long uncommittedBytes;
  boolean damagedSuffix;
  boolean tornSuffix;

  /** Whether entries were truncated and no batch was appended since. */
  boolean endsAtTruncation;

  /** Implies {@code damagedSuffix}, and is cleared with it. */
  boolean rebuilt;

  private final HintIndex hints;
  private final ClientIndex clientIndex;

  LogState(int logId, LogClients clients, ClientIndex clientIndex, HintIndex hints) {
    this.logId = logId;
    this.clients = clients;
    this.clientIndex = clientIndex;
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
    return !batch.isMarker() && history.containsBatch(batch.getEpoch(), batch.getFirstOffset());
  }

  /** Returns whether {@code batch} is this log's own, and lies in a missing range. */
  boolean isMissingBatch(RecordBatch batch) {
    return isOwnBatch(batch)
        && batch.getFirstOffset() >= startOffset
        && batch.getEndOffset() <= commitOffset
        && !segments.overlapsRange(batch.getFirstOffset(), batch.getEndOffset());
  }

  /**
   * Returns whether {@code batch} is the one before the start offset for which the file is kept.
   */
  boolean isLastTrimmedBatch(RecordBatch batch, DataFile source) {
    return batch.getEndOffset() == startOffset
        && isOwnBatch(batch)
        && suspectRanges.overlapsRange(source, startOffset - 1, startOffset);
  }

  /** Points the log at a copy of a batch, and returns whether the deduplication state lacked it. */
  boolean addCopiedBatch(RecordBatch batch, DataFile dataFile, int position) {
    segments.removeBatch(batch);
    segments.addBatch(batch, dataFile, position);
    lastTimestampMs = Math.max(lastTimestampMs, batch.getTimestampMs());
    return coverBatch(batch);
  }

  void clearSuffixFlags() {
    damagedSuffix = false;
    rebuilt = false;
    tornSuffix = false;
  }

  /**
   * Keeps only the suspect offsets that the log lacks or has given up, or that a lost suffix may
   * have committed. The last trimmed entry is needed until its fingerprint is known.
   */
  void resolveSuspectRanges() {
    if (!suspectRanges.getFiles().isEmpty()) {
      boolean needsSuffix = damagedSuffix || tornSuffix;
      var neededRanges =
          new ArrayList<>(segments.listGaps(startOffset, needsSuffix ? commitOffset : endOffset));
      if (needsSuffix) {
        neededRanges.add(new OffsetRange(commitOffset, Long.MAX_VALUE));
      }
      if (startOffset > 0 && !trimBoundary.hasFingerprint()) {
        neededRanges.addFirst(new OffsetRange(startOffset - 1, startOffset));
      }
      suspectRanges.retainRanges(OffsetRanges.mergeRanges(neededRanges, gapOffsets.listRanges()));
    }
  }

  void appendMarker(EpochHistory.Marker marker) {
    history = history.addMarker(marker, commitOffset);
    endOffset = marker.position().offset();
  }

  void appendBatch(RecordBatch batch, DataFile dataFile, int position) {
    segments.addBatch(batch, dataFile, position);
    addUncommittedBatch(batch);
    endsAtTruncation = false;
    endOffset = batch.getEndOffset();
    lastTimestampMs = Math.max(lastTimestampMs, batch.getTimestampMs());
  }

  void addUncommittedBatch(RecordBatch batch) {
    batches.addLast(batch);
    uncommittedBytes += batch.getByteCount();
  }

  void truncateAfter(LogPosition position) {
    endsAtTruncation |= position.offset() < endOffset;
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
      skipEntries(batch.getFirstOffset());
      if (batch.isGap()) {
        gapOffsets.addRange(batch.getFirstOffset(), batch.getEndOffset());
      } else {
        indexEntries(batch, /* addsIds= */ true, /* addsHints= */ true);
      }
      uncommittedBytes -= batch.getByteCount();
      commitOffset = batch.getEndOffset();
    }
    skipEntries(offset);
    commitOffset = Math.max(commitOffset, offset);
    endOffset = Math.max(endOffset, offset);
  }

  /** Adds what the deduplication state lacks of a committed batch, and returns whether it did. */
  boolean coverBatch(RecordBatch batch) {
    long fromOffset = batch.getFirstOffset();
    long toOffset = batch.getEndOffset();
    if (batch.isGap()) {
      // A gap needs no hints, and says nothing about the ids of the entries that it replaces.
      gapOffsets.addRange(fromOffset, toOffset);
      uncoveredOffsets.removeRange(fromOffset, toOffset);
      return true;
    }
    boolean addsIds = !clients.exactIds.coversRange(fromOffset, toOffset);
    boolean addsHints = uncoveredOffsets.overlapsRange(fromOffset, toOffset);
    if (!addsIds && !addsHints) {
      return false;
    }
    indexEntries(batch, addsIds, addsHints);
    clients.coverRange(fromOffset, toOffset);
    uncoveredOffsets.removeRange(fromOffset, toOffset);
    return true;
  }

  /** Records the loss of all hints. A gap needs none, and no rebuild reads it. */
  void uncoverHints() {
    uncoveredOffsets.addRange(startOffset, commitOffset);
    for (OffsetRange gap : gapOffsets.listRanges()) {
      uncoveredOffsets.removeRange(gap.fromOffset(), gap.toOffset());
    }
  }

  /** Returns the parts of committed {@code ranges} whose entries this replica cannot read. */
  List<OffsetRange> selectRangesWithoutEntries(List<OffsetRange> ranges) {
    List<OffsetRange> unreadableRanges =
        OffsetRanges.mergeRanges(listRemovedRanges(), listMissingRanges());
    return OffsetRanges.intersectRanges(ranges, unreadableRanges);
  }

  /** Returns the first part of committed {@code ranges} whose entries this replica holds. */
  @Nullable OffsetRange findFirstHeldRange(List<OffsetRange> ranges) {
    List<OffsetRange> heldRanges =
        ranges.isEmpty()
            ? ranges
            : OffsetRanges.subtractRanges(ranges, selectRangesWithoutEntries(ranges));
    return heldRanges.isEmpty() ? null : heldRanges.getFirst();
  }

  /**
   * Returns the offsets whose entries are gone from the log, so that no hint or copy has their ids.
   */
  List<OffsetRange> listRemovedRanges() {
    RangeSet offsets = RangeSet.copyRanges(gapOffsets.listRanges());
    offsets.addRange(0, startOffset);
    return offsets.listRanges();
  }

  /** Returns whether the hints and the client index together decide every request. */
  boolean decidesAllRequests() {
    return uncoveredOffsets.isEmpty()
        && clients.highestIds.isComplete()
        && (clients.exactIds.isComplete()
            || OffsetRanges.intersectRanges(
                    clients.exactIds.listUncoveredRanges(), listRemovedRanges())
                .isEmpty());
  }

  void raiseStartOffset(long offset) {
    trimBoundary = TrimBoundary.UNKNOWN.limitTimestamp(findTimestampBound(offset));
    segments.removeRange(startOffset, offset);
    uncoveredOffsets.removeRange(startOffset, offset);
    gapOffsets.removeRange(startOffset, offset);
    startOffset = offset;
  }

  /**
   * Returns an upper bound of the timestamps below {@code offset}, or 0 if no held batch gives one.
   */
  long findTimestampBound(long offset) {
    return segments.findNextSegment(offset - 1) == null ? 0 : lastTimestampMs;
  }

  /** Drops all committed batches from memory. */
  void evictCommittedBatches() {
    for (int count = batches.findIndex(commitOffset); count > 0; count--) {
      batches.removeFirst();
    }
  }

  private void skipEntries(long toOffset) {
    uncoveredOffsets.addRange(commitOffset, toOffset);
    clients.uncoverRange(commitOffset, toOffset);
  }

  private void indexEntries(RecordBatch batch, boolean addsIds, boolean addsHints) {
    byte[] bytes = batch.getBytes();
    long offset = batch.getFirstOffset();
    boolean isCommit = offset >= commitOffset;
    for (int index = RecordBatch.HEADER_BYTES;
        index < bytes.length;
        index += EntryFormat.getEntryLength(bytes, index)) {
      int idIndex = index + EntryFormat.HEADER_BYTES;
      int idLength = EntryFormat.getClientIdLength(bytes, index);
      long clientHash = clientIndex.hashClientId(bytes, idIndex, idLength);
      long requestId = EntryFormat.getRequestId(bytes, index);
      if (addsIds) {
        int row = clientIndex.openRow(clients, clientHash, bytes, idIndex, idLength);
        if (clientIndex.addId(clients, row, idLength, requestId) && isCommit) {
          byte[] clientId = Arrays.copyOfRange(bytes, idIndex, idIndex + idLength);
          clientIndex.requestPrefetch(new ClientQuery(clients, clientId, requestId));
        }
      }
      if (addsHints) {
        hints.addHint(HintIndex.computeKey(logId, clientHash, requestId), offset++);
      }
    }
  }

  private void checkBoundary(RecordBatch batch, long offset) {
    if (batch.getFirstOffset() < offset) {
      throw new InvariantViolationError(
          "logId=%d: offset=%d is inside %s".formatted(logId, offset, batch));
    }
  }
}
