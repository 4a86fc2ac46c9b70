package io.chainlog.replication.health;

import io.chainlog.cluster.NodeIdentity;
import io.chainlog.protocol.Scheduler;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;

/** What a node has observed of its own disk, the network and its peers, across all logs. */
public final class NodeHealth {
  private static final long RECENT_CONTACT_NANOS = TimeUnit.SECONDS.toNanos(1);
  private static final long MIN_PAUSE_NANOS = TimeUnit.MILLISECONDS.toNanos(30);

  /** The longest stalls on an oversubscribed machine, relative to the mean run-queue delay. */
  private static final int STALL_FACTOR = 2000;

  private static final long MAX_STALL_NANOS = TimeUnit.SECONDS.toNanos(1);

  private static final class PeerContact {
    final NodeIdentity identity;
    boolean disconnected;
    long lastMessageNanos;

    PeerContact(NodeIdentity identity, long lastMessageNanos) {
      this.identity = identity;
      this.lastMessageNanos = lastMessageNanos;
    }
  }

  private final Scheduler scheduler;
  private final LongSupplier runQueueDelayNanos;
  private final AdaptiveTimeout silenceTimeout;
  private final AdaptiveTimeout diskTimeout;
  private final DelayMeter delays;
  private final Map<String, PeerContact> contacts = new HashMap<>();
  private long lastSyncNanos;
  private long nextTickNanos;
  private long pauseEndNanos;
  private long pauseDurationNanos;

  public NodeHealth(Scheduler scheduler, LongSupplier runQueueDelayNanos) {
    this.scheduler = scheduler;
    this.runQueueDelayNanos = runQueueDelayNanos;
    this.lastSyncNanos = scheduler.getMonotonicNanos();
    this.nextTickNanos = lastSyncNanos;
    this.pauseEndNanos = lastSyncNanos;
    this.silenceTimeout = new AdaptiveTimeout(75, 2000, 3, lastSyncNanos);
    this.diskTimeout = new AdaptiveTimeout(80, 3000, 4, lastSyncNanos);
    this.delays = new DelayMeter(lastSyncNanos);
  }

  /** The next tick is due after {@code delayNanos}. If it is much later, this node was paused. */
  public void expectTick(long delayNanos) {
    nextTickNanos = scheduler.getMonotonicNanos() + delayNanos;
  }

  /**
   * Returns the part of a sync's delay during which this node ran. Otherwise, after a pause of all
   * nodes, the last one to see its sync complete would look like the only stalled disk.
   */
  public long discountPause(long syncDelayNanos) {
    long nowNanos = scheduler.getMonotonicNanos();
    detectPause(nowNanos);
    long sincePauseNanos = nowNanos - pauseEndNanos;
    return syncDelayNanos <= sincePauseNanos
        ? syncDelayNanos
        : Math.max(sincePauseNanos, syncDelayNanos - pauseDurationNanos);
  }

  public void handleTick() {
    detectPause(scheduler.getMonotonicNanos());
    silenceTimeout.handleTick(scheduler.getMonotonicNanos());
    delays.handleTick(scheduler.getMonotonicNanos());
    diskTimeout.handleTick(scheduler.getMonotonicNanos());
  }

  public DelayMeter getDelays() {
    return delays;
  }

  public void recordRoundTrip(NodeIdentity peer, long roundTripNanos) {
    delays.recordRoundTrip(peer.nodeId(), roundTripNanos);
    silenceTimeout.recordDelay(roundTripNanos);
  }

  public void recordSync(long durationNanos) {
    delays.recordSync(durationNanos);
    diskTimeout.recordDelay(durationNanos);
    lastSyncNanos = scheduler.getMonotonicNanos();
  }

  public void recordMessage(NodeIdentity sender) {
    PeerContact contact = getContact(sender);
    contact.disconnected = false;
    contact.lastMessageNanos = scheduler.getMonotonicNanos();
  }

  public void recordDisconnect(NodeIdentity peer) {
    getContact(peer).disconnected = true;
  }

  public boolean isDisconnected(NodeIdentity peer) {
    PeerContact contact = contacts.get(peer.nodeId());
    return contact != null && contact.disconnected && contact.identity.equals(peer);
  }

  public boolean hasRecentContact(NodeIdentity peer) {
    PeerContact contact = contacts.get(peer.nodeId());
    return contact != null
        && contact.identity.equals(peer)
        && scheduler.getMonotonicNanos() - contact.lastMessageNanos < RECENT_CONTACT_NANOS;
  }

  public long getSilenceTimeoutNanos() {
    return Math.max(silenceTimeout.getTimeoutNanos(), computeMinimumTimeoutNanos());
  }

  /**
   * Returns whether a peer's disk is stalled while this node's is not. A disk without writes has no
   * delay either, so a short stall counts only if this disk has completed a sync during it.
   */
  public boolean isPeerDiskStalled(long peerDelayNanos, long ownDelayNanos) {
    long timeoutNanos = Math.max(diskTimeout.getTimeoutNanos(), computeMinimumTimeoutNanos());
    boolean syncedDuringStall = scheduler.getMonotonicNanos() - lastSyncNanos < peerDelayNanos / 4;
    return ownDelayNanos < peerDelayNanos / 4
        && peerDelayNanos > (syncedDuringStall ? timeoutNanos : 4 * timeoutNanos);
  }

  /** A node that waits for processors shares them with its peers, whose stalls are no faults. */
  private long computeMinimumTimeoutNanos() {
    return Math.min(STALL_FACTOR * runQueueDelayNanos.getAsLong(), MAX_STALL_NANOS);
  }

  private void detectPause(long nowNanos) {
    if (nowNanos - nextTickNanos > MIN_PAUSE_NANOS) {
      pauseDurationNanos = nowNanos - nextTickNanos;
      pauseEndNanos = nowNanos;
      nextTickNanos = nowNanos;
    }
  }

  private PeerContact getContact(NodeIdentity peer) {
    PeerContact contact = contacts.get(peer.nodeId());
    if (contact == null || !contact.identity.equals(peer)) {
      contact = new PeerContact(peer, scheduler.getMonotonicNanos() - RECENT_CONTACT_NANOS);
      contacts.put(peer.nodeId(), contact);
    }
    return contact;
  }
}
