package io.chainlog.http.api;

import io.chainlog.client.ChainlogClient;
import io.chainlog.client.ChainlogException;
import io.chainlog.client.LogEntry;
import io.chainlog.client.LogName;
import io.chainlog.client.ReadPosition;
import io.chainlog.client.ReadResult;
import io.chainlog.client.StartPosition;
import io.chainlog.protocol.ErrorCode;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * The result of one read, with the positions before and after it.
 *
 * @param latestOffset -1 if the member did not report it
 */
record Page(ReadPosition from, List<LogEntry> entries, ReadPosition next, long latestOffset) {
  private static final int MAX_RETRY_COUNT = 20;

  static CompletableFuture<Page> readPage(
      ChainlogClient client, LogName log, StartPosition start, int count) {
    return readPage(
        client, log, start, count, start instanceof StartPosition.BeforeEnd ? MAX_RETRY_COUNT : 0);
  }

  /** A trim may overtake an offset that was chosen from the log's range. */
  private static CompletableFuture<Page> readPage(
      ChainlogClient client, LogName log, StartPosition start, int count, int retryCount) {
    return client
        .findPosition(log, start)
        .thenCompose(from -> readAtPosition(client, log, from, count))
        .thenApply(
            page ->
                start instanceof StartPosition.Time time
                    ? page.dropEntriesBefore(time.timestampMs())
                    : page)
        .exceptionallyCompose(
            failure ->
                retryCount > 0
                        && ChainlogException.findErrorCode(failure) == ErrorCode.OFFSET_TRIMMED
                    ? readPage(client, log, start, count, retryCount - 1)
                    : CompletableFuture.failedFuture(failure));
  }

  /** Checks the position after the read, so that the result belongs to the checked history. */
  private static CompletableFuture<Page> readAtPosition(
      ChainlogClient client, LogName log, ReadPosition from, int count) {
    CompletableFuture<ReadResult> read = client.read(log, from.offset(), count);
    CompletableFuture<ReadResult> checked =
        from.hasFingerprint()
            ? read.handle((_, _) -> from)
                .thenCompose(_ -> client.checkPosition(log, from))
                .thenCompose(_ -> read)
            : read;
    return checked.thenCompose(
        result ->
            findNextPosition(client, log, from, result.entries())
                .thenApply(next -> new Page(from, result.entries(), next, result.latestOffset())));
  }

  private static CompletableFuture<ReadPosition> findNextPosition(
      ChainlogClient client, LogName log, ReadPosition from, List<LogEntry> entries) {
    ReadPosition next = entries.isEmpty() ? from : entries.getLast().getNextPosition();
    return next.hasFingerprint()
        ? CompletableFuture.completedFuture(next)
        : client.findPosition(log, next.offset());
  }

  private Page dropEntriesBefore(long timestampMs) {
    return new Page(
        from,
        entries.stream().dropWhile(entry -> entry.getTimestampMs() < timestampMs).toList(),
        next,
        latestOffset);
  }
}
