package io.chainlog.replication.read;

import io.chainlog.cluster.OffsetRanges;
import io.chainlog.protocol.EntryFingerprints;
import io.chainlog.protocol.ErrorCode;
import io.chainlog.protocol.RecordBatch;
import io.chainlog.protocol.Request;
import io.chainlog.protocol.Response;
import io.chainlog.replication.ClientConnection;
import io.chainlog.replication.ClientIdExpiry;
import io.chainlog.replication.LogBounds;
import io.chainlog.replication.copy.BulkPacer;
import io.chainlog.storage.LogStore;
import io.chainlog.storage.LookupResult;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.function.LongSupplier;

/**
 * Answers reads and queries. Every answer that depends on the end of the log passes the barrier.
 */
final class ReadQueries {
  /** An interleaved log costs a disk request for each batch, and other reads wait behind them. */
  static final int MAX_READ_BYTES = 1 << 20;

  /** A smaller read occupies the disk about as long as a sync does, so it is not paced. */
  private static final int MIN_PACED_BYTES = 32 << 10;

  /** After this wait for the pacer the client has probably asked another member. */
  static final long PACING_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(2);

  private static final int MAX_DISK_QUERY_COUNT = 4096;

  private final ReadServices services;
  private final LogStore log;
  private final LogBounds bounds;
  private final ReadBarrier barrier;
  private final ReadRefusals refusals;
  private final ArchiveQueries archiveQueries;
  private final RequestIdQueries requestIdQueries;
  private int diskQueryCount;

  ReadQueries(ReadServices services, ReadBarrier barrier, ReadRefusals refusals) {
    this.services = services;
    this.log = services.log();
    this.bounds = services.bounds();
    this.barrier = barrier;
    this.refusals = refusals;
    this.archiveQueries = new ArchiveQueries(services, refusals);
    this.requestIdQueries = new RequestIdQueries(services, refusals);
  }

  void handleQuery(ClientConnection connection, Request.LogRequest request) {
    if (request instanceof Request.Read read) {
      if (read.maxEntries() <= 0 || (read.maxBytes() <= 0 && !read.isFingerprintRead())) {
        services
            .refuser()
            .refuseRequest(
                connection,
                read.correlationId(),
                ErrorCode.INVALID_ARGUMENT,
                "maxEntries=%d and maxBytes=%d must be positive"
                    .formatted(read.maxEntries(), read.maxBytes()));
        return;
      }
      // Committed entries are immutable, so a read that ends below the commit offset needs only
      // the lease.
      if (barrier.hasLease()
          && read.fromOffset() >= bounds.getStartOffset()
          && read.fromOffset() <= log.getCommitOffset() - read.maxEntries()) {
        readEntries(connection, read, -1);
        return;
      }
    }
    barrier.addWaiter(
        () -> answerAfterBarrier(connection, request),
        code -> refusals.refuseTemporarily(connection, request.correlationId(), code));
  }

  private void answerAfterBarrier(ClientConnection connection, Request.LogRequest request) {
    int correlationId = request.correlationId();
    switch (request) {
      case Request.Read read -> readEntries(connection, read, log.getCommitOffset());
      case Request.GetOffsetRange _ -> connection.sendResponse(bounds.describeRange(correlationId));
      case Request.GetHighestRequestId query -> findHighestRequestId(connection, query);
      case Request.ListRequestIds query -> requestIdQueries.answerQuery(connection, query);
      case Request.FindRequest query -> findRequest(connection, query);
      case Request.FindSizeBoundary query -> findSizeBoundary(connection, query);
      case Request.FindTimestamp query -> findTimestamp(connection, query);
      default -> refusals.refuseTemporarily(connection, correlationId, ErrorCode.NOT_SERVING);
    }
  }

  private void readEntries(ClientConnection connection, Request.Read read, long latestOffset) {
    int correlationId = read.correlationId();
    long fromOffset = read.fromOffset();
    if (fromOffset < bounds.getStartOffset() || fromOffset > log.getCommitOffset()) {
      refusals.refuseOffset(connection, correlationId, fromOffset);
    } else if (fromOffset == log.getCommitOffset()) {
      connection.sendResponse(createAnswer(read, List.of(), latestOffset));
    } else if (bounds.isServedFromArchive(fromOffset)) {
      archiveQueries.readEntries(
          connection, read, batches -> sendEntries(connection, read, batches, latestOffset));
    } else if (beginDiskQuery(connection, correlationId)) {
      long toOffset = Math.min(log.getCommitOffset(), fromOffset + read.maxEntries());
      scheduleRead(connection, read, toOffset, latestOffset);
    }
  }

