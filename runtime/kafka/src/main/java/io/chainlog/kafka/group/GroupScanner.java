package io.chainlog.kafka.group;

import io.chainlog.client.NewEntry;
import io.chainlog.client.checkpoint.CheckpointId;
import io.chainlog.client.checkpoint.CheckpointRecord;
import io.chainlog.client.checkpoint.CheckpointStore;
import io.chainlog.client.checkpoint.CheckpointTopic;
import io.chainlog.client.checkpoint.RegisterScan;
import io.chainlog.kafka.cluster.ClusterAccess;
import io.chainlog.protocol.TopicNames;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/**
 * Reads the whole checkpoint topic once for all waiting requests. Confined to the gateway's loop.
 */
final class GroupScanner {
  /** Bounds the memory of the values. Further lookups share a scan. */
  private static final int MAX_LOOKUP_COUNT = 4;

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
  private final SharedScan<GroupSummary> groupScan = new SharedScan<>();
  private final SharedScan<Map<CheckpointId, Optional<CheckpointRecord>>> offsetScan =
      new SharedScan<>();

  /** The checkpoint names for which the next scan of offsets was requested. */
  private final Set<String> requestedNames = new HashSet<>();

  /**
   * Names that have a register in the checkpoint topic {@code knownTopicId}. It never removes one.
   */
  private Set<String> knownNames = Set.of();

  private long knownTopicId;
  private int lookupCount;

  GroupScanner(ClusterAccess cluster) {
    this.cluster = cluster;
  }

  /**
   * Returns the stored groups by checkpoint name. A native reader, or a lost membership, is an
   * empty group.
   */
  CompletableFuture<Map<String, GroupSummary>> scanGroups() {
    return groupScan.requestScan(
        () ->
            new CheckpointTopic(cluster.getClient(), TopicNames.CHECKPOINTS)
                .readRegisters(
                    new RegisterScan<>(
                        clientId -> CheckpointId.findName(clientId).isPresent(),
                        GroupScanner::decodeMembership,
                        summary -> summary.map(GroupSummary::estimateBytes).orElse(0L)))
                .thenApply(GroupScanner::collectGroups));
  }

  /**
   * Returns one group of {@link #scanGroups}, if possible without a scan, because librdkafka
   * describes each group in a request of its own.
   *
   * @param topicId that of the checkpoint topic
   */
  CompletableFuture<Optional<GroupSummary>> findGroup(String name, long topicId) {
    if (lookupCount == MAX_LOOKUP_COUNT) {
      return scanForGroup(name, topicId);
    }
    var topic = new CheckpointTopic(cluster.getClient(), TopicNames.CHECKPOINTS);
    lookupCount++;
    return topic
        .readRegister(CheckpointId.formatGroupClientId(name))
        .exceptionallyCompose(
            failure ->
                CheckpointTopic.isValueLost(failure)
                    ? CompletableFuture.completedFuture(Optional.empty())
                    : CompletableFuture.failedFuture(failure))
        .whenCompleteAsync((_, _) -> lookupCount--, cluster.loop())
        .thenCompose(
            stored -> {
              if (stored.isPresent()) {
                return CompletableFuture.completedFuture(
                    Optional.of(GroupSummary.decodeSummary(name, stored.get().payload())));
              }
              return topicId == knownTopicId && knownNames.contains(name)
                  ? CompletableFuture.completedFuture(Optional.of(GroupSummary.createEmpty(name)))
                  : scanForGroup(name, topicId);
            });
  }

  private CompletableFuture<Optional<GroupSummary>> scanForGroup(String name, long topicId) {
    return scanGroups()
        .thenApply(
            groups -> {
              knownNames = groups.keySet();
              knownTopicId = topicId;
              return Optional.ofNullable(groups.get(name));
            });
  }

  /** Returns the unverified checkpoints with the name {@code name}. A lost one is empty. */
  CompletableFuture<Map<CheckpointId, Optional<CheckpointRecord>>> scanOffsets(String name) {
    requestedNames.add(name);
    return offsetScan
        .requestScan(
            () -> {
              Set<String> names = Set.copyOf(requestedNames);
              requestedNames.clear();
              return new CheckpointStore(cluster.getClient())
                  .listOptionalRecords(
                      id -> names.contains(id.name()), /* includesMetadata= */ true)
                  .thenApply(GroupScanner::groupByName);
            })
        .thenApply(offsets -> offsets.getOrDefault(name, Map.of()));
  }

  private static <V> Map<String, Map<CheckpointId, V>> groupByName(Map<CheckpointId, V> records) {
    var groups = new HashMap<String, Map<CheckpointId, V>>();
    records.forEach(
        (id, record) ->
            groups.computeIfAbsent(id.name(), _ -> new LinkedHashMap<>()).put(id, record));
    return groups;
  }

  /** Returns empty for the register of an offset. */
  private static Optional<GroupSummary> decodeMembership(String clientId, NewEntry value) {
    return CheckpointId.findName(clientId)
        .filter(name -> CheckpointId.formatGroupClientId(name).equals(clientId))
        .map(name -> GroupSummary.decodeSummary(name, value.payload()));
  }

  private static Map<String, GroupSummary> collectGroups(
      Map<String, Optional<Optional<GroupSummary>>> registers) {
    var groups = new HashMap<String, GroupSummary>();
    registers.forEach(
        (clientId, stored) -> {
          String name = CheckpointId.findName(clientId).orElseThrow();
          stored
              .orElse(Optional.empty())
              .ifPresentOrElse(
                  summary -> groups.put(name, summary),
                  () -> groups.computeIfAbsent(name, GroupSummary::createEmpty));
        });
    return groups;
  }
}
