package io.chainlog.kafka.group;

import io.chainlog.client.ChainlogClient;
import io.chainlog.client.ChainlogException;
import io.chainlog.client.LogName;
import io.chainlog.client.checkpoint.CheckpointId;
import io.chainlog.client.checkpoint.CheckpointRecord;
import io.chainlog.client.checkpoint.CheckpointTopic;
import io.chainlog.cluster.TopicDescriptor;
import io.chainlog.kafka.admin.TopicAdmin;
import io.chainlog.kafka.cluster.Broker;
import io.chainlog.kafka.cluster.ClusterAccess;
import io.chainlog.kafka.cluster.ClusterView;
import io.chainlog.kafka.server.KafkaExchange;
import io.chainlog.kafka.server.KafkaMetrics;
import io.chainlog.kafka.server.Results;
import io.chainlog.protocol.ErrorCode;
import io.chainlog.protocol.TopicNames;
import io.chainlog.transport.security.Permissions;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.PriorityQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.apache.kafka.common.message.DescribeGroupsResponseData.DescribedGroup;
import org.apache.kafka.common.message.FindCoordinatorRequestData;
import org.apache.kafka.common.message.FindCoordinatorResponseData;
import org.apache.kafka.common.message.ListGroupsRequestData;
import org.apache.kafka.common.message.ListGroupsResponseData;
import org.apache.kafka.common.message.ListGroupsResponseData.ListedGroup;
import org.apache.kafka.common.protocol.Errors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The groups that this node coordinates: those whose register is in a checkpoint log that it leads.
 * A group is loaded at its first request, and dropped when it is idle, has moved or cannot be
 * stored. Confined to the gateway's loop.
 */
public final class GroupCoordinator {
  private static final Logger LOGGER = LoggerFactory.getLogger(GroupCoordinator.class);
  private static final long TICK_INTERVAL_MS = 100;
  private static final long LEADERSHIP_POLL_INTERVAL_MS = 1000;
  private static final long IDLE_TIMEOUT_MS = 60_000;

  /** Instances that start together need one rebalance, and not a heartbeat interval for each. */
  private static final long JOIN_DELAY_MS = 500;

  private static final int GROUP_OVERHEAD_BYTES = 4096;
  private static final long MAX_TOTAL_BYTES = 32 << 20;

  /** Leaves memory for active groups, whatever the stored ones take. */
  private static final long MAX_RESTORED_BYTES = MAX_TOTAL_BYTES / 2;

  /** A group's state for one log takes about 1 KiB. This allows an eighth of the heap. */
  private static final long MAX_CACHED_LOG_COUNT = Runtime.getRuntime().maxMemory() / 8 / 1024;

  private static final byte GROUP_KEY_TYPE = 0;

  /** The state of a group that does not exist. */
  static final String ABSENT_STATE = "Dead";

  /** A group's membership together with its storage. */
  record LoadedGroup(ConsumerGroup membership, GroupStore store) {}

  private static final class Slot {
    final ChainlogClient client;
    final CompletableFuture<LoadedGroup> group = new CompletableFuture<>();
    long lastRequestMs;
    boolean isDeleting;
    CompletableFuture<Void> lastProbe = CompletableFuture.allOf();

    /** The stored size of a group that was restored and has had no request since, or 0. */
    int restoredBytes;

    Slot(ChainlogClient client) {
      this.client = client;
    }

    boolean isEvictable() {
      return !isDeleting
          && findMembership().filter(ConsumerGroup::isUnused).isPresent()
          && !group.resultNow().store().hasUnfinishedWrites();
    }

    Optional<ConsumerGroup> findMembership() {
      return group.state() == Future.State.SUCCESS
          ? Optional.of(group.resultNow().membership())
          : Optional.empty();
    }
  }

  private final ClusterAccess cluster;
  private final TopicAdmin topicAdmin;
  private final KafkaMetrics metrics;
  private final Map<String, Slot> slots = new HashMap<>();
  private @Nullable CompletableFuture<ClusterView> topicCreation;
  private final GroupScanner scanner;
  private final ControllerOutage outage;
  private final UnreadableLogs unreadableLogs;
  private boolean isTickScheduled;
  private boolean hasEvictedSinceTick;

  /** Whether the view of the last request or tick was current. */
  private boolean hasControllers = true;

