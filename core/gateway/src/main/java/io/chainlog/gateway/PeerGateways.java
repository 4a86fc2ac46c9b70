package io.chainlog.gateway;

import io.chainlog.cluster.GatewayDescriptor;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The registered gateways, and whether this one reaches them. An idle link is probed every 0.5 to 2
 * s, and at once when a device reports that gateway as late. A false suspicion only moves devices.
 *
 * <p>Moves cost handshakes and resends, so overloaded gateways must not pass their devices around.
 * A delay that most peers share, also because this gateway is the slow one, raises the timeout.
 *
 * <p>A peer is unavailable from that timeout on, which only lets the devices that wait for it swap
 * their two gateways. It is down once it has failed or stayed silent for longer than a busy host
 * pauses it. Only then do all devices leave it, and connect to new spares.
 *
 * <p>A gateway suspects a peer only while most members answer it. Otherwise its own links may have
 * failed, and it would take devices that it cannot serve.
 */
final class PeerGateways {
  private static final long SUSPICION_NANOS = TimeUnit.MILLISECONDS.toNanos(70);
  private static final long MAX_SUSPICION_NANOS = TimeUnit.SECONDS.toNanos(1);

  /** After a peer's pause, others get this long to end. A freeze then still costs under 300 ms. */
  private static final long MAX_TOLERATED_PAUSE_NANOS = TimeUnit.MILLISECONDS.toNanos(120);

  private static final long PAUSE_MEMORY_NANOS = TimeUnit.SECONDS.toNanos(60);
  private static final long DOWN_NANOS = TimeUnit.MILLISECONDS.toNanos(400);

  /** After this silence of one peer all are probed, so the common delay is known in time. */
  private static final long COMPARISON_NANOS = TimeUnit.MILLISECONDS.toNanos(20);

  /** The members are probed this long before a peer's silence reaches the timeout. */
  private static final long CONTACT_CHECK_NANOS = TimeUnit.MILLISECONDS.toNanos(40);

  /** Among many peers, one of those probes is late again, and would start the next round. */
  private static final long COMPARISON_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(1);

  /**
   * Peers that have not answered yet may all have failed, as with a site, so they count this much.
   */
  private static final long MAX_COMMON_SILENCE_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  /**
   * A gateway gets devices back after this time without a failure, which each relapse quadruples.
   */
  private static final long MIN_PROBATION_NANOS = TimeUnit.SECONDS.toNanos(5);

  private static final long MAX_PROBATION_NANOS = TimeUnit.SECONDS.toNanos(80);

  /** A failure within this time after the end of a probation is a relapse. */
  private static final long RELAPSE_NANOS = TimeUnit.SECONDS.toNanos(60);

  /** One registered gateway. The local one has no link. */
  static final class Peer {
    private final GatewayDescriptor descriptor;
    private final @Nullable Uplink link;
    private final long hash;
    private int number;
    private boolean isAvailable = true;
    private boolean isDown;
    private boolean hasFailed;
    private long probationNanos = MIN_PROBATION_NANOS;
    private long probationEndNanos;

    private Peer(GatewayDescriptor descriptor, @Nullable Uplink link, long nowNanos) {
      this.descriptor = descriptor;
      this.link = link;
      this.hash = mixBits(descriptor.gatewayId().hashCode());
      this.probationEndNanos = nowNanos + probationNanos;
    }

    /** Returns a hash of the id that no other registered gateway has. */
    int getNumber() {
      return number;
    }

    String getClientAddress() {
      return descriptor.clientAddress();
    }

    String getSite() {
      return descriptor.site();
    }

    /** Returns whether a rebalance may give it devices. */
    boolean isStable(long nowNanos) {
      return isAvailable && nowNanos - probationEndNanos >= 0;
    }

    boolean hasFailedRecently(long nowNanos) {
      return hasFailed && (isDown || nowNanos - probationEndNanos < 0);
    }

    private void recordDown(boolean value, long nowNanos) {
      isDown = value;
      if (!value) {
        probationEndNanos = nowNanos + probationNanos;
        return;
      }
      probationNanos =
          hasFailed && nowNanos - probationEndNanos < RELAPSE_NANOS
              ? Math.min(4 * probationNanos, MAX_PROBATION_NANOS)
              : MIN_PROBATION_NANOS;
      hasFailed = true;
    }

    /** Rendezvous hashing: the devices of a gateway have their next choices all over the others. */
    long computeRank(int seed) {
      return mixBits(hash + seed);
    }
  }

  private final GatewayContext context;
  private final NodeLinks nodes;
  private final Runnable failureListener;
  private final Map<Integer, Peer> peersByNumber = new HashMap<>();
  private List<Peer> peers = List.of();
  private @Nullable Peer localPeer;
  private boolean isStopping;
  private boolean servesKafka;
  private long suspicionNanos = SUSPICION_NANOS;
  private long nextComparisonNanos;
  private long lastTickNanos;

