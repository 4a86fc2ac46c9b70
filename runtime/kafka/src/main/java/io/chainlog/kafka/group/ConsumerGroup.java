package io.chainlog.kafka.group;

import io.chainlog.client.LogName;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import org.apache.kafka.common.errors.ApiException;
import org.apache.kafka.common.message.DescribeGroupsResponseData.DescribedGroup;
import org.apache.kafka.common.message.DescribeGroupsResponseData.DescribedGroupMember;
import org.apache.kafka.common.message.HeartbeatRequestData;
import org.apache.kafka.common.message.JoinGroupRequestData;
import org.apache.kafka.common.message.JoinGroupResponseData;
import org.apache.kafka.common.message.JoinGroupResponseData.JoinGroupResponseMember;
import org.apache.kafka.common.message.SyncGroupRequestData;
import org.apache.kafka.common.message.SyncGroupResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.jspecify.annotations.Nullable;

/**
 * The membership of one group in Kafka's classic protocol, without I/O or threads. Methods throw
 * {@link ApiException} for a refusal.
 *
 * <pre>
 * EMPTY, STABLE or COMPLETING -> PREPARING   a member joins, changes, leaves or expires
 * STABLE -> PREPARING                        a withheld log is readable
 * PREPARING -> COMPLETING or EMPTY           every member has joined again or was removed
 * COMPLETING -> STABLE                       the leader's assignment is stored
 * </pre>
 *
 * No member learns an assignment before it is stored, so the next coordinator knows every owner.
 * Only while the controllers are down does the {@link SnapshotWriter} defer that.
 */
final class ConsumerGroup {
  private static final int MIN_SESSION_TIMEOUT_MS = 1000;
  private static final int MAX_SESSION_TIMEOUT_MS = 1_800_000;
  private static final int MAX_MEMBER_COUNT = 1000;

  enum State {
    EMPTY("Empty"),
    PREPARING("PreparingRebalance"),
    COMPLETING("CompletingRebalance"),
    STABLE("Stable");

    final String wireName;

    State(String wireName) {
      this.wireName = wireName;
    }
  }

  /**
   * Stores snapshots in the order of the calls, and runs each callback once its snapshot is stored.
   */
  interface SnapshotWriter {
    void writeSnapshot(GroupSnapshot snapshot, Runnable callback);

    /**
     * While snapshots are deferred, returns a generation that no load can find, so that its members
     * join again if the snapshots are dropped. Otherwise returns 0.
     */
    default int getMinGeneration() {
      return 0;
    }
  }

  private final String groupId;
  private final SnapshotWriter writer;
  private final LongSupplier clockMs;
  private final long joinDelayMs;
  private final ConsumedTopics consumedTopics;
  private final StaticMemberIds staticMemberIds;
  private final SequencedMap<String, GroupMember> members = new LinkedHashMap<>();

  /** The deadline of each member id that was issued and has not joined yet. */
  private final Map<String, Long> issuedMemberIds = new HashMap<>();

  /** The logs of the last assignment that their members were not told of. */
  private final Set<LogName> withheldLogs;

  /**
   * The logs that were still unreadable when {@link #releaseLogs} started the pending rebalance, or
   * null if it has another cause.
   */
  private @Nullable Set<LogName> nextUnverifiedLogs;

  /** The same for the rebalance of the last assignment. */
  private @Nullable Set<LogName> unverifiedLogs;

  private ToLongFunction<String> topicIdFinder = _ -> -1;
  private State state;
  private int generation;
  private String protocolType;
  private String protocolName;
  private String leaderId;
  private long rebalanceDeadlineMs;
  private Errors unloadError = Errors.NONE;

  /** Until then, the first rebalance of an empty group waits for further members. */
  private long joinDelayEndMs = Long.MIN_VALUE;

  ConsumerGroup(
      GroupSnapshot snapshot, SnapshotWriter writer, LongSupplier clockMs, long joinDelayMs) {
    this.joinDelayMs = joinDelayMs;
    this.groupId = snapshot.groupId();
    this.writer = writer;
    this.clockMs = clockMs;
    withheldLogs = new HashSet<>(snapshot.withheldLogs());
    generation = snapshot.generation();
    protocolType = snapshot.protocolType();
    protocolName = snapshot.protocolName();
    leaderId = snapshot.leaderId();
    for (GroupSnapshot.Member stored : snapshot.members()) {
      members.put(
          stored.memberId(), GroupMember.restoreMember(stored, protocolName, clockMs.getAsLong()));
    }
    state = members.isEmpty() ? State.EMPTY : State.STABLE;
    staticMemberIds = new StaticMemberIds(snapshot);
    consumedTopics = new ConsumedTopics(snapshot.firstTopicIds());
    consumedTopics.recordAssignments(members.values());
  }

