package io.chainlog.kafka.data;

import io.chainlog.client.LogName;
import io.chainlog.client.LogRange;
import io.chainlog.cluster.ChainConfiguration;
import io.chainlog.cluster.ChainMember;
import io.chainlog.cluster.EpochHistory;
import io.chainlog.cluster.LogPosition;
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
  private static final long CONFIRMATION_TIMEOUT_MS = 2000;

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
    exchange.checkLeadership(log);
    exchange.checkFirstMention(log);
    ClusterView view = exchange.getView();
    view.checkLeaderEpoch(log, request.currentLeaderEpoch());
    int leaderEpoch = view.findLeaderEpoch(log);
    ChainConfiguration chain = view.findChain(log);
    if (chain == null || leaderEpoch == LeaderEpochs.NO_EPOCH) {
      throw Errors.NOT_LEADER_OR_FOLLOWER.exception();
    }
    if (request.leaderEpoch() > leaderEpoch) {
      return confirmUndefinedEpoch(view, log, request.leaderEpoch());
    } else if (request.leaderEpoch() < 0) {
      // The offset is undefined, so the consumer applies auto.offset.reset.
      return CompletableFuture.completedFuture(new EpochEndOffset());
    }
    long chainEpoch = LeaderEpochs.toChainEpoch(chain.logId(), request.leaderEpoch());
    return (view.isLocalMember(chain)
            ? queryLocalHistory(view, log, chain, chainEpoch)
            : searchRemoteEntries(view, log, chain, chainEpoch))
        .thenApply(
            new EpochEndOffset()
                    .setLeaderEpoch(chainEpoch < 1 ? leaderEpoch : request.leaderEpoch())
                ::setEndOffset);
  }

  /**
   * An undefined offset resets the consumer, so only a confirmed table may deny {@code
   * clientEpoch}. In any other, a server with a newer table may have issued that epoch.
   */
  private CompletableFuture<EpochEndOffset> confirmUndefinedEpoch(
      ClusterView view, LogName log, int clientEpoch) {
    if (!view.isCurrent()) {
      throw Errors.NOT_LEADER_OR_FOLLOWER.exception();
    }
    CompletableFuture<Boolean> timeout = cluster.startTimer(CONFIRMATION_TIMEOUT_MS);
    var _ =
        cluster
            .fetchConfirmedView()
            .thenAccept(
                confirmedView -> {
                  int leaderEpoch = confirmedView.findLeaderEpoch(log);
                  timeout.complete(
                      leaderEpoch == LeaderEpochs.NO_EPOCH || clientEpoch <= leaderEpoch);
                });
    return timeout.thenApply(
        needsRetry -> {
          if (needsRetry) {
            throw Errors.NOT_LEADER_OR_FOLLOWER.exception();
          }
          return new EpochEndOffset();
        });
  }

  private CompletableFuture<Long> queryLocalHistory(
      ClusterView view, LogName log, ChainConfiguration chain, long chainEpoch) {
    return cluster
        .applyRangeTimeout(cluster.getClient().getOffsetRange(log))
        .thenCompose(
            range ->
                view.getLocalReplicas()
                    .fetchHistory(chain.logId())
                    .thenApply(
                        history -> {
                          // Before the epoch's marker, the replica may still be truncated.
                          if (history.getLastEpoch() != chain.epoch()) {
                            throw Errors.NOT_LEADER_OR_FOLLOWER.exception();
                          }
                          return limitEndOffset(
                              view,
                              chain,
                              chainEpoch,
                              range,
                              findTermEnd(history, chainEpoch, range));
                        }));
  }

  /** The native client's own route could still name a member of an abandoned history. */
  private CompletableFuture<Long> searchRemoteEntries(
      ClusterView view, LogName log, ChainConfiguration chain, long chainEpoch) {
    String address =
        chain.members().stream()
            .filter(member -> member.state() == ChainMember.State.SERVING)
            .map(member -> view.getClientAddress(member.identity().nodeId()))
            .filter(memberAddress -> !memberAddress.isEmpty())
            .findFirst()
            .orElseThrow(Errors.NOT_LEADER_OR_FOLLOWER::exception);
    return cluster
        .applyRangeTimeout(cluster.getClient().getOffsetRangeFromMember(address, log))
        .thenCompose(
            range ->
                new EpochEndSearch(cluster.getClient(), address, log, chainEpoch)
                    .searchRange(
                        getStoredOffset(chain, range), range.latestOffset(), range.latestOffset())
                    .thenApply(offset -> limitEndOffset(view, chain, chainEpoch, range, offset)));
  }

  /**
   * The epochs of trimmed offsets are inexact after a restore or a rebuild, and entries do not show
   * the gap between them. So only a recorded lost end can move a consumer back to such an offset.
   */
  private static long limitEndOffset(
      ClusterView view, ChainConfiguration chain, long chainEpoch, LogRange range, long offset) {
    if (chainEpoch < 1) {
      return range.startOffset();
    }
    return Math.max(
        range.startOffset(),
        Math.min(
            Math.max(offset, getStoredOffset(chain, range)),
            view.findLostEndOffset(chain.logId(), chainEpoch)));
  }

  private static long getStoredOffset(ChainConfiguration chain, LogRange range) {
    return Math.clamp(chain.trimOffset(), range.getCompactedOffset(), range.latestOffset());
  }

  /** A head only appends, so a position is valid up to the end of the term of its epoch. */
  private static long findTermEnd(EpochHistory history, long chainEpoch, LogRange range) {
    EpochHistory.Term term =
        history.findTerm(
            new LogPosition(Math.max(0, chainEpoch), Long.MAX_VALUE),
            new LogPosition(history.getLastEpoch(), range.latestOffset()));
    return term.end().offset();
  }
}
