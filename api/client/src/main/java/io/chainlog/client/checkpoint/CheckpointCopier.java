package io.chainlog.client.checkpoint;

import io.chainlog.client.AppendResult;
import io.chainlog.client.ChainlogClient;
import io.chainlog.client.LogEntry;
import io.chainlog.client.LogName;
import io.chainlog.client.NewEntry;
import io.chainlog.protocol.EntryFormat;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.regex.Pattern;

/**
 * Copies the current values in a range of a checkpoint log to its end, so that the range can be
 * trimmed. A copy is an ordinary compare-and-set write: if a save wins, the copy is unnecessary,
 * and if the copy wins, the save is repeated. So any number of copiers may run at any time.
 *
 * <p>A plain entry, which belongs to no register of this log, is copied to the registry log with
 * the client id {@code moved/LOG/OFFSET/CLIENT_ID}. Deduplication makes that idempotent.
 */
public final class CheckpointCopier {
  private static final Pattern MOVED_PREFIX = Pattern.compile("^moved/[0-9]+/[0-9]+/");

  private final ChainlogClient client;
  private final LogName log;
  private final CheckpointTopic topic;

  public CheckpointCopier(ChainlogClient client, LogName log) {
    this.client = client;
    this.log = log;
    this.topic = new CheckpointTopic(client, log.topic());
  }

  /**
   * Returns the number of copies once every register of {@code [startOffset, endOffset)} has a
   * later value, and every plain entry has a copy.
   */
  public CompletableFuture<Long> copyCurrentValues(long startOffset, long endOffset) {
    var table = new CheckpointTable(log, startOffset);
    var plainOffsets = new ArrayList<Long>();
    return scanRange(
            startOffset, endOffset, table::addEntry, entry -> plainOffsets.add(entry.getOffset()))
        .thenCompose(unused -> movePlainEntries(plainOffsets))
        .thenCompose(
            unused ->
                Futures.mapConcurrently(
                    List.copyOf(table.getValues().entrySet()),
                    value -> copyIfCurrent(value.getKey(), value.getValue())))
        .thenApply(
            results -> plainOffsets.size() + results.stream().filter(isCopied -> isCopied).count());
  }

  /** Returns the number of plain entries in {@code [startOffset, endOffset)}. */
  public CompletableFuture<Long> countPlainEntries(long startOffset, long endOffset) {
    var plainCount = new AtomicLong();
    return scanRange(startOffset, endOffset, entry -> {}, entry -> plainCount.incrementAndGet())
        .thenApply(unused -> plainCount.get());
  }

  private CompletableFuture<Void> scanRange(
      long startOffset,
      long endOffset,
      Consumer<LogEntry> valueVisitor,
      Consumer<LogEntry> plainVisitor) {
    return client
        .getLogCount(log.topic())
        .thenCompose(
            logCount ->
                CheckpointTable.scanRange(
                    client,
                    log,
                    startOffset,
                    endOffset,
                    entry ->
                        (isRegister(entry.getClientId(), logCount) ? valueVisitor : plainVisitor)
                            .accept(entry)));
  }

  private boolean isRegister(String clientId, int logCount) {
    return CheckpointId.findName(clientId).isPresent()
        && CheckpointTopic.selectLogIndex(clientId, logCount) == log.index();
  }

  /** One at a time, which keeps their order and bounds the memory. */
  private CompletableFuture<?> movePlainEntries(List<Long> offsets) {
    CompletableFuture<?> moved = CompletableFuture.allOf();
    for (long offset : offsets) {
      moved =
          moved
              .thenCompose(unused -> client.read(log, offset, 1))
              .thenCompose(result -> movePlainEntry(result.entries().get(0)));
    }
    return moved;
  }

  private CompletableFuture<Long> movePlainEntry(LogEntry entry) {
    // In a topic of one log, each compaction moves the entry again.
    String clientId =
        "moved/"
            + log.index()
            + "/"
            + entry.getOffset()
            + "/"
            + MOVED_PREFIX.matcher(entry.getClientId()).replaceFirst("");
    while (clientId.getBytes(StandardCharsets.UTF_8).length > EntryFormat.MAX_CLIENT_ID_BYTES) {
      clientId = clientId.substring(0, clientId.offsetByCodePoints(clientId.length(), -1));
    }
    var copy =
        new NewEntry(
            new LogName(log.topic(), 0),
            entry.getPayload(),
            entry.getRequestId(),
            entry.getExtension());
    return client.withClientId(clientId).append(copy).thenApply(AppendResult::getOffsetOrThrow);
  }

  private CompletableFuture<Boolean> copyIfCurrent(String clientId, NewEntry value) {
    return client
        .getHighestRequestId(log, clientId)
        .thenCompose(
            highestId ->
                highestId > value.requestId()
                    ? CompletableFuture.completedFuture(false)
                    : topic.writeRegister(
                        clientId,
                        value.requestId() + 1,
                        value.payload(),
                        value.extension().headers()));
  }
}