  /** Returns whether {@code topic} was deleted and created again while the group consumed it. */
  boolean isRecreated(String topic) {
    return consumedTopics.isRecreated(topic, topicIdFinder.applyAsLong(topic));
  }

  boolean isUnused() {
    return members.isEmpty() && issuedMemberIds.isEmpty();
  }

  /** A subscription that names no topic may be one of another protocol than the consumer's. */
  boolean mayConsumeTopic(String topic) {
    return members.values().stream()
        .flatMap(member -> member.getProtocolNames().stream().map(member::getMetadata))
        .map(AssignedTopics::listSubscribedTopics)
        .anyMatch(topics -> topics.isEmpty() || topics.contains(topic));
  }

  State getState() {
    return state;
  }

  boolean hasEverHadMembers() {
    return generation > 0 || !members.isEmpty();
  }

  long estimateBytes() {
    return members.values().stream().mapToLong(GroupMember::estimateBytes).sum()
        + issuedMemberIds.keySet().stream().mapToLong(String::length).sum();
  }

  /**
   * Precedes each request. It removes the members whose topic was deleted and created again: only a
   * removed consumer discards its positions, which it would otherwise commit for the new topic.
   */
  void applyTopicIds(ToLongFunction<String> newTopicIdFinder) {
    topicIdFinder = newTopicIdFinder;
    removeMembers(member -> member.hasReplacedTopic(topicIdFinder));
  }

  /** With {@code requiresMemberId}, a new dynamic member first gets its id and then joins again. */
  CompletableFuture<JoinGroupResponseData> joinGroup(
      JoinGroupRequestData request, GroupMember.Identity identity, boolean requiresMemberId) {
    checkJoin(request);
    String memberId = request.memberId();
    GroupMember member;
    GroupMember replaced = null;
    if (memberId.isEmpty()) {
      memberId =
          identity.instanceId() == null
              ? identity.clientId() + "-" + UUID.randomUUID()
              : staticMemberIds.issueId(identity.instanceId());
      if (identity.instanceId() == null && requiresMemberId) {
        issuedMemberIds.put(memberId, clockMs.getAsLong() + request.sessionTimeoutMs());
        return CompletableFuture.completedFuture(
            new JoinGroupResponseData()
                .setErrorCode(Errors.MEMBER_ID_REQUIRED.code())
                .setMemberId(memberId));
      }
      member = new GroupMember(memberId, identity);
      replaced = replaceInstance(member);
    } else if (issuedMemberIds.remove(memberId) != null) {
      member = new GroupMember(memberId, identity);
    } else {
      member = getMember(memberId, identity.instanceId());
    }
    if (members.put(memberId, member) == null
        && (state == State.EMPTY || clockMs.getAsLong() < joinDelayEndMs)) {
      joinDelayEndMs = clockMs.getAsLong() + joinDelayMs;
    }
    boolean hasChanged = member.applyJoin(request, clockMs.getAsLong());
    member.failRequests(Errors.REBALANCE_IN_PROGRESS, clockMs.getAsLong());
    var response = new CompletableFuture<JoinGroupResponseData>();
    member.pendingJoin = response;

    if (replaced != null && canResumeInstance(replaced, member)) {
      resumeInstance(member);
    } else if (!hasChanged
        && (state == State.COMPLETING || (state == State.STABLE && !memberId.equals(leaderId)))) {
      member.completeJoin(createJoinResponse(member), clockMs.getAsLong());
    } else {
      startRebalance();
    }
    return response;
  }

  CompletableFuture<SyncGroupResponseData> syncGroup(SyncGroupRequestData request) {
    GroupMember member =
        getCurrentMember(request.memberId(), request.groupInstanceId(), request.generationId());
    if (state == State.PREPARING) {
      throw Errors.REBALANCE_IN_PROGRESS.exception();
    }
    CompletableFuture<SyncGroupResponseData> response = replacePendingSync(member);
    if (state == State.STABLE) {
      member.completeSync(Errors.NONE, clockMs.getAsLong());
    } else if (member.memberId.equals(leaderId)) {
      storeAssignments(request);
    }
    return response;
  }