  /** The ids of the led checkpoint logs whose groups with members have been listed. */
  private List<Integer> restoredLogIds = List.of();

  /** Computed at each tick, and raised by the requests since. */
  private long estimatedBytes;

  /** The sum of {@link Slot#restoredBytes}, maintained like {@link #estimatedBytes}. */
  private long restoredBytes;

  /** The groups with members that wait for memory to be restored, smallest first. */
  private final PriorityQueue<GroupSummary> unrestoredGroups =
      new PriorityQueue<>(Comparator.comparingInt(GroupSummary::storedBytes));

  public GroupCoordinator(ClusterAccess cluster, TopicAdmin topicAdmin, KafkaMetrics metrics) {
    this.metrics = metrics;
    this.cluster = cluster;
    this.topicAdmin = topicAdmin;
    scanner = new GroupScanner(cluster);
    outage = new ControllerOutage(cluster);
    unreadableLogs = new UnreadableLogs(cluster);
  }

  /**
   * Loads the groups with members whenever this node becomes their coordinator, so that dead
   * members expire.
   */
  public void watchLeadership() {
    var _ =
        cluster
            .startTimer(LEADERSHIP_POLL_INTERVAL_MS)
            .thenCompose(_ -> cluster.getView())
            .thenComposeAsync(
                view -> outage.checkChains(view).thenCompose(_ -> restoreGroups(view)),
                cluster.loop())
            .whenComplete((_, _) -> watchLeadership());
  }

  /** A failure of the storage makes the client look for the coordinator again. */
  static short convertFailure(Throwable failure) {
    return Results.convertFailure(failure, _ -> Errors.COORDINATOR_NOT_AVAILABLE).code();
  }

  public CompletableFuture<FindCoordinatorResponseData> findCoordinator(
      KafkaExchange exchange, FindCoordinatorRequestData request) {
    return Results.callAsync(
            () -> {
              if (request.keyType() != GROUP_KEY_TYPE) {
                throw (exchange.getProfile().reportsCoordinatorErrors()
                        ? Errors.UNSUPPORTED_VERSION
                        : Errors.TRANSACTIONAL_ID_AUTHORIZATION_FAILED)
                    .exception(
                        "chainlog does not support transactions; remove transactional.id, or select at-least-once delivery");
              }
              checkAccess(exchange, request.key());
              return confirmView(exchange.getView()).thenCompose(this::ensureCheckpointTopic);
            })
        .thenApply(
            view ->
                selectCoordinator(view, request.key())
                    .orElseThrow(Errors.COORDINATOR_NOT_AVAILABLE::exception))
        .thenApply(
            broker ->
                new FindCoordinatorResponseData()
                    .setNodeId(broker.id())
                    .setHost(broker.address().host())
                    .setPort(broker.address().port()))
        .exceptionally(
            failure ->
                new FindCoordinatorResponseData()
                    .setErrorCode(convertFailure(failure))
                    .setErrorMessage(Results.unwrapFailure(failure).getMessage())
                    .setNodeId(-1)
                    .setPort(-1));
  }

  /** Also lists native readers, whose checkpoints lag tools can then show. */
  public CompletableFuture<ListGroupsResponseData> listGroups(
      KafkaExchange exchange, ListGroupsRequestData request) {
    // A client joins the answers of the brokers that it knows, and one may have just failed.
    return (exchange.getView().isCurrent()
            ? cluster.fetchConfirmedView()
            : CompletableFuture.completedFuture(exchange.getView()))
        .thenComposeAsync(view -> listLocalGroups(exchange, request, view), cluster.loop())
        .exceptionally(
            failure -> new ListGroupsResponseData().setErrorCode(convertFailure(failure)));
  }

  private CompletableFuture<ListGroupsResponseData> listLocalGroups(
      KafkaExchange exchange, ListGroupsRequestData request, ClusterView view) {
    TopicDescriptor topic = view.findTopic(TopicNames.CHECKPOINTS);
    if (topic != null
        && IntStream.range(0, topic.logIds().size())
            .anyMatch(index -> view.listReplicas(topic, index).isEmpty())) {
      // No broker would list the groups of a log without a leader.
      throw Errors.COORDINATOR_LOAD_IN_PROGRESS.exception();
    }
    Predicate<ListedGroup> filter =
        group ->
            isLocalCoordinator(view, group.groupId())
                && isAllowed(exchange, group.groupId())
                && (request.statesFilter().isEmpty()
                    || request.statesFilter().stream()
                        .anyMatch(group.groupState()::equalsIgnoreCase));
    return confirmView(view)
        .thenCompose(
            _ ->
                listLedLogIds(view).isEmpty()
                    ? CompletableFuture.completedFuture(Map.<String, GroupSummary>of())
                    : scanner.scanGroups())
        .thenApply(
            groups ->
                new ListGroupsResponseData()
                    .setGroups(
                        groups.values().stream()
                            .map(this::summarizeGroup)
                            .filter(filter)
                            .toList()));
  }

