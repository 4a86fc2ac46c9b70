package io.chainlog.client.checkpoint;

import static java.util.Objects.requireNonNull;

import io.chainlog.client.ChainlogClient;
import io.chainlog.client.ChainlogException;
import io.chainlog.client.LogEntry;
import io.chainlog.client.LogName;
import io.chainlog.client.ReadPosition;
import io.chainlog.client.TopicLayout;
import io.chainlog.protocol.ErrorCode;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListMap;

/**
 * A listing of registers that is updated from the entries appended since. It does not notice the
 * loss of a value that it has already read, unless the log's end is lost too.
 */
public final class RegisterCache<V> {
  private final String topic;
  private final TopicLayout layout;
  private final List<LogName> logs;
  private final RegisterScan<V> scan;
  private final NavigableMap<String, Optional<V>> values = new ConcurrentSkipListMap<>();

  /** {@code values} reflects at least the entries before these positions. */
  private final Map<LogName, ReadPosition> positions = new ConcurrentHashMap<>();

  private RegisterCache(String topic, TopicLayout layout, RegisterScan<V> scan) {
    this.topic = topic;
    this.layout = layout;
    this.scan = scan;
    logs =
        CheckpointTopic.listValueLogIndexes(layout.logCount()).stream()
            .map(index -> new LogName(topic, index))
            .toList();
  }

  /** Reads the whole topic. The memory limit of {@code scan} also applies to later updates. */
  public static <V> CompletableFuture<RegisterCache<V>> loadCache(
      ChainlogClient client, String topic, RegisterScan<V> scan) {
    return client
        .getTopicLayout(topic)
        .thenCompose(layout -> new RegisterCache<>(topic, layout, scan).scanTopic(client));
  }

  /** Returns a view, as in {@link CheckpointTopic#readRegisters}, that is valid between updates. */
  public NavigableMap<String, Optional<V>> getValues() {
    return Collections.unmodifiableNavigableMap(values);
  }

  /**
   * Applies every write that completed before this call, or returns false if the cache must be
   * loaded again. Calls must not overlap.
   */
  public CompletableFuture<Boolean> updateValues(ChainlogClient client) {
    return Futures.mapConcurrently(
            logs,
            log ->
                client
                    .getLatestOffset(log)
                    .thenCompose(endOffset -> applyEntries(client, log, endOffset)))
        .thenCompose(unused -> client.getTopicLayout(topic))
        .thenApply(layout::equals)
        .exceptionallyCompose(
            failure -> {
              ErrorCode code = ChainlogException.findErrorCode(failure);
              return code != null && code.isRetryable() && code != ErrorCode.OVERLOADED
                  ? CompletableFuture.failedFuture(failure)
                  : CompletableFuture.completedFuture(false);
            });
  }

  private CompletableFuture<RegisterCache<V>> scanTopic(ChainlogClient client) {
    return Futures.mapConcurrently(
            logs,
            log ->
                client
                    .getLatestOffset(log)
                    .thenCompose(offset -> client.findPosition(log, offset))
                    .thenAccept(position -> positions.put(log, position)))
        .thenCompose(unused -> new CheckpointTopic(client, topic).readRegisters(scan))
        .thenAccept(values::putAll)
        .thenApply(unused -> this);
  }

  /** The position is compared after the read, so the page belongs to the same history. */
  private CompletableFuture<Void> applyEntries(ChainlogClient client, LogName log, long endOffset) {
    ReadPosition position = requireNonNull(positions.get(log));
    if (position.offset() >= endOffset) {
      return client.checkPosition(log, position);
    }
    int entryCount =
        (int) Math.min(CheckpointTable.ENTRIES_PER_READ, endOffset - position.offset());
    return client
        .read(log, position.offset(), entryCount)
        .thenCompose(
            page ->
                client
                    .checkPosition(log, position)
                    .thenRun(
                        () -> {
                          if (page.entries().isEmpty()) {
                            throw ReadPosition.ofOffset(endOffset).createHistoryFailure(log);
                          }
                          page.entries().forEach(entry -> applyEntry(log, entry));
                        }))
        .thenCompose(
            unused ->
                requireNonNull(positions.get(log)).offset() < endOffset
                    ? applyEntries(client, log, endOffset)
                    : CompletableFuture.allOf());
  }

  /** The last entry is the value, because a register's writers name the previous request id. */
  private void applyEntry(LogName log, LogEntry entry) {
    String clientId = entry.getClientId();
    if (RegisterDeletion.isTombstone(entry)) {
      scan.replaceValue(values, clientId, Optional.empty());
      values.remove(clientId);
    } else if (scan.filter.test(clientId)) {
      V value = scan.decoder.apply(clientId, CheckpointTable.copyEntry(log, entry));
      scan.replaceValue(values, clientId, Optional.of(value));
    }
    positions.put(log, entry.getNextPosition());
  }
}
