package io.chainlog.kafka.group;

import io.chainlog.kafka.server.KafkaExchange;
import io.chainlog.kafka.server.Results;
import java.net.InetSocketAddress;
import java.util.LinkedHashSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.apache.kafka.common.errors.ApiException;
import org.apache.kafka.common.message.DescribeGroupsRequestData;
import org.apache.kafka.common.message.DescribeGroupsResponseData;
import org.apache.kafka.common.message.DescribeGroupsResponseData.DescribedGroup;
import org.apache.kafka.common.message.HeartbeatRequestData;
import org.apache.kafka.common.message.HeartbeatResponseData;
import org.apache.kafka.common.message.JoinGroupRequestData;
import org.apache.kafka.common.message.JoinGroupResponseData;
import org.apache.kafka.common.message.LeaveGroupRequestData;
import org.apache.kafka.common.message.LeaveGroupRequestData.MemberIdentity;
import org.apache.kafka.common.message.LeaveGroupResponseData;
import org.apache.kafka.common.message.LeaveGroupResponseData.MemberResponse;
import org.apache.kafka.common.message.SyncGroupRequestData;
import org.apache.kafka.common.message.SyncGroupResponseData;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.protocol.ObjectSerializationCache;

/** The requests that a {@link ConsumerGroup} answers, with its refusals as error codes. */
public final class MembershipApis {
  private static final short FIRST_VERSION_WITH_REQUIRED_MEMBER_ID = 4;
  private static final short FIRST_VERSION_WITH_LEAVING_MEMBER_LIST = 3;

  /** A member id is one of these ids and a suffix, and must fit into a string field. */
  private static final int MAX_ID_LENGTH = 255;

  private final GroupCoordinator coordinator;

  public MembershipApis(GroupCoordinator coordinator) {
    this.coordinator = coordinator;
  }

  public CompletableFuture<JoinGroupResponseData> joinGroup(
      KafkaExchange exchange, JoinGroupRequestData request) {
    exchange.allowWaitWithoutControllers();
    String clientId = exchange.getClientId();
    var identity =
        new GroupMember.Identity(
            request.groupInstanceId(),
            clientId.substring(0, Math.min(clientId.length(), MAX_ID_LENGTH)),
            exchange.getChannel().remoteAddress() instanceof InetSocketAddress address
                ? address.getAddress().toString()
                : "");
    return coordinator
        .callGroup(
            exchange,
            request.groupId(),
            group -> {
              if (request.groupInstanceId() != null
                  && request.groupInstanceId().length() > MAX_ID_LENGTH) {
                throw Errors.INVALID_REQUEST.exception();
              }
              reserveRequestBytes(exchange, request.groupId(), request);
              return group
                  .membership()
                  .joinGroup(
                      request,
                      identity,
                      exchange.getVersion() >= FIRST_VERSION_WITH_REQUIRED_MEMBER_ID);
            })
        .exceptionally(
            failure ->
                new JoinGroupResponseData()
                    .setErrorCode(GroupCoordinator.convertFailure(failure))
                    .setMemberId(request.memberId()));
  }

  public CompletableFuture<SyncGroupResponseData> syncGroup(
      KafkaExchange exchange, SyncGroupRequestData request) {
    exchange.allowWaitWithoutControllers();
    return coordinator
        .callGroup(
            exchange,
            request.groupId(),
            group -> {
              reserveRequestBytes(exchange, request.groupId(), request);
              return group
                  .membership()
                  .syncGroup(request)
                  .thenCompose(response -> withholdLogs(exchange, request, group, response));
            })
        .exceptionally(
            failure ->
                new SyncGroupResponseData().setErrorCode(GroupCoordinator.convertFailure(failure)));
  }

  public CompletableFuture<HeartbeatResponseData> handleHeartbeat(
      KafkaExchange exchange, HeartbeatRequestData request) {
    return queryGroup(exchange, request.groupId(), group -> group.handleHeartbeat(request).code())
        .exceptionally(GroupCoordinator::convertFailure)
        .thenApply(new HeartbeatResponseData()::setErrorCode);
  }

  public CompletableFuture<LeaveGroupResponseData> leaveGroup(
      KafkaExchange exchange, LeaveGroupRequestData request) {
    return queryGroup(
            exchange,
            request.groupId(),
            group -> {
              if (exchange.getVersion() < FIRST_VERSION_WITH_LEAVING_MEMBER_LIST) {
                group.leaveGroup(request.memberId(), null);
              }
              return new LeaveGroupResponseData()
                  .setMembers(
                      request.members().stream()
                          .map(member -> removeMember(group, member))
                          .toList());
            })
        .exceptionally(
            failure ->
                new LeaveGroupResponseData()
                    .setErrorCode(GroupCoordinator.convertFailure(failure)));
  }

  public CompletableFuture<DescribeGroupsResponseData> describeGroups(
      KafkaExchange exchange, DescribeGroupsRequestData request) {
    return Results.mapAll(
            new LinkedHashSet<>(request.groups()),
            groupId ->
                Results.callAsync(() -> coordinator.describeGroup(exchange, groupId))
                    .exceptionally(
                        failure ->
                            new DescribedGroup()
                                .setErrorCode(GroupCoordinator.convertFailure(failure)))
                    .thenApply(description -> description.setGroupId(groupId)))
        .thenApply(new DescribeGroupsResponseData()::setGroups);
  }

  /**
   * A client that cannot validate an offset must not get an unverified one, and starts no partition
   * until it has all offsets. So it gets an unreadable log only in a later rebalance.
   */
  private CompletableFuture<SyncGroupResponseData> withholdLogs(
      KafkaExchange exchange,
      SyncGroupRequestData request,
      GroupCoordinator.LoadedGroup group,
      SyncGroupResponseData response) {
    if (exchange.getProfile().validatesCommittedOffsets()) {
      return CompletableFuture.completedFuture(response);
    }
    return coordinator
        .getUnreadableLogs()
        .findUnverifiableLogs(
            request.groupId(),
            AssignedTopics.listRemovableLogs(response.assignment()),
            group.membership()::isOffsetVerified,
            exchange.getView(),
            group.store().getVerificationTimeoutMs())
        .thenComposeAsync(
            logs ->
                logs.isEmpty()
                    ? CompletableFuture.completedFuture(response)
                    : group.membership().withholdLogs(request, logs),
            exchange.getChannel().eventLoop());
  }

  private void reserveRequestBytes(KafkaExchange exchange, String groupId, ApiMessage request) {
    coordinator.reserveBytes(
        groupId, request.size(new ObjectSerializationCache(), exchange.getVersion()));
  }

  private <T> CompletableFuture<T> queryGroup(
      KafkaExchange exchange, String groupId, Function<ConsumerGroup, T> query) {
    return coordinator.callGroup(
        exchange,
        groupId,
        group -> CompletableFuture.completedFuture(query.apply(group.membership())));
  }

  private static MemberResponse removeMember(ConsumerGroup group, MemberIdentity member) {
    var response =
        new MemberResponse()
            .setMemberId(member.memberId())
            .setGroupInstanceId(member.groupInstanceId());
    try {
      group.leaveGroup(member.memberId(), member.groupInstanceId());
      return response;
    } catch (ApiException refusal) {
      return response.setErrorCode(Errors.forException(refusal).code());
    }
  }
}