  /** Runs {@code operation} on the loop, once the group is loaded. */
  <T> CompletableFuture<T> callGroup(
      KafkaExchange exchange,
      String groupId,
      Function<LoadedGroup, CompletableFuture<T>> operation) {
    return Results.callAsync(
        () -> {
          checkCoordinator(exchange, groupId);
          Slot slot = getSlot(groupId);
          slot.restoredBytes = 0;
          hasControllers = exchange.getView().isCurrent();
          return slot.group.thenCompose(
              group -> {
                if (slot.isDeleting) {
                  throw Errors.COORDINATOR_LOAD_IN_PROGRESS.exception();
                }
                group.membership().applyTopicIds(exchange.getView()::findTopicId);
                return operation.apply(group);
              });
        });
  }

  /**
   * Completes on the loop. The group takes no request until then, and is loaded again afterwards.
   */
  CompletableFuture<Void> deleteGroup(KafkaExchange exchange, String groupId) {
    return callGroup(
        exchange,
        groupId,
        group -> {
          if (group.membership().getState() != ConsumerGroup.State.EMPTY) {
            throw Errors.NON_EMPTY_GROUP.exception();
          }
          Slot slot = getSlot(groupId);
          slot.isDeleting = true;
          String name = GroupNames.toCheckpointName(groupId);
          return group
              .store()
              .deleteRegisters(() -> scanner.listRegisters(name, exchange.getView()))
              .whenCompleteAsync(
                  (_, _) -> unloadGroup(groupId, slot, Errors.NOT_COORDINATOR), cluster.loop())
              .thenAccept(
                  hasExisted ->
                      (hasExisted ? Errors.NONE : Errors.GROUP_ID_NOT_FOUND).maybeThrow());
        });
  }

  /**
   * Completes on the loop when the controllers are back or the commit must be refused, with the
   * latest view in {@code exchange}. {@code keepAlive} runs meanwhile, and may end the wait by
   * throwing.
   */
  CompletableFuture<Void> holdCommit(
      KafkaExchange exchange, String groupId, Consumer<ConsumerGroup> keepAlive) {
    if (!outage.mayHoldCommit(exchange.getView())) {
      return CompletableFuture.allOf();
    }
    exchange.allowWaitWithoutControllers();
    return callGroup(
            exchange,
            groupId,
            group -> {
              keepAlive.accept(group.membership());
              return cluster.startTimer(TICK_INTERVAL_MS);
            })
        .thenCompose(_ -> cluster.getView())
        .thenComposeAsync(
            view -> {
              if (!exchange.getChannel().isActive()) {
                // The client may have sent a later commit on another connection.
                throw Errors.NOT_COORDINATOR.exception();
              }
              exchange.setView(view);
              return holdCommit(exchange, groupId, keepAlive);
            },
            cluster.loop());
  }

  UnreadableLogs getUnreadableLogs() {
    return unreadableLogs;
  }

  /**
   * Loads no empty group, because lag tools describe all of them. Tools report "Dead" as unknown.
   */
  CompletableFuture<DescribedGroup> describeGroup(KafkaExchange exchange, String groupId) {
    checkCoordinator(exchange, groupId);
    Optional<ConsumerGroup> loaded =
        findMembership(groupId).filter(ConsumerGroup::hasEverHadMembers);
    if (loaded.isPresent()) {
      return CompletableFuture.completedFuture(loaded.get().describeGroup());
    }
    return scanner
        .findGroup(GroupNames.toCheckpointName(groupId))
        .thenCompose(
            stored -> {
              GroupSummary summary = stored.orElse(null);
              if (summary == null || !summary.groupId().equals(groupId)) {
                return CompletableFuture.completedFuture(
                    new DescribedGroup().setGroupState(ABSENT_STATE));
              }
              if (!summary.hasMembers()) {
                return CompletableFuture.completedFuture(
                    new DescribedGroup()
                        .setGroupState(ConsumerGroup.State.EMPTY.wireName)
                        .setProtocolType(summary.protocolType()));
              }
              if (!restoreGroup(summary)) {
                throw Errors.COORDINATOR_LOAD_IN_PROGRESS.exception();
              }
              return getSlot(groupId).group.thenApply(group -> group.membership().describeGroup());
            });
  }

