package io.chainlog.replication.health;

import io.chainlog.cluster.ChainActivity;
import io.chainlog.cluster.ChainActivity.HeadFaultReport;
import io.chainlog.cluster.ChainConfiguration;
import io.chainlog.cluster.ChainMember;
import io.chainlog.cluster.NodeIdentity;
import io.chainlog.cluster.Suspicion;
import io.chainlog.protocol.Request;
import io.chainlog.protocol.Scheduler;
import io.chainlog.replication.ClientConnection;
import io.chainlog.replication.ForwardedStreams;
import java.util.List;
import java.util.concurrent.TimeUnit;

/**
 * One replica's part in failure detection, and its idle mode.
 *
 * <ul>
 *   <li>{@code BUSY} for 1 s after a client's request or a batch of entries. Its peers are probed
 *       at the full rate, and a head keeps its lease.
 *   <li>{@code WORKING} for 1 s after other pending work, such as a copy or a new epoch. It handles
 *       every tick.
 *   <li>{@code IDLE} otherwise. It sends no message, and handles a tick about every 2 s.
 * </ul>
 */
public final class ChainMonitor {
  /**
   * A replica's state at a tick.
   *
   * @param isChainDelayed whether a commit is overdue, which makes clients late under any head
   * @param hasHeldAppends whether the replica is a head with appends that it has not admitted yet
   * @param slowRetryCount from a head: it rises with each retry that waited for its lookup
   */
  public record Sample(
      boolean isHead,
      boolean isChainDelayed,
      boolean hasHeldAppends,
      int slowRetryCount,
      long commitOffset,
      long endOffset) {}

  private static final long IDLE_DELAY_NANOS = TimeUnit.SECONDS.toNanos(1);
  private static final long IDLE_TICK_NANOS = TimeUnit.MILLISECONDS.toNanos(1900);
  private static final long STALLED_DISK_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

  /** A member that is removed after a stall of this length is not readmitted at once. */
  private static final long LONG_STALL_NANOS = TimeUnit.SECONDS.toNanos(1);

  private enum State {
    IDLE,
    WORKING,
    BUSY
  }

  private final PeerHealthMonitor peerMonitor;
  private final Scheduler scheduler;
  private final Runnable pollRequester;
  private final CommitTrend trend = new CommitTrend();
  private final LateClients lateClients;
  private final HeadBacklog backlog;
  private List<NodeIdentity> peers = List.of();
  private State state = State.WORKING;
  private HeadFaultReport faultReport = HeadFaultReport.NONE;
  private boolean hasNewRequest;
  private boolean hasNewWork = true;
  private long lastRequestNanos;
  private long lastWorkNanos;
  private long lastTickNanos;

  public ChainMonitor(PeerHealthMonitor peerMonitor, Scheduler scheduler, Runnable pollRequester) {
    this.peerMonitor = peerMonitor;
    this.scheduler = scheduler;
    this.pollRequester = pollRequester;
    this.lateClients =
        new LateClients(trend, peerMonitor.getStorm(), scheduler.getMonotonicNanos());
    this.backlog = new HeadBacklog(peerMonitor.getClientQueues(), scheduler.getMonotonicNanos());
    this.lastTickNanos = scheduler.getMonotonicNanos();
    this.lastRequestNanos = scheduler.getMonotonicNanos() - IDLE_DELAY_NANOS;
  }

  /** Sets the registered processes of the other members and learners. */
  public void setPeers(List<NodeIdentity> nextPeers) {
    nextPeers.forEach(peerMonitor::addSharedLog);
    peers.forEach(peer -> peerMonitor.removeSharedLog(peer.nodeId()));
    peers = nextPeers;
    markPeersIfBusy();
  }

  /** Records in the peers' histories why the epoch {@code previous} has ended. */
  public void handleEpochEnd(
      ChainConfiguration previous, ChainConfiguration next, long stallNanos) {
    for (ChainMember member : previous.members()) {
      if (stallNanos >= LONG_STALL_NANOS && next.findMemberIndex(member.identity()) < 0) {
        peerMonitor.recordChainStall(member.identity(), LONG_STALL_NANOS);
      }
    }
    NodeIdentity formerHead = previous.members().getFirst().identity();
    if (next.findMemberIndex(formerHead) > 0
        && (isSlow(formerHead) || faultReport != HeadFaultReport.NONE)) {
      peerMonitor.recordHeadFault(formerHead);
    }
    if (next.findMemberIndex(formerHead) == 0) {
      lateClients.suspendEvidence(scheduler.getMonotonicNanos());
    } else {
      lateClients.clearEvidence();
    }
    faultReport = HeadFaultReport.NONE;
  }

  /** Returns whether the replica was not busy before. Every append calls it. */
  public boolean recordRequest() {
    hasNewRequest = true;
    if (state == State.BUSY) {
      return false;
    }
    state = State.BUSY;
    markPeersIfBusy();
    return true;
  }

