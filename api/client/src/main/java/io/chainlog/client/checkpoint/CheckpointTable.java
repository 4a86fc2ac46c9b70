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

/** The newest value of each register in a range of one log of a {@link CheckpointTopic}. */
final class CheckpointTable {
  private static final int ENTRIES_PER_READ = 100_000;

  record Page(List<LogEntry> entries, long nextOffset) {}

  private final LogName log;
  private final long startOffset;
  private final Map<String, NewEntry> values = new HashMap<>();

  private long nextOffset;

  private CheckpointTable(LogName log, long startOffset) {
    this.log = log;
    this.startOffset = startOffset;
    this.nextOffset = startOffset;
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
    return new CheckpointTable(log, startOffset).addEntries(client, endOffset);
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

  private CompletableFuture<CheckpointTable> addEntries(ChainlogClient client, long endOffset) {
    return nextOffset >= endOffset
        ? CompletableFuture.completedFuture(this)
        : addPage(client, endOffset).thenCompose(unused -> addEntries(client, endOffset));
  }

  private CompletableFuture<CheckpointTable> addPage(ChainlogClient client, long endOffset) {
    return readPage(
            client, log, nextOffset, (int) Math.min(ENTRIES_PER_READ, endOffset - nextOffset))
        .thenApply(
            result -> {
              if (result.nextOffset() == nextOffset) {
                throw ReadPosition.ofOffset(endOffset).createHistoryFailure(log);
              }
              for (LogEntry entry : result.entries()) {
                values.merge(
                    entry.getClientId(),
                    copyEntry(log, entry),
                    (older, newer) -> newer.requestId() > older.requestId() ? newer : older);
              }
              nextOffset = result.nextOffset();
              return this;
            });
  }
}
