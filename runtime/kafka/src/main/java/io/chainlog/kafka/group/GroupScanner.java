package io.chainlog.kafka.group;

import io.chainlog.client.NewEntry;
import io.chainlog.client.checkpoint.CheckpointId;
import io.chainlog.client.checkpoint.CheckpointRecord;
import io.chainlog.client.checkpoint.CheckpointStore;
import io.chainlog.client.checkpoint.CheckpointTopic;
import io.chainlog.kafka.cluster.ClusterAccess;
import io.chainlog.protocol.TopicNames;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Reads the whole checkpoint topic once for all waiting requests. Confined to the gateway's loop.
 */
final class GroupScanner {
  private static final Logger LOGGER = LoggerFactory.getLogger(GroupScanner.class);

  /** A caller shares the next scan, because a running one may predate the caller's own write. */
  private final class SharedScan<V> {
    private CompletableFuture<Map<String, V>> lastScan =
        CompletableFuture.completedFuture(Map.of());
    private boolean isQueued;

    CompletableFuture<Map<String, V>> requestScan(
        Supplier<CompletableFuture<Map<String, V>>> scan) {
      if (!isQueued) {
        isQueued = true;
        lastScan =
            lastScan
                .handleAsync((_, _) -> isQueued = false, cluster.loop())
                .thenCompose(_ -> scan.get())
                .whenCompleteAsync((_, _) -> {}, cluster.loop());
      }
      return lastScan;
    }
  }

  private final ClusterAccess cluster;
  private final SharedScan<GroupSnapshot> groupScan = new SharedScan<>();
  private final SharedScan<Map<CheckpointId, CheckpointRecord>> offsetScan = new SharedScan<>();

  GroupScanner(ClusterAccess cluster) {
    this.cluster = cluster;
  }

  /** Returns the stored groups by checkpoint name. A native reader is an empty group. */
  CompletableFuture<Map<String, GroupSnapshot>> scanGroups() {
    return groupScan.requestScan(
        () ->
            new CheckpointTopic(cluster.getClient(), TopicNames.CHECKPOINTS)
                .readAllRegisters()
                .thenApply(GroupScanner::decodeGroups));
  }

  /** Returns the unverified checkpoints by their name. */
  CompletableFuture<Map<String, Map<CheckpointId, CheckpointRecord>>> scanOffsets() {
    return offsetScan.requestScan(
        () ->
            new CheckpointStore(cluster.getClient())
                .listRecords(_ -> true)
                .thenApply(GroupScanner::groupByName));
  }

  private static Map<String, Map<CheckpointId, CheckpointRecord>> groupByName(
      Map<CheckpointId, CheckpointRecord> records) {
    var groups = new HashMap<String, Map<CheckpointId, CheckpointRecord>>();
    records.forEach(
        (id, record) ->
            groups.computeIfAbsent(id.name(), _ -> new LinkedHashMap<>()).put(id, record));
    return groups;
  }

  private static Map<String, GroupSnapshot> decodeGroups(Map<String, NewEntry> registers) {
    var groups = new HashMap<String, GroupSnapshot>();
    registers.keySet().stream()
        .flatMap(clientId -> CheckpointId.findName(clientId).stream())
        .distinct()
        .forEach(name -> groups.put(name, decodeGroup(name, registers)));
    return groups;
  }

  /** Native clients can write any bytes to a register, which must not fail a listing. */
  private static GroupSnapshot decodeGroup(String name, Map<String, NewEntry> registers) {
    NewEntry stored = registers.get(CheckpointId.formatGroupClientId(name));
    try {
      return stored == null
          ? GroupSnapshot.createEmpty(name)
          : GroupSnapshot.decodeSnapshot(stored.payload());
    } catch (RuntimeException _) {
      LOGGER.warn("The stored membership of group {} is malformed", name);
      return GroupSnapshot.createEmpty(name);
    }
  }
}
