package io.chainlog.replication;

import io.chainlog.cluster.NodeDescriptor;
import io.chainlog.cluster.NodeIdentity;
import io.chainlog.cluster.PeerMessage;
import io.chainlog.cluster.memory.ByteBudget;
import io.chainlog.protocol.Scheduler;
import io.chainlog.replication.append.AppendBudget;
import io.chainlog.replication.copy.BulkPacer;
import io.chainlog.replication.destruction.DataDestroyer;
import io.chainlog.replication.health.PeerHealthMonitor;
import io.chainlog.replication.metrics.NodeLatencies;
import io.chainlog.replication.schedule.FollowerBudget;
import io.chainlog.replication.schedule.WorkScheduler;
import io.chainlog.storage.LogStore;
import io.chainlog.storage.NodeStore;
import java.util.concurrent.TimeUnit;

/** What all replicas of a node share. */
public final class NodeContext {
  /** The period of retries and timeouts. */
  public static final long TICK_NANOS = TimeUnit.MILLISECONDS.toNanos(25);

  private final NodeIdentity identity;
  private final NodeStore store;
  private final Scheduler scheduler;
  private final NodeEnvironment environment;
  private final ControllerPoller poller;
  private final ChainTable table = new ChainTable();
  private final MemoryLimits memoryLimits;
  private final AppendBudget appendBudget;
  private final FollowerBudget followerBudget;
  private final ByteBudget readAheadBudget;
  private final PeerHealthMonitor health;
  private final BulkPacer bulkPacer;
  private final WorkScheduler workScheduler;
  private final DataDestroyer destroyer;
  private final ClusterClock clock;
  private final NodeLatencies latencies = new NodeLatencies();

  NodeContext(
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
    this.workScheduler = new WorkScheduler(scheduler, environment::getChainBacklogNanos);
    this.followerBudget =
        new FollowerBudget(
            memoryLimits.getFollowerBytes(),
            () -> store.getLogs().stream().mapToLong(LogStore::getUncommittedBytes).sum());
    this.appendBudget = new AppendBudget(memoryLimits);
    this.readAheadBudget = new ByteBudget(memoryLimits.getReadAheadBytes());
    this.health =
        new PeerHealthMonitor(
            scheduler, new MonitorEnvironment(), environment.getMinimumFailureTimeoutNanos());
    this.destroyer = new DataDestroyer(identity, store, table::findChain);
    this.bulkPacer = new BulkPacer(scheduler);
  }

  public NodeIdentity getIdentity() {
    return identity;
  }

  public NodeStore getStore() {
    return store;
  }

  public DataDestroyer getDestroyer() {
    return destroyer;
  }

  public Scheduler getScheduler() {
    return scheduler;
  }

  public ClusterClock getClock() {
    return clock;
  }

  public NodeLatencies getLatencies() {
    return latencies;
  }

  public long getNowNanos() {
    return scheduler.getMonotonicNanos();
  }

  public ChainTable getTable() {
    return table;
  }

  public MemoryLimits getMemoryLimits() {
    return memoryLimits;
  }

  public WorkScheduler getWorkScheduler() {
    return workScheduler;
  }

  public FollowerBudget getFollowerBudget() {
    return followerBudget;
  }

  public AppendBudget getAppendBudget() {
    return appendBudget;
  }

  public ByteBudget getReadAheadBudget() {
    return readAheadBudget;
  }

  public PeerHealthMonitor getHealth() {
    return health;
  }

  public long getCopyDeadlineNanos() {
    return environment.getCopyDeadlineNanos();
  }

  public BulkPacer getBulkPacer() {
    return bulkPacer;
  }

  public boolean hasMajorityContact() {
    return poller.hasMajorityContact();
  }

  public void requestUrgentPoll() {
    poller.requestUrgentPoll();
  }

  /** Drops the message if the table names another process for the node. */
  public void sendMessage(NodeIdentity target, PeerMessage message) {
    NodeDescriptor node = table.findNode(target.nodeId());
    if (node != null && node.identity().equals(target)) {
      environment.sendToPeer(node, message);
    }
  }

  public boolean isPeerWritable(NodeIdentity target) {
    return environment.isPeerWritable(target.nodeId());
  }

  private final class MonitorEnvironment implements PeerHealthMonitor.Environment {
    @Override
    public void sendMessage(NodeIdentity target, PeerMessage message) {
      NodeContext.this.sendMessage(target, message);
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