  /** Returns the unverified checkpoints of a group. A lost one is empty. */
  CompletableFuture<Map<CheckpointId, Optional<CheckpointRecord>>> listOffsets(
      String groupId, ClusterView view) {
    return scanner.listOffsets(GroupNames.toCheckpointName(groupId), view);
  }

  /** Accounts for state that a request may add, or throws if the coordinator's memory is full. */
  void reserveBytes(String groupId, long byteCount) {
    if (estimatedBytes + byteCount > MAX_TOTAL_BYTES && !hasEvictedSinceTick) {
      hasEvictedSinceTick = true;
      int previousCount = slots.size();
      slots
          .entrySet()
          .removeIf(slot -> !slot.getKey().equals(groupId) && slot.getValue().isEvictable());
      estimatedBytes -= (long) (previousCount - slots.size()) * GROUP_OVERHEAD_BYTES;
    }
    if (estimatedBytes + byteCount > MAX_TOTAL_BYTES) {
      throw Errors.COORDINATOR_NOT_AVAILABLE.exception();
    }
    estimatedBytes += byteCount;
  }

  private Slot getSlot(String groupId) {
    Slot slot = slots.get(groupId);
    if (slot == null) {
      slot = loadGroup(groupId);
      slots.put(groupId, slot);
    }
    slot.lastRequestMs = getNowMs();
    scheduleTick();
    return slot;
  }

  private Optional<ConsumerGroup> findMembership(String groupId) {
    return Optional.ofNullable(slots.get(groupId)).flatMap(Slot::findMembership);
  }

  /** Does not wait for the next poll, because clients give up after a few refusals. */
  private CompletableFuture<ClusterView> confirmView(ClusterView view) {
    return (outage.mayCoordinate(view) ? CompletableFuture.allOf() : outage.checkChains(view))
        .thenApply(
            _ -> {
              if (!outage.mayCoordinate(view)) {
                throw Errors.COORDINATOR_NOT_AVAILABLE.exception();
              }
              return view;
            });
  }

  private void probeWithheldLogs(Slot slot, ConsumerGroup group) {
    List<LogName> logs = group.listWithheldLogs();
    if (!logs.isEmpty() && slot.lastProbe.isDone()) {
      GroupStore store = slot.group.resultNow().store();
      slot.lastProbe =
          unreadableLogs
              .findStalledLogs(store.getGroupId(), logs, store.getVerificationTimeoutMs())
              .thenAccept(
                  unreadable ->
                      group.releaseLogs(
                          logs.stream().filter(log -> !unreadable.contains(log)).toList()));
    }
  }

  private CompletableFuture<Void> restoreGroups(ClusterView view) {
    List<Integer> logIds = view.isCurrent() ? listLedLogIds(view) : List.of();
    if (restoredLogIds.containsAll(logIds)) {
      restoredLogIds = logIds;
      restoreQueuedGroups(view);
      return CompletableFuture.allOf();
    }
    return scanner
        .scanGroups()
        .thenAccept(
            groups -> {
              unrestoredGroups.clear();
              groups.values().stream()
                  .filter(GroupSummary::hasMembers)
                  .forEach(unrestoredGroups::add);
              restoredLogIds = logIds;
              restoreQueuedGroups(view);
            });
  }

  private void restoreQueuedGroups(ClusterView view) {
    for (GroupSummary group; (group = unrestoredGroups.peek()) != null; unrestoredGroups.remove()) {
      if (isLocalCoordinator(view, group.groupId()) && !restoreGroup(group)) {
        return;
      }
    }
  }

  /** Loads a group without a request of a member. Returns false if it has to wait for memory. */
  private boolean restoreGroup(GroupSummary group) {
    if (slots.containsKey(group.groupId())) {
      return true;
    }
    if (restoredBytes > 0 && restoredBytes + group.storedBytes() > MAX_RESTORED_BYTES) {
      return false;
    }
    getSlot(group.groupId()).restoredBytes = group.storedBytes();
    restoredBytes += group.storedBytes();
    return true;
  }

