package io.chainlog.replication.chain;

import io.chainlog.cluster.ChainConfiguration;
import io.chainlog.cluster.ChainMember;
import io.chainlog.cluster.NodeIdentity;
import io.chainlog.cluster.PeerMessage;
import io.chainlog.replication.ActivityCounter;
import io.chainlog.replication.health.SendTimes;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * A member's numbered heartbeats to all other members in one epoch. The replies to one round serve
 * the read barrier and the head's lease. Rounds start only on demand, so an idle log has none.
 */
public final class HeartbeatRounds {
  private static final int TRACKED_ROUND_COUNT = 128;

  /** Under shared leases, rounds at this interval keep the members busy and expose a stall. */
  private static final long SHARED_ROUND_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  private static final class Peer {
    final NodeIdentity identity;
    long confirmedSequence;
    long leaseExpiryNanos;
    boolean diskFull;
    final ActivityCounter.User activity = new ActivityCounter.User();
    long leaseGeneration;

    /** Present once the member has named a {@code leaseGeneration}. */
    @Nullable SharedLease sharedLease;

    Peer(NodeIdentity identity, long nowNanos) {
      this.identity = identity;
      this.leaseExpiryNanos = nowNanos;
    }

    /** Returns whether the shared lease covers this log, and takes over its state if so. */
    boolean applySharedLease() {
      if (sharedLease == null || !sharedLease.hasGeneration(leaseGeneration)) {
        return false;
      }
      if (sharedLease.getExpiryNanos() - leaseExpiryNanos > 0) {
        leaseExpiryNanos = sharedLease.getExpiryNanos();
        diskFull = sharedLease.isDiskFull();
      }
      return true;
    }
  }

  private final ChainServices services;
  private final int logId;
  private final long epoch;
  private final NodeIdentity head;
  private final LeaseGrants grants;
  private final LeaseDuration leaseDuration;
  private final Peer[] peers;
  private final SendTimes sendTimes = new SendTimes(TRACKED_ROUND_COUNT);
  private final int[] requestedLeaseMs = new int[TRACKED_ROUND_COUNT];
  private boolean hasTickedSinceRenewal;
  private long busyRoundNanos;

  HeartbeatRounds(ChainServices services, ChainConfiguration configuration, LeaseGrants grants) {
    this.services = services;
    this.logId = configuration.logId();
    this.epoch = configuration.epoch();
    this.head = configuration.members().getFirst().identity();
    this.grants = grants;
    this.busyRoundNanos = services.scheduler().getMonotonicNanos();
    this.peers =
        configuration.members().stream()
            .map(ChainMember::identity)
            .filter(identity -> !identity.equals(services.messenger().getIdentity()))
            .map(identity -> new Peer(identity, services.scheduler().getMonotonicNanos()))
            .toArray(Peer[]::new);
    long roundTripNanos = 0;
    for (Peer peer : peers) {
      roundTripNanos = Math.max(roundTripNanos, services.health().getBaselineNanos(peer.identity));
    }
    this.leaseDuration =
        new LeaseDuration(services.health().getTimeouts().getMinimumLeaseNanos(), roundTripNanos);
  }

  /** Starts a round that asks for no lease. */
  public void startRound() {
    sendRound(0, /* busy= */ false);
  }

  /**
   * Tells the other members that clients wait for this log, so that they probe at the full rate.
   */
  public void announceActivity() {
    sendRound(0, /* busy= */ true);
  }

