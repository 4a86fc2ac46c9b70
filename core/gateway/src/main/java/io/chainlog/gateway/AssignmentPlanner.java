package io.chainlog.gateway;

import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Decides which gateways a device uses. Each rule has one gateway that applies it, so two that do
 * not reach each other do not undo each other's moves. No promise depends on these decisions.
 */
final class AssignmentPlanner {
  private final PeerGateways peers;

  AssignmentPlanner(PeerGateways peers) {
    this.peers = peers;
  }

  /** Returns a new device's assignment, or null if no gateway is available. */
  @Nullable GatewayAssignment planFirstAssignment(int seed) {
    int primary = choosePrimary(seed);
    return primary == GatewayAssignment.NO_GATEWAY
        ? null
        : new GatewayAssignment(0, seed, primary, chooseSpare(seed, primary));
  }

  /**
   * Returns the replacement of an assignment with an unavailable gateway, or null. One that is not
   * down stays as the spare, so a pause costs no handshake.
   */
  @Nullable GatewayAssignment planRepair(GatewayAssignment current) {
    int local = getLocalNumber();
    boolean hasSpare = peers.isAvailable(current.spare());
    if (peers.isAvailable(current.primary())) {
      boolean isResponsible = local == current.primary() || local == current.spare();
      int spare =
          isResponsible && peers.isOnProbation(current.spare())
              ? chooseSpare(current.seed(), current.primary())
              : GatewayAssignment.NO_GATEWAY;
      if (!peers.isDown(current.spare()) && peers.isOnProbation(spare)) {
        return null;
      }
      return spare == GatewayAssignment.NO_GATEWAY
          ? null
          : current.moveTo(current.primary(), spare);
    }
    if (hasSpare && local != current.spare() && local != current.primary()) {
      return null;
    }
    if (hasSpare && !peers.isDown(current.primary())) {
      return planSwap(current);
    }
    int primary = hasSpare ? current.spare() : choosePrimary(current.seed());
    return primary == GatewayAssignment.NO_GATEWAY
        ? null
        : current.moveTo(primary, chooseSpare(current.seed(), primary));
  }

  /** Returns the assignment in which the spare, if it is available, is the primary. */
  @Nullable GatewayAssignment planSwap(GatewayAssignment current) {
    return peers.isAvailable(current.spare())
        ? current.moveTo(current.spare(), current.primary())
        : null;
  }

  /** Returns the same gateways in a new epoch, whose route has their present addresses. */
  @Nullable GatewayAssignment planRenewal(GatewayAssignment current) {
    return peers.isAvailable(current.primary())
        ? current.moveTo(current.primary(), current.spare())
        : null;
  }

  /** Makes this gateway the primary of a device that gets no service from either of its own. */
  @Nullable GatewayAssignment planOutsideTakeover(GatewayAssignment current) {
    int local = getLocalNumber();
    return peers.isAvailable(local) && local != current.primary() && local != current.spare()
        ? current.moveTo(local, chooseSpare(current.seed(), local))
        : null;
  }

  /**
   * Returns the next step to the device's two preferred gateways, or null. The primary names the
   * preferred one as the spare, and that one takes over once the device has connected to it. If
   * both are in one site, the device first moves to its spare, so that every pair spans two sites.
   */
  @Nullable GatewayAssignment planRebalance(
      GatewayAssignment current, boolean reachesAllHeads, long nowNanos) {
    PeerGateways.Peer local = peers.findLocalPeer();
    PeerGateways.Peer primary = peers.findPeer(current.primary());
    if (local == null || primary == null || !local.isStable(nowNanos) || peers.isCongested()) {
      return null;
    }
    int seed = current.seed();
    if (local == primary) {
      PeerGateways.Peer preferred = peers.findPreferredPeer(seed, _ -> true);
      PeerGateways.Peer spare = preferred == local ? findSpare(seed, local) : preferred;
      if (spare == null || spare.getNumber() == current.spare() || !spare.isStable(nowNanos)) {
        return null;
      }
      PeerGateways.Peer remote = findSpare(seed, local);
      if (remote == null
          || remote.getSite().equals(local.getSite())
          || !spare.getSite().equals(local.getSite())) {
        return current.moveTo(current.primary(), spare.getNumber());
      } else if (!remote.isStable(nowNanos)) {
        return null;
      }
      return remote.getNumber() == current.spare()
          ? current.moveTo(current.spare(), spare.getNumber())
          : current.moveTo(current.primary(), remote.getNumber());
    }
    return local.getNumber() == current.spare()
            && reachesAllHeads
            && local.computeRank(seed) > primary.computeRank(seed)
        ? planSwap(current)
        : null;
  }

  int getLocalNumber() {
    PeerGateways.Peer local = peers.findLocalPeer();
    return local == null ? -1 : local.getNumber();
  }

  /** Returns the addresses of the registered gateways of {@code assignment}. */
  List<String> listAddresses(GatewayAssignment assignment) {
    return Stream.of(assignment.primary(), assignment.spare())
        .map(peers::findPeer)
        .filter(Objects::nonNull)
        .map(PeerGateways.Peer::getClientAddress)
        .toList();
  }

  private int choosePrimary(int seed) {
    return getNumber(peers.findPreferredPeer(seed, _ -> true));
  }

  private int chooseSpare(int seed, int primary) {
    return getNumber(findSpare(seed, Objects.requireNonNull(peers.findPeer(primary))));
  }

  /** Prefers another site, so that the loss of a site leaves each device a gateway. */
  private PeerGateways.@Nullable Peer findSpare(int seed, PeerGateways.Peer primary) {
    PeerGateways.Peer remote =
        peers.findPreferredPeer(seed, peer -> !peer.getSite().equals(primary.getSite()));
    return remote != null ? remote : peers.findPreferredPeer(seed, peer -> peer != primary);
  }

  private static int getNumber(PeerGateways.@Nullable Peer peer) {
    return peer == null ? GatewayAssignment.NO_GATEWAY : peer.getNumber();
  }
}
