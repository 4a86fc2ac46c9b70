package io.chainlog.replication.read;

import io.chainlog.cluster.archive.ArchiveResult;
import io.chainlog.cluster.archive.TimeSearchKey;
import io.chainlog.protocol.ErrorCode;
import io.chainlog.protocol.RecordBatch;
import io.chainlog.protocol.Request;
import io.chainlog.protocol.Response;
import io.chainlog.replication.ClientConnection;
import io.chainlog.replication.LogArchive;
import io.chainlog.storage.LookupResult;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.function.Consumer;

/**
 * The parts of {@link ReadQueries} that need the archive. They do not count as disk queries, so a
 * slow store takes no capacity from other readers.
 */
final class ArchiveQueries {

  private static final int ESTIMATED_ENTRY_BYTES = 1024;

  private final ReadServices services;
  private final LogArchive archive;
  private final ReadRefusals refusals;

  ArchiveQueries(ReadServices services, ReadRefusals refusals) {
    this.services = services;
    this.archive = services.archive();
    this.refusals = refusals;
  }

  /** Passes the batches of a trimmed offset to {@code sender}, unless it refuses {@code read}. */
  void readEntries(
      ClientConnection connection, Request.Read read, Consumer<List<RecordBatch>> sender) {
    if (read.maxEntries() == 1) {
      // The comparison of a position must not wait behind replays.
      startRead(connection, read, sender);
      return;
    }
    long deadlineNanos =
        services.scheduler().getMonotonicNanos() + ReadQueries.PACING_TIMEOUT_NANOS;
    services
        .workScheduler()
        .getReplayShare()
        .submitRead(
            Math.min(
                ReadQueries.getMaxBytes(read), (long) read.maxEntries() * ESTIMATED_ENTRY_BYTES),
            deadlineNanos,
            () -> {
              if (services.scheduler().getMonotonicNanos() - deadlineNanos > 0) {
                refusals.refuseTemporarily(connection, read.correlationId(), ErrorCode.OVERLOADED);
              } else {
                startRead(connection, read, sender);
              }
            });
  }

  private void startRead(
      ClientConnection connection, Request.Read read, Consumer<List<RecordBatch>> sender) {
    archive.readTrimmedBatches(
        read.fromOffset(),
        ReadQueries.getMaxBytes(read),
        handleResult(
            connection,
            read,
            batches ->
                sender.accept(
                    batches.stream()
                        .takeWhile(
                            batch -> batch.getFirstOffset() < read.fromOffset() + read.maxEntries())
                        .toList())));
  }

  /** {@code storedOffset} is the answer among the replica's own entries. */
  void findTimestamp(ClientConnection connection, Request.FindTimestamp query, long storedOffset) {
    long startOffset = services.bounds().getStartOffset();
    archive.findTrimmedTimestamp(
        new TimeSearchKey(query.timestampMs(), query.includesProducerTimestamps()),
        handleResult(
            connection,
            query,
            trimmedOffset -> {
              long offset = trimmedOffset < 0 ? storedOffset : trimmedOffset;
              if (offset <= startOffset && startOffset > services.bounds().getFirstOffset()) {
                refusals.refuseTrimmedTime(connection, query);
              } else {
                connection.sendResponse(new Response.QueryResult(query.correlationId(), offset));
              }
            }));
  }

  void findExpiredRequest(ClientConnection connection, Request.FindRequest query) {
    archive.findExpiredRequest(
        query.clientId().getBytes(StandardCharsets.UTF_8),
        query.requestId(),
        handleResult(
            connection,
            query,
            result -> {
              if (result instanceof LookupResult.Found found) {
                connection.sendResponse(
                    new Response.QueryResult(query.correlationId(), found.entry().offset()));
              } else {
                services
                    .refuser()
                    .refuseRequest(
                        connection,
                        query.correlationId(),
                        ErrorCode.REQUEST_EXPIRED,
                        "requestId=%d was used by a trimmed or lost entry"
                            .formatted(query.requestId()));
              }
            }));
  }

  private <T> Consumer<ArchiveResult<T>> handleResult(
      ClientConnection connection, Request.LogRequest request, Consumer<T> responder) {
    return result -> {
      switch (result) {
        case ArchiveResult.Success<T> success -> responder.accept(success.value());
        case ArchiveResult.Failure<T> failure ->
            refusals.refuseArchiveRead(connection, request.correlationId(), failure);
      }
    };
  }
}