  /** Until then, the timeout is at least {@link #MAX_TOLERATED_PAUSE_NANOS}. */
  private long pauseToleranceEndNanos;

  PeerGateways(GatewayContext context, NodeLinks nodes, Runnable failureListener) {
    this.context = context;
    this.nodes = nodes;
    this.failureListener = failureListener;
    this.nextComparisonNanos = context.getNowNanos();
    this.lastTickNanos = nextComparisonNanos;
    this.pauseToleranceEndNanos = nextComparisonNanos;
  }

  /** Returns this gateway, or null while it is not registered. */
  @Nullable Peer findLocalPeer() {
    return localPeer;
  }

  @Nullable Peer findPeer(int number) {
    return peersByNumber.get(number);
  }

  boolean isAvailable(int number) {
    Peer peer = findPeer(number);
    return peer != null && peer.isAvailable;
  }

  boolean isDown(int number) {
    Peer peer = findPeer(number);
    return peer == null || peer.isDown;
  }

  /** Returns whether it is down, or has been recently. */
  boolean isOnProbation(int number) {
    Peer peer = findPeer(number);
    return peer == null || peer.isDown || peer.hasFailedRecently(context.getNowNanos());
  }

  /** Returns the links to the other listed gateways that could take all clients of this one. */
  List<Uplink> listReplacementLinks() {
    return peers.stream()
        .filter(peer -> !servesKafka || !peer.descriptor.kafkaAddress().isEmpty())
        .map(peer -> peer.link)
        .filter(Objects::nonNull)
        .toList();
  }

  boolean hasClientAddress(String address) {
    return peers.stream().anyMatch(peer -> peer.getClientAddress().equals(address));
  }

  /**
   * Returns whether most peers have answered late, so that a late device needs no other gateway.
   */
  boolean isCongested() {
    return suspicionNanos > SUSPICION_NANOS;
  }

  /** Returns whether a device's wait is no more than congested gateways explain. */
  boolean explainsWait(long waitedNanos) {
    return isCongested() && waitedNanos < 10 * suspicionNanos;
  }

  /**
   * Returns the available gateway with the highest rank that passes {@code filter}, if any. One
   * that has failed recently comes last.
   */
  @Nullable Peer findPreferredPeer(int seed, Predicate<Peer> filter) {
    long nowNanos = context.getNowNanos();
    Peer reliable = findHighestPeer(seed, filter.and(peer -> !peer.hasFailedRecently(nowNanos)));
    return reliable != null ? reliable : findHighestPeer(seed, filter);
  }

  private @Nullable Peer findHighestPeer(int seed, Predicate<Peer> filter) {
    Peer preferred = null;
    for (Peer peer : peers) {
      if (peer.isAvailable
          && filter.test(peer)
          && (preferred == null || peer.computeRank(seed) > preferred.computeRank(seed))) {
        preferred = peer;
      }
    }
    return preferred;
  }

  /** Follows the table's list, which every gateway has in the same order. */
  void refreshPeers() {
    var formerPeers = new LinkedHashMap<GatewayDescriptor, Peer>();
    peers.forEach(peer -> formerPeers.put(peer.descriptor, peer));
    var listedPeers = new ArrayList<Peer>();
    peersByNumber.clear();
    localPeer = null;
    for (GatewayDescriptor descriptor : context.table.getGateways()) {
      Peer peer =
          Objects.requireNonNullElseGet(
              formerPeers.remove(descriptor), () -> createPeer(descriptor));
      peer.number = Math.floorMod(peer.hash, GatewayAssignment.NUMBER_COUNT - 1) + 1;
      while (peersByNumber.putIfAbsent(peer.number, peer) != null) {
        peer.number = peer.number % (GatewayAssignment.NUMBER_COUNT - 1) + 1;
      }
      listedPeers.add(peer);
      if (peer.link == null) {
        localPeer = peer;
        servesKafka = !descriptor.kafkaAddress().isEmpty();
        peer.isAvailable = !isStopping;
        peer.isDown = isStopping;
      }
    }
    peers = listedPeers;
    for (Peer removed : formerPeers.values()) {
      if (removed.link != null) {
        removed.link.closeConnection();
      }
    }
    failureListener.run();
  }

  private Peer createPeer(GatewayDescriptor descriptor) {
    Uplink link =
        descriptor.gatewayId().equals(context.environment.gatewayId())
            ? null
            : new Uplink(context, descriptor.peerAddress(), _ -> updateAvailability());
    return new Peer(descriptor, link, context.getNowNanos());
  }

