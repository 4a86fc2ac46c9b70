package io.chainlog.kafka.group;

import io.chainlog.client.LogName;
import io.chainlog.client.checkpoint.CheckpointId;
import io.chainlog.client.checkpoint.CheckpointStore;
import io.chainlog.client.checkpoint.CheckpointTopic;
import io.chainlog.cluster.TopicDescriptor;
import io.chainlog.cluster.archive.ArchiveReference;
import io.chainlog.kafka.cluster.ClusterAccess;
import io.chainlog.kafka.cluster.ClusterView;
import io.chainlog.kafka.server.Results;
import io.chainlog.protocol.TopicNames;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.Predicate;

/** Finds the logs whose committed offsets an offset fetch could not verify. */
final class UnreadableLogs {
  private final ClusterAccess cluster;

  UnreadableLogs(ClusterAccess cluster) {
    this.cluster = cluster;
  }

  /** Returns, on the loop, the unreadable {@code logs} in which the group has an offset. */
  CompletableFuture<List<LogName>> findUnverifiableLogs(
      String groupId,
      List<LogName> logs,
      Predicate<LogName> isVerified,
      ClusterView view,
      long timeoutMs) {
    return findUnreadableLogs(
            groupId,
            logs.stream().filter(log -> hasLog(view, log)).distinct().toList(),
            isVerified,
            timeoutMs)
        .thenCompose(unreadable -> filterLogs(unreadable, log -> hasOffset(groupId, log, view)));
  }

  /**
   * Returns the logs that stay unreadable. It repeats the probe while that finds readable logs, so
   * that those of a slow archive cause one rebalance.
   */
  CompletableFuture<List<LogName>> findStalledLogs(
      String groupId, List<LogName> logs, long timeoutMs) {
    return findUnreadableLogs(groupId, logs, _ -> false, timeoutMs)
        .thenCompose(
            unreadable ->
                unreadable.isEmpty() || unreadable.size() == logs.size()
                    ? CompletableFuture.completedFuture(unreadable)
                    : findStalledLogs(groupId, unreadable, timeoutMs));
  }

  /**
   * Completes on the loop. A log that refuses the query, as a deleted one does, blocks nothing.
   *
   * @param isVerified selects the logs that need only a range query
   */
  private CompletableFuture<List<LogName>> findUnreadableLogs(
      String groupId, Collection<LogName> logs, Predicate<LogName> isVerified, long timeoutMs) {
    return filterLogs(
        logs,
        log ->
            (isVerified.test(log)
                    ? cluster.getClient().getOffsetRange(log)
                    : cluster.getView().thenCompose(view -> probeLog(groupId, log, view)))
                .handle((_, _) -> false)
                .completeOnTimeout(true, timeoutMs, TimeUnit.MILLISECONDS));
  }

  /** The verification of an offset in an archived log may need the store, unlike a range query. */
  private CompletableFuture<?> probeLog(String groupId, LogName log, ClusterView view) {
    CompletableFuture<?> range = cluster.getClient().getOffsetRange(log);
    TopicDescriptor topic = view.findTopic(log.topic());
    return topic == null || !ArchiveReference.isServed(topic)
        ? range
        : range.thenCompose(
            _ ->
                new CheckpointStore(cluster.getClient())
                    .loadRecord(new CheckpointId(GroupNames.toCheckpointName(groupId), log)));
  }

  private CompletableFuture<Boolean> hasOffset(String groupId, LogName log, ClusterView view) {
    String clientId =
        new CheckpointId(GroupNames.toCheckpointName(groupId), log)
            .formatClientId(view.checkPartition(log).logIds().get(log.index()));
    return new CheckpointTopic(cluster.getClient(), TopicNames.CHECKPOINTS)
        .getHighestRequestId(clientId)
        .thenApply(requestId -> requestId >= 0);
  }

  private CompletableFuture<List<LogName>> filterLogs(
      Collection<LogName> logs, Function<LogName, CompletableFuture<Boolean>> filter) {
    return Results.mapAll(
            logs,
            log -> filter.apply(log).thenApply(isKept -> Optional.of(log).filter(_ -> isKept)))
        .thenApplyAsync(kept -> kept.stream().flatMap(Optional::stream).toList(), cluster.loop());
  }

  private static boolean hasLog(ClusterView view, LogName log) {
    TopicDescriptor topic = view.findTopic(log.topic());
    return topic != null && log.index() >= 0 && log.index() < topic.logIds().size();
  }
}
