package io.chainlog.kafka.group;

import io.chainlog.client.ChainlogException;
import io.chainlog.client.LogName;
import io.chainlog.client.NewEntry;
import io.chainlog.client.checkpoint.CheckpointId;
import io.chainlog.client.checkpoint.CheckpointRecord;
import io.chainlog.client.checkpoint.CheckpointStore;
import io.chainlog.client.checkpoint.CheckpointTopic;
import io.chainlog.client.checkpoint.RegisterCache;
import io.chainlog.client.checkpoint.RegisterScan;
import io.chainlog.cluster.TopicDescriptor;
import io.chainlog.kafka.cluster.ClusterAccess;
import io.chainlog.kafka.cluster.ClusterView;
import io.chainlog.protocol.ErrorCode;
import io.chainlog.protocol.TopicNames;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Lists groups and their offsets from a cache of the checkpoint topic, which each request updates.
 * Tools send one request for each group, and a scan for each would overload the nodes. Confined to
 * the gateway's loop.
 */
final class GroupScanner {
  /** Bounds the memory of the values. Further lookups use the cache. */
  private static final int MAX_LOOKUP_COUNT = 4;

  /** Releases the memory, and bounds how long a lost membership is still listed. */
  private static final long CACHE_LIFETIME_MS = 30_000;

  private final ClusterAccess cluster;

  /** Complete. It has failed if the registers exceed the memory limit. */
  private @Nullable CompletableFuture<RegisterCache<Optional<GroupSummary>>> cachedScan;

  private CompletableFuture<?> lastUpdate = CompletableFuture.allOf();
  private @Nullable CompletableFuture<RegisterCache<Optional<GroupSummary>>> queuedUpdate;
  private CompletableFuture<Boolean> expiryTimer = new CompletableFuture<>();
  private int lookupCount;

  GroupScanner(ClusterAccess cluster) {
    this.cluster = cluster;
  }

  /**
   * Returns the stored groups by checkpoint name. A native reader, or a lost membership, is an
   * empty group.
   */
  CompletableFuture<Map<String, GroupSummary>> scanGroups() {
    return requestUpdate().thenApply(cache -> collectGroups(cache.getValues()));
  }

  /** Returns one group of {@link #scanGroups}, if possible from its own log alone. */
  CompletableFuture<Optional<GroupSummary>> findGroup(String name) {
    if (lookupCount == MAX_LOOKUP_COUNT) {
      return findCachedGroup(name);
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
            stored ->
                stored.isPresent()
                    ? CompletableFuture.completedFuture(
                        Optional.of(GroupSummary.decodeSummary(name, stored.get().payload())))
                    : findCachedGroup(name));
  }

  /** Returns the unverified checkpoints with the name {@code name}. A lost one is empty. */
  CompletableFuture<Map<CheckpointId, Optional<CheckpointRecord>>> listOffsets(
      String name, ClusterView view) {
    return listRegisters(name, view)
        .thenCompose(clientIds -> new CheckpointStore(cluster.getClient()).lookUpRecords(clientIds))
        .whenCompleteAsync((_, _) -> {}, cluster.loop());
  }

  /**
   * Returns the registers of {@code name}. If the cache exceeds its memory limit, it returns one
   * for every log of {@code view}.
   */
  CompletableFuture<Set<String>> listRegisters(String name, ClusterView view) {
    return requestUpdate()
        .thenApply(cache -> Set.copyOf(selectRegisters(cache, name).keySet()))
        .exceptionallyCompose(
            failure ->
                isOverloaded(failure)
                    ? CompletableFuture.completedFuture(listPossibleRegisters(name, view))
                    : CompletableFuture.failedFuture(failure));
  }

  private CompletableFuture<Optional<GroupSummary>> findCachedGroup(String name) {
    return requestUpdate()
        .thenApply(
            cache -> Optional.ofNullable(collectGroups(selectRegisters(cache, name)).get(name)));
  }

  /** A caller shares the next update, because a running one may predate the caller's own write. */
  private CompletableFuture<RegisterCache<Optional<GroupSummary>>> requestUpdate() {
    if (queuedUpdate == null) {
      queuedUpdate =
          lastUpdate
              .thenRunAsync(() -> queuedUpdate = null, cluster.loop())
              .thenCompose(
                  _ -> cachedScan == null ? scanTopic() : cachedScan.thenCompose(this::updateCache))
              .whenCompleteAsync((_, _) -> {}, cluster.loop());
      lastUpdate = queuedUpdate.handle((_, _) -> true);
    }
    return queuedUpdate;
  }

  private CompletableFuture<RegisterCache<Optional<GroupSummary>>> updateCache(
      RegisterCache<Optional<GroupSummary>> cache) {
    return cache
        .updateValues(cluster.getClient())
        .thenComposeAsync(
            isCurrent -> isCurrent ? CompletableFuture.completedFuture(cache) : scanTopic(),
            cluster.loop());
  }

  private CompletableFuture<RegisterCache<Optional<GroupSummary>>> scanTopic() {
    expiryTimer.complete(true);
    var registerScan =
        new RegisterScan<Optional<GroupSummary>>(
            clientId -> CheckpointId.findName(clientId).isPresent(),
            GroupScanner::decodeMembership,
            summary -> summary.map(GroupSummary::estimateBytes).orElse(0L));
    var scan = RegisterCache.loadCache(cluster.getClient(), TopicNames.CHECKPOINTS, registerScan);
    return scan.whenCompleteAsync(
        (_, failure) -> {
          if (failure == null || registerScan.hasExceededLimit()) {
            cachedScan = scan;
            expiryTimer = cluster.startTimer(CACHE_LIFETIME_MS);
            var _ = expiryTimer.thenRun(() -> cachedScan = null);
          }
        },
        cluster.loop());
  }

  private static boolean isOverloaded(Throwable failure) {
    return ChainlogException.findErrorCode(failure) == ErrorCode.OVERLOADED;
  }

  /** Returns the registers that start with {@code name} and a colon, which precedes a semicolon. */
  private static <V> Map<String, Optional<V>> selectRegisters(RegisterCache<V> cache, String name) {
    return cache.getValues().subMap(name + ":", name + ";");
  }

  private static Set<String> listPossibleRegisters(String name, ClusterView view) {
    var clientIds = new HashSet<String>();
    for (TopicDescriptor topic : view.getTopics()) {
      for (int index = 0; index < topic.logIds().size(); index++) {
        clientIds.add(
            new CheckpointId(name, new LogName(topic.name(), index))
                .formatClientId(topic.logIds().get(index)));
      }
    }
    return clientIds;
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
          String name = clientId.substring(0, clientId.indexOf(':'));
          stored
              .orElse(Optional.empty())
              .ifPresentOrElse(
                  summary -> groups.put(name, summary),
                  () -> groups.computeIfAbsent(name, GroupSummary::createEmpty));
        });
    return groups;
  }
}