  /** Makes this gateway unavailable in its own view. */
  void beginStop() {
    isStopping = true;
    refreshPeers();
  }

  void probePeer(String clientAddress, long nowNanos) {
    for (Peer peer : peers) {
      if (peer.link != null && peer.getClientAddress().equals(clientAddress)) {
        peer.link.sendProbe(nowNanos);
      }
    }
  }

  void probePeer(int number, long nowNanos) {
    Peer peer = findPeer(number);
    if (peer != null && peer.link != null) {
      peer.link.sendProbe(nowNanos);
    }
  }

  void handleTick(long nowNanos) {
    if (localPeer != null && nowNanos - lastTickNanos >= SUSPICION_NANOS) {
      // Devices have swapped away during this pause, and would only meet the next one.
      localPeer.probationEndNanos = nowNanos + MIN_PROBATION_NANOS;
    }
    lastTickNanos = nowNanos;
    boolean needsComparison = false;
    for (Peer peer : peers) {
      if (peer.link != null) {
        peer.link.handleTick(peers.size(), nowNanos);
        long silenceNanos = peer.link.getSilenceNanos();
        needsComparison |=
            silenceNanos >= COMPARISON_NANOS
                && silenceNanos < COMPARISON_NANOS + GatewayContext.TICK_NANOS;
      }
    }
    if (needsComparison && nowNanos - nextComparisonNanos >= 0) {
      nextComparisonNanos = nowNanos + COMPARISON_INTERVAL_NANOS;
      streamLinks().forEach(link -> link.sendProbe(nowNanos));
    }
    suspicionNanos =
        Math.clamp(2 * computeCommonDelayNanos(), SUSPICION_NANOS, MAX_SUSPICION_NANOS);
    updateAvailability();
  }

  /**
   * Returns the recent delay that two thirds of the peers reach, or 0. The silence of one site in
   * three leaves it at the median of the others.
   */
  private long computeCommonDelayNanos() {
    long[] delays =
        streamLinks()
            .mapToLong(
                link ->
                    Math.max(
                        link.getRecentDelayNanos(),
                        Math.min(link.getSilenceNanos(), MAX_COMMON_SILENCE_NANOS)))
            .sorted()
            .toArray();
    return delays.length < 2 ? 0 : delays[(delays.length - 1) / 3];
  }

  private Stream<Uplink> streamLinks() {
    return peers.stream().map(peer -> peer.link).filter(Objects::nonNull);
  }

  private void updateAvailability() {
    long nowNanos = context.getNowNanos();
    long timeoutNanos =
        Math.max(
            suspicionNanos, nowNanos - pauseToleranceEndNanos < 0 ? MAX_TOLERATED_PAUSE_NANOS : 0);
    boolean hasNewFailure = false;
    for (Peer peer : peers) {
      Uplink link = peer.link;
      if (link == null) {
        continue;
      }
      long remainingNanos =
          (link.isReady() ? timeoutNanos : MAX_SUSPICION_NANOS) - link.getSilenceNanos();
      boolean isAvailable = !link.hasFailed() && remainingNanos > 0;
      if (peer.isAvailable
          && (link.hasFailed() || remainingNanos <= CONTACT_CHECK_NANOS)
          && !confirmOwnLinks(link)) {
        continue;
      }
      boolean isDown =
          !isAvailable && (peer.isDown || link.hasFailed() || link.getSilenceNanos() >= DOWN_NANOS);
      if (isAvailable && !peer.isAvailable && !peer.isDown) {
        pauseToleranceEndNanos = nowNanos + PAUSE_MEMORY_NANOS;
      }
      hasNewFailure |= (peer.isAvailable && !isAvailable) || (isDown && !peer.isDown);
      peer.isAvailable = isAvailable;
      if (isDown != peer.isDown) {
        peer.recordDown(isDown, nowNanos);
      }
    }
    if (hasNewFailure) {
      failureListener.run();
    }
  }

  /** Returns whether the failure or silence of {@code link} is the peer's own. */
  private boolean confirmOwnLinks(Uplink link) {
    if (link.hasFailed()) {
      return link.isStopping()
          || nodes.hasMemberMajority(NodeLink::isResponsive, /* ifNone= */ true);
    }
    return nodes.confirmContact(
        link.getSilenceNanos() - GatewayContext.TICK_NANOS, context.getNowNanos());
  }

  /** The finalizer of SplitMix64. */
  private static long mixBits(long value) {
    long bits = (value ^ (value >>> 30)) * 0xbf58476d1ce4e5b9L;
    bits = (bits ^ (bits >>> 27)) * 0x94d049bb133111ebL;
    return bits ^ (bits >>> 31);
  }
}
