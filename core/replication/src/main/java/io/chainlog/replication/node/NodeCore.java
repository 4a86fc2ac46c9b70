package io.chainlog.replication.node;

import io.chainlog.cluster.ChainConfiguration;
import io.chainlog.cluster.ClusterVersion;
import io.chainlog.cluster.EpochHistory;
import io.chainlog.cluster.NodeDescriptor;
import io.chainlog.cluster.NodeIdentity;
import io.chainlog.cluster.NodeUtilization;
import io.chainlog.cluster.PeerMessage;
import io.chainlog.cluster.PeerNoise;
import io.chainlog.cluster.Poll;
import io.chainlog.cluster.PollReply;
import io.chainlog.cluster.ReplicaReport;
import io.chainlog.cluster.ShutdownRecord;
import io.chainlog.cluster.TableUpdate;
import io.chainlog.cluster.TopicDescriptor;
import io.chainlog.cluster.VersionRange;
import io.chainlog.protocol.RecordBatch;
import io.chainlog.protocol.ReplaceableTimer;
import io.chainlog.protocol.Request;
import io.chainlog.protocol.Scheduler;
import io.chainlog.replication.AppendView;
import io.chainlog.replication.CatalogFile;
import io.chainlog.replication.ChainTable;
import io.chainlog.replication.ClientConnection;
import io.chainlog.replication.ClusterClock;
import io.chainlog.replication.MemoryLimits;
import io.chainlog.replication.Ticks;
import io.chainlog.replication.health.PeerHealthMonitor;
import io.chainlog.replication.metrics.NodeLatencies;
import io.chainlog.storage.LogStore;
import io.chainlog.storage.NodeStore;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * All replicas of a node as one single-threaded state machine without I/O, run by the server and by
 * the simulator. The driver passes in requests, messages, timers and store callbacks, and calls
 * {@link #flushOutput} after each group of them, so that the group shares batches, syncs and sends.
 */
public final class NodeCore {
  private static final Logger LOGGER = LoggerFactory.getLogger(NodeCore.class);

  /**
   * A chain at its minimum length cannot release a member, so a shutdown does not wait for ever.
   */
  private static final long SHUTDOWN_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(3);

  private static final int MIN_TICK_SLICE_SIZE = 32;
  private static final int MAX_TICK_SLICE_COUNT = 12;

  private final NodeDescriptor descriptor;
  private final NodeStore store;
  private final CatalogKeeper catalogKeeper;
  private final RejoinTracker rejoinTracker;
  private final ShutdownTracker shutdownTracker;
  private final Scheduler scheduler;
  private final NodeEnvironment environment;
  private final ControllerPoller poller;
  private final NodeComponents components;
  private final FlushQueue flushQueue;
  private final TableBarrier tableBarrier;
  private final RequestRouter router;
  private final ReplaceableTimer tickTimer;
  private final Map<Integer, Replica> replicas = new LinkedHashMap<>();
  private boolean syncInFlight;
  private long syncStartNanos;
  private boolean idleTickScheduled;
  private boolean stopping;
  private boolean warmingUp;
  private boolean catalogRequested;
  private boolean leaderHalted;
  private long haltedClusterId;
  private String relayOnlyReason = "";
  private long shutdownStartNanos;
  private @Nullable Runnable shutdownCallback;

  public NodeCore(
      NodeDescriptor descriptor,
      List<String> controllerAddresses,
      NodeStore store,
      CatalogFile catalogFile,
      Scheduler scheduler,
      NodeEnvironment environment) {
    this.descriptor = descriptor;
    this.store = store;
    this.catalogKeeper = new CatalogKeeper(catalogFile, store.getStorageId());
    this.scheduler = scheduler;
    this.tickTimer = new ReplaceableTimer(scheduler, this::handleTick);
    this.environment = environment;
    this.shutdownTracker = new ShutdownTracker(environment.readShutdownRecord(), store);
    this.poller = new ControllerPoller(controllerAddresses, scheduler, this::sendPoll);
    this.components =
        new NodeComponents(descriptor.identity(), store, scheduler, environment, poller);
    getTable().raiseClusterVersion(store.getClusterVersion());
    this.flushQueue = new FlushQueue(scheduler);
    this.rejoinTracker =
        new RejoinTracker(
            descriptor.identity(),
            getTable(),
            store.getLogs().stream()
                .filter(log -> log.getMissingRanges().isEmpty())
                .map(LogStore::getLogId)
                .toList());
    this.tableBarrier = new TableBarrier(scheduler, poller);
    this.router = new RequestRouter(components, tableBarrier, replicas::get);
  }

  /** Starts to poll. The stored replicas belong to no chain until the controller says so. */
  public void startNode() {
    store.setListener(
        new NodeStore.Listener() {
          @Override
          public void handleSync() {
            recordSync();
          }

          @Override
          public void handleFailure(Throwable cause) {
            environment.stopWithError("a disk write or sync failed: " + cause);
          }
        });
    store
        .getLogs()
        .forEach(log -> replicas.put(log.getLogId(), new Replica(components, log, flushQueue)));
    components.getHealth().startMonitor();
    handleTick();
  }

  public void handleAppend(ClientConnection connection, AppendView append) {
    router.handleAppend(connection, append);
  }

  /** Handles any request but {@code Hello} and {@code Admin}, which belong to the driver. */
  public void handleRequest(ClientConnection connection, Request request) {
    // A client asks for the route when the head does not answer it.
    Replica replica =
        request instanceof Request.GetRoute query ? replicas.get(query.logId()) : null;
    if (replica != null) {
      replica.handleRouteQuery(connection);
    }
    router.handleRequest(connection, request);
  }

  /** Safe on any thread. It must precede the {@code Welcome} that carries {@code connectionId}. */
  public void handleClientOpen(long connectionId, ClientConnection connection) {
    components.getHealth().getClientQueues().recordConnection();
    router.getConnections().addConnection(connectionId, connection);
  }

  public void handleClientClose(ClientConnection connection) {
    components.getHealth().recordClientClose();
    router.handleClientClose(connection);
  }

  public void handlePeerMessage(NodeIdentity sender, PeerMessage message) {
    components.getHealth().handleMessage(sender, message);
    Replica replica = replicas.get(message.logId());
    if (replica != null) {
      replica.handlePeerMessage(sender, message);
      if (message instanceof PeerMessage.RangeReport && replica.executeDeletionOrder()) {
        replicas.remove(message.logId());
      }
    } else if (message instanceof PeerMessage.LeaseRequest request) {
      components.getSharedLeases().handleRequest(sender, request);
    } else if (message instanceof PeerMessage.LeaseReply reply) {
      components.getSharedLeases().handleReply(sender, reply);
    } else if (message instanceof PeerMessage.Fetch fetch) {
      components.sendMessage(
          sender,
          new PeerMessage.FetchReply(
              fetch.logId(), fetch.epoch(), fetch.fetchId(), false, false, List.of()));
    }
  }

  /** See {@link PeerHealthMonitor#recordPartialFrame}. Frames of copies do not count. */
  public void handlePartialFrame(NodeIdentity sender, int byteCount, int pendingFrameBytes) {
    components.getHealth().recordPartialFrame(sender, byteCount, pendingFrameBytes);
  }

  /** A part of a frame has arrived on the connection for copies. */
  public void handlePartialCopyFrame(NodeIdentity sender) {
    components.getBulkPacer().recordPartialFrame(sender.nodeId());
  }

  /** A connection to {@code peer} was closed or refused. */
  public void handlePeerDisconnect(NodeIdentity peer) {
    components.getHealth().recordDisconnect(peer);
  }

  public void handlePollReply(String controllerAddress, PollReply reply) {
    if (!relayOnlyReason.isEmpty()) {
      return;
    }
    long incarnation = descriptor.identity().incarnation();
    switch (reply) {
      case PollReply.Accepted accepted when accepted.incarnation() == incarnation ->
          handleAcceptedPoll(controllerAddress, accepted);
      case PollReply.Rejected rejected when rejected.incarnation() == incarnation ->
          environment.stopWithError("the controller rejected this node: " + rejected.reason());
      case PollReply.RelayOnly rejected when rejected.incarnation() == incarnation -> {
        relayOnlyReason = "this node only relays admin commands: " + rejected.reason();
        LOGGER.error("{}", relayOnlyReason);
        poller.stopPolling();
      }
      case PollReply.Elected _ -> poller.handleElection(controllerAddress);
      case PollReply.Halted halted -> {
        catalogRequested = halted.needsCatalog();
        leaderHalted = true;
        haltedClusterId = halted.clusterId();
        poller.addControllerAddresses(halted.controllerAddresses());
        poller.handleConfirmation(controllerAddress, 0);
      }
      case PollReply.NotLeader notLeader -> {
        poller.handleLeaderHint(notLeader.leaderAddress());
        poller.handleLeaderLoss(controllerAddress);
      }
      default -> {}
    }
  }

  public void handleControllerDisconnect(String controllerAddress) {
    poller.handleLeaderLoss(controllerAddress);
  }

  /** Produces the output of all inputs since the last call, and starts the next sync. */
  public void flushOutput() {
    // A replica that stops being idle also requests a flush.
    if (idleTickScheduled
        && !(isIdle(flushQueue.getReadyReplicas()) && poller.computeIdleDelayNanos() > 0)) {
      scheduleTick(0);
    }
    flushQueue.flushReplicas();
    store.flushWrites();
    if (!syncInFlight && store.isWriterBusy()) {
      syncInFlight = true;
      syncStartNanos = scheduler.getMonotonicNanos();
      components.getDiskBacklog().recordSyncStart();
    }
  }

  /** Asks the controller to move this node's roles, and runs the callback when it should exit. */
  public void beginShutdown(Runnable whenSafeToExit) {
    stopping = true;
    shutdownStartNanos = scheduler.getMonotonicNanos();
    shutdownCallback = whenSafeToExit;
    poller.requestUrgentPoll();
  }

  /** Returns the record that the driver stores. The core must get no input after this call. */
  public ShutdownRecord createShutdownRecord() {
    return shutdownTracker.createRecord(
        descriptor.identity().incarnation(), getTable().getVersion() > 0);
  }

  public NodeLatencies getLatencies() {
    return components.getLatencies();
  }

  public MemoryLimits getMemoryLimits() {
    return components.getMemoryLimits();
  }

  public ClusterClock getClock() {
    return components.getClock();
  }

  /**
   * Returns the id for handshakes, or 0. A rebuilt directory has none before its adoption, which it
   * may have to relay, and clients use no node without one. An empty node may have joined
   * controllers that had lost their disks.
   */
  public long getClusterId() {
    return (replicas.isEmpty()
            ? leaderHalted && store.getClusterId() != 0 && !catalogKeeper.hasHadLog()
            : store.getClusterId() == 0)
        ? haltedClusterId
        : store.getClusterId();
  }

  public ChainTable getTable() {
    return components.getTable();
  }

  /** Returns the addresses of the current controllers, with the presumed leader first. */
  public List<String> listControllerAddresses() {
    return poller.listControllerAddresses();
  }

  /** Returns whether the node has a current chain table and is not stopping. */
  public boolean isReady() {
    return getTable().getVersion() > 0 && poller.hasMajorityContact() && !stopping;
  }

  public void setWarmingUp(boolean warmingUp) {
    this.warmingUp = warmingUp;
  }

  /** Returns why an orchestrator must not stop the next node yet, or empty. */
  public String findWaitReason() {
    if (!relayOnlyReason.isEmpty()) {
      return relayOnlyReason;
    }
    if (!isReady() && leaderHalted && poller.hasLeaderContact()) {
      return "the controller leader has stopped deciding; see chainlog cluster status";
    }
    if (!isReady()) {
      return "the node is stopping, or has no contact with a majority of the controllers";
    }
    List<Integer> logIds = rejoinTracker.listAwaitedLogIds();
    return logIds.isEmpty()
        ? ""
        : "%d replicas do not serve again yet, such as that of logId=%d%s"
            .formatted(
                logIds.size(), logIds.getFirst(), warmingUp ? "; the warm-up is running" : "");
  }

  /** Returns whether this node holds the head's lease of a log at this instant. */
  public boolean isActingHead(int logId) {
    Replica replica = replicas.get(logId);
    return replica != null && replica.isActingHead();
  }

  /** An idle head gets its lease only with the next request. */
  public boolean isActingOrIdleHead(int logId) {
    Replica replica = replicas.get(logId);
    return replica != null && (replica.isActingHead() || replica.isIdleHead());
  }

  /** Returns an empty history if this node has no replica of the log. */
  public EpochHistory getEpochHistory(int logId) {
    return store.getLogs().stream()
        .filter(log -> log.getLogId() == logId)
        .findAny()
        .map(LogStore::getEpochHistory)
        .orElse(EpochHistory.EMPTY);
  }

  /** Reports the append time of a committed entry, or -1 if this node does not hold it. */
  public void findAppendTime(int logId, long offset, LongConsumer callback) {
    Replica replica = replicas.get(logId);
    LogStore log = replica == null ? null : replica.getLog();
    if (log == null || offset < log.getStartOffset() || offset >= log.getCommitOffset()) {
      callback.accept(-1);
      return;
    }
    RecordBatch cached = log.findCachedBatch(offset);
    if (cached != null) {
      callback.accept(cached.getTimestampMs());
      return;
    }
    log.readBatches(
        offset,
        offset + 1,
        1,
        batches -> callback.accept(batches.isEmpty() ? -1 : batches.getFirst().getTimestampMs()));
  }

  public List<ReplicaReport> createReports() {
    return replicas.values().stream().map(Replica::getReport).toList();
  }

  private void sendPoll(Set<String> addresses, long sequence) {
    Poll poll = createPoll(sequence);
    addresses.forEach(address -> environment.sendPoll(address, poll));
  }

  private Poll createPoll(long sequence) {
    return new Poll(
        store.getClusterId(),
        descriptor.withSite(""),
        sequence,
        getTable().getVersion(),
        stopping,
        store.isDiskFull(),
        poller.hasMajorityContact(),
        poller.hasLeaderContact(),
        store.getFreeDiskBytes(),
        poller.getExtraDelayMs(),
        components.getHealth().getDelay(),
        components.getHealth().listSuspicions(),
        createReports(),
        scheduler.getWallClockMillis(),
        catalogKeeper.getStamp(),
        catalogRequested ? catalogKeeper.findCatalog() : null,
        warmingUp,
        catalogKeeper.getSyncedTableVersion(),
        getClock().isWallClockSteady(),
        descriptor.site(),
        VersionRange.THIS_RELEASE,
        shutdownTracker.getStoppedIncarnations(),
        getTable().getClusterVersion() >= ClusterVersion.RELEASE_1_2
            ? environment.getUtilization()
            : NodeUtilization.UNKNOWN,
        getTable().getClusterVersion() >= ClusterVersion.RELEASE_1_3
            ? components.getHealth().computeNoise()
            : PeerNoise.NONE,
        getTable().getClusterVersion() >= ClusterVersion.RELEASE_1_3
            ? components.getDiskBacklog().getBacklogMs()
            : 0,
        getTable().getClusterVersion() >= ClusterVersion.RELEASE_1_3
            && !getClock().canAssignTimestamps());
  }

  private void recordSync() {
    if (syncInFlight) {
      syncInFlight = false;
      long durationNanos = scheduler.getMonotonicNanos() - syncStartNanos;
      components.getHealth().recordSync(durationNanos);
      components.getBulkPacer().recordSync(durationNanos);
      getLatencies().sync().recordDuration(durationNanos, 1);
    }
    flushQueue.handleSync();
  }

  private void handleTick() {
    components.getBulkPacer().handleTick();
    long nowNanos = scheduler.getMonotonicNanos();
    if (components
        .getDiskBacklog()
        .updateBacklog(syncInFlight ? nowNanos - syncStartNanos : 0, nowNanos)) {
      poller.requestUrgentPoll();
    }
    spreadReplicaTicks();
    // A joining node, a reused topic name and a raised retention limit wait for this report.
    if (catalogKeeper.detectSync()) {
      poller.requestUrgentPoll();
    }
    boolean idle = isIdle(replicas.values());
    poller.handleTick(idle);
    tableBarrier.handleTick();
    finishShutdownIfSafe();
    scheduleTick(idle ? poller.computeIdleDelayNanos() : 0);
  }

  /** The ticks of many busy replicas in one task would delay every append on the node. */
  private void spreadReplicaTicks() {
    List<Integer> logIds = List.copyOf(replicas.keySet());
    int sliceCount =
        isIdle(replicas.values())
            ? 1
            : Math.clamp(logIds.size() / MIN_TICK_SLICE_SIZE, 1, MAX_TICK_SLICE_COUNT);
    for (int index = 0; index < sliceCount; index++) {
      List<Integer> slice =
          logIds.subList(
              logIds.size() * index / sliceCount, logIds.size() * (index + 1) / sliceCount);
      if (index == 0) {
        tickReplicas(slice);
      } else {
        scheduler.schedule(Ticks.TICK_NANOS * index / sliceCount, () -> tickReplicas(slice));
      }
    }
  }

  private void tickReplicas(List<Integer> logIds) {
    long nowNanos = scheduler.getMonotonicNanos();
    for (Integer logId : logIds) {
      Replica replica = replicas.get(logId);
      if (replica != null) {
        replica.handleTick(nowNanos);
      }
    }
  }

  private boolean isIdle(Collection<Replica> checkedReplicas) {
    return !stopping
        && !tableBarrier.hasWaiters()
        && !catalogKeeper.isSyncPending()
        && !components.getHealth().hasCurrentSuspicion()
        && checkedReplicas.stream().allMatch(Replica::isIdle);
  }

  /** An input that ends the idleness replaces a delay of more than one tick. */
  private void scheduleTick(long idleDelayNanos) {
    idleTickScheduled = idleDelayNanos > Ticks.TICK_NANOS;
    long delayNanos = Math.max(idleDelayNanos, Ticks.TICK_NANOS);
    tickTimer.setDelay(delayNanos);
  }

  private void finishShutdownIfSafe() {
    Runnable callback = shutdownCallback;
    if (callback != null
        && (replicas.values().stream().noneMatch(Replica::isMember)
            || !poller.hasMajorityContact()
            || scheduler.getMonotonicNanos() - shutdownStartNanos > SHUTDOWN_TIMEOUT_NANOS)) {
      shutdownCallback = null;
      // The delay lets the last redirects and lease releases leave the sockets.
      scheduler.schedule(Ticks.TICK_NANOS, callback);
    }
  }

  private void handleAcceptedPoll(String controllerAddress, PollReply.Accepted reply) {
    if (store.getClusterId() != 0
        && store.getClusterId() != reply.clusterId()
        && !replicas.isEmpty()) {
      environment.stopWithError(
          "the data directory belongs to clusterId=%d, but the controller at %s has clusterId=%d"
              .formatted(store.getClusterId(), controllerAddress, reply.clusterId()));
      return;
    }
    catalogRequested = false;
    leaderHalted = false;
    poller.handleConfirmation(controllerAddress, reply.confirmedSequence());
    if (reply.confirmedSequence() > 0
        && reply.confirmedSequence() == poller.getConfirmedSequence()) {
      getClock().recordTime(reply.time(), poller.measureConfirmationAgeMs());
    }
    TableUpdate update = reply.update();
    if (update != null) {
      applyTableUpdate(reply.clusterId(), update);
    }
    if (reply.tableVersion() <= getTable().getVersion()) {
      tableBarrier.handleConfirmation(reply.confirmedSequence());
    }
  }

  private void applyTableUpdate(long clusterId, TableUpdate update) {
    String downgrade = catalogKeeper.describeDowngrade(update);
    if (downgrade != null) {
      environment.stopWithError(downgrade);
      return;
    }
    if (store.getClusterId() != clusterId) {
      store.setClusterId(clusterId);
    }
    store.confirmNodeId();
    if (getTable().applyUpdate(update)) {
      store.raiseClusterVersion(getTable().getClusterVersion());
      catalogKeeper.recordUpdate(update);
      rejoinTracker.handleTableUpdate();
      if (update.catalog() != null) {
        deleteReplicasOfDeletedTopics();
      }
      poller.setControllerAddresses(update.controllerAddresses());
      update.nodes().forEach(node -> components.getHealth().handleRegistration(node.identity()));
      update.chains().forEach(this::applyConfiguration);
    } else if (update.version() > getTable().getVersion()) {
      poller.requestUrgentPoll();
    }
  }

  private void deleteReplicasOfDeletedTopics() {
    for (LogStore log : store.getLogs()) {
      TopicDescriptor tombstone = getTable().findDeletedTopic(log.getLogId());
      if (tombstone != null) {
        Objects.requireNonNull(replicas.remove(log.getLogId())).stopReplica();
        components.getDestroyer().deleteLogOfTopic(log, tombstone);
      }
    }
  }

  /** Absence from a configuration deletes nothing: only an order to this process does. */
  private void applyConfiguration(ChainConfiguration chain) {
    NodeIdentity identity = descriptor.identity();
    boolean listed = chain.findMemberIndex(identity) >= 0 || chain.learners().contains(identity);
    Replica replica = replicas.get(chain.logId());
    if (replica != null && replica.executeDeletionOrder()) {
      replicas.remove(chain.logId());
      return;
    }
    boolean mustReport =
        chain.mode() == ChainConfiguration.Mode.FENCED
            && chain.holders().contains(identity.nodeId());
    if (replica == null && (listed || mustReport)) {
      replica = new Replica(components, store.openLog(chain.logId()), flushQueue);
      replicas.put(chain.logId(), replica);
    }
    if (replica != null) {
      replica.applyConfiguration(chain);
    }
  }
}