  private static List<Integer> listLedLogIds(ClusterView view) {
    TopicDescriptor topic = view.findTopic(TopicNames.CHECKPOINTS);
    return topic == null
        ? List.of()
        : IntStream.range(0, topic.logIds().size())
            .filter(index -> view.isLocalLeader(topic, index))
            .mapToObj(topic.logIds()::get)
            .toList();
  }

  private void checkCoordinator(KafkaExchange exchange, String groupId) {
    checkAccess(exchange, groupId);
    if (!isLocalCoordinator(exchange.getView(), groupId)) {
      throw Errors.NOT_COORDINATOR.exception();
    }
  }

  private static long getNowMs() {
    return TimeUnit.NANOSECONDS.toMillis(System.nanoTime());
  }

  private static void checkAccess(KafkaExchange exchange, String groupId) {
    if (groupId.isEmpty() || groupId.length() > GroupSummary.MAX_GROUP_ID_LENGTH) {
      throw Errors.INVALID_GROUP_ID.exception();
    }
    if (!isAllowed(exchange, groupId)) {
      throw Errors.GROUP_AUTHORIZATION_FAILED.exception("issue the credential with --groups");
    }
  }

  /** A credential that may save the group's checkpoints natively needs no further grant. */
  private static boolean isAllowed(KafkaExchange exchange, String groupId) {
    Permissions permissions = exchange.getPrincipal().getPermissions();
    return permissions.coversGroup(groupId)
        || (permissions.allowsAction(Permissions.Action.APPEND, TopicNames.CHECKPOINTS)
            && permissions.coversClientId(GroupNames.toRegister(groupId)));
  }

  private Optional<Broker> selectCoordinator(ClusterView view, String groupId) {
    TopicDescriptor topic = view.findTopic(TopicNames.CHECKPOINTS);
    if (topic == null || !outage.mayCoordinate(view)) {
      return Optional.empty();
    }
    return view
        .listReplicas(
            topic,
            CheckpointTopic.selectLogIndex(GroupNames.toRegister(groupId), topic.logIds().size()))
        .stream()
        .findFirst();
  }

  private boolean isLocalCoordinator(ClusterView view, String groupId) {
    return selectCoordinator(view, groupId)
        .filter(broker -> broker.equals(view.findLocalBroker()))
        .isPresent();
  }

  private CompletableFuture<ClusterView> ensureCheckpointTopic(ClusterView view) {
    // Controllers without a topic may have lost their disks, and a creation would hide that.
    if (view.findTopic(TopicNames.CHECKPOINTS) != null
        || !view.isCurrent()
        || view.getTopics().isEmpty()) {
      return CompletableFuture.completedFuture(view);
    }
    if (topicCreation == null || topicCreation.isDone()) {
      topicCreation =
          topicAdmin
              .createCheckpointTopic()
              .exceptionally(
                  failure -> {
                    LOGGER.warn(
                        "Cannot create the topic for consumer groups: {}", failure.getMessage());
                    return view;
                  });
    }
    return topicCreation;
  }

  private ListedGroup summarizeGroup(GroupSummary stored) {
    ConsumerGroup.State state =
        findMembership(stored.groupId())
            .map(ConsumerGroup::getState)
            .orElse(stored.hasMembers() ? ConsumerGroup.State.STABLE : ConsumerGroup.State.EMPTY);
    return new ListedGroup()
        .setGroupId(stored.groupId())
        .setProtocolType(stored.protocolType())
        .setGroupState(state.wireName);
  }

