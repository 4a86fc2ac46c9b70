package io.chainlog.client.checkpoint;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.chainlog.client.ChainlogClient;
import io.chainlog.client.LogEntry;
import io.chainlog.client.LogName;
import io.chainlog.client.NewEntry;
import io.chainlog.client.ReadPosition;
import io.chainlog.protocol.EntryFormat;
import io.chainlog.protocol.Header;
import io.chainlog.protocol.Request;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BinaryOperator;
import java.util.function.Function;

/**
 * Copies the current values in a range of a checkpoint log to its end, so that the range can be
 * trimmed. A copy is an ordinary compare-and-set write: if a save wins, the copy is unnecessary,
 * and if the copy wins, the save is repeated. So any number of copiers may run at any time.
 *
 * <p>A tombstone is not copied. A plain entry, which only release 1.0.0 admitted, becomes the value
 * of the register {@code retained:OFFSET}, with its former ids and time as headers.
 */
public final class CheckpointCopier {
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
   * later value or is deleted.
   */
  public CompletableFuture<Long> copyCurrentValues(long startOffset, long endOffset) {
    return client
        .getLogCount(log.topic())
        .thenCompose(
            logCount -> sumPages(startOffset, endOffset, page -> copyPage(page, logCount)));
  }

  /** Returns the number of entries in {@code [startOffset, endOffset)} that are no checkpoints. */
  public CompletableFuture<Long> countPlainEntries(long startOffset, long endOffset) {
    return client
        .getLogCount(log.topic())
        .thenCompose(
            logCount ->
                sumPages(
                    startOffset,
                    endOffset,
                    page ->
                        CompletableFuture.completedFuture(
                            page.stream().filter(entry -> isPlain(entry, logCount)).count())));
  }

  private CompletableFuture<Long> sumPages(
      long startOffset, long endOffset, Function<List<LogEntry>, CompletableFuture<Long>> counter) {
    if (startOffset >= endOffset) {
      return CompletableFuture.completedFuture(0L);
    }
    int maxEntries = (int) Math.min(Integer.MAX_VALUE, endOffset - startOffset);
    return CheckpointTable.readPage(client, log, startOffset, maxEntries)
        .thenCompose(
            page -> {
              // Only one page is in memory at a time, so the continuation must not refer to it.
              long nextOffset = page.nextOffset();
              if (nextOffset == startOffset) {
                throw ReadPosition.ofOffset(endOffset).createHistoryFailure(log);
              }
              return counter
                  .apply(page.entries())
                  .thenCompose(
                      count ->
                          sumPages(nextOffset, endOffset, counter)
                              .thenApply(laterCount -> count + laterCount));
            });
  }

  private CompletableFuture<Long> copyPage(List<LogEntry> entries, int logCount) {
    var plainEntries = new ArrayList<LogEntry>();
    var values = new HashMap<String, LogEntry>();
    for (LogEntry entry : entries) {
      if (isPlain(entry, logCount)) {
        plainEntries.add(entry);
      } else {
        values.merge(
            entry.getClientId(),
            entry,
            BinaryOperator.maxBy(Comparator.comparingLong(LogEntry::getRequestId)));
      }
    }
    return Futures.mapConcurrently(plainEntries, this::retainEntry)
        .thenCompose(
            unused -> Futures.mapConcurrently(List.copyOf(values.values()), this::copyIfCurrent))
        .thenApply(
            results -> plainEntries.size() + results.stream().filter(isCopied -> isCopied).count());
  }

  private boolean isPlain(LogEntry entry, int logCount) {
    return !CheckpointRules.isRegister(entry.getClientId(), log.index(), logCount);
  }

  /** Any refusal fails the compaction, because it could mean that no copy exists. */
  private CompletableFuture<Long> retainEntry(LogEntry entry) {
    var headers = new ArrayList<>(entry.getHeaders());
    headers.add(Header.ofText("original-client-id", entry.getClientId()));
    headers.add(Header.ofText("original-request-id", Long.toString(entry.getRequestId())));
    headers.add(Header.ofText("original-timestamp-ms", Long.toString(entry.getTimestampMs())));
    var copy = new NewEntry(log, entry.getPayload(), 0, entry.getExtension().withHeaders(headers));
    String clientId = CheckpointRules.formatRetainedClientId(entry.getOffset());
    return client.appendGroup(
        log, Request.NO_REQUEST_ID, copy.encodeEntry(clientId.getBytes(UTF_8)));
  }

  /** Copies the stored bytes, because not every stored header can be encoded again. */
  private CompletableFuture<Boolean> copyIfCurrent(LogEntry value) {
    return client
        .getHighestRequestId(log, value.getClientId())
        .thenCompose(
            highestId -> {
              // A reset after a data loss may have continued the block of a tombstone.
              if (RegisterDeletion.isTombstone(value)
                  && (highestId == value.getRequestId() || RegisterDeletion.isEndId(highestId))) {
                return topic
                    .finishDeletion(log, value.getClientId(), highestId)
                    .thenApply(unused -> false);
              }
              if (highestId > value.getRequestId() || RegisterDeletion.isTombstone(value)) {
                return CompletableFuture.completedFuture(false);
              }
              byte[] copy = value.copyEncodedEntry();
              EntryFormat.setRequestId(copy, 0, value.getRequestId() + 1);
              return CheckpointTopic.detectConflict(
                  client.appendGroup(log, value.getRequestId(), copy));
            });
  }
}