  /**
   * Answers {@code request} without {@code logs}, once they are stored, so that any coordinator
   * calls {@link #releaseLogs}. If they cannot be stored, neither may the generation be.
   */
  CompletableFuture<SyncGroupResponseData> withholdLogs(
      SyncGroupRequestData request, List<LogName> logs) {
    GroupMember member =
        getCurrentMember(request.memberId(), request.groupInstanceId(), request.generationId());
    unloadError.maybeThrow();
    if (generation < writer.getMinGeneration()) {
      startRebalance();
    }
    if (state != State.STABLE) {
      throw Errors.REBALANCE_IN_PROGRESS.exception();
    }
    CompletableFuture<SyncGroupResponseData> response = replacePendingSync(member);
    withheldLogs.addAll(logs);
    writeSnapshot(
        State.STABLE,
        () -> {
          if (!response.isDone()) {
            member.completeSync(Errors.NONE, clockMs.getAsLong());
          }
        });
    return response.thenApply(
        data -> data.setAssignment(AssignedTopics.removeLogs(data.assignment(), Set.copyOf(logs))));
  }

  List<LogName> listWithheldLogs() {
    return state == State.STABLE ? List.copyOf(withheldLogs) : List.of();
  }

  void releaseLogs(List<LogName> readableLogs) {
    if (state == State.STABLE && readableLogs.stream().anyMatch(withheldLogs::contains)) {
      nextUnverifiedLogs = new HashSet<>(withheldLogs);
      readableLogs.forEach(nextUnverifiedLogs::remove);
      startRebalance();
    }
  }

  /**
   * Returns whether the group's offset in {@code log} was verified just before this assignment. If
   * each one verified all offsets again, a slow archive would cause rebalances for ever.
   */
  boolean isOffsetVerified(LogName log) {
    return unverifiedLogs != null && !unverifiedLogs.contains(log);
  }

  Errors handleHeartbeat(HeartbeatRequestData request) {
    getCurrentMember(request.memberId(), request.groupInstanceId(), request.generationId());
    return state == State.PREPARING ? Errors.REBALANCE_IN_PROGRESS : Errors.NONE;
  }

  /** An operator removes a static member by its instance id alone. */
  void leaveGroup(String memberId, @Nullable String instanceId) {
    GroupMember instance = findInstance(instanceId);
    GroupMember member =
        memberId.isEmpty() && instance != null ? instance : getMember(memberId, instanceId);
    removeMembers(member::equals);
  }

  /** Only the current generation commits, or any client while the group has no members. */
  void checkCommit(String memberId, @Nullable String instanceId, int memberGeneration) {
    if (memberGeneration >= 0 || state != State.EMPTY) {
      getCurrentMember(memberId, instanceId, memberGeneration);
      if (state == State.COMPLETING) {
        throw Errors.REBALANCE_IN_PROGRESS.exception();
      }
    }
  }

  /** A cooperative member also joins again after its assignment has revoked partitions. */
  boolean needsJoin(String memberId) {
    GroupMember member = members.get(memberId);
    return state == State.PREPARING
        || (member != null
            && AssignedTopics.hasRevokedLogs(member.getMetadata(protocolName), member.assignment));
  }

  void expireMembers() {
    long nowMs = clockMs.getAsLong();
    issuedMemberIds.values().removeIf(deadlineMs -> nowMs >= deadlineMs);
    boolean hasRebalanceTimedOut =
        (state == State.PREPARING || state == State.COMPLETING) && nowMs >= rebalanceDeadlineMs;
    removeMembers(
        member ->
            member.isExpired(nowMs)
                || (hasRebalanceTimedOut
                    && member.pendingJoin == null
                    && member.pendingSync == null));
    if (state == State.PREPARING) {
      startRebalance();
    }
  }

  /** Ends the group's use by this coordinator. */
  void failRequests(Errors error) {
    unloadError = error;
    members.values().forEach(member -> member.failRequests(error, clockMs.getAsLong()));
  }

  DescribedGroup describeGroup() {
    boolean isStable = state == State.STABLE;
    var description =
        new DescribedGroup()
            .setGroupState(state.wireName)
            .setProtocolType(protocolType)
            .setProtocolData(isStable ? protocolName : "");
    for (GroupMember member : members.values()) {
      description
          .members()
          .add(
              new DescribedGroupMember()
                  .setMemberId(member.memberId)
                  .setGroupInstanceId(member.identity.instanceId())
                  .setClientId(member.identity.clientId())
                  .setClientHost(member.identity.host())
                  .setMemberMetadata(isStable ? member.getMetadata(protocolName) : new byte[0])
                  .setMemberAssignment(isStable ? member.assignment : new byte[0]));
    }
    return description;
  }

