package io.chainlog.client.checkpoint;

import io.chainlog.client.ChainlogClient;
import io.chainlog.client.ChainlogException;
import io.chainlog.client.LogEntry;
import io.chainlog.client.LogName;
import io.chainlog.client.NewEntry;
import io.chainlog.client.ReadPosition;
import io.chainlog.protocol.ErrorCode;
import io.chainlog.protocol.LostRangeMessage;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/** The newest value of each register in a range of one log of a {@link CheckpointTopic}. */
final class CheckpointTable {
  private static final int ENTRIES_PER_READ = 100_000;

  record Page(List<LogEntry> entries, long nextOffset) {}

  private final LogName log;
  private final long startOffset;
  private final Map<String, NewEntry> values = new HashMap<>();

  CheckpointTable(LogName log, long startOffset) {
    this.log = log;
    this.startOffset = startOffset;
  }

  /** Reads the whole log, and starts again if a compaction trims it meanwhile. */
  static CompletableFuture<CheckpointTable> readLog(ChainlogClient client, LogName log) {
    return client
        .getOffsetRange(log)
        .thenCompose(range -> readRange(client, log, range.startOffset(), range.latestOffset()))
        .exceptionallyCompose(
            failure ->
                ChainlogException.findErrorCode(failure) == ErrorCode.OFFSET_TRIMMED
                    ? readLog(client, log)
                    : CompletableFuture.failedFuture(failure));
  }

  /** Reads {@code [startOffset, endOffset)}. */
  static CompletableFuture<CheckpointTable> readRange(
      ChainlogClient client, LogName log, long startOffset, long endOffset) {
    var table = new CheckpointTable(log, startOffset);
    return scanRange(client, log, startOffset, endOffset, table::addEntry)
        .thenApply(unused -> table);
  }

  /** Unlike {@code entry}, the copy does not keep a batch in memory. */
  static NewEntry copyEntry(LogName log, LogEntry entry) {
    return NewEntry.of(log, entry.getPayload())
        .withRequestId(entry.getRequestId())
        .withHeaders(entry.getHeaders());
  }

  /** Skips a lost range, which would otherwise block listing and compaction permanently. */
  static CompletableFuture<Page> readPage(
      ChainlogClient client, LogName log, long fromOffset, int maxEntries) {
    return client
        .read(log, fromOffset, maxEntries)
        .thenApply(result -> new Page(result.entries(), fromOffset + result.entries().size()))
        .exceptionallyCompose(
            failure ->
                ChainlogException.findErrorCode(failure) == ErrorCode.OFFSET_LOST
                    ? CompletableFuture.completedFuture(
                        new Page(
                            List.of(),
                            LostRangeMessage.parseNextOffset(String.valueOf(failure.getMessage()))))
                    : CompletableFuture.failedFuture(failure));
  }

  long getStartOffset() {
    return startOffset;
  }

  /** Returns the values by client id. */
  Map<String, NewEntry> getValues() {
    return values;
  }

  void addEntry(LogEntry entry) {
    values.merge(
        entry.getClientId(),
        copyEntry(log, entry),
        (older, newer) -> newer.requestId() > older.requestId() ? newer : older);
  }

  /** Passes the entries of {@code [fromOffset, endOffset)} to {@code visitor}, in order. */
  static CompletableFuture<Void> scanRange(
      ChainlogClient client,
      LogName log,
      long fromOffset,
      long endOffset,
      Consumer<LogEntry> visitor) {
    if (fromOffset >= endOffset) {
      return CompletableFuture.allOf();
    }
    return readPage(
            client, log, fromOffset, (int) Math.min(ENTRIES_PER_READ, endOffset - fromOffset))
        .thenCompose(
            result -> {
              if (result.nextOffset() == fromOffset) {
                throw ReadPosition.ofOffset(endOffset).createHistoryFailure(log);
              }
              result.entries().forEach(visitor);
              return scanRange(client, log, result.nextOffset(), endOffset, visitor);
            });
  }
}
