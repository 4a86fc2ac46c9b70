package io.chainlog.kafka.data;

import io.chainlog.client.ChainlogClient;
import io.chainlog.client.LogName;
import io.chainlog.client.LogRange;
import io.chainlog.cluster.TopicDescriptor;
import io.chainlog.kafka.cluster.ClusterAccess;
import io.chainlog.kafka.cluster.LeaderEpochs;
import io.chainlog.kafka.server.KafkaExchange;
import io.chainlog.kafka.server.Results;
import io.chainlog.transport.security.Permissions;
import java.util.LinkedHashMap;
import java.util.SequencedMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import org.apache.kafka.common.message.ListOffsetsRequestData;
import org.apache.kafka.common.message.ListOffsetsRequestData.ListOffsetsPartition;
import org.apache.kafka.common.message.ListOffsetsRequestData.ListOffsetsTopic;
import org.apache.kafka.common.message.ListOffsetsResponseData;
import org.apache.kafka.common.message.ListOffsetsResponseData.ListOffsetsPartitionResponse;
import org.apache.kafka.common.message.ListOffsetsResponseData.ListOffsetsTopicResponse;
import org.apache.kafka.common.protocol.Errors;
import org.jspecify.annotations.Nullable;

/** Finds offsets by position and time. Every answer passes the log's read barrier. */
public final class ListOffsetsApi {
  private static final long LATEST = -1;
  private static final long EARLIEST = -2;

  /** More than a request has partitions. */
  private static final int MAX_SCAN_COUNT = 16_384;

  private record ScanKey(long topicId, int logId, long timestampMs) {}

  private final ClusterAccess cluster;

  /** The progress of each unfinished {@link TimeSearch}, oldest first. Confined to the loop. */
  private final SequencedMap<ScanKey, AtomicLong> scannedOffsets = new LinkedHashMap<>();

  public ListOffsetsApi(ClusterAccess cluster) {
    this.cluster = cluster;
  }

  public CompletableFuture<ListOffsetsResponseData> listOffsets(
      KafkaExchange exchange, ListOffsetsRequestData request) {
    return Results.mapAll(request.topics(), topic -> listTopicOffsets(exchange, topic))
        .thenApply(topics -> new ListOffsetsResponseData().setTopics(topics));
  }

  private CompletableFuture<ListOffsetsTopicResponse> listTopicOffsets(
      KafkaExchange exchange, ListOffsetsTopic topic) {
    return Results.mapAll(
            topic.partitions(), partition -> listPartitionOffset(exchange, topic.name(), partition))
        .thenApply(
            partitions ->
                new ListOffsetsTopicResponse().setName(topic.name()).setPartitions(partitions));
  }

  private CompletableFuture<ListOffsetsPartitionResponse> listPartitionOffset(
      KafkaExchange exchange, String topic, ListOffsetsPartition partition) {
    var log = new LogName(topic, partition.partitionIndex());
    return Results.callAsync(() -> findOffset(exchange, log, partition))
        .exceptionally(
            failure ->
                new ListOffsetsPartitionResponse()
                    .setErrorCode(
                        Results.convertFailure(failure, _ -> Errors.NOT_LEADER_OR_FOLLOWER).code()))
        .thenApply(response -> response.setPartitionIndex(log.index()));
  }

  private CompletableFuture<ListOffsetsPartitionResponse> findOffset(
      KafkaExchange exchange, LogName log, ListOffsetsPartition request) {
    long timestampMs = request.timestamp();
    exchange.getPrincipal().checkAction(Permissions.Action.READ, log.topic());
    TopicDescriptor topic = exchange.checkLeadership(log);
    exchange.getView().checkLeaderEpoch(log, request.currentLeaderEpoch());
    exchange.checkFirstMention(log);
    long deletedEndOffset = exchange.getView().findDeletedEndOffset(log);
    if (timestampMs == LATEST || timestampMs == EARLIEST) {
      return findBound(
              log,
              topic.logIds().get(log.index()),
              exchange.getView().findLocalSource(topic, log.index()),
              request)
          .thenApply(bound -> bound.setOffset(Math.max(bound.offset(), deletedEndOffset)));
    }
    if (timestampMs < 0) {
      throw Errors.UNSUPPORTED_VERSION.exception();
    }
    var key = new ScanKey(topic.topicId(), topic.logIds().get(log.index()), timestampMs);
    AtomicLong scannedOffset = scannedOffsets.computeIfAbsent(key, _ -> new AtomicLong());
    if (scannedOffsets.size() > MAX_SCAN_COUNT) {
      scannedOffsets.pollFirstEntry();
    }
    return new TimeSearch(cluster, exchange, log, timestampMs, scannedOffset)
        .findFirstRecord(exchange.getView().storesProducerTimestamps(), deletedEndOffset)
        .thenApplyAsync(
            response -> {
              scannedOffsets.remove(key);
              return response;
            },
            cluster.loop());
  }

  /**
   * As in a {@link PartitionFetch}, the answer has the request's leader epoch if that still holds.
   */
  private CompletableFuture<ListOffsetsPartitionResponse> findBound(
      LogName log, int logId, @Nullable String localAddress, ListOffsetsPartition request) {
    ChainlogClient client = cluster.getClient();
    int leaderEpoch = LeaderEpochs.normalizeEpoch(request.currentLeaderEpoch());
    CompletableFuture<LogRange> query =
        localAddress == null
            ? client.getOffsetRange(log)
            : client.getOffsetRangeFromMember(localAddress, log);
    // A client that names an epoch is a consumer, which retries and fetches on this connection.
    return (leaderEpoch == LeaderEpochs.NO_EPOCH ? query : cluster.applyRangeTimeout(query))
        .thenApply(
            range -> request.timestamp() == LATEST ? range.latestOffset() : range.startOffset())
        .thenCompose(
            offset ->
                localAddress == null && leaderEpoch != LeaderEpochs.NO_EPOCH && offset > 0
                    ? checkPreviousEpoch(log, offset, LeaderEpochs.toChainEpoch(logId, leaderEpoch))
                    : CompletableFuture.completedFuture(offset))
        .thenCompose(
            offset ->
                cluster
                    .getView()
                    .thenApply(
                        latestView -> {
                          latestView.checkLeaderEpoch(log, leaderEpoch);
                          return new ListOffsetsPartitionResponse()
                              .setOffset(offset)
                              .setLeaderEpoch(leaderEpoch);
                        }));
  }

  /** Returns {@code offset}, unless a node with a later table has answered. */
  private CompletableFuture<Long> checkPreviousEpoch(LogName log, long offset, long maxEpoch) {
    return cluster
        .getClient()
        .findEntry(log, offset - 1)
        .thenApply(
            entry -> {
              if (entry.isPresent() && entry.get().getEpoch() > maxEpoch) {
                throw Errors.NOT_LEADER_OR_FOLLOWER.exception();
              }
              return offset;
            });
  }
}
