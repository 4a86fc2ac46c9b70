package io.chainlog.http.api;

import io.chainlog.client.ChainlogClient;
import io.chainlog.client.ChainlogException;
import io.chainlog.client.LogEntry;
import io.chainlog.client.LogName;
import io.chainlog.client.ReadPosition;
import io.chainlog.client.StartPosition;
import io.chainlog.protocol.ErrorCode;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * The positions before and after one read. It has no entries, which would retain their batches.
 *
 * @param latestOffset -1 if the member did not report it
 */
record Page(ReadPosition from, int entryCount, ReadPosition next, long latestOffset) {
  private static final int MAX_RETRY_COUNT = 20;

  /** Passes the entries of each attempt to {@code entryHandler} as soon as they arrive. */
  static CompletableFuture<Page> readPage(
      ChainlogClient client,
      LogName log,
      StartPosition start,
      int count,
      Consumer<List<LogEntry>> entryHandler) {
    long minTimestampMs =
        start instanceof StartPosition.Time time ? time.timestampMs() : Long.MIN_VALUE;
    Consumer<List<LogEntry>> filter =
        entries ->
            entryHandler.accept(
                entries.stream()
                    .dropWhile(entry -> entry.getTimestampMs() < minTimestampMs)
                    .toList());
    return retryAfterTrim(
        () ->
            client
                .findPosition(log, start)
                .thenCompose(from -> readAtPosition(client, log, from, count, filter)),
        start instanceof StartPosition.BeforeEnd ? MAX_RETRY_COUNT : 0);
  }

  /** A trim may overtake an offset that was chosen from the log's range. */
  private static CompletableFuture<Page> retryAfterTrim(
      Supplier<CompletableFuture<Page>> read, int retryCount) {
    return read.get()
        .exceptionallyCompose(
            failure ->
                retryCount > 0
                        && ChainlogException.findErrorCode(failure) == ErrorCode.OFFSET_TRIMMED
                    ? retryAfterTrim(read, retryCount - 1)
                    : CompletableFuture.failedFuture(failure));
  }

  /** Checks the position after the read, so that the result belongs to the checked history. */
  private static CompletableFuture<Page> readAtPosition(
      ChainlogClient client,
      LogName log,
      ReadPosition from,
      int count,
      Consumer<List<LogEntry>> entryHandler) {
    CompletableFuture<Page> read =
        client
            .read(log, from.offset(), count)
            .thenApply(
                result -> {
                  List<LogEntry> entries = result.entries();
                  entryHandler.accept(entries);
                  ReadPosition next =
                      entries.isEmpty() ? from : entries.getLast().getNextPosition();
                  return new Page(from, entries.size(), next, result.latestOffset());
                });
    CompletableFuture<Page> checked =
        from.hasFingerprint()
            ? read.handle((_, _) -> from)
                .thenCompose(_ -> client.checkPosition(log, from))
                .thenCompose(_ -> read)
            : read;
    return checked.thenCompose(page -> page.addFingerprint(client, log));
  }

  private CompletableFuture<Page> addFingerprint(ChainlogClient client, LogName log) {
    return next.hasFingerprint()
        ? CompletableFuture.completedFuture(this)
        : client
            .findPosition(log, next.offset())
            .thenApply(found -> new Page(from, entryCount, found, latestOffset));
  }
}
