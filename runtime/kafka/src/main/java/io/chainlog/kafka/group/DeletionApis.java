package io.chainlog.kafka.group;

import io.chainlog.client.LogName;
import io.chainlog.kafka.cluster.LeaderEpochs;
import io.chainlog.kafka.server.KafkaExchange;
import io.chainlog.kafka.server.Results;
import io.chainlog.protocol.ErrorCode;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.common.message.DeleteGroupsRequestData;
import org.apache.kafka.common.message.DeleteGroupsResponseData;
import org.apache.kafka.common.message.DeleteGroupsResponseData.DeletableGroupResult;
import org.apache.kafka.common.message.OffsetDeleteRequestData;
import org.apache.kafka.common.message.OffsetDeleteRequestData.OffsetDeleteRequestTopic;
import org.apache.kafka.common.message.OffsetDeleteResponseData;
import org.apache.kafka.common.message.OffsetDeleteResponseData.OffsetDeleteResponsePartition;
import org.apache.kafka.common.message.OffsetDeleteResponseData.OffsetDeleteResponseTopic;
import org.apache.kafka.common.protocol.Errors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** DeleteGroups and OffsetDelete. */
public final class DeletionApis {
  private static final Logger LOGGER = LoggerFactory.getLogger(DeletionApis.class);

  private final GroupCoordinator coordinator;

  public DeletionApis(GroupCoordinator coordinator) {
    this.coordinator = coordinator;
  }

  /** One group at a time, so that a request for thousands exceeds no limit of the coordinator. */
  public CompletableFuture<DeleteGroupsResponseData> deleteGroups(
      KafkaExchange exchange, DeleteGroupsRequestData request) {
    var response = new DeleteGroupsResponseData();
    CompletableFuture<Void> deletions = CompletableFuture.allOf();
    for (String groupId : request.groupsNames().stream().distinct().toList()) {
      var result = new DeletableGroupResult().setGroupId(groupId);
      response.results().add(result);
      deletions =
          deletions
              .thenCompose(_ -> coordinator.deleteGroup(exchange, groupId))
              .handle((_, failure) -> convertFailure(failure))
              .thenAccept(result::setErrorCode);
    }
    return deletions.thenApply(_ -> response);
  }

  public CompletableFuture<OffsetDeleteResponseData> deleteOffsets(
      KafkaExchange exchange, OffsetDeleteRequestData request) {
    var response = new OffsetDeleteResponseData();
    return Results.callAsync(() -> coordinator.describeGroup(exchange, request.groupId()))
        .thenCompose(
            description -> {
              if (description.groupState().equals(GroupCoordinator.ABSENT_STATE)) {
                throw Errors.GROUP_ID_NOT_FOUND.exception();
              }
              return coordinator.callGroup(
                  exchange,
                  request.groupId(),
                  group ->
                      Results.mapAll(
                          request.topics(), topic -> deleteTopicOffsets(exchange, group, topic)));
            })
        .thenAccept(topics -> topics.forEach(response.topics()::add))
        .handle((_, failure) -> response.setErrorCode(convertFailure(failure)));
  }

  private static CompletableFuture<OffsetDeleteResponseTopic> deleteTopicOffsets(
      KafkaExchange exchange, GroupCoordinator.LoadedGroup group, OffsetDeleteRequestTopic topic) {
    var response = new OffsetDeleteResponseTopic().setName(topic.name());
    return Results.mapAll(
            topic.partitions(),
            partition -> {
              var log = new LogName(topic.name(), partition.partitionIndex());
              return Results.callAsync(() -> deleteOffset(exchange, group, log))
                  .handle(
                      (_, failure) ->
                          new OffsetDeleteResponsePartition()
                              .setPartitionIndex(log.index())
                              .setErrorCode(convertFailure(failure)));
            })
        .thenApply(
            partitions -> {
              partitions.forEach(response.partitions()::add);
              return response;
            });
  }

  private static CompletableFuture<Void> deleteOffset(
      KafkaExchange exchange, GroupCoordinator.LoadedGroup group, LogName log) {
    OffsetApis.findPartitionError(exchange, log).maybeThrow();
    exchange.checkFirstMention(log);
    if (group.membership().mayConsumeTopic(log.topic())) {
      throw Errors.GROUP_SUBSCRIBED_TO_TOPIC.exception();
    }
    int logId = OffsetApis.getLogId(exchange, log);
    // Only a deleted register ends the default offset of a re-created topic, so that is stored
    // first.
    return OffsetApis.findDefaultOffset(exchange, group, log)
        .thenCompose(
            offset ->
                offset < 0
                    ? CompletableFuture.allOf()
                    : group
                        .store()
                        .commitOffset(
                            log,
                            logId,
                            new GroupStore.CommittedOffset(offset, LeaderEpochs.NO_EPOCH, ""),
                            /* isMember= */ false))
        .thenCompose(_ -> group.store().deleteOffset(log, logId));
  }

  /** Neither response has a message, so the log names the cause of a final refusal. */
  private static short convertFailure(@Nullable Throwable failure) {
    if (failure == null) {
      return Errors.NONE.code();
    }
    return Results.convertFailure(
            failure,
            code -> {
              if (code != ErrorCode.INVALID_ARGUMENT) {
                return Errors.COORDINATOR_NOT_AVAILABLE;
              }
              LOGGER.warn("Cannot delete a group or an offset: {}", failure.getMessage());
              return Errors.UNSUPPORTED_VERSION;
            })
        .code();
  }
}
