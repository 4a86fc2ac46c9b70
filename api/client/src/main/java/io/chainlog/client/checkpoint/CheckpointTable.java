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

/** The newest readable value of each selected register in one log of a {@link CheckpointTopic}. */
final class CheckpointTable<V> {
  static final int ENTRIES_PER_READ = 100_000;

  record Page(List<LogEntry> entries, long nextOffset) {}

  record Row<V>(long requestId, V value) {}

  private final RegisterScan<V> scan;
  private final LogName log;
  private final long startOffset;
  private final Map<String, Row<V>> rows = new HashMap<>();

  private long nextOffset;
  private boolean hasLostRange;
  private boolean hasLostIds;

  private CheckpointTable(RegisterScan<V> scan, LogName log, long startOffset) {
    this.scan = scan;
    this.log = log;
    this.startOffset = startOffset;
    this.nextOffset = startOffset;
  }

  /** Reads the whole log, and starts again if a compaction trims it meanwhile. */
  static <V> CompletableFuture<CheckpointTable<V>> readLog(
      ChainlogClient client, LogName log, RegisterScan<V> scan) {
    return client
        .getOffsetRange(log)
        .thenCompose(
            range -> {
              var table = new CheckpointTable<>(scan, log, range.startOffset());
              table.hasLostIds = range.findEndOfLostIds() > 0;
              return table
                  .addEntries(client, range.latestOffset())
                  .exceptionallyCompose(
                      failure -> {
                        if (ChainlogException.findErrorCode(failure) != ErrorCode.OFFSET_TRIMMED) {
                          return CompletableFuture.failedFuture(failure);
                        }
                        table.rows.forEach(
                            (clientId, row) -> scan.recordReplacement(clientId, row.value(), null));
                        table.rows.clear();
                        return readLog(client, log, scan);
                      });
            });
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

  /** Returns whether a register may have a newer value than its row. */
  boolean hasLostRange() {
    return hasLostRange;
  }

  /** Returns whether the highest request id of a register may also be outdated. */
  boolean hasLostIds() {
    return hasLostIds;
  }

  /** Returns the rows by client id. */
  Map<String, Row<V>> getRows() {
    return rows;
  }

  private CompletableFuture<CheckpointTable<V>> addEntries(ChainlogClient client, long endOffset) {
    return nextOffset >= endOffset
        ? CompletableFuture.completedFuture(this)
        : addPage(client, endOffset).thenCompose(unused -> addEntries(client, endOffset));
  }

  private CompletableFuture<CheckpointTable<V>> addPage(ChainlogClient client, long endOffset) {
    return readPage(
            client, log, nextOffset, (int) Math.min(ENTRIES_PER_READ, endOffset - nextOffset))
        .thenApply(
            result -> {
              if (result.nextOffset() == nextOffset) {
                throw ReadPosition.ofOffset(endOffset).createHistoryFailure(log);
              }
              scan.readEntryCount.addAndGet(result.entries().size());
              hasLostRange |= result.entries().isEmpty();
              // In reverse, so that only a page's newest value of each register is decoded.
              var deletionIds = new HashMap<String, Long>();
              for (int index = result.entries().size() - 1; index >= 0; index--) {
                addEntry(result.entries().get(index), deletionIds);
              }
              nextOffset = result.nextOffset();
              return this;
            });
  }

  /** {@code deletionIds} has the highest tombstone of each register in the rest of the page. */
  private void addEntry(LogEntry entry, Map<String, Long> deletionIds) {
    String clientId = entry.getClientId();
    Row<V> previous = rows.get(clientId);
    if (!scan.filter.test(clientId)
        || (previous != null && previous.requestId() >= entry.getRequestId())
        || deletionIds.getOrDefault(clientId, -1L) >= entry.getRequestId()) {
      return;
    }
    if (RegisterDeletion.isTombstone(entry)) {
      deletionIds.put(clientId, entry.getRequestId());
      rows.remove(clientId);
      scan.recordReplacement(clientId, previous == null ? null : previous.value(), null);
      return;
    }
    V value = scan.decoder.apply(clientId, copyEntry(log, entry));
    rows.put(clientId, new Row<>(entry.getRequestId(), value));
    scan.recordReplacement(clientId, previous == null ? null : previous.value(), value);
  }
}
