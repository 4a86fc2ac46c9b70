package io.chainlog.replication.read;

import io.chainlog.protocol.ErrorCode;
import io.chainlog.protocol.LostRangeMessage;
import io.chainlog.protocol.RecordBatch;
import io.chainlog.replication.ClientConnection;
import io.chainlog.replication.RequestRefuser;
import io.chainlog.storage.LogStore;
import java.util.List;

/** The refusals that reads and subscriptions share. */
final class ReadRefusals {
  private final RequestRefuser refuser;
  private final LogStore log;

  ReadRefusals(LogStore log, RequestRefuser refuser) {
    this.refuser = refuser;
    this.log = log;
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
    if (offset >= log.getStartOffset() && offset <= log.getCommitOffset()) {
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
        "offset=%d is outside the valid range: startOffset=%d, latestOffset=%d"
            .formatted(offset, log.getStartOffset(), log.getCommitOffset()));
  }

  /**
   * Returns the batches before the first gap of a read at {@code offset}. If there are none, it
   * refuses the request.
   */
  List<RecordBatch> selectBatchesOrRefuse(
      ClientConnection connection, int correlationId, long offset, List<RecordBatch> batches) {
    int count = 0;
    while (count < batches.size() && !batches.get(count).isGap()) {
      count++;
    }
    if (batches.isEmpty()) {
      refuseOffset(connection, correlationId, offset);
    } else if (count == 0) {
      RecordBatch gap = batches.getFirst();
      refuser.refuseRequest(
          connection, correlationId, ErrorCode.OFFSET_LOST, LostRangeMessage.formatMessage(gap));
    }
    return batches.subList(0, count);
  }
}
