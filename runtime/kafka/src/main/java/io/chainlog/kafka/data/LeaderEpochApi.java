package io.chainlog.kafka.data;

import io.chainlog.client.LogName;
import io.chainlog.client.LogRange;
import io.chainlog.cluster.EpochHistory;
import io.chainlog.cluster.LogPosition;
import io.chainlog.cluster.TopicDescriptor;
import io.chainlog.kafka.cluster.ClusterAccess;
import io.chainlog.kafka.cluster.ClusterView;
import io.chainlog.kafka.cluster.LeaderEpochs;
import io.chainlog.kafka.server.KafkaExchange;
import io.chainlog.kafka.server.Results;
import io.chainlog.transport.security.Permissions;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.common.message.OffsetForLeaderEpochRequestData;
import org.apache.kafka.common.message.OffsetForLeaderEpochRequestData.OffsetForLeaderPartition;
import org.apache.kafka.common.message.OffsetForLeaderEpochRequestData.OffsetForLeaderTopic;
import org.apache.kafka.common.message.OffsetForLeaderEpochResponseData;
import org.apache.kafka.common.message.OffsetForLeaderEpochResponseData.EpochEndOffset;
import org.apache.kafka.common.message.OffsetForLeaderEpochResponseData.OffsetForLeaderTopicResult;
import org.apache.kafka.common.protocol.Errors;

/**
 * OffsetForLeaderEpoch. A consumer sends it whenever the leader epoch has changed, and moves its
 * position back if the log of its last epoch ends earlier.
 */
public final class LeaderEpochApi {
  private final ClusterAccess cluster;

  public LeaderEpochApi(ClusterAccess cluster) {
    this.cluster = cluster;
  }

  public CompletableFuture<OffsetForLeaderEpochResponseData> findEndOffsets(
      KafkaExchange exchange, OffsetForLeaderEpochRequestData request) {
    return Results.mapAll(request.topics(), topic -> findTopicEndOffsets(exchange, topic))
        .thenApply(
            topics -> {
              var response = new OffsetForLeaderEpochResponseData();
              topics.forEach(response.topics()::add);
              return response;
            });
  }

  private CompletableFuture<OffsetForLeaderTopicResult> findTopicEndOffsets(
      KafkaExchange exchange, OffsetForLeaderTopic topic) {
    return Results.mapAll(
            topic.partitions(),
            partition ->
                Results.callAsync(() -> findEndOffset(exchange, topic.topic(), partition))
                    .exceptionally(
                        failure ->
                            new EpochEndOffset()
                                .setErrorCode(
                                    Results.convertFailure(
                                            failure, _ -> Errors.NOT_LEADER_OR_FOLLOWER)
                                        .code()))
                    .thenApply(result -> result.setPartition(partition.partition())))
        .thenApply(new OffsetForLeaderTopicResult().setTopic(topic.topic())::setPartitions);
  }

  private CompletableFuture<EpochEndOffset> findEndOffset(
      KafkaExchange exchange, String topicName, OffsetForLeaderPartition request) {
    var log = new LogName(topicName, request.partition());
    exchange.getPrincipal().checkAction(Permissions.Action.READ, topicName);
    TopicDescriptor topic = exchange.checkLeadership(log);
    exchange.checkFirstMention(log);
    ClusterView view = exchange.getView();
    view.checkLeaderEpoch(log, request.currentLeaderEpoch());
    int leaderEpoch = view.findLeaderEpoch(log);
    if (leaderEpoch == LeaderEpochs.NO_EPOCH) {
      throw Errors.NOT_LEADER_OR_FOLLOWER.exception();
    }
    if (request.leaderEpoch() < 0 || request.leaderEpoch() > leaderEpoch) {
      // The offset is undefined, so the consumer applies auto.offset.reset.
      return CompletableFuture.completedFuture(new EpochEndOffset());
    }
    int logId = topic.logIds().get(log.index());
    long chainEpoch = LeaderEpochs.toChainEpoch(logId, request.leaderEpoch());
    return cluster
        .getClient()
        .getOffsetRange(log)
        .thenCompose(
            range ->
                view.getLocalReplicas()
                    .fetchHistory(logId)
                    .thenApply(
                        history -> {
                          // Before the epoch's marker, the replica may still be truncated.
                          if (LeaderEpochs.toLeaderEpoch(logId, history.getLastEpoch())
                              != leaderEpoch) {
                            throw Errors.NOT_LEADER_OR_FOLLOWER.exception();
                          }
                          return new EpochEndOffset()
                              .setLeaderEpoch(chainEpoch < 1 ? leaderEpoch : request.leaderEpoch())
                              .setEndOffset(computeEndOffset(history, chainEpoch, range));
                        }));
  }

  /** A head only appends, so a position is valid up to the end of the term of its epoch. */
  private static long computeEndOffset(EpochHistory history, long chainEpoch, LogRange range) {
    EpochHistory.Term term =
        history.findTerm(
            new LogPosition(Math.max(0, chainEpoch), Long.MAX_VALUE),
            new LogPosition(history.getLastEpoch(), range.latestOffset()));
    return Math.max(term.end().offset(), range.startOffset());
  }
}