  public void recordWork() {
    hasNewWork = true;
    if (state == State.IDLE) {
      state = State.WORKING;
    }
  }

  /** A batch of entries has arrived from the head. */
  public void recordEntries() {
    recordRequest();
    lateClients.recordAppend();
  }

  /** An append has arrived at the head. */
  public void recordAppend() {
    backlog.recordAppend();
  }

  /**
   * A client reports that the head does not acknowledge its append.
   *
   * @param watcherCount the servers that watch the route if it is one, and otherwise the devices
   */
  public void recordLateClient(
      ClientConnection connection, Request.ReportLateAppend report, int watcherCount) {
    long waitedNanos = TimeUnit.MILLISECONDS.toNanos(report.waitedMs());
    if (waitedNanos >= LateClients.LATE_NANOS) {
      boolean isGateway = isGatewayLink(connection);
      lateClients.recordLateClient(
          connection, isGateway, watcherCount, waitedNanos, scheduler.getMonotonicNanos());
      if (!report.isQueued()) {
        lateClients.recordUnservedClient(waitedNanos, scheduler.getMonotonicNanos());
      }
      if (isGateway && !report.isConnected()) {
        lateClients.recordUnconnectedGateway(waitedNanos, scheduler.getMonotonicNanos());
      }
      if (report.isRejected()) {
        lateClients.recordRejectedClient(waitedNanos, scheduler.getMonotonicNanos());
      }
    }
  }

  /** A gateway reports its late appends. Its route queries only confirm its devices' lookups. */
  public void recordRouteQuery(ClientConnection connection) {
    if (!isGatewayLink(connection)) {
      lateClients.recordRouteQuery(connection, scheduler.getMonotonicNanos());
    }
  }

  private static boolean isGatewayLink(ClientConnection connection) {
    ForwardedStreams streams = connection.findForwardedStreams();
    return connection.isInternal() && streams != null && streams.isGatewayLink();
  }

  public boolean isBusy() {
    return state == State.BUSY;
  }

  public boolean isIdle() {
    return state == State.IDLE;
  }

  /** Returns whether the replica must handle the node's tick at {@code nowNanos}. */
  public boolean isTickDue(long nowNanos) {
    return state != State.IDLE || nowNanos - lastTickNanos >= IDLE_TICK_NANOS;
  }

  /** Updates the state and the fault report about the head. */
  public void handleTick(Sample sample, long nowNanos) {
    if (sample.isChainDelayed()) {
      lateClients.discountChainDelay(nowNanos - lastTickNanos);
    }
    trend.recordCommitOffset(
        sample.commitOffset(),
        peerMonitor.getClientQueues().getConnectionCount(),
        nowNanos - lastTickNanos);
    lastTickNanos = nowNanos;
    updateState(nowNanos);
    markPeersIfBusy();
    HeadFaultReport next = lateClients.updateFaultReport(nowNanos);
    boolean hasBacklog = backlog.updateBacklog(sample, nowNanos) || trend.isRising();
    if (sample.isHead()) {
      boolean servesRetries = backlog.servesOnlyRetries(nowNanos);
      hasNewWork |= servesRetries;
      // It only prevents a decision, and precedes the fault reports of the followers.
      faultReport =
          (hasBacklog && isBusy()) || servesRetries
              ? HeadFaultReport.OVERLOADED
              : HeadFaultReport.NONE;
      return;
    }
    if (faultReport != next) {
      faultReport = next;
      pollRequester.run();
    }
  }

  /** {@code unsyncedNanos} is the age of the log's oldest unsynced record, or 0. */
  public ChainActivity createActivity(long stallNanos, long unsyncedNanos) {
    return new ChainActivity(
        isBusy(),
        (int) Math.min(TimeUnit.NANOSECONDS.toMillis(stallNanos), Integer.MAX_VALUE),
        unsyncedNanos >= STALLED_DISK_NANOS,
        faultReport);
  }

  private boolean isSlow(NodeIdentity peer) {
    Suspicion suspicion = peerMonitor.findSuspicion(peer);
    return suspicion != null && suspicion.slowness().isAtLeast(Suspicion.Slowness.PRESENT);
  }

  private void updateState(long nowNanos) {
    lastRequestNanos = hasNewRequest ? nowNanos : lastRequestNanos;
    lastWorkNanos = hasNewWork ? nowNanos : lastWorkNanos;
    hasNewRequest = false;
    hasNewWork = false;
    if (nowNanos - lastRequestNanos < IDLE_DELAY_NANOS) {
      state = State.BUSY;
    } else {
      state = nowNanos - lastWorkNanos < IDLE_DELAY_NANOS ? State.WORKING : State.IDLE;
    }
  }

  private void markPeersIfBusy() {
    if (state == State.BUSY) {
      peers.forEach(peer -> peerMonitor.markBusy(peer.nodeId()));
    }
  }
}
