package io.chainlog.replication.node;

import io.chainlog.cluster.ClusterVersion;
import io.chainlog.cluster.GatewayDescriptor;
import io.chainlog.cluster.GatewayPoll;
import io.chainlog.cluster.PollReply;
import io.chainlog.cluster.TableStamp;
import io.chainlog.cluster.TableUpdate;
import io.chainlog.cluster.VersionRange;
import io.chainlog.protocol.Scheduler;
import io.chainlog.replication.ChainTable;
import io.chainlog.replication.ClusterClock;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;

/** Registers a gateway with the controllers, and keeps its chain table and cluster time current. */
public final class TableFollower {
  private static final long TICK_NANOS = TimeUnit.MILLISECONDS.toNanos(30);

  /** What the follower needs of its process. All calls are on the thread of its scheduler. */
  public interface Driver {
    void sendPoll(String controllerAddress, GatewayPoll poll);

    /** Gets each update that {@link #getTable} has applied. */
    void handleTableUpdate(TableUpdate update);

    void stopWithError(String reason);
  }

  private final GatewayDescriptor descriptor;
  private final Scheduler scheduler;
  private final Driver driver;
  private final ControllerPoller poller;
  private final TableBarrier barrier;
  private final ClusterClock clock;
  private final ChainTable table = new ChainTable();
  private long clusterId;
  private long leadershipId;
  private boolean listed;
  private String fault = "";
  private List<String> unreachedNodeIds = List.of();

  public TableFollower(
      GatewayDescriptor descriptor,
      List<String> controllerAddresses,
      Scheduler scheduler,
      Driver driver) {
    this.descriptor = descriptor;
    this.scheduler = scheduler;
    this.driver = driver;
    this.poller = new ControllerPoller(controllerAddresses, scheduler, this::sendPoll);
    this.barrier = new TableBarrier(scheduler, poller);
    this.clock = new ClusterClock(scheduler);
  }

  public void startPolling() {
    poller.handleTick(/* isNodeIdle= */ false);
    barrier.handleTick();
    scheduler.schedule(TICK_NANOS, this::startPolling);
  }

  /** Asks the controllers to add the gateway to the table, or to remove it. At first it is not. */
  public void setListed(boolean isListed) {
    listed = isListed;
    poller.requestUrgentPoll();
  }

  /** The gateway stays out of the table while {@code nextFault} is not empty. */
  public void setCondition(String nextFault, List<String> nextUnreachedNodeIds) {
    unreachedNodeIds = nextUnreachedNodeIds;
    if (!fault.equals(nextFault)) {
      fault = nextFault;
      poller.requestUrgentPoll();
    }
  }

  /** Returns whether the table has this process. */
  public boolean isListed() {
    return table.getGateways().contains(descriptor);
  }

  public ChainTable getTable() {
    return table;
  }

  public ClusterClock getClock() {
    return clock;
  }

  /** Returns 0 until the first table with a node has arrived. */
  public long getClusterId() {
    return clusterId;
  }

  public boolean hasMajorityContact() {
    return table.getVersion() > 0 && poller.hasMajorityContact();
  }

  /** Runs {@code successAction} once the table has every change that committed before this call. */
  public void confirmTable(Runnable successAction, Runnable failureAction) {
    barrier.addWaiter(successAction, failureAction);
  }

  public void handlePollReply(String controllerAddress, PollReply reply) {
    switch (reply) {
      case PollReply.Accepted accepted when accepted.incarnation() == descriptor.incarnation() ->
          handleAcceptedPoll(controllerAddress, accepted);
      case PollReply.Rejected rejected when rejected.incarnation() == descriptor.incarnation() ->
          driver.stopWithError("the controller rejected this gateway: " + rejected.reason());
      case PollReply.Elected _ -> poller.handleElection(controllerAddress);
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

  private void handleAcceptedPoll(String controllerAddress, PollReply.Accepted reply) {
    if (table.hasHadLog() && clusterId != reply.clusterId()) {
      // It answers a poll from before the first table. The next poll gets a rejection.
      return;
    }
    poller.handleConfirmation(controllerAddress, reply.confirmedSequence());
    if (reply.confirmedSequence() > 0
        && reply.confirmedSequence() == poller.getConfirmedSequence()) {
      clock.recordTime(reply.time(), poller.measureConfirmationAgeMs());
    }
    TableUpdate update = reply.update();
    if (clusterId == 0 && update != null && update.baseVersion() == 0 && update.nodes().isEmpty()) {
      // Controllers without nodes may have lost their disks, and get another id in an adoption.
      return;
    }
    if (update != null && table.applyUpdate(update)) {
      clusterId = reply.clusterId();
      if (!update.leaderships().isEmpty()) {
        leadershipId = update.leaderships().getLast().leadershipId();
      }
      poller.setControllerAddresses(update.controllerAddresses());
      driver.handleTableUpdate(update);
    } else if (update != null && update.version() > table.getVersion()) {
      poller.requestUrgentPoll();
    }
    if (reply.tableVersion() <= table.getVersion()) {
      barrier.handleConfirmation(reply.confirmedSequence());
    }
  }

  private void sendPoll(Set<String> addresses, long sequence) {
    boolean sendsCondition = listed && table.getClusterVersion() >= ClusterVersion.RELEASE_1_3;
    var poll =
        new GatewayPoll(
            // Controllers without logs may have lost their disks, and an adoption changes their id.
            table.hasHadLog() ? clusterId : 0,
            descriptor,
            sequence,
            new TableStamp(table.getVersion(), leadershipId),
            listed && fault.isEmpty(),
            VersionRange.THIS_RELEASE,
            sendsCondition ? fault : "",
            sendsCondition ? unreachedNodeIds : List.of());
    addresses.forEach(address -> driver.sendPoll(address, poll));
  }
}