  private CompletableFuture<SyncGroupResponseData> replacePendingSync(GroupMember member) {
    member.completeSync(Errors.REBALANCE_IN_PROGRESS, clockMs.getAsLong());
    var response = new CompletableFuture<SyncGroupResponseData>();
    member.pendingSync = response;
    return response;
  }

  private void checkJoin(JoinGroupRequestData request) {
    if (request.sessionTimeoutMs() < MIN_SESSION_TIMEOUT_MS
        || request.sessionTimeoutMs() > MAX_SESSION_TIMEOUT_MS) {
      throw Errors.INVALID_SESSION_TIMEOUT.exception();
    }
    if (request.protocolType().isEmpty()
        || request.protocolType().length() > GroupSummary.MAX_PROTOCOL_TYPE_LENGTH
        || (!members.isEmpty() && !request.protocolType().equals(protocolType))
        || request.protocols().stream().noneMatch(protocol -> isSupportedByAll(protocol.name()))) {
      throw Errors.INCONSISTENT_GROUP_PROTOCOL.exception();
    }
    if (request.memberId().isEmpty()
        && members.size() + issuedMemberIds.size() >= MAX_MEMBER_COUNT) {
      throw Errors.GROUP_MAX_SIZE_REACHED.exception();
    }
    protocolType = request.protocolType();
  }

  private boolean isSupportedByAll(String name) {
    return members.values().stream().allMatch(member -> member.getProtocolNames().contains(name));
  }

  private @Nullable GroupMember findInstance(@Nullable String instanceId) {
    return instanceId == null
        ? null
        : members.values().stream()
            .filter(member -> instanceId.equals(member.identity.instanceId()))
            .findAny()
            .orElse(null);
  }

  private GroupMember getMember(String memberId, @Nullable String instanceId) {
    GroupMember member = instanceId == null ? members.get(memberId) : findInstance(instanceId);
    if (member == null) {
      throw Errors.UNKNOWN_MEMBER_ID.exception();
    }
    if (!member.memberId.equals(memberId)) {
      // Only a replaced process must stop. A successor whose id was never stored joins again.
      throw (StaticMemberIds.isIssuedAfter(memberId, member.memberId)
              ? Errors.UNKNOWN_MEMBER_ID
              : Errors.FENCED_INSTANCE_ID)
          .exception();
    }
    return member;
  }

  /** Returns a member of this generation, and renews its session. */
  private GroupMember getCurrentMember(
      String memberId, @Nullable String instanceId, int memberGeneration) {
    GroupMember member = getMember(memberId, instanceId);
    if (memberGeneration != generation) {
      throw Errors.ILLEGAL_GENERATION.exception();
    }
    member.renewSession(clockMs.getAsLong());
    return member;
  }

  private Set<String> listSubscribedTopics(GroupMember member) {
    return AssignedTopics.listSubscribedTopics(member.getMetadata(protocolName));
  }

  /** Fences and returns the previous process of a static member. */
  private @Nullable GroupMember replaceInstance(GroupMember successor) {
    GroupMember previous = findInstance(successor.identity.instanceId());
    if (previous == null) {
      return null;
    }
    members.remove(previous.memberId);
    previous.failRequests(Errors.FENCED_INSTANCE_ID, clockMs.getAsLong());
    successor.assignment = previous.assignment;
    successor.topicIds = previous.topicIds;
    return previous;
  }

  /**
   * A member that has revoked partitions still owes the join that reassigns them. And only a leader
   * that has computed the assignment notices the creation of a subscribed topic.
   */
  private boolean canResumeInstance(GroupMember replaced, GroupMember successor) {
    return state == State.STABLE
        && successor.getProtocolNames().contains(protocolName)
        && listSubscribedTopics(replaced).equals(listSubscribedTopics(successor))
        && !AssignedTopics.hasRevokedLogs(replaced.getMetadata(protocolName), replaced.assignment)
        && !(replaced.memberId.equals(leaderId) && hasUnassignedTopic());
  }

  private boolean hasUnassignedTopic() {
    var assignedTopics = new HashSet<String>();
    members
        .values()
        .forEach(member -> assignedTopics.addAll(AssignedTopics.listTopics(member.assignment)));
    return !members.values().stream()
        .map(this::listSubscribedTopics)
        .allMatch(assignedTopics::containsAll);
  }

  /** The response names the former leader, so that a restarted leader computes no assignment. */
  private void resumeInstance(GroupMember member) {
    JoinGroupResponseData response = createJoinResponse(member);
    leaderId = members.containsKey(leaderId) ? leaderId : member.memberId;
    writeSnapshot(State.STABLE, () -> member.completeJoin(response, clockMs.getAsLong()));
  }