  /** Asks for a lease if {@link LeaseDuration#isRenewalDue}. Only the head calls it. */
  public void renewLease(long minAgeNanos) {
    long nowNanos = services.scheduler().getMonotonicNanos();
    if (renewSharedLeases(nowNanos, minAgeNanos)) {
      leaseDuration.skipRenewal(nowNanos);
      if (nowNanos - busyRoundNanos >= SHARED_ROUND_INTERVAL_NANOS) {
        announceActivity();
      }
    } else if (leaseDuration.isRenewalDue(nowNanos, minAgeNanos)
        && (hasTickedSinceRenewal
            || getLastSequence() - getConfirmedSequence()
                < LeaseDuration.MAX_PENDING_RENEWAL_COUNT)) {
      hasTickedSinceRenewal = false;
      sendRound(leaseDuration.startRenewal(nowNanos), /* busy= */ true);
    }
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

  /** The state of the other members' disks is as old as the head's lease. */
  public boolean isAnyDiskFull() {
    for (Peer peer : peers) {
      if (peer.diskFull) {
        return true;
      }
    }
    return services.store().isDiskFull();
  }

  void handleTick() {
    hasTickedSinceRenewal = true;
  }

  void sendToMembers(PeerMessage message) {
    for (Peer peer : peers) {
      services.messenger().sendMessage(peer.identity, message);
    }
  }

  boolean hasLease() {
    long nowNanos = services.scheduler().getMonotonicNanos();
    for (Peer peer : peers) {
      if (peer.leaseExpiryNanos - nowNanos <= 0
          && (!peer.applySharedLease() || peer.leaseExpiryNanos - nowNanos <= 0)) {
        return false;
      }
    }
    return true;
  }

  void handleHeartbeat(NodeIdentity sender, PeerMessage.Heartbeat heartbeat, long commitOffset) {
    if (findPeer(sender) == null) {
      return;
    }
    long leaseGeneration = 0;
    if (sender.equals(head)) {
      grants.grantLease(head, epoch, heartbeat.leaseMs(), services.scheduler().getMonotonicNanos());
      if (services.sharedLeases().isSupported()) {
        leaseGeneration = grants.joinSharedGrant(services.sharedLeases().openGrant(head));
      }
    }
    services
        .messenger()
        .sendMessage(
            sender,
            new PeerMessage.HeartbeatReply(
                logId,
                epoch,
                heartbeat.sequence(),
                commitOffset,
                services.store().isDiskFull(),
                leaseGeneration));
  }

  void handleReply(NodeIdentity sender, PeerMessage.HeartbeatReply reply) {
    Peer peer = findPeer(sender);
    long sequence = reply.sequence();
    if (peer == null || sequence <= peer.confirmedSequence || !sendTimes.hasSequence(sequence)) {
      return;
    }
    peer.confirmedSequence = sequence;
    peer.diskFull = reply.diskFull();
    peer.leaseGeneration = reply.leaseGeneration();
    if (reply.leaseGeneration() != 0) {
      peer.sharedLease = services.sharedLeases().openLease(sender);
    }
    // The lease counts from the request, which is before the grantor starts to count.
    long sendNanos = sendTimes.getSendNanos(sequence);
    int leaseMs = requestedLeaseMs[(int) (sequence % TRACKED_ROUND_COUNT)];
    long expiryNanos = sendNanos + TimeUnit.MILLISECONDS.toNanos(leaseMs);
    if (expiryNanos - peer.leaseExpiryNanos > 0) {
      peer.leaseExpiryNanos = expiryNanos;
    }
    if (getConfirmedSequence() == sequence) {
      leaseDuration.recordRound(sendNanos, services.scheduler().getMonotonicNanos());
    }
  }

  /** Returns whether shared leases cover this log, so that its own rounds need to ask for none. */
  private boolean renewSharedLeases(long nowNanos, long minAgeNanos) {
    boolean isShared = peers.length > 0;
    for (Peer peer : peers) {
      isShared &= peer.sharedLease != null && peer.sharedLease.recordUse(peer.activity, nowNanos);
    }
    if (!isShared) {
      return false;
    }
    for (Peer peer : peers) {
      SharedLease lease = Objects.requireNonNull(peer.sharedLease);
      lease.renewLease(nowNanos, minAgeNanos);
      isShared &= peer.applySharedLease();
      if (peer.leaseExpiryNanos - nowNanos <= 0) {
        lease.awaitReply(services.flushRequester());
      }
    }
    return isShared;
  }

  private void sendRound(int leaseMs, boolean busy) {
    long nowNanos = services.scheduler().getMonotonicNanos();
    busyRoundNanos = busy ? nowNanos : busyRoundNanos;
    long sequence = sendTimes.recordSend(nowNanos);
    requestedLeaseMs[(int) (sequence % TRACKED_ROUND_COUNT)] = leaseMs;
    sendToMembers(new PeerMessage.Heartbeat(logId, epoch, sequence, leaseMs, busy));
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