  private void scheduleRead(
      ClientConnection connection, Request.Read read, long toOffset, long latestOffset) {
    long fromOffset = read.fromOffset();
    int maxBytes = getMaxBytes(read);
    long entryBytes =
        log.getStoredBytes()
            / Math.max(1, OffsetRanges.countEntries(log.listEntryRanges(log.getEndOffset())));
    long expectedBytes = Math.min(maxBytes, (toOffset - fromOffset) * entryBytes);
    Consumer<List<RecordBatch>> respond =
        batches -> completeRead(connection, read, batches, latestOffset);
    if (expectedBytes < MIN_PACED_BYTES || log.findCachedBatch(fromOffset) != null) {
      services.readThroughLog().readBatches(fromOffset, toOffset, maxBytes, respond);
      return;
    }
    BulkPacer pacer = services.bulkPacer();
    long deadlineNanos = services.scheduler().getMonotonicNanos() + PACING_TIMEOUT_NANOS;
    LongSupplier pacedRead =
        () -> {
          if (services.scheduler().getMonotonicNanos() - deadlineNanos > 0
              || !connection.isWritable()) {
            diskQueryCount--;
            refusals.refuseTemporarily(connection, read.correlationId(), ErrorCode.OVERLOADED);
            return 0;
          }
          services
              .readThroughLog()
              .readBatches(
                  fromOffset,
                  toOffset,
                  maxBytes,
                  respond.andThen(batches -> pacer.recordTransfer(expectedBytes, batches)));
          return expectedBytes;
        };
    services
        .workScheduler()
        .getReplayShare()
        .submitRead(expectedBytes, deadlineNanos, () -> pacer.submitRead(pacedRead::getAsLong));
  }

  private void completeRead(
      ClientConnection connection,
      Request.Read read,
      List<RecordBatch> batches,
      long latestOffset) {
    diskQueryCount--;
    sendEntries(connection, read, batches, latestOffset);
  }

  private void sendEntries(
      ClientConnection connection,
      Request.Read read,
      List<RecordBatch> batches,
      long latestOffset) {
    List<RecordBatch> readable =
        refusals.selectBatchesOrRefuse(
            connection, read.correlationId(), read.fromOffset(), batches);
    if (readable.isEmpty()) {
      return;
    }
    if (connection.isWritable()) {
      connection.sendResponse(createAnswer(read, readable, latestOffset));
    } else {
      refusals.refuseTemporarily(connection, read.correlationId(), ErrorCode.OVERLOADED);
    }
  }

  static int getMaxBytes(Request.Read read) {
    return Math.clamp(read.maxBytes(), 1, MAX_READ_BYTES);
  }

  private static Response createAnswer(
      Request.Read read, List<RecordBatch> batches, long latestOffset) {
    if (!read.isFingerprintRead()) {
      return new Response.Entries(read.correlationId(), batches, latestOffset);
    }
    long fingerprint = EntryFingerprints.UNKNOWN;
    if (!batches.isEmpty()) {
      RecordBatch batch = batches.getFirst();
      fingerprint =
          EntryFingerprints.computeFingerprint(batch, batch.findEntryIndex(read.fromOffset()));
    }
    return new Response.QueryResult(read.correlationId(), fingerprint);
  }

  private void findHighestRequestId(
      ClientConnection connection, Request.GetHighestRequestId query) {
    if (!beginDiskQuery(connection, query.correlationId())) {
      return;
    }
    log.findHighestRequestId(
        query.clientId().getBytes(StandardCharsets.UTF_8),
        highestId -> {
          diskQueryCount--;
          if (refuseIfExpired(connection, query.correlationId(), query.clientId())) {
            return;
          }
          if (highestId.isPresent()) {
            connection.sendResponse(
                new Response.QueryResult(query.correlationId(), highestId.getAsLong()));
          } else {
            refusals.refuseTemporarily(connection, query.correlationId(), ErrorCode.NOT_SERVING);
          }
        });
  }

