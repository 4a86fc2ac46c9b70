package io.chainlog.replication.health;

import io.chainlog.cluster.ChainActivity;
import io.chainlog.cluster.ChainActivity.HeadComplaint;
import io.chainlog.cluster.ChainConfiguration;
import io.chainlog.cluster.ChainMember;
import io.chainlog.cluster.NodeIdentity;
import io.chainlog.cluster.Suspicion;
import io.chainlog.protocol.Scheduler;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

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
  private static final long MIN_LATE_CLIENT_MS = 50;
  private static final long CHEAP_HANDOVER_APPENDS_PER_SECOND = 5000;
  private static final long APPENDS_PER_SECOND_PER_MS = 30;

  private static final long IDLE_DELAY_NANOS = TimeUnit.SECONDS.toNanos(1);
  private static final long IDLE_TICK_NANOS = TimeUnit.MILLISECONDS.toNanos(1900);
  private static final long STALLED_DISK_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

  /** A member that is removed after a stall of this length is not readmitted at once. */
  private static final long LONG_STALL_NANOS = TimeUnit.SECONDS.toNanos(1);

  /** When appends begin, clients are still connecting and the reported rate is too low. */
  private static final long LOAD_START_NANOS = TimeUnit.SECONDS.toNanos(5);

  private enum State {
    IDLE,
    WORKING,
    BUSY
  }

  private final PeerHealthMonitor peerMonitor;
  private final Scheduler scheduler;
  private final Runnable pollRequester;
  private final LateClients lateClients;
  private List<NodeIdentity> peers = List.of();
  private @Nullable NodeIdentity head;
  private State state = State.WORKING;
  private HeadComplaint complaint = HeadComplaint.NONE;
  private boolean hasNewRequest;
  private boolean hasNewWork = true;
  private long lastRequestNanos;
  private long lastWorkNanos;
  private long lastTickNanos;
  private boolean hasNewEntries;
  private long lastEntriesNanos;
  private long loadStartNanos;

  public ChainMonitor(PeerHealthMonitor peerMonitor, Scheduler scheduler, Runnable pollRequester) {
    this.peerMonitor = peerMonitor;
    this.scheduler = scheduler;
    this.pollRequester = pollRequester;
    this.lateClients = new LateClients(scheduler.getMonotonicNanos());
    this.lastTickNanos = scheduler.getMonotonicNanos();
    this.lastRequestNanos = scheduler.getMonotonicNanos() - IDLE_DELAY_NANOS;
    this.lastEntriesNanos = lastRequestNanos;
  }

  /** Sets the registered processes of the other members and learners. */
  public void setPeers(List<NodeIdentity> nextPeers) {
    nextPeers.forEach(peerMonitor::addSharedLog);
    peers.forEach(peer -> peerMonitor.removeSharedLog(peer.nodeId()));
    peers = nextPeers;
    markPeersIfBusy();
  }

  public void setHead(@Nullable NodeIdentity head) {
    this.head = head;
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
        && (isSlow(formerHead) || complaint != HeadComplaint.NONE)) {
      peerMonitor.recordUnfitHead(formerHead);
    }
    lateClients.clearEvidence();
    complaint = HeadComplaint.NONE;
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
    hasNewEntries = true;
    lateClients.recordAppend();
  }

  /** Returns the wait from which a client counts as late: about what a handover would cost it. */
  public static long computeLateClientMs(long appendsPerSecond) {
    return Math.max(
        MIN_LATE_CLIENT_MS,
        (appendsPerSecond - CHEAP_HANDOVER_APPENDS_PER_SECOND) / APPENDS_PER_SECOND_PER_MS);
  }

  /** One of {@code watcherCount} clients reports that the head does not acknowledge its append. */
  public void recordLateClient(Object connection, int watcherCount) {
    lateClients.setWatcherCount(watcherCount);
    lateClients.recordLateClient(connection, scheduler.getMonotonicNanos());
  }

  /**
   * A client that this node has authenticated reports that it cannot authenticate with the head.
   */
  public void recordRejectedClient() {
    lateClients.recordRejectedClient(scheduler.getMonotonicNanos());
  }

  public void recordRouteQuery(Object connection) {
    lateClients.recordRouteQuery(connection, scheduler.getMonotonicNanos());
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

  /**
   * Updates the state and the complaint about the head.
   *
   * @param isChainDelayed whether a commit is overdue, which makes clients late under any head
   */
  public void handleTick(boolean isChainDelayed, long nowNanos) {
    if (isChainDelayed) {
      lateClients.discountChainDelay(nowNanos - lastTickNanos);
    }
    lastTickNanos = nowNanos;
    updateState(nowNanos);
    markPeersIfBusy();
    boolean isReconnectStorm = peerMonitor.getReconnects().isStormActive();
    lateClients.handleTick(isReconnectStorm, nowNanos);
    HeadComplaint next = lateClients.getComplaint();
    if (next == HeadComplaint.NONE
        && !isReconnectStorm
        && nowNanos - loadStartNanos >= LOAD_START_NANOS
        && head != null
        && isSlow(head)) {
      next = HeadComplaint.SLOW;
    }
    if (complaint != next) {
      complaint = next;
      pollRequester.run();
    }
  }

  /** {@code unsyncedNanos} is the age of the log's oldest unsynced record, or 0. */
  public ChainActivity createActivity(long stallNanos, long unsyncedNanos) {
    return new ChainActivity(
        isBusy(),
        (int) Math.min(TimeUnit.NANOSECONDS.toMillis(stallNanos), Integer.MAX_VALUE),
        unsyncedNanos >= STALLED_DISK_NANOS,
        complaint);
  }

  private boolean isSlow(NodeIdentity peer) {
    Suspicion suspicion = peerMonitor.findSuspicion(peer);
    return suspicion != null && suspicion.slowness().isAtLeast(Suspicion.Slowness.PRESENT);
  }

  private void updateState(long nowNanos) {
    lastRequestNanos = hasNewRequest ? nowNanos : lastRequestNanos;
    lastWorkNanos = hasNewWork ? nowNanos : lastWorkNanos;
    if (nowNanos - lastEntriesNanos >= IDLE_DELAY_NANOS) {
      loadStartNanos = nowNanos;
    }
    lastEntriesNanos = hasNewEntries ? nowNanos : lastEntriesNanos;
    hasNewEntries = false;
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
