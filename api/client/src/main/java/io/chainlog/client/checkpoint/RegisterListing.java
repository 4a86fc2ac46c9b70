package io.chainlog.client.checkpoint;

import io.chainlog.client.ChainlogClient;
import io.chainlog.client.LogName;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;

/**
 * One listing of registers, which agrees with {@link CheckpointTopic#readRegister} after a data
 * loss. A register whose newest value is lost has either a former value in a log with a lost range,
 * or only its registration, because compaction copies no former value. In a topic of one log, the
 * client index stands in for the registry.
 */
final class RegisterListing<V> {
  private final ChainlogClient client;
  private final CheckpointTopic topic;
  private final LogName registryLog;
  private final RegisterScan<V> scan;
  private final Map<String, Optional<V>> values = new ConcurrentHashMap<>();

  RegisterListing(
      ChainlogClient client, CheckpointTopic topic, LogName registryLog, RegisterScan<V> scan) {
    this.client = client;
    this.topic = topic;
    this.registryLog = registryLog;
    this.scan = scan;
  }

  CompletableFuture<Map<String, Optional<V>>> readLogs(List<Integer> logIndexes) {
    return Futures.mapConcurrently(
            logIndexes,
            index ->
                CheckpointTable.readLog(client, new LogName(registryLog.topic(), index), scan)
                    .thenCompose(this::addTable))
        .thenCompose(unused -> client.getLogCount(registryLog.topic()))
        .thenCompose(
            logCount ->
                logCount == 1 ? addIndexedRegisters() : addRegistrations(logIndexes, logCount))
        .thenApply(unused -> values);
  }

  CompletableFuture<Map<String, Optional<V>>> lookUpRegisters(Collection<String> clientIds) {
    return Futures.mapConcurrently(List.copyOf(clientIds), this::reloadValue)
        .thenApply(unused -> values);
  }

  private CompletableFuture<Void> addTable(CheckpointTable<V> table) {
    table.getRows().forEach((clientId, row) -> values.put(clientId, Optional.of(row.value())));
    if (!table.hasLostRange()) {
      return CompletableFuture.allOf();
    }
    return Futures.mapConcurrently(
            List.copyOf(table.getRows().entrySet()),
            row ->
                table.hasLostIds()
                    ? reloadValue(row.getKey())
                    : verifyValue(row.getKey(), row.getValue().requestId()))
        .thenAccept(unused -> {});
  }

  private CompletableFuture<Void> verifyValue(String clientId, long requestId) {
    return topic
        .getHighestRequestId(clientId)
        .thenCompose(
            highestId -> highestId > requestId ? reloadValue(clientId) : CompletableFuture.allOf());
  }

  /** Adds the registers of which no value was read. Their first write may also be unfinished. */
  private CompletableFuture<Void> addRegistrations(List<Integer> logIndexes, int logCount) {
    RegisterScan<Boolean> absentIds =
        RegisterScan.createIdScan(
            clientId ->
                logIndexes.contains(CheckpointTopic.selectLogIndex(clientId, logCount))
                    && !values.containsKey(clientId)
                    && scan.filter.test(clientId));
    return CheckpointTable.readLog(client, registryLog, absentIds)
        .thenCompose(
            registry -> {
              scan.readEntryCount.addAndGet(absentIds.readEntryCount.get());
              return Futures.mapConcurrently(
                  List.copyOf(registry.getRows().keySet()), this::reloadValue);
            })
        .thenAccept(unused -> {});
  }

  private CompletableFuture<Void> addIndexedRegisters() {
    return new ClientIdListing(
            client,
            registryLog,
            clientId -> !values.containsKey(clientId) && scan.filter.test(clientId))
        .listIdsOfLostRanges()
        .thenCompose(clientIds -> lookUpRegisters(clientIds))
        .thenAccept(unused -> {});
  }

  private CompletableFuture<Void> reloadValue(String clientId) {
    return topic
        .readRegister(clientId)
        .thenAccept(
            stored ->
                stored.ifPresent(
                    entry ->
                        scan.replaceValue(
                            values, clientId, Optional.of(scan.decoder.apply(clientId, entry)))))
        .exceptionallyCompose(
            failure -> {
              if (!CheckpointTopic.isValueLost(failure)) {
                return CompletableFuture.failedFuture(failure);
              }
              scan.replaceValue(values, clientId, Optional.empty());
              return CompletableFuture.allOf();
            });
  }
}
