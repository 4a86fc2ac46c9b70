package io.chainlog.replication.read;

import io.chainlog.cluster.OffsetRange;
import io.chainlog.cluster.OffsetRanges;
import io.chainlog.cluster.archive.ArchiveResult;
import io.chainlog.protocol.CompactedOffsetMessage;
import io.chainlog.protocol.DeletedOffsetMessage;
import io.chainlog.protocol.EntryFingerprints;
import io.chainlog.protocol.ErrorCode;
import io.chainlog.protocol.LostEndMessage;
import io.chainlog.protocol.LostRangeMessage;
import io.chainlog.protocol.RecordBatch;
import io.chainlog.protocol.Request;
import io.chainlog.replication.ClientConnection;
import io.chainlog.replication.LogBounds;
import io.chainlog.replication.RequestRefuser;
import io.chainlog.storage.LogStore;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The refusals that reads and subscriptions share. */
final class ReadRefusals {
  private static final int MAX_FINGERPRINT_READ_COUNT = 4096;

  private final RequestRefuser refuser;
  private final LogStore log;
  private final LogBounds bounds;
  private final ReadBarrier barrier;
  private final ReadServices services;
  private int fingerprintReadCount;

  ReadRefusals(ReadServices services, ReadBarrier barrier) {
    this.refuser = services.refuser();
    this.log = services.log();
    this.bounds = services.bounds();
    this.barrier = barrier;
    this.services = services;
  }

  /** Refuses a request that this member cannot answer now, though another one may. */
  void refuseTemporarily(ClientConnection connection, int correlationId, ErrorCode code) {
    String cause =
        switch (code) {
          case OVERLOADED -> "has too many unanswered reads";
          case UNAVAILABLE -> "cannot confirm the end of the log with all members";
          default -> "is not a serving member, or is repairing the requested data";
        };
    refuser.refuseRequest(
        connection,
        correlationId,
        code,
        "node %s %s (logId=%d)".formatted(refuser.getNodeId(), cause, log.getLogId()));
  }

  void refuseTrimmedTime(ClientConnection connection, Request.FindTimestamp query) {
    refuser.refuseRequest(
        connection,
        query.correlationId(),
        ErrorCode.OFFSET_TRIMMED,
        "entries at or after timestampMs=%d may have been trimmed; the log starts at startOffset=%d"
            .formatted(query.timestampMs(), bounds.getStartOffset()));
  }

  void referToSnapshot(ClientConnection connection, int correlationId, long offset) {
    refuser.refuseRequest(
        connection,
        correlationId,
        ErrorCode.OFFSET_TRIMMED,
        new CompactedOffsetMessage(offset, bounds.getStartOffset()).formatMessage());
  }

  /** Never {@code OFFSET_TRIMMED}, after which a reader would skip entries. */
  void refuseArchiveRead(
      ClientConnection connection, int correlationId, ArchiveResult.Failure<?> failure) {
    refuser.refuseRequest(
        connection,
        correlationId,
        failure.isCorrupt() ? ErrorCode.ARCHIVE_CORRUPT : ErrorCode.UNAVAILABLE,
        "node %s cannot read the archive: %s".formatted(refuser.getNodeId(), failure.message()));
  }

  /** Refuses an offset that is trimmed, missing here, or (after a read barrier) past the end. */
  void refuseOffset(ClientConnection connection, int correlationId, long offset) {
    if (offset >= 0 && offset < bounds.getFirstOffset()) {
      refuser.refuseRequest(
          connection,
          correlationId,
          ErrorCode.OFFSET_TRIMMED,
          DeletedOffsetMessage.formatMessage(offset, bounds.getFirstOffset()));
      return;
    }
    if (offset >= 0 && offset < bounds.getStartOffset() && bounds.hasCompactedPart()) {
      referToSnapshot(connection, correlationId, offset);
      return;
    }
    if (offset >= log.getStartOffset() && offset == bounds.getStartOffset() - 1) {
      refuseWithStoredFingerprint(connection, correlationId, offset);
      return;
    }
    boolean isLastTrimmed = offset >= 0 && offset == log.getStartOffset() - 1;
    if ((offset >= bounds.getStartOffset() && offset <= log.getCommitOffset())
        || (isLastTrimmed && log.isTrimBoundaryPending())) {
      refuseTemporarily(connection, correlationId, ErrorCode.NOT_SERVING);
      return;
    }
    long fingerprint =
        isLastTrimmed ? log.getTrimBoundary().fingerprint() : EntryFingerprints.UNKNOWN;
    if (fingerprint == EntryFingerprints.UNKNOWN
        && services.archive().isLastExpiredOffset(offset)) {
      refuseWithArchivedFingerprint(connection, correlationId, offset);
    } else {
      refuseOutsideRange(connection, correlationId, offset, fingerprint);
    }
  }

