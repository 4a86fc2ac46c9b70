package io.chainlog.replication.read;

import io.chainlog.cluster.ClientPageRequest;
import io.chainlog.cluster.OffsetRange;
import io.chainlog.cluster.OffsetRanges;
import io.chainlog.protocol.ErrorCode;
import io.chainlog.protocol.Request;
import io.chainlog.protocol.Response;
import io.chainlog.replication.ClientConnection;
import io.chainlog.storage.dedup.ClientPageCodec;
import java.util.List;

/** Answers {@link Request.ListRequestIds}, with which an archive begins. */
final class RequestIdQueries {
  /** A page has up to 2 MiB. */
  private static final int MAX_RUNNING_COUNT = 2;

  private final ReadServices services;
  private final ReadRefusals refusals;
  private int runningCount;

  RequestIdQueries(ReadServices services, ReadRefusals refusals) {
    this.services = services;
    this.refusals = refusals;
  }

  /** Follows the read barrier, so that the commit offset is current. */
  void answerQuery(ClientConnection connection, Request.ListRequestIds query) {
    int correlationId = query.correlationId();
    long commitOffset = services.log().getCommitOffset();
    if (query.endOffset() <= 0
        || query.endOffset() > commitOffset
        || !ClientPageCodec.isValidResumeKey(query.exact(), query.resumeKey())) {
      services
          .refuser()
          .refuseRequest(
              connection,
              correlationId,
              ErrorCode.INVALID_ARGUMENT,
              "endOffset=%d must be in 1..%d, and resumeKey must be empty or that of a page"
                  .formatted(query.endOffset(), commitOffset));
      return;
    }
    if (runningCount == MAX_RUNNING_COUNT || !connection.isWritable()) {
      refusals.refuseTemporarily(connection, correlationId, ErrorCode.OVERLOADED);
      return;
    }
    runningCount++;
    List<OffsetRange> ranges = OffsetRanges.createRanges(0, query.endOffset());
    services
        .log()
        .exportClientPage(
            new ClientPageRequest(query.exact(), ranges, query.resumeKey()),
            page -> {
              runningCount--;
              if (page.ranges().equals(ranges)) {
                connection.sendResponse(
                    new Response.RequestIdPage(correlationId, page.rows(), page.resumeKey()));
              } else {
                refusals.refuseTemporarily(connection, correlationId, ErrorCode.NOT_SERVING);
              }
            });
  }
}