  private void removeMembers(Predicate<GroupMember> filter) {
    List<GroupMember> removed = members.values().stream().filter(filter).toList();
    for (GroupMember member : removed) {
      members.remove(member.memberId);
      member.failRequests(Errors.UNKNOWN_MEMBER_ID, clockMs.getAsLong());
    }
    if (!removed.isEmpty()) {
      startRebalance();
    }
  }

  /** Enters PREPARING unless the group is in it, and leaves it if every member has joined. */
  private void startRebalance() {
    if (state != State.PREPARING) {
      enterRebalanceState(State.PREPARING);
      members
          .values()
          .forEach(
              member -> member.completeSync(Errors.REBALANCE_IN_PROGRESS, clockMs.getAsLong()));
    }
    if (members.values().stream().anyMatch(member -> member.pendingJoin == null)
        || (!members.isEmpty()
            && clockMs.getAsLong() < Math.min(joinDelayEndMs, rebalanceDeadlineMs))) {
      return;
    }
    generation = Math.max(generation + 1, writer.getMinGeneration());
    if (members.isEmpty()) {
      state = State.EMPTY;
      writeSnapshot(State.EMPTY, () -> {});
      return;
    }
    enterRebalanceState(State.COMPLETING);
    leaderId = members.containsKey(leaderId) ? leaderId : members.firstEntry().getKey();
    protocolName = electProtocol();
    members
        .values()
        .forEach(member -> member.completeJoin(createJoinResponse(member), clockMs.getAsLong()));
  }

  private void enterRebalanceState(State nextState) {
    state = nextState;
    rebalanceDeadlineMs =
        clockMs.getAsLong()
            + members.values().stream()
                .mapToInt(GroupMember::getRebalanceTimeoutMs)
                .max()
                .orElse(0);
  }

  /** Each member votes for the first of its protocols that all support. */
  private String electProtocol() {
    var candidates = new HashSet<>(members.firstEntry().getValue().getProtocolNames());
    members.values().forEach(member -> candidates.retainAll(member.getProtocolNames()));
    var voteCounts = new LinkedHashMap<String, Integer>();
    for (GroupMember member : members.values()) {
      voteCounts.merge(
          member.getProtocolNames().stream().filter(candidates::contains).findFirst().orElseThrow(),
          1,
          Integer::sum);
    }
    return Collections.max(voteCounts.entrySet(), Map.Entry.comparingByValue()).getKey();
  }

  private JoinGroupResponseData createJoinResponse(GroupMember receiver) {
    var response =
        new JoinGroupResponseData()
            .setGenerationId(generation)
            .setProtocolName(protocolName)
            .setLeader(leaderId);
    if (receiver.memberId.equals(leaderId)) {
      for (GroupMember member : members.values()) {
        response
            .members()
            .add(
                new JoinGroupResponseMember()
                    .setMemberId(member.memberId)
                    .setGroupInstanceId(member.identity.instanceId())
                    .setMetadata(member.getMetadata(protocolName)));
      }
    }
    return response;
  }

  private void storeAssignments(SyncGroupRequestData request) {
    withheldLogs.clear();
    unverifiedLogs = nextUnverifiedLogs;
    nextUnverifiedLogs = null;
    var assignments = new HashMap<String, byte[]>();
    request
        .assignments()
        .forEach(assignment -> assignments.put(assignment.memberId(), assignment.assignment()));
    members
        .values()
        .forEach(
            member ->
                member.setAssignment(
                    assignments.getOrDefault(member.memberId, new byte[0]), topicIdFinder));
    writeSnapshot(
        State.COMPLETING,
        () -> {
          state = State.STABLE;
          members.values().forEach(member -> member.completeSync(Errors.NONE, clockMs.getAsLong()));
        });
  }

  /** Runs {@code callback} after the write, unless another rebalance has started by then. */
  private void writeSnapshot(State expectedState, Runnable callback) {
    consumedTopics.recordAssignments(members.values());
    var snapshot =
        new GroupSnapshot(
            groupId,
            0,
            generation,
            protocolType,
            protocolName,
            leaderId,
            members.values().stream().map(member -> member.createSnapshot(protocolName)).toList(),
            consumedTopics.copyIds(),
            List.copyOf(withheldLogs));
    writer.writeSnapshot(
        snapshot,
        () -> {
          if (generation == snapshot.generation() && state == expectedState) {
            callback.run();
          }
        });
  }
}
