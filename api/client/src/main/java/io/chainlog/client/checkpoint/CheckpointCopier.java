package io.chainlog.client.checkpoint;

import io.chainlog.client.ChainlogClient;
import io.chainlog.client.ChainlogException;
import io.chainlog.client.LogName;
import io.chainlog.client.NewEntry;
import io.chainlog.protocol.ErrorCode;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/**
 * Copies the current values in a range of a checkpoint log to its end, so that the range can be
 * trimmed. A copy is an ordinary compare-and-set write: if a save wins, the copy is unnecessary,
 * and if the copy wins, the save is repeated. So any number of copiers may run at any time.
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
   * later value. It fails if the range holds an entry that belongs to no register, which must be
   * kept.
   */
  public CompletableFuture<Long> copyCurrentValues(long startOffset, long endOffset) {
    if (startOffset >= endOffset) {
      return CompletableFuture.completedFuture(0L);
    }
    return CheckpointTable.readFirstPage(client, log, startOffset, endOffset)
        .thenCompose(
            page -> {
              // The continuation must not keep the page's values in memory.
              long nextOffset = page.getNextOffset();
              return copyPage(page)
                  .thenCompose(count -> copyCurrentValues(nextOffset, endOffset).thenApply(laterCount -> count + laterCount));
            });
  }

  private CompletableFuture<Long> copyPage(CheckpointTable page) {
    return client.getLogCount(log.topic())
        .thenApply(logCount -> checkRegisters(page, logCount))
        .thenCompose(
            values ->
                Futures.mapConcurrently(
                    List.copyOf(values.entrySet()),
                    value -> copyIfCurrent(value.getKey(), value.getValue())))
        .thenApply(results -> results.stream().filter(isCopied -> isCopied).count());
  }

  private Map<String, NewEntry> checkRegisters(CheckpointTable table, int logCount) {
    for (String clientId : table.getValues().keySet()) {
      if (!CheckpointRules.isRegister(clientId, log.index(), logCount)) {
        throw new ChainlogException(
            ErrorCode.INVALID_ARGUMENT,
            "log %s holds an entry that is not a checkpoint, with clientId=%s at or after offset=%d"
                .formatted(log, clientId, table.getStartOffset()));
      }
    }
    return table.getValues();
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
