package io.chainlog.replication.node;

import io.chainlog.cluster.ChainConfiguration;
import io.chainlog.cluster.ClusterVersion;
import io.chainlog.cluster.NodeDescriptor;
import io.chainlog.cluster.NodeIdentity;
import io.chainlog.cluster.PeerMessage;
import io.chainlog.cluster.TopicDescriptor;
import io.chainlog.cluster.archive.ArchiveSource;
import io.chainlog.cluster.memory.MemoryPool;
import io.chainlog.cluster.peer.PeerHandshake.Purpose;
import io.chainlog.protocol.Scheduler;
import io.chainlog.replication.ChainTable;
import io.chainlog.replication.ClusterClock;
import io.chainlog.replication.MemoryLimits;
import io.chainlog.replication.PeerMessenger;
import io.chainlog.replication.SubscriptionLimit;
import io.chainlog.replication.append.AppendBudget;
import io.chainlog.replication.append.SealPacer;
import io.chainlog.replication.chain.SharedLeases;
import io.chainlog.replication.copy.BulkPacer;
import io.chainlog.replication.copy.ExtensionLimiter;
import io.chainlog.replication.destruction.DataDestroyer;
import io.chainlog.replication.health.DiskBacklog;
import io.chainlog.replication.health.PeerHealthMonitor;
import io.chainlog.replication.metrics.NodeLatencies;
import io.chainlog.replication.schedule.FollowerBudget;
import io.chainlog.replication.schedule.WorkScheduler;
import io.chainlog.storage.LogStore;
import io.chainlog.storage.NodeStore;
import java.util.stream.Stream;

/**
 * Creates and connects a node's shared parts. A {@link Replica} passes each of its own parts those
 * that it uses.
 */
final class NodeComponents implements PeerMessenger {

  private final NodeIdentity identity;
  private final NodeStore store;
  private final Scheduler scheduler;
  private final NodeEnvironment environment;
  private final ControllerPoller poller;
  private final ChainTable table = new ChainTable();
  private final MemoryLimits memoryLimits;
  private final AppendBudget appendBudget;
  private final FollowerBudget followerBudget;
  private final MemoryPool readAheadBudget;
  private final SubscriptionLimit subscriptionLimit;
  private final PeerHealthMonitor health;
  private final DiskBacklog diskBacklog;
  private final SharedLeases sharedLeases;
  private final SealPacer sealPacer;
  private final BulkPacer bulkPacer;
  private final ExtensionLimiter extensionLimiter;
  private final ArchiveSource archiveSource;
  private final WorkScheduler workScheduler;
  private final DataDestroyer destroyer;
  private final ClusterClock clock;
  private final NodeLatencies latencies = new NodeLatencies();

  NodeComponents(
      NodeIdentity identity,
      NodeStore store,
      Scheduler scheduler,
      NodeEnvironment environment,
      ControllerPoller poller) {
    this.identity = identity;
    this.store = store;
    this.scheduler = scheduler;
    this.clock = new ClusterClock(scheduler);
    this.environment = environment;
    this.poller = poller;
    this.memoryLimits = new MemoryLimits(environment.getMaxHeapBytes());
    this.workScheduler =
        new WorkScheduler(scheduler, () -> environment.getChainBacklogNanos(this::sharesChain));
    this.followerBudget =
        new FollowerBudget(
            memoryLimits.getFollowerBytes(),
            () -> store.getLogs().stream().mapToLong(LogStore::getUncommittedBytes).sum());
    this.subscriptionLimit = new SubscriptionLimit(memoryLimits.getSubscriptionCount());
    this.appendBudget = new AppendBudget(memoryLimits);
    this.readAheadBudget = new MemoryPool(memoryLimits.getReadAheadBytes());
    this.health =
        new PeerHealthMonitor(
            identity.nodeId(),
            scheduler,
            new MonitorEnvironment(),
            environment.getMinimumFailureTimeoutNanos());
    this.diskBacklog = new DiskBacklog(store, scheduler.getMonotonicNanos());
    this.sharedLeases =
        new SharedLeases(this, scheduler, health, store::isDiskFull, this::isFinalized);
    this.sealPacer = new SealPacer(scheduler, environment.getRoundIntervalNanos());
    this.destroyer = new DataDestroyer(identity, store, table::findChain);
    this.bulkPacer = new BulkPacer(scheduler);
    this.extensionLimiter = new ExtensionLimiter(memoryLimits.getExtensionCount());
    this.archiveSource =
        environment.createArchiveSource(scheduler, memoryLimits.getArchiveReadBytes());
  }

  /** No append waits for the link to a removed member, however long a slow one is backlogged. */
  private boolean sharesChain(String nodeId) {
    return store.getLogs().stream()
        .map(log -> table.findChain(log.getLogId()))
        .flatMap(chain -> chain == null ? Stream.empty() : chain.members().stream())
        .anyMatch(member -> member.identity().nodeId().equals(nodeId));
  }

  @Override
  public NodeIdentity getIdentity() {
    return identity;
  }

  NodeStore getStore() {
    return store;
  }

