package io.chainlog.replication.read;

import io.chainlog.cluster.OffsetRange;
import io.chainlog.cluster.OffsetRanges;
import io.chainlog.protocol.EntryFingerprints;
import io.chainlog.protocol.ErrorCode;
import io.chainlog.protocol.LostRangeMessage;
import io.chainlog.protocol.RecordBatch;
import io.chainlog.replication.ClientConnection;
import io.chainlog.replication.RequestRefuser;
import io.chainlog.storage.LogStore;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The refusals that reads and subscriptions share. */
final class ReadRefusals {
  private final RequestRefuser refuser;
  private final LogStore log;
  private final Supplier<List<OffsetRange>> acceptedLosses;
  private final ReadBarrier barrier;

  ReadRefusals(ReadServices services, ReadBarrier barrier) {
    this.refuser = services.refuser();
    this.log = services.log();
    this.acceptedLosses = services.acceptedLosses();
    this.barrier = barrier;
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

  /** Refuses an offset that is trimmed, missing here, or (after a read barrier) past the end. */
  void refuseOffset(ClientConnection connection, int correlationId, long offset) {
    boolean isLastTrimmed = offset >= 0 && offset == log.getStartOffset() - 1;
    if ((offset >= log.getStartOffset() && offset <= log.getCommitOffset())
        || (isLastTrimmed && log.isTrimBoundaryPending())) {
      refuseTemporarily(connection, correlationId, ErrorCode.NOT_SERVING);
      return;
    }
    ErrorCode code =
        offset >= 0 && offset < log.getStartOffset()
            ? ErrorCode.OFFSET_TRIMMED
            : ErrorCode.OFFSET_OUT_OF_RANGE;
    refuser.refuseRequest(
        connection,
        correlationId,
        code,
        EntryFingerprints.addToMessage(
            "offset=%d is outside the valid range: startOffset=%d, latestOffset=%d"
                .formatted(offset, log.getStartOffset(), log.getCommitOffset()),
            isLastTrimmed ? log.getTrimBoundary().fingerprint() : EntryFingerprints.UNKNOWN));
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
    for (int index = 0; index < batches.size(); index++) {
      OffsetRange lost = findLostRange(batches.get(index));
      if (lost != null) {
        if (index == 0) {
          refuseLostRange(connection, correlationId, lost);
        }
        return batches.subList(0, index);
      }
    }
    return batches;
  }

  /** An accepted loss also covers entries that this replica has regained since. */
  private @Nullable OffsetRange findLostRange(RecordBatch batch) {
    OffsetRange accepted = OffsetRanges.findRange(acceptedLosses.get(), batch.getEndOffset() - 1);
    return accepted == null && batch.isGap()
        ? new OffsetRange(batch.getFirstOffset(), batch.getEndOffset())
        : accepted;
  }

  private void refuseLostRange(ClientConnection connection, int correlationId, OffsetRange lost) {
    if (barrier.canReportLoss()) {
      refuser.refuseRequest(
          connection,
          correlationId,
          ErrorCode.OFFSET_LOST,
          LostRangeMessage.formatMessage(lost.fromOffset(), lost.toOffset()));
    } else {
      refuseTemporarily(connection, correlationId, ErrorCode.NOT_SERVING);
    }
  }
}
