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
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Predicate;

/** The newest value of each register in a range of one log of a {@link CheckpointTopic}. */
final class CheckpointTable {
  private static final int ENTRIES_PER_READ = 100_000;

  record Page(List<LogEntry> entries, long nextOffset) {}

  /**
   * The limits of one listing, which all its logs share.
   *
   * @param isValueNeeded by client id; another register is listed with an empty value
   */
  record Scan(Predicate<String> isValueNeeded, long maxBytes, AtomicLong heldBytes) {
    Scan(Predicate<String> isValueNeeded, long maxBytes) {
      this(isValueNeeded, maxBytes, new AtomicLong());
    }
  }

  private final Scan scan;
  private final LogName log;
  private final long startOffset;
  private final Map<String, NewEntry> values = new HashMap<>();

  private long nextOffset;

  private CheckpointTable(Scan scan, LogName log, long startOffset) {
    this.scan = scan;
    this.log = log;
    this.startOffset = startOffset;
    this.nextOffset = startOffset;
  }

  /** Reads the whole log, and starts again if a compaction trims it meanwhile. */
  static CompletableFuture<CheckpointTable> readLog(ChainlogClient client, LogName log, Scan scan) {
    return client
        .getOffsetRange(log)
        .thenCompose(
            range -> {
              var table = new CheckpointTable(scan, log, range.startOffset());
              return table
                  .addEntries(client, range.latestOffset())
                  .exceptionallyCompose(
                      failure -> {
                        if (ChainlogException.findErrorCode(failure) != ErrorCode.OFFSET_TRIMMED) {
                          return CompletableFuture.failedFuture(failure);
                        }
                        table
                            .values
                            .values()
                            .forEach(value -> scan.heldBytes().addAndGet(-countBytes(value)));
                        table.values.clear();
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
              result.entries().forEach(this::addEntry);
              nextOffset = result.nextOffset();
              return this;
            });
  }

  private void addEntry(LogEntry entry) {
    String clientId = entry.getClientId();
    NewEntry previous = values.get(clientId);
    if (previous != null && previous.requestId() >= entry.getRequestId()) {
      return;
    }
    NewEntry value =
        scan.isValueNeeded().test(clientId)
            ? copyEntry(log, entry)
            : NewEntry.of(log, new byte[0]).withRequestId(entry.getRequestId());
    values.put(clientId, value);
    if (scan.heldBytes()
            .addAndGet(countBytes(value) - (previous == null ? 0 : countBytes(previous)))
        > scan.maxBytes()) {
      throw new ChainlogException(
          ErrorCode.OVERLOADED,
          "the values of topic %s exceed maxBytes=%d, an eighth of the heap, at clientId=%s"
              .formatted(log.topic(), scan.maxBytes(), clientId));
    }
  }

  private static long countBytes(NewEntry value) {
    return value.payload().length
        + value.extension().headers().stream()
            .mapToLong(
                header ->
                    header.name().length() + (header.value() == null ? 0L : header.value().length))
            .sum();
  }
}
