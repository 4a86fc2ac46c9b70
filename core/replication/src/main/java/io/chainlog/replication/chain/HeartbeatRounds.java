package io.chainlog.replication.chain;

import io.chainlog.cluster.ChainConfiguration;
import io.chainlog.cluster.ChainMember;
import io.chainlog.cluster.NodeIdentity;
import io.chainlog.cluster.PeerMessage;
import io.chainlog.cluster.Suspicion;
import io.chainlog.replication.NodeContext;
import io.chainlog.replication.SendTimes;
import io.chainlog.replication.health.MemberMonitor;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * A member's numbered heartbeats to all other members in one epoch. The replies to one round serve
 * the read barrier, the head's lease and failure detection.
 */
public final class HeartbeatRounds {
  private static final int TRACKED_ROUND_COUNT = 128;

  private static final class Peer {
    final NodeIdentity identity;
    final MemberMonitor monitor;
    long confirmedSequence;
    long leaseExpiryNanos;
    boolean diskFull;

    Peer(NodeContext node, NodeIdentity identity) {
      this.identity = identity;
      this.monitor = new MemberMonitor(node, identity);
      this.leaseExpiryNanos = node.getNowNanos();
    }
  }

  private final NodeContext node;
  private final int logId;
  private final long epoch;
  private final NodeIdentity head;
  private final LeaseGrants grants;
  private final Peer[] peers;
  private final SendTimes sendTimes = new SendTimes(TRACKED_ROUND_COUNT);
  private final int[] requestedLeaseMs = new int[TRACKED_ROUND_COUNT];
  private boolean idle;

  HeartbeatRounds(NodeContext node, ChainConfiguration configuration, LeaseGrants grants) {
    this.node = node;
    this.logId = configuration.logId();
    this.epoch = configuration.epoch();
    this.head = configuration.members().getFirst().identity();
    this.grants = grants;
    this.peers =
        configuration.members().stream()
            .map(ChainMember::identity)
            .filter(identity -> !identity.equals(node.getIdentity()))
            .map(identity -> new Peer(node, identity))
            .toArray(Peer[]::new);
  }

  public void startRound() {
    long sequence = sendTimes.recordSend(node.getNowNanos());
    int leaseMs = !idle && head.equals(node.getIdentity()) ? computeLeaseMs() : 0;
    requestedLeaseMs[(int) (sequence % TRACKED_ROUND_COUNT)] = leaseMs;
    long syncDelayNanos = node.getHealth().discountPause(node.getStore().getSyncDelayNanos());
    int syncDelayMs = (int) TimeUnit.NANOSECONDS.toMillis(syncDelayNanos);
    sendToMembers(
        new PeerMessage.Heartbeat(
            logId, epoch, sequence, leaseMs, syncDelayMs, node.getStore().isDiskFull()));
  }

  public long getLastSequence() {
    return sendTimes.getLastSequence();
  }

  /** Returns the highest round for which every member has answered that round or a later one. */
  public long getConfirmedSequence() {
    long sequence = sendTimes.getLastSequence();
    for (Peer peer : peers) {
      sequence = Math.min(sequence, peer.confirmedSequence);
    }
    return sequence;
  }

  /** An idle head asks for no lease, so a successor need not wait for one to end. */
  public void setIdle(boolean idle) {
    this.idle = idle;
  }

  /** Returns whether every member has answered the last round, and none is suspected. */
  public boolean isEveryMemberHealthy() {
    for (Peer peer : peers) {
      if (peer.confirmedSequence < getLastSequence() || peer.monitor.findSuspicion() != null) {
        return false;
      }
    }
    return true;
  }

  public boolean isAnyDiskFull() {
    for (Peer peer : peers) {
      if (peer.diskFull) {
        return true;
      }
    }
    return node.getStore().isDiskFull();
  }

  public List<Suspicion> collectSuspicions() {
    return Arrays.stream(peers)
        .map(peer -> peer.monitor.findSuspicion())
        .filter(Objects::nonNull)
        .toList();
  }

  public void updateSuspicions() {
    for (Peer peer : peers) {
      peer.monitor.updateSuspicion();
    }
  }

  void handleTick() {
    for (Peer peer : peers) {
      peer.monitor.handleTick();
    }
    startRound();
  }

  void sendToMembers(PeerMessage message) {
    for (Peer peer : peers) {
      node.sendMessage(peer.identity, message);
    }
  }

  boolean hasLease() {
    long nowNanos = node.getNowNanos();
    for (Peer peer : peers) {
      if (peer.leaseExpiryNanos - nowNanos <= 0) {
        return false;
      }
    }
    return true;
  }

  void handleHeartbeat(NodeIdentity sender, PeerMessage.Heartbeat heartbeat, long commitOffset) {
    Peer peer = findPeer(sender);
    if (peer == null) {
      return;
    }
    if (sender.equals(head)) {
      grants.grantLease(head, epoch, heartbeat.leaseMs(), node.getNowNanos());
    }
    peer.diskFull = heartbeat.diskFull();
    peer.monitor.handleSyncDelay(heartbeat.syncDelayMs());
    node.sendMessage(
        sender, new PeerMessage.HeartbeatReply(logId, epoch, heartbeat.sequence(), commitOffset));
  }

  void handleReply(NodeIdentity sender, long sequence) {
    Peer peer = findPeer(sender);
    if (peer == null || sequence <= peer.confirmedSequence || !sendTimes.hasSequence(sequence)) {
      return;
    }
    peer.confirmedSequence = sequence;
    // The lease counts from the request, which is before the grantor starts to count.
    long sendNanos = sendTimes.getSendNanos(sequence);
    peer.leaseExpiryNanos =
        sendNanos
            + TimeUnit.MILLISECONDS.toNanos(
                requestedLeaseMs[(int) (sequence % TRACKED_ROUND_COUNT)]);
    node.getHealth().recordRoundTrip(sender, node.getNowNanos() - sendNanos);
    node.getBulkPacer().recordRoundTrip(node.getNowNanos() - sendNanos);
    peer.monitor.handleHeartbeatReply();
  }

  /** The lease outlasts the silence timeout, so that a tolerated delay holds back no append. */
  private int computeLeaseMs() {
    long leaseMs =
        TimeUnit.NANOSECONDS.toMillis(
            node.getHealth().getSilenceTimeoutNanos() + NodeContext.TICK_NANOS);
    return Math.clamp(leaseMs, LeaseGrants.MIN_LEASE_MS, LeaseGrants.MAX_LEASE_MS);
  }

  private @Nullable Peer findPeer(NodeIdentity identity) {
    for (Peer peer : peers) {
      if (peer.identity.equals(identity)) {
        return peer;
      }
    }
    return null;
  }
}
