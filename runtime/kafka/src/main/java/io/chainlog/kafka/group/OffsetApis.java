package io.chainlog.kafka.group;

import io.chainlog.client.ChainlogException;
import io.chainlog.client.LogEntry;
import io.chainlog.client.LogName;
import io.chainlog.client.ReadPosition;
import io.chainlog.client.checkpoint.CheckpointId;
import io.chainlog.client.checkpoint.CheckpointRecord;
import io.chainlog.client.checkpoint.CheckpointStore;
import io.chainlog.client.checkpoint.CheckpointTopic;
import io.chainlog.cluster.ChainConfiguration;
import io.chainlog.cluster.ClusterVersion;
import io.chainlog.cluster.OffsetRanges;
import io.chainlog.cluster.TopicDescriptor;
import io.chainlog.kafka.cluster.ClusterAccess;
import io.chainlog.kafka.cluster.ClusterView;
import io.chainlog.kafka.cluster.LeaderEpochs;
import io.chainlog.kafka.server.KafkaExchange;
import io.chainlog.kafka.server.Results;
import io.chainlog.protocol.ErrorCode;
import io.chainlog.transport.security.Permissions;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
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

  private final ClusterAccess cluster;
  private final GroupCoordinator coordinator;

  public OffsetApis(ClusterAccess cluster, GroupCoordinator coordinator) {
    this.cluster = cluster;
    this.coordinator = coordinator;
  }

  public CompletableFuture<OffsetCommitResponseData> commitOffsets(
      KafkaExchange exchange, OffsetCommitRequestData request) {
    int generation = request.generationIdOrMemberEpoch();
    Consumer<ConsumerGroup> memberCheck =
        membership -> {
          membership.checkCommit(request.memberId(), request.groupInstanceId(), generation);
          if (!exchange.getView().isCurrent() && membership.needsJoin(request.memberId())) {
            // The member would wait for its commit instead of joining again.
            throw Errors.REBALANCE_IN_PROGRESS.exception();
          }
        };
    // The client's heartbeats wait behind a held commit.
    CompletableFuture<Void> hold =
        exchange.getProfile().limitsCommitRetries()
            ? coordinator.holdCommit(exchange, request.groupId(), memberCheck)
            : CompletableFuture.allOf();
    CompletableFuture<GroupStore> store =
        hold.thenCompose(
            _ ->
                coordinator.callGroup(
                    exchange,
                    request.groupId(),
                    group -> {
                      memberCheck.accept(group.membership());
                      if (!exchange.getView().isCurrent()) {
                        throw Errors.COORDINATOR_LOAD_IN_PROGRESS.exception();
                      }
                      return CompletableFuture.completedFuture(group.store());
                    }));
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
                    ? listOffsets(exchange, request.groupId())
                    : Results.mapAll(
                        request.topics(),
                        topic ->
                            fetchTopic(
                                topic,
                                log -> fetchPartition(exchange, request.groupId(), group, log))))
        .thenApply(new OffsetFetchResponseData()::setTopics)
        .exceptionallyCompose(
            failure -> createFailure(exchange, request, GroupCoordinator.convertFailure(failure)));
  }

  private CompletableFuture<OffsetCommitResponseTopic> commitTopic(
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

  private CompletableFuture<Void> commitPartition(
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
    if (partition.committedOffset() < GroupStore.EARLIEST_OFFSET || isOfDeletedTopic) {
      throw Errors.OFFSET_OUT_OF_RANGE.exception();
    }
    if (exceedsLeaderEpoch(exchange.getView(), log, leaderEpoch)) {
      // Either this node's table is late, and a retry succeeds, or the epoch is of another history.
      return cluster
          .fetchConfirmedView()
          .thenAccept(
              view ->
                  (exceedsLeaderEpoch(view, log, leaderEpoch)
                          ? Errors.OFFSET_OUT_OF_RANGE
                          : Errors.COORDINATOR_LOAD_IN_PROGRESS)
                      .maybeThrow());
    }
    // Sarama repeats the epoch of its OffsetFetch, which is not that of its last record. From
    // cluster version 4 on no offset is assigned twice, so the check of the epoch is optional.
    boolean checksEpoch =
        exchange.getProfile().validatesCommittedOffsets()
            || exchange.getView().getClusterVersion() < ClusterVersion.RELEASE_1_2;
    return store.commitOffset(
        log,
        logId,
        new GroupStore.CommittedOffset(
            partition.committedOffset(),
            checksEpoch ? leaderEpoch : LeaderEpochs.NO_EPOCH,
            metadata),
        isMember);
  }

  private static boolean exceedsLeaderEpoch(ClusterView view, LogName log, int clientEpoch) {
    int leaderEpoch = view.findLeaderEpoch(log);
    return leaderEpoch != LeaderEpochs.NO_EPOCH && clientEpoch > leaderEpoch;
  }

  /** Returns the id in the view with which the group has checked its members' topics. */
  static int getLogId(KafkaExchange exchange, LogName log) {
    return Objects.requireNonNull(exchange.getView().findTopic(log.topic()))
        .logIds()
        .get(log.index());
  }

  private static Errors convertCommitCode(ErrorCode code) {
    return code == ErrorCode.OFFSET_OUT_OF_RANGE
        ? Errors.OFFSET_OUT_OF_RANGE
        : Errors.COORDINATOR_NOT_AVAILABLE;
  }

  static Errors findPartitionError(KafkaExchange exchange, LogName log) {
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

  private CompletableFuture<OffsetFetchResponsePartition> fetchPartition(
      KafkaExchange exchange, String groupId, GroupCoordinator.LoadedGroup group, LogName log) {
    Errors error = findPartitionError(exchange, log);
    if (error == Errors.UNKNOWN_TOPIC_OR_PARTITION && !exchange.getView().isCurrent()) {
      throw Errors.COORDINATOR_NOT_AVAILABLE.exception();
    }
    if (error != Errors.NONE) {
      // Kafka reports a partition that does not exist as one without an offset.
      return CompletableFuture.completedFuture(
          describeAbsentOffset(
              (error == Errors.UNKNOWN_TOPIC_OR_PARTITION ? Errors.NONE : error).code()));
    }
    exchange.checkFirstMention(log);
    CompletableFuture<OffsetFetchResponsePartition> verified =
        findDefaultOffset(exchange, group, log)
            .thenCompose(defaultOffset -> loadOffset(exchange, group.store(), log, defaultOffset))
            .exceptionallyCompose(OffsetApis::describeAbandonedOffset);
    if (!exchange.getProfile().validatesCommittedOffsets()) {
      return verified;
    }
    if (!exchange.getView().isCurrent()) {
      // The connection would be closed before the timeout.
      exchange.allowWaitWithoutControllers();
    }
    CompletableFuture<Boolean> timeout =
        cluster.startTimer(group.store().getVerificationTimeoutMs());
    var _ = verified.whenComplete((_, _) -> timeout.complete(false));
    return timeout.thenCompose(
        hasTimedOut ->
            hasTimedOut && !group.store().hasUnfinishedCommit(log)
                ? findUnverifiedOffset(exchange, groupId, log)
                    .thenCompose(
                        offset -> offset.map(CompletableFuture::completedFuture).orElse(verified))
                : verified);
  }

  /**
   * Returns what stands for an absent offset, or -1. With {@code auto.offset.reset=latest}, a
   * member would skip the first records of a re-created topic. A deleted offset stays absent.
   */
  static CompletableFuture<Long> findDefaultOffset(
      KafkaExchange exchange, GroupCoordinator.LoadedGroup group, LogName log) {
    if (!group.membership().isRecreated(log.topic())) {
      return CompletableFuture.completedFuture(-1L);
    }
    TopicDescriptor topic = Objects.requireNonNull(exchange.getView().findTopic(log.topic()));
    return group
        .store()
        .hasStoredOffset(log, getLogId(exchange, log))
        .thenApply(hasStored -> hasStored ? -1 : topic.getFirstOffset());
  }

  private CompletableFuture<OffsetFetchResponsePartition> loadOffset(
      KafkaExchange exchange, GroupStore store, LogName log, long defaultOffset) {
    var absent = new OffsetFetchResponsePartition().setCommittedOffset(defaultOffset);
    return store
        .loadOffset(log, getLogId(exchange, log))
        .thenCompose(
            record ->
                record.isPresent()
                    ? addEpoch(log, record.get())
                        .thenApply(present -> describeOffset(exchange, log, present))
                    : CompletableFuture.completedFuture(absent))
        // An entry that the archive has lost is like a trimmed one. The consumer is past it.
        .exceptionallyCompose(
            failure ->
                ChainlogException.findErrorCode(failure) == ErrorCode.ARCHIVE_CORRUPT
                    ? lookUpOffset(exchange, store.getGroupId(), log)
                        .thenApply(
                            offset ->
                                offset.orElseThrow(Errors.COORDINATOR_NOT_AVAILABLE::exception))
                    : CompletableFuture.failedFuture(failure));
  }

  /** Native subscriptions and earlier releases store no epoch with an offset. */
  private CompletableFuture<CheckpointRecord> addEpoch(LogName log, CheckpointRecord record) {
    ReadPosition position = record.position();
    if (record.epoch() > 0 || position.offset() == 0) {
      return CompletableFuture.completedFuture(record);
    }
    return cluster
        .getClient()
        .findEntry(log, position.offset() - 1)
        .thenApply(
            entry -> {
              if (entry.isPresent()
                  && position.hasFingerprint()
                  && !entry.get().getNextPosition().equals(position)) {
                // The entry was replaced after the verification, which fails in the retry.
                throw Errors.COORDINATOR_NOT_AVAILABLE.exception();
              }
              return new CheckpointRecord(
                  record.requestId(),
                  position,
                  record.generation(),
                  record.metadata(),
                  entry.map(LogEntry::getEpoch).orElse(0L));
            });
  }

  /**
   * Returns the offset in an unreadable log, if it has an epoch with which the consumer can
   * validate it later. After an error for one partition, a consumer would start none.
   */
  private CompletableFuture<Optional<OffsetFetchResponsePartition>> findUnverifiedOffset(
      KafkaExchange exchange, String groupId, LogName log) {
    return lookUpOffset(exchange, groupId, log)
        .thenApply(
            stored ->
                stored.filter(offset -> offset.committedLeaderEpoch() != LeaderEpochs.NO_EPOCH));
  }

  private CompletableFuture<Optional<OffsetFetchResponsePartition>> lookUpOffset(
      KafkaExchange exchange, String groupId, LogName log) {
    var id = new CheckpointId(GroupNames.toCheckpointName(groupId), log);
    return new CheckpointStore(cluster.getClient())
        .lookUpRecords(Set.of(id.formatClientId(getLogId(exchange, log))))
        .thenApply(
            records ->
                records
                    .getOrDefault(id, Optional.empty())
                    .map(record -> describeOffset(exchange, log, record)));
  }

  private static CompletableFuture<OffsetFetchResponsePartition> describeAbandonedOffset(
      Throwable failure) {
    if (ChainlogException.findErrorCode(failure) != ErrorCode.HISTORY_CHANGED
        && !CheckpointTopic.isValueLost(failure)) {
      return CompletableFuture.failedFuture(failure);
    }
    LOGGER.warn(
        "A consumer group needs an offset reset: {}", Results.unwrapFailure(failure).getMessage());
    return CompletableFuture.completedFuture(
        describeAbsentOffset(Errors.OFFSET_OUT_OF_RANGE.code()));
  }

  private CompletableFuture<List<OffsetFetchResponseTopic>> listOffsets(
      KafkaExchange exchange, String groupId) {
    return coordinator
        .listOffsets(groupId, exchange.getView())
        .thenCompose(
            records -> {
              var topics = new LinkedHashMap<String, Map<LogName, Optional<CheckpointRecord>>>();
              records.forEach(
                  (id, record) -> {
                    if (findPartitionError(exchange, id.log()) == Errors.NONE) {
                      topics
                          .computeIfAbsent(id.log().topic(), _ -> new LinkedHashMap<>())
                          .put(id.log(), record);
                    }
                  });
              return Results.mapAll(
                  topics.entrySet(),
                  topic ->
                      Results.mapAll(
                              topic.getValue().entrySet(),
                              log -> verifyOffset(exchange, log.getKey(), log.getValue()))
                          .thenApply(
                              new OffsetFetchResponseTopic().setName(topic.getKey())
                                  ::setPartitions));
            });
  }

  /** An unreadable log fails only its own partition, so that lag tools still show the others. */
  private CompletableFuture<OffsetFetchResponsePartition> verifyOffset(
      KafkaExchange exchange, LogName log, Optional<CheckpointRecord> stored) {
    if (stored.isEmpty()) {
      return CompletableFuture.completedFuture(
          describeAbsentOffset(Errors.OFFSET_OUT_OF_RANGE.code()).setPartitionIndex(log.index()));
    }
    CheckpointRecord record = stored.get();
    return new CheckpointStore(cluster.getClient())
        .checkRecord(log, record)
        .thenCompose(_ -> skipGap(exchange, log, describeOffset(exchange, log, record)))
        .exceptionallyCompose(OffsetApis::describeAbandonedOffset)
        .exceptionally(_ -> describeAbsentOffset(Errors.LEADER_NOT_AVAILABLE.code()))
        .thenApply(partition -> partition.setPartitionIndex(log.index()));
  }

  /** Lag tools subtract a listed offset from the end of the log, which would count the gap. */
  private CompletableFuture<OffsetFetchResponsePartition> skipGap(
      KafkaExchange exchange, LogName log, OffsetFetchResponsePartition partition) {
    TopicDescriptor topic = Objects.requireNonNull(exchange.getView().findTopic(log.topic()));
    ChainConfiguration chain = exchange.getView().findChain(log);
    long offset = partition.committedOffset();
    if (chain == null || OffsetRanges.findRange(chain.repairs().acceptedLosses(), offset) == null) {
      return CompletableFuture.completedFuture(partition);
    }
    return cluster
        .getClient()
        .getOffsetRange(log)
        .thenApply(
            range -> {
              long nextOffset = range.skipLostEnd(Math.max(offset, topic.getFirstOffset()));
              return nextOffset == offset
                  ? partition
                  : partition
                      .setCommittedOffset(nextOffset)
                      .setCommittedLeaderEpoch(LeaderEpochs.NO_EPOCH);
            });
  }

  private static CompletableFuture<OffsetFetchResponseData> createFailure(
      KafkaExchange exchange, OffsetFetchRequestData request, short errorCode) {
    if (Errors.forCode(errorCode).exception() instanceof RetriableException temporary
        && !exchange.getProfile().needsCoordinatorErrors()) {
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

  /** With the epoch, the consumer notices a data loss even before its first record. */
  private static OffsetFetchResponsePartition describeOffset(
      KafkaExchange exchange, LogName log, CheckpointRecord record) {
    if (record.metadata().equals(GroupStore.NO_OFFSET_METADATA)) {
      return describeAbsentOffset(Errors.NONE.code());
    }
    int leaderEpoch = LeaderEpochs.toLeaderEpoch(getLogId(exchange, log), record.epoch());
    // A consumer ignores metadata whose epoch is below that of its offset.
    boolean isUsable = record.epoch() > 0 && leaderEpoch <= exchange.getView().findLeaderEpoch(log);
    return new OffsetFetchResponsePartition()
        .setCommittedLeaderEpoch(isUsable ? leaderEpoch : LeaderEpochs.NO_EPOCH)
        .setCommittedOffset(record.position().offset())
        .setMetadata(record.metadata());
  }

  private static OffsetFetchResponsePartition describeAbsentOffset(short errorCode) {
    return new OffsetFetchResponsePartition().setCommittedOffset(-1).setErrorCode(errorCode);
  }
}
