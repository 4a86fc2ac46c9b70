package io.chainlog.client.checkpoint;

import io.chainlog.client.ChainlogClient;
import io.chainlog.client.ChainlogException;
import io.chainlog.client.LogEntry;
import io.chainlog.client.LogName;
import io.chainlog.client.ReadPosition;
import io.chainlog.protocol.EntryFormat;
import io.chainlog.protocol.ErrorCode;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BinaryOperator;

/**
 * Copies the current values in a range of a checkpoint log to its end, so that the range can be
 * trimmed. A copy is an ordinary compare-and-set write: if a save wins, the copy is unnecessary,
 * and if the copy wins, the save is repeated. So any number of copiers may run at any time. A
 * tombstone is not copied.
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
   * later value or is deleted. It fails if the range holds an entry that belongs to no register,
   * which must be kept.
   */
  public CompletableFuture<Long> copyCurrentValues(long startOffset, long endOffset) {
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
              return copyPage(page.entries())
                  .thenCompose(
                      count ->
                          copyCurrentValues(nextOffset, endOffset)
                              .thenApply(laterCount -> count + laterCount));
            });
  }

  private CompletableFuture<Long> copyPage(List<LogEntry> entries) {
    return client
        .getLogCount(log.topic())
        .thenCompose(
            logCount ->
                Futures.mapConcurrently(selectNewestValues(entries, logCount), this::copyIfCurrent))
        .thenApply(results -> results.stream().filter(isCopied -> isCopied).count());
  }

  private List<LogEntry> selectNewestValues(List<LogEntry> entries, int logCount) {
    var values = new HashMap<String, LogEntry>();
    for (LogEntry entry : entries) {
      String clientId = entry.getClientId();
      if (!CheckpointRules.isRegister(clientId, log.index(), logCount)) {
        throw new ChainlogException(
            ErrorCode.INVALID_ARGUMENT,
            "log %s holds an entry that is not a checkpoint, with clientId=%s at offset=%d"
                .formatted(log, clientId, entry.getOffset()));
      }
      values.merge(
          clientId, entry, BinaryOperator.maxBy(Comparator.comparingLong(LogEntry::getRequestId)));
    }
    return List.copyOf(values.values());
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
                return finishDeletion(value.getClientId(), highestId).thenApply(unused -> false);
              }
              if (highestId > value.getRequestId() || RegisterDeletion.isTombstone(value)) {
                return CompletableFuture.completedFuture(false);
              }
              byte[] copy = value.copyEncodedEntry();
              EntryFormat.setRequestId(copy, 0, value.getRequestId() + 1);
              return appendAfter(value.getRequestId(), copy);
            });
  }

  private CompletableFuture<?> finishDeletion(String clientId, long highestId) {
    long endId = RegisterDeletion.findEndId(highestId);
    CompletableFuture<?> valueDeletion =
        highestId == endId
            ? CompletableFuture.allOf()
            : appendAfter(highestId, RegisterDeletion.encodeTombstone(log, clientId, endId));
    return valueDeletion.thenCompose(unused -> topic.deleteRegistration(log, clientId, endId));
  }

  /**
   * The condition marks the entry as a compaction's. The head fails it with {@code OFFSET_LOST} if
   * an accepted loss after the entry with {@code requestId} may have held a later write.
   */
  private CompletableFuture<Boolean> appendAfter(long requestId, byte[] entry) {
    return CheckpointTopic.detectConflict(client.appendGroup(log, requestId, requestId, entry));
  }
}