  private void refuseWithArchivedFingerprint(
      ClientConnection connection, int correlationId, long offset) {
    services
        .archive()
        .readExpiredFingerprint(
            result -> {
              if (result instanceof ArchiveResult.Failure<Long> failure && !failure.isCorrupt()) {
                refuseArchiveRead(connection, correlationId, failure);
              } else {
                refuseOutsideRange(
                    connection,
                    correlationId,
                    offset,
                    result instanceof ArchiveResult.Success<Long>(Long fingerprint)
                        ? fingerprint
                        : EntryFingerprints.UNKNOWN);
              }
            });
  }

  /** A reader that resumes at the start offset compares the entry before it. */
  private void refuseWithStoredFingerprint(
      ClientConnection connection, int correlationId, long offset) {
    if (fingerprintReadCount >= MAX_FINGERPRINT_READ_COUNT) {
      refuseTemporarily(connection, correlationId, ErrorCode.OVERLOADED);
      return;
    }
    fingerprintReadCount++;
    services
        .readThroughLog()
        .readBatches(
            offset,
            offset + 1,
            /* maxBytes= */ 1,
            batches -> {
              fingerprintReadCount--;
              if (batches.isEmpty() || offset >= bounds.getStartOffset()) {
                refuseTemporarily(connection, correlationId, ErrorCode.NOT_SERVING);
                return;
              }
              RecordBatch batch = batches.getFirst();
              refuseOutsideRange(
                  connection,
                  correlationId,
                  offset,
                  findLostRange(bounds.listAcceptedLosses(), batch) != null
                      ? EntryFingerprints.UNKNOWN
                      : EntryFingerprints.computeFingerprint(batch, batch.findEntryIndex(offset)));
            });
  }

  private void refuseOutsideRange(
      ClientConnection connection, int correlationId, long offset, long fingerprint) {
    ErrorCode code =
        offset >= 0 && offset < Math.max(log.getStartOffset(), bounds.getStartOffset())
            ? ErrorCode.OFFSET_TRIMMED
            : ErrorCode.OFFSET_OUT_OF_RANGE;
    refuser.refuseRequest(
        connection,
        correlationId,
        code,
        EntryFingerprints.addToMessage(
            "offset=%d is outside the valid range: startOffset=%d, latestOffset=%d"
                .formatted(offset, bounds.getStartOffset(), log.getCommitOffset()),
            fingerprint));
  }

  /**
   * Returns the batches before the first lost one of a read at {@code offset}. If there are none,
   * it refuses the request.
   */
  List<RecordBatch> selectBatchesOrRefuse(
      ClientConnection connection, int correlationId, long offset, List<RecordBatch> batches) {
    if (batches.isEmpty()) {
      refuseOffset(connection, correlationId, offset);
    }
    List<OffsetRange> acceptedLosses = bounds.listAcceptedLosses();
    for (int index = 0; index < batches.size(); index++) {
      OffsetRange lost = findLostRange(acceptedLosses, batches.get(index));
      if (lost != null) {
        if (index == 0) {
          refuseLostOffset(connection, correlationId, offset, lost);
        }
        return batches.subList(0, index);
      }
    }
    return batches;
  }

  /** An accepted loss also covers entries that this replica has regained since. */
  private static @Nullable OffsetRange findLostRange(
      List<OffsetRange> acceptedLosses, RecordBatch batch) {
    OffsetRange accepted = OffsetRanges.findRange(acceptedLosses, batch.getEndOffset() - 1);
    return accepted == null && batch.isGap()
        ? new OffsetRange(batch.getFirstOffset(), batch.getEndOffset())
        : accepted;
  }

  private void refuseLostOffset(
      ClientConnection connection, int correlationId, long offset, OffsetRange lost) {
    OffsetRange skipped = OffsetRanges.findRange(bounds.listSkippedRanges(), offset);
    // The wait for the leases of a lost chain starts when the controllers have recorded its gap.
    if (barrier.canReportLoss()
        && (skipped == null
            || OffsetRanges.findRange(bounds.listAcceptedLosses(), offset) != null)) {
      refuser.refuseRequest(
          connection,
          correlationId,
          ErrorCode.OFFSET_LOST,
          skipped == null
              ? LostRangeMessage.formatMessage(lost.fromOffset(), lost.toOffset())
              : LostEndMessage.formatMessage(
                  Math.max(skipped.fromOffset(), bounds.getFirstOffset()), skipped.toOffset()));
    } else {
      refuseTemporarily(connection, correlationId, ErrorCode.NOT_SERVING);
    }
  }
}