  private Slot loadGroup(String groupId) {
    reserveBytes(groupId, GROUP_OVERHEAD_BYTES);
    var slot = new Slot(cluster.getClient());
    var store =
        new GroupStore(
            slot.client, cluster, groupId, failure -> handleStoreFailure(groupId, slot, failure));
    ConsumerGroup.SnapshotWriter writer =
        new ConsumerGroup.SnapshotWriter() {
          @Override
          public int getMinGeneration() {
            return hasControllers ? 0 : store.getUnwrittenGeneration();
          }

          @Override
          public void writeSnapshot(GroupSnapshot snapshot, Runnable callback) {
            // The next coordinator makes an unstored member join again.
            if (!hasControllers) {
              store.deferSnapshot(snapshot);
              cluster.loop().execute(callback);
              return;
            }
            var _ =
                store.writeSnapshot(snapshot).thenRun(callback).thenRun(metrics::recordAssignment);
          }
        };
    var _ =
        store
            .loadSnapshot()
            .thenAccept(
                snapshot -> {
                  if (!snapshot.groupId().equals(groupId)) {
                    // One id equals the checkpoint name that was derived from the other.
                    unloadGroup(groupId, slot, Errors.INVALID_GROUP_ID);
                    return;
                  }
                  slot.group.complete(
                      new LoadedGroup(
                          new ConsumerGroup(
                              snapshot, writer, GroupCoordinator::getNowMs, JOIN_DELAY_MS),
                          store));
                })
            // A malformed member must not leave the group loading.
            .exceptionally(
                _ -> {
                  unloadGroup(groupId, slot, Errors.NOT_COORDINATOR);
                  return null;
                });
    return slot;
  }

  private void handleStoreFailure(String groupId, Slot slot, Throwable failure) {
    LOGGER.warn(
        "Cannot load or store group {}: {}",
        GroupNames.toCheckpointName(groupId),
        failure.getMessage());
    boolean isTooLarge = ChainlogException.findErrorCode(failure) == ErrorCode.PAYLOAD_TOO_LARGE;
    unloadGroup(groupId, slot, isTooLarge ? Errors.GROUP_MAX_SIZE_REACHED : Errors.NOT_COORDINATOR);
  }

  private void unloadGroup(String groupId, Slot slot, Errors error) {
    slots.remove(groupId, slot);
    slot.group.completeExceptionally(error.exception());
    slot.findMembership().ifPresent(membership -> membership.failRequests(error));
  }

  private void scheduleTick() {
    if (!isTickScheduled && !slots.isEmpty()) {
      isTickScheduled = true;
      var _ =
          cluster
              .startTimer(TICK_INTERVAL_MS)
              .thenCompose(_ -> cluster.getView())
              .thenAcceptAsync(this::handleTick, cluster.loop())
              .whenCompleteAsync(
                  (_, failure) -> {
                    if (failure != null) {
                      LOGGER.warn("Cannot check the sessions of consumer groups", failure);
                    }
                    isTickScheduled = false;
                    scheduleTick();
                  },
                  cluster.loop());
    }
  }

  private void handleTick(ClusterView view) {
    hasEvictedSinceTick = false;
    hasControllers = view.isCurrent();
    estimatedBytes = 0;
    restoredBytes = 0;
    // The node replaces its client when the security files change.
    ChainlogClient client = cluster.getClient();
    Map.copyOf(slots)
        .forEach(
            (groupId, slot) -> {
              Optional<ConsumerGroup> membership = slot.findMembership();
              boolean isIdle =
                  getNowMs() - slot.lastRequestMs > IDLE_TIMEOUT_MS
                      && membership
                          .filter(group -> group.getState() == ConsumerGroup.State.EMPTY)
                          .isPresent();
              if (isIdle || slot.client != client || !isLocalCoordinator(view, groupId)) {
                unloadGroup(groupId, slot, Errors.NOT_COORDINATOR);
              } else {
                membership.ifPresent(ConsumerGroup::expireMembers);
                membership.ifPresent(group -> probeWithheldLogs(slot, group));
                if (hasControllers && membership.isPresent()) {
                  slot.group.resultNow().store().writeDeferredSnapshot();
                }
                restoredBytes += slot.restoredBytes;
                estimatedBytes +=
                    GROUP_OVERHEAD_BYTES + membership.map(ConsumerGroup::estimateBytes).orElse(0L);
              }
            });
    limitCachedLogs();
    metrics.setGroupCount(slots.size());
  }

  /** The order of {@code slots} is stable, so the same groups keep their state at each tick. */
  private void limitCachedLogs() {
    long logCount = 0;
    for (Slot slot : slots.values()) {
      if (slot.findMembership().isPresent()) {
        GroupStore store = slot.group.resultNow().store();
        if (logCount + store.getCachedLogCount() > MAX_CACHED_LOG_COUNT) {
          store.evictIdleLogs();
        }
        logCount += store.getCachedLogCount();
      }
    }
  }
}