  DataDestroyer getDestroyer() {
    return destroyer;
  }

  Scheduler getScheduler() {
    return scheduler;
  }

  ClusterClock getClock() {
    return clock;
  }

  NodeLatencies getLatencies() {
    return latencies;
  }

  long getNowNanos() {
    return scheduler.getMonotonicNanos();
  }

  ChainTable getTable() {
    return table;
  }

  MemoryLimits getMemoryLimits() {
    return memoryLimits;
  }

  WorkScheduler getWorkScheduler() {
    return workScheduler;
  }

  FollowerBudget getFollowerBudget() {
    return followerBudget;
  }

  AppendBudget getAppendBudget() {
    return appendBudget;
  }

  MemoryPool getReadAheadBudget() {
    return readAheadBudget;
  }

  long getTableConfirmationNanos() {
    return poller.getTableConfirmationNanos();
  }

  SubscriptionLimit getSubscriptionLimit() {
    return subscriptionLimit;
  }

  PeerHealthMonitor getHealth() {
    return health;
  }

  DiskBacklog getDiskBacklog() {
    return diskBacklog;
  }

  /**
   * Returns whether the replica of {@code logId} is a learner of a full chain that can commit, and
   * must leave a saturated disk to this node's members, for which clients wait. An earlier cluster
   * version does not say whether the chain can commit.
   */
  boolean mustYieldDisk(int logId) {
    if (!diskBacklog.isSaturated() || table.getClusterVersion() < ClusterVersion.RELEASE_1_3) {
      return false;
    }
    ChainConfiguration chain = table.findChain(logId);
    TopicDescriptor topic = table.findTopicOfLog(logId);
    return chain != null
        && topic != null
        && chain.learners().contains(identity)
        && chain.members().size() >= topic.chainLength()
        && !chain.repairs().needsLearners()
        && store.getLogs().stream()
            .map(log -> table.findChain(log.getLogId()))
            .anyMatch(other -> other != null && other.findMemberIndex(identity) >= 0);
  }

  SharedLeases getSharedLeases() {
    return sharedLeases;
  }

  SealPacer getSealPacer() {
    return sealPacer;
  }

  long getCopyDeadlineNanos() {
    return environment.getCopyDeadlineNanos();
  }

  ArchiveSource getArchiveSource() {
    return archiveSource;
  }

  ExtensionLimiter getExtensionLimiter() {
    return extensionLimiter;
  }

  BulkPacer getBulkPacer() {
    return bulkPacer;
  }

  boolean hasMajorityContact() {
    return poller.hasMajorityContact();
  }

  void requestUrgentPoll() {
    poller.requestUrgentPoll();
  }

  @Override
  public void sendMessage(NodeIdentity target, PeerMessage message) {
    Purpose purpose =
        switch (message) {
          case PeerMessage.CopyMessage _ -> Purpose.COPY;
          case PeerMessage.Echo _, PeerMessage.TransferNotice _ when isFinalized() -> Purpose.ECHO;
          default -> Purpose.REPLICATION;
        };
    sendOnConnection(target, purpose, message);
  }

  @Override
  public boolean isPeerWritable(NodeIdentity target) {
    return environment.isPeerWritable(target, Purpose.REPLICATION);
  }

  @Override
  public PeerMessenger getLargeBatchMessenger() {
    return isFinalized() ? new LargeBatchMessenger() : this;
  }

  private boolean isFinalized() {
    return table.getClusterVersion() >= ClusterVersion.RELEASE_1_2;
  }

  private void sendOnConnection(NodeIdentity target, Purpose purpose, PeerMessage message) {
    NodeDescriptor node = table.findNode(target.nodeId());
    if (node != null && node.identity().equals(target)) {
      environment.sendToPeer(node, purpose, message);
    }
  }

  private final class LargeBatchMessenger implements PeerMessenger {
    @Override
    public NodeIdentity getIdentity() {
      return identity;
    }

    @Override
    public void sendMessage(NodeIdentity target, PeerMessage message) {
      sendOnConnection(target, Purpose.LARGE_BATCHES, message);
    }

    @Override
    public boolean isPeerWritable(NodeIdentity target) {
      return environment.isPeerWritable(target, Purpose.LARGE_BATCHES);
    }
  }

  private final class MonitorEnvironment implements PeerHealthMonitor.Environment {
    @Override
    public void sendMessage(NodeIdentity target, PeerMessage message) {
      NodeComponents.this.sendMessage(target, message);
    }

    @Override
    public boolean hasEchoes() {
      return isFinalized();
    }

    @Override
    public String getSite(String nodeId) {
      return table.getSite(nodeId);
    }

    @Override
    public void submitThroughClientThreads(Runnable task) {
      environment.submitThroughClientThreads(task);
    }

    @Override
    public void reportSuspicions() {
      requestUrgentPoll();
    }

    @Override
    public void recordRoundTrip(long roundTripNanos) {
      bulkPacer.recordRoundTrip(roundTripNanos);
    }

    @Override
    public long getSyncDelayNanos() {
      return store.getSyncDelayNanos();
    }
  }
}
