package io.chainlog.kafka.group;

import io.chainlog.client.ChainlogException;
import io.chainlog.client.LogName;
import io.chainlog.client.checkpoint.CheckpointRecord;
import io.chainlog.cluster.TopicDescriptor;
import io.chainlog.kafka.cluster.LeaderEpochs;
import io.chainlog.kafka.server.KafkaExchange;
import io.chainlog.kafka.server.Results;
import io.chainlog.protocol.ErrorCode;
import io.chainlog.transport.security.Permissions;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.apache.kafka.common.errors.RetriableException;
import org.apache.kafka.common.message.OffsetCommitRequestData;
import org.apache.kafka.common.message.OffsetCommitRequestData.OffsetCommitRequestPartition;
import org.apache.kafka.common.message.OffsetCommitRequestData.OffsetCommitRequestTopic;
import org.apache.kafka.common.message.OffsetCommitResponseData;
import org.apache.kafka.common.message.OffsetCommitResponseData.OffsetCommitResponsePartition;
import org.apache.kafka.common.message.OffsetCommitResponseData.OffsetCommitResponseTopic;
import org.apache.kafka.common.message.OffsetFetchRequestData;
import org.apache.kafka.common.message.OffsetFetchRequestData.OffsetFetchRequestTopic;
import org.apache.kafka.common.message.OffsetFetchResponseData;
import org.apache.kafka.common.message.OffsetFetchResponseData.OffsetFetchResponsePartition;
import org.apache.kafka.common.message.OffsetFetchResponseData.OffsetFetchResponseTopic;
import org.apache.kafka.common.protocol.Errors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** OffsetCommit and OffsetFetch. A group's offsets are the checkpoints with its name. */
public final class OffsetApis {
  private static final Logger LOGGER = LoggerFactory.getLogger(OffsetApis.class);
  private static final int MAX_METADATA_LENGTH = 4096;
  private static final short FIRST_VERSION_WITH_GROUP_ERROR = 2;

  private final GroupCoordinator coordinator;

  public OffsetApis(GroupCoordinator coordinator) {
    this.coordinator = coordinator;
  }

  public CompletableFuture<OffsetCommitResponseData> commitOffsets(
      KafkaExchange exchange, OffsetCommitRequestData request) {
    int generation = request.generationIdOrMemberEpoch();
    CompletableFuture<GroupStore> store =
        coordinator.callGroup(
            exchange,
            request.groupId(),
            group -> {
              group
                  .membership()
                  .checkCommit(request.memberId(), request.groupInstanceId(), generation);
              return CompletableFuture.completedFuture(group.store());
            });
    return Results.mapAll(
            request.topics(), topic -> commitTopic(exchange, store, topic, generation >= 0))
        .thenApply(new OffsetCommitResponseData()::setTopics);
  }

  public CompletableFuture<OffsetFetchResponseData> fetchOffsets(
      KafkaExchange exchange, OffsetFetchRequestData request) {
    return coordinator
        .callGroup(
            exchange,
            request.groupId(),
            group ->
                request.topics() == null
                    ? listOffsets(exchange, group.store())
                    : Results.mapAll(
                        request.topics(),
                        topic ->
                            fetchTopic(topic, log -> fetchPartition(exchange, group.store(), log))))
        .thenApply(new OffsetFetchResponseData()::setTopics)
        .exceptionallyCompose(
            failure -> createFailure(exchange, request, GroupCoordinator.convertFailure(failure)));
  }

  private static CompletableFuture<OffsetCommitResponseTopic> commitTopic(
      KafkaExchange exchange,
      CompletableFuture<GroupStore> store,
      OffsetCommitRequestTopic topic,
      boolean isMember) {
    return Results.mapAll(
            topic.partitions(),
            partition ->
                store
                    .thenCompose(
                        loaded ->
                            commitPartition(exchange, loaded, topic.name(), partition, isMember))
                    .handle(
                        (_, failure) ->
                            failure == null
                                ? Errors.NONE
                                : Results.convertFailure(failure, OffsetApis::convertCommitCode))
                    .thenApply(
                        error ->
                            new OffsetCommitResponsePartition()
                                .setPartitionIndex(partition.partitionIndex())
                                .setErrorCode(error.code())))
        .thenApply(new OffsetCommitResponseTopic().setName(topic.name())::setPartitions);
  }

  private static CompletableFuture<Void> commitPartition(
      KafkaExchange exchange,
      GroupStore store,
      String topic,
      OffsetCommitRequestPartition partition,
      boolean isMember) {
    var log = new LogName(topic, partition.partitionIndex());
    String metadata = Objects.requireNonNullElse(partition.committedMetadata(), "");
    findPartitionError(exchange, log).maybeThrow();
    exchange.checkFirstMention(log);
    if (metadata.length() > MAX_METADATA_LENGTH) {
      throw Errors.OFFSET_METADATA_TOO_LARGE.exception();
    }
    int logId = getLogId(exchange, log);
    int leaderEpoch = LeaderEpochs.normalizeEpoch(partition.committedLeaderEpoch());
    boolean isOfDeletedTopic =
        leaderEpoch != LeaderEpochs.NO_EPOCH && LeaderEpochs.toChainEpoch(logId, leaderEpoch) < 1;
    if (partition.committedOffset() < 0 || isOfDeletedTopic) {
      throw Errors.OFFSET_OUT_OF_RANGE.exception();
    }
    return store.commitOffset(log, logId, partition.committedOffset(), metadata, isMember);
  }