  private void findRequest(ClientConnection connection, Request.FindRequest query) {
    int correlationId = query.correlationId();
    if (!beginDiskQuery(connection, correlationId)) {
      return;
    }
    services
        .requestIds()
        .getLocator()
        .findRequest(
            query.clientId().getBytes(StandardCharsets.UTF_8),
            query.requestId(),
            /* comparedBytes= */ 0,
            result -> {
              diskQueryCount--;
              if (refuseIfExpired(connection, correlationId, query.clientId())) {
                return;
              }
              switch (result) {
                case LookupResult.Found found ->
                    connection.sendResponse(
                        new Response.QueryResult(correlationId, found.entry().offset()));
                case LookupResult.Absent _ ->
                    connection.sendResponse(new Response.QueryResult(correlationId, -1));
                case LookupResult.Expired _ -> archiveQueries.findExpiredRequest(connection, query);
                case LookupResult.Undecidable _ ->
                    services
                        .refuser()
                        .refuseRequest(
                            connection,
                            correlationId,
                            ErrorCode.REQUEST_UNDECIDABLE,
                            "requestId=%d is not in the log, but a trimmed or lost entry may have used it"
                                .formatted(query.requestId()));
                case LookupResult.Undetermined _ ->
                    refusals.refuseTemporarily(connection, correlationId, ErrorCode.NOT_SERVING);
              }
            });
  }

  /** Follows the lookup, during which the index may have forgotten the client id. */
  private boolean refuseIfExpired(ClientConnection connection, int correlationId, String clientId) {
    byte[] bytes = clientId.getBytes(StandardCharsets.UTF_8);
    String refusal = new ClientIdExpiry(log, services.clock()).findRefusal(bytes, 0, bytes.length);
    if (refusal != null) {
      services
          .refuser()
          .refuseRequest(connection, correlationId, ErrorCode.REQUEST_UNDECIDABLE, refusal);
    }
    return refusal != null;
  }

  private void findSizeBoundary(ClientConnection connection, Request.FindSizeBoundary query) {
    if (!beginDiskQuery(connection, query.correlationId())) {
      return;
    }
    log.findSizeBoundary(
        query.byteCount(),
        offset -> {
          diskQueryCount--;
          connection.sendResponse(
              new Response.QueryResult(
                  query.correlationId(),
                  Math.clamp(offset, bounds.getFirstOffset(), log.getCommitOffset())));
        });
  }

  private void findTimestamp(ClientConnection connection, Request.FindTimestamp query) {
    if (!beginDiskQuery(connection, query.correlationId())) {
      return;
    }
    LongConsumer responder =
        offset -> {
          diskQueryCount--;
          if (offset >= 0
              && bounds.hasCompactedPart()
              && (query.includesProducerTimestamps() || offset <= bounds.getStartOffset())) {
            refusals.referToSnapshot(
                connection, query.correlationId(), Math.max(offset, bounds.getStartOffset()));
          } else if (offset >= 0
              && (query.includesProducerTimestamps() || isTimeTrimmed(query.timestampMs(), offset))
              && bounds.getStartOffset() < log.getStartOffset()) {
            archiveQueries.findTimestamp(connection, query, offset);
          } else if (offset < 0
              || (isTimeTrimmed(query.timestampMs(), offset) && log.isTrimBoundaryPending())) {
            refusals.refuseTemporarily(connection, query.correlationId(), ErrorCode.NOT_SERVING);
          } else if (isTimeTrimmed(query.timestampMs(), offset)
              || Math.max(offset, bounds.getFirstOffset()) < bounds.getStartOffset()) {
            refusals.refuseTrimmedTime(connection, query);
          } else {
            connection.sendResponse(
                new Response.QueryResult(
                    query.correlationId(), Math.max(offset, bounds.getFirstOffset())));
          }
        };
    if (query.includesProducerTimestamps()) {
      services.readThroughLog().findProducerTimestamp(query.timestampMs(), responder);
    } else {
      services.readThroughLog().findTimestamp(query.timestampMs(), responder);
    }
  }

  /**
   * Returns whether a trimmed entry may be at or after the time whose first held one is at {@code
   * offset}.
   */
  private boolean isTimeTrimmed(long timestampMs, long offset) {
    return log.getStartOffset() > bounds.getFirstOffset()
        && offset <= log.getStartOffset()
        && timestampMs <= log.getTrimmedTimestampMs();
  }

  private boolean beginDiskQuery(ClientConnection connection, int correlationId) {
    if (diskQueryCount >= MAX_DISK_QUERY_COUNT || !connection.isWritable()) {
      refusals.refuseTemporarily(connection, correlationId, ErrorCode.OVERLOADED);
      return false;
    }
    diskQueryCount++;
    return true;
  }
}
