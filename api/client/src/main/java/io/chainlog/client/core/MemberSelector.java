package io.chainlog.client.core;

import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Chooses the member that serves one subscription. It prefers the client's site. Otherwise
 * subscriptions are spread over the followers, and use the head, which is the busiest member, only
 * while no follower works. A member that has failed is avoided for a time that doubles with each
 * failure.
 */
final class MemberSelector {
  private static final long PENALTY_BASE_NANOS = 3_000_000_000L;
  private static final int MAX_PENALTY_DOUBLINGS = 6;

  /** A failure within this time after the end of a penalty doubles it. */
  private static final long RELAPSE_NANOS = 60_000_000_000L;

  private record Penalty(int doublingCount, long startNanos) {
    long getRemainingNanos(long nowNanos) {
      return startNanos + (PENALTY_BASE_NANOS << doublingCount) - nowNanos;
    }
  }

  private final CachedRoute log;
  private final SessionPool pool;
  private final int readerIndex;
  private final Map<String, Penalty> penalties = new HashMap<>();

  MemberSelector(CachedRoute log, SessionPool pool) {
    this.log = log;
    this.pool = pool;
    readerIndex = log.allocateReaderIndex();
  }

  /**
   * Returns the best member, or the one whose failure is the oldest. A connected follower comes
   * first, because a handshake takes several round trips. The route must not be empty.
   */
  String selectMember(long nowNanos) {
    String local = findLocalMember(nowNanos);
    if (local != null && pool.isReady(local)) {
      return local;
    }
    String preferred =
        findPreferredMember(
            address -> pool.isReady(address) && !address.equals(log.getHeadAddress()), nowNanos);
    if (preferred == null) {
      preferred = findPreferredMember(candidate -> true, nowNanos);
    }
    return preferred != null
        ? preferred
        : Collections.min(
            log.getAddresses(),
            Comparator.comparingLong(
                address -> Objects.requireNonNull(penalties.get(address)).startNanos() - nowNanos));
  }

  /**
   * Returns the member that a subscription at {@code address} should move to, or null.
   *
   * @param waitedNanos for how long a heartbeat has been overdue
   */
  @Nullable String findReplacement(String address, long waitedNanos, long nowNanos) {
    String responsive = findResponsiveMember(address, waitedNanos, nowNanos);
    return responsive != null ? responsive : findBetterMember(address, nowNanos);
  }

  /** Returns the time until {@link #findReplacement} may find a gateway silent. */
  long getCheckDelayNanos(long waitedNanos) {
    return log.isGatewayRoute()
        ? Math.max(
            RouteWatch.MIN_LATE_NANOS - waitedNanos,
            Math.max(RouteWatch.MIN_LATE_NANOS / 2, waitedNanos / 4))
        : Long.MAX_VALUE;
  }

  private @Nullable String findBetterMember(String address, long nowNanos) {
    String local = findLocalMember(nowNanos);
    if (local != null) {
      return local.equals(address) ? null : local;
    }
    String preferred = findPreferredMember(candidate -> true, nowNanos);
    return address.equals(preferred) || Objects.equals(preferred, log.getHeadAddress())
        ? null
        : preferred;
  }

  /**
   * Returns one that answers pings if the one at {@code address} does not, or null. Heartbeats stop
   * while a chain is broken, but pongs do not. A node that fails leaves the route sooner.
   */
  private @Nullable String findResponsiveMember(String address, long waitedNanos, long nowNanos) {
    // A reader's only round trips are its connects, which a cold process prolongs. The other
    // gateway's pong is the measure instead.
    long lateNanos =
        log.isGatewayRoute()
            ? RouteWatch.MIN_LATE_NANOS
            : RouteWatch.computeLateNanos(pool.getContext().roundTrips);
    if (waitedNanos < (log.isGatewayRoute() ? 1 : RouteWatch.OUTSIDE_FACTOR) * lateNanos) {
      return null;
    }
    if (!log.isGatewayRoute() && pool.getSession(address).isDownloading(nowNanos)) {
      // A busy link loses packets. Moves would repeat batches, and fill the head's connection too.
      return null;
    }
    long maxAgeNanos = Math.max(lateNanos, waitedNanos / 2);
    if (pool.getSession(address).measureUnresponsiveNanos(maxAgeNanos, nowNanos) < lateNanos / 2) {
      return null;
    }
    for (String other : log.getAddresses()) {
      if (!other.equals(address)
          && pool.getSession(other).ensureResponsive(maxAgeNanos, nowNanos)
          && pool.getSession(address).measureUnresponsiveNanos(maxAgeNanos, nowNanos)
              >= lateNanos) {
        recordFailure(address, nowNanos);
        return other;
      }
    }
    return null;
  }

  /** Avoids a member that works only if another follower is left, so that the head stays free. */
  void recordSlowDelivery(String address, long nowNanos) {
    if (findPreferredMember(
            other -> !other.equals(address) && !other.equals(log.getHeadAddress()), nowNanos)
        != null) {
      recordFailure(address, nowNanos);
    }
  }

  void recordFailure(String address, long nowNanos) {
    penalties.keySet().retainAll(log.getAddresses());
    Penalty previous = penalties.get(address);
    int doublingCount =
        previous != null && previous.getRemainingNanos(nowNanos) > -RELAPSE_NANOS
            ? Math.min(previous.doublingCount() + 1, MAX_PENALTY_DOUBLINGS)
            : 0;
    penalties.put(address, new Penalty(doublingCount, nowNanos));
  }

  private @Nullable String findLocalMember(long nowNanos) {
    List<String> members = pool.findLocalMembers(log, nowNanos);
    return members.isEmpty() ? null : findPreferredMember(members::contains, nowNanos);
  }

  private @Nullable String findPreferredMember(Predicate<String> filter, long nowNanos) {
    List<String> addresses = log.getAddresses();
    int followerCount = addresses.size() - 1;
    for (int step = 0; step <= followerCount; step++) {
      String address =
          addresses.get(
              step == followerCount ? 0 : 1 + Math.floorMod(readerIndex + step, followerCount));
      Penalty penalty = penalties.get(address);
      if (filter.test(address) && (penalty == null || penalty.getRemainingNanos(nowNanos) <= 0)) {
        return address;
      }
    }
    return null;
  }
}