  /** Returns the id in the view with which the group has checked its members' topics. */
  private static int getLogId(KafkaExchange exchange, LogName log) {
    return Objects.requireNonNull(exchange.getView().findTopic(log.topic()))
        .logIds()
        .get(log.index());
  }

  private static Errors convertCommitCode(ErrorCode code) {
    return code == ErrorCode.OFFSET_OUT_OF_RANGE
        ? Errors.OFFSET_OUT_OF_RANGE
        : Errors.COORDINATOR_NOT_AVAILABLE;
  }

  private static Errors findPartitionError(KafkaExchange exchange, LogName log) {
    if (!exchange
        .getPrincipal()
        .getPermissions()
        .allowsAction(Permissions.Action.READ, log.topic())) {
      return Errors.TOPIC_AUTHORIZATION_FAILED;
    }
    TopicDescriptor topic = exchange.getView().findTopic(log.topic());
    return topic == null || log.index() < 0 || log.index() >= topic.logIds().size()
        ? Errors.UNKNOWN_TOPIC_OR_PARTITION
        : Errors.NONE;
  }

  private static CompletableFuture<OffsetFetchResponseTopic> fetchTopic(
      OffsetFetchRequestTopic topic,
      Function<LogName, CompletableFuture<OffsetFetchResponsePartition>> fetcher) {
    return Results.mapAll(
            topic.partitionIndexes(),
            index ->
                fetcher
                    .apply(new LogName(topic.name(), index))
                    .thenApply(partition -> partition.setPartitionIndex(index)))
        .thenApply(new OffsetFetchResponseTopic().setName(topic.name())::setPartitions);
  }

  private static CompletableFuture<OffsetFetchResponsePartition> fetchPartition(
      KafkaExchange exchange, GroupStore store, LogName log) {
    Errors error = findPartitionError(exchange, log);
    if (error != Errors.NONE) {
      // Kafka reports a partition that does not exist as one without an offset.
      return CompletableFuture.completedFuture(
          describeAbsentOffset(
              (error == Errors.UNKNOWN_TOPIC_OR_PARTITION ? Errors.NONE : error).code()));
    }
    exchange.checkFirstMention(log);
    return store
        .loadOffset(log, getLogId(exchange, log))
        .thenApply(
            record ->
                record
                    .map(OffsetApis::describeOffset)
                    .orElseGet(() -> describeAbsentOffset(Errors.NONE.code())))
        .exceptionallyCompose(
            failure -> {
              if (ChainlogException.findErrorCode(failure) != ErrorCode.HISTORY_CHANGED) {
                return CompletableFuture.failedFuture(failure);
              }
              LOGGER.warn(
                  "A consumer group needs an offset reset: {}",
                  Results.unwrapFailure(failure).getMessage());
              return CompletableFuture.completedFuture(
                  describeAbsentOffset(Errors.OFFSET_OUT_OF_RANGE.code()));
            });
  }

  private static CompletableFuture<List<OffsetFetchResponseTopic>> listOffsets(
      KafkaExchange exchange, GroupStore store) {
    return store
        .listOffsets()
        .thenApply(
            records -> {
              var topics = new LinkedHashMap<String, OffsetFetchResponseTopic>();
              records.forEach(
                  (id, record) -> {
                    if (findPartitionError(exchange, id.log()) == Errors.NONE) {
                      topics
                          .computeIfAbsent(
                              id.log().topic(),
                              name -> new OffsetFetchResponseTopic().setName(name))
                          .partitions()
                          .add(describeOffset(record).setPartitionIndex(id.log().index()));
                    }
                  });
              return List.copyOf(topics.values());
            });
  }

  private static CompletableFuture<OffsetFetchResponseData> createFailure(
      KafkaExchange exchange, OffsetFetchRequestData request, short errorCode) {
    if (Errors.forCode(errorCode).exception() instanceof RetriableException temporary) {
      // After such a code, librdkafka never starts its partitions. It retries after a
      // disconnection.
      throw temporary;
    }
    if (exchange.getVersion() >= FIRST_VERSION_WITH_GROUP_ERROR) {
      return CompletableFuture.completedFuture(
          new OffsetFetchResponseData().setErrorCode(errorCode));
    }
    return Results.mapAll(
            request.topics(),
            topic ->
                fetchTopic(
                    topic, _ -> CompletableFuture.completedFuture(describeAbsentOffset(errorCode))))
        .thenApply(new OffsetFetchResponseData()::setTopics);
  }

  private static OffsetFetchResponsePartition describeOffset(CheckpointRecord record) {
    return new OffsetFetchResponsePartition()
        .setCommittedOffset(record.position().offset())
        .setMetadata(record.metadata());
  }

  private static OffsetFetchResponsePartition describeAbsentOffset(short errorCode) {
    return new OffsetFetchResponsePartition().setCommittedOffset(-1).setErrorCode(errorCode);
  }
}
