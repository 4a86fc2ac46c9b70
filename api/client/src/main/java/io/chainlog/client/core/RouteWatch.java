package io.chainlog.client.core;

import io.chainlog.protocol.LogRoute;
import io.chainlog.protocol.Request;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Keeps one client's route of one log current, with long polls instead of repeated queries.
 *
 * <p>While the log is in use, several members hold a poll: the first three for appends, and the
 * last two for reads. Whichever fails, another announces the change, and the client is already
 * connected to the member that it needs next. The third covers a head that fails soon after another
 * member. These standby connections are opened one at a time after random delays, so that their
 * handshakes coincide neither with a failover nor with each other.
 *
 * <p>A late operation widens the watch: to the successor if it has no poll yet, then to all
 * members, and then to one node outside the route at a time, because the whole route may be
 * outdated. Servers answer pings whatever their backlog, so that search starts as soon as all
 * members leave one unanswered.
 */
final class RouteWatch {
  private static final long IDLE_TIMEOUT_NANOS = 300_000_000_000L;
  static final long MIN_LATE_NANOS = 50_000_000;
  private static final long BACKLOG_NANOS = 300_000_000;
  private static final long STORM_NANOS = 1_500_000_000;
  private static final long MAX_APPEND_RENEWAL_NANOS = 5_000_000_000L;
  private static final long MAX_READ_RENEWAL_NANOS = 1_000_000_000;
  private static final long MAX_CHECK_INTERVAL_NANOS = 250_000_000;
  private static final long MAX_OUTSIDE_INTERVAL_NANOS = 30_000_000_000L;
  private static final long PROBE_INTERVAL_NANOS = 1_000_000_000;

  /** Multiples of the late time after which the watch widens. */
  private static final int ALL_MEMBERS_FACTOR = 8;

  private static final int PING_FACTOR = 4;
  static final int OUTSIDE_FACTOR = 20;
  private static final int OUTSIDE_HANDSHAKE_FACTOR = 80;

  private final CoreContext context;
  private final SessionPool pool;
  private final CachedRoute log;
  private final boolean isForReads;
  private final List<RoutePoll> polls = new ArrayList<>(2);

  /** From 1 to 2. It spreads the clients' reactions to one event. */
  private final double jitterFactor;

  private boolean isActive;
  private boolean wasUsed;
  private boolean isRenewalScheduled;
  private int renewalCount;
  private @Nullable String headAddress;
  private boolean isHeadStopping;
  private boolean hasHeadChanged;
  private long headChangeNanos;

  /** Whether the head's connection has ended since the last progress, and when it first did. */
  private boolean hasLostHead;

  private long headLossNanos;
  private @Nullable EndpointSession reportedSession;
  private long reportNanos;

  /** When the wait of the last report began. */
  private long reportedStartNanos;

  private boolean isWidened;
  private boolean isSuccessorSilent;
  private long lastWideningNanos;
  private @Nullable RoutePoll outsidePoll;
  private boolean wasOutsideReady;
  private long outsideStartNanos;
  private int outsideIndex;

  /** Orders the outside addresses, because neighbours in the bootstrap list often fail together. */
  private final long outsideOrderSeed;

  RouteWatch(SessionPool pool, CachedRoute log, boolean isForReads) {
    this.context = pool.getContext();
    this.pool = pool;
    this.log = log;
    this.isForReads = isForReads;
    jitterFactor = context.random.nextDouble(1, 2);
    outsideOrderSeed = pool.getOutsideOrderSeed();
    headAddress = log.getHeadAddress();
  }

  /** Returns the wait after which a response over a link with {@code roundTrips} is late. */
  static long computeLateNanos(RoundTripEstimator roundTrips) {
    long maxNanos = 2 * MIN_LATE_NANOS + 6 * roundTrips.getMinNanos();
    return Math.max(
        MIN_LATE_NANOS,
        Math.min(roundTrips.getTimeoutNanos() + roundTrips.getMinNanos(), maxNanos));
  }

  boolean isConnectingToHead() {
    return headAddress != null && pool.getSession(headAddress).isConnecting();
  }

  CachedRoute getLog() {
    return log;
  }

  /**
   * Keeps the watch active for an unfinished operation, and widens it if that is late or has
   * failed.
   *
   * @return the nanoseconds until that operation should call again
   */
  long checkProgress(long waitedNanos, boolean hasFailed, long nowNanos) {
    wasUsed = true;
    if (!isActive) {
      isActive = true;
      log.getAddresses().forEach(context.connector::prepareAddress);
      scheduleRenewal();
      scheduleIdleCheck();
    }
    followHead(nowNanos);
    // The devices of a gateway have their spares all over the others, and need no spreading.
    long lateNanos =
        (long) (computeLateNanos(context.roundTrips) * (log.isGatewayRoute() ? 1 : jitterFactor));
    if (waitedNanos >= lateNanos) {
      sendStandbyPolls(false, nowNanos);
      expediteReconnections(nowNanos);
    }
    // The wait before a lost connection belongs to an outage, which its replacement may end.
    long overdueNanos = hasLostHead ? Math.min(waitedNanos, nowNanos - headLossNanos) : waitedNanos;
    boolean hadOutage = waitedNanos - overdueNanos >= BACKLOG_NANOS;
    // Only the spare can end the wait at a frozen gateway, however slow earlier appends were. A
    // head's queue of appends does not explain a silent handshake either.
    if (!log.isGatewayRoute() && (hadOutage || isForReads || !isConnectingToHead())) {
      overdueNanos -= (long) (getExpectedWaitNanos(nowNanos) * jitterFactor);
    }
    if (hasHeadChanged) {
      // A new head is late because of its backlog, and handshakes with its chain would add to that.
      // A new gateway has only a part of the former one's.
      long backlogNanos = log.isGatewayRoute() ? BACKLOG_NANOS / 2 : BACKLOG_NANOS;
      overdueNanos =
          Math.min(overdueNanos, nowNanos - headChangeNanos - (long) (backlogNanos * jitterFactor));
    }
    if (overdueNanos >= lateNanos && !log.isGatewayRoute()) {
      overdueNanos -= (long) (computeHandshakeWaitNanos(hadOutage) * jitterFactor);
    }
    if (!log.isResolved()) {
      log.requestResolution(nowNanos);
    } else if (overdueNanos >= lateNanos || hasFailed || headAddress == null) {
      widenWatch(overdueNanos, lateNanos, nowNanos);
      if (isSuccessorSilent && !log.isGatewayRoute() && overdueNanos < OUTSIDE_FACTOR * lateNanos) {
        return lateNanos / 2;
      }
    } else if (!isForReads || waitedNanos < OUTSIDE_FACTOR * lateNanos) {
      return lateNanos - (waitedNanos < lateNanos ? waitedNanos : overdueNanos);
    }
    return Math.max(MIN_LATE_NANOS / 2, Math.min(waitedNanos / 4, MAX_CHECK_INTERVAL_NANOS));
  }

  /** Ends the search for a route, whose handshakes would compete with the backlog. */
  void recordProgress() {
    hasLostHead = false;
    if (isWidened) {
      isWidened = false;
      outsideIndex = log.isGatewayRoute() ? outsideIndex : 0;
      cancelPollsExcept(listStandbyAddresses());
    }
  }

  /** Returns the session of the first responsive follower that holds a poll, or null. */
  @Nullable EndpointSession findWatchingFollower() {
    for (String address : log.getAddresses()) {
      RoutePoll poll = findPoll(address);
      if (poll != null
          && poll.isHeld()
          && !address.equals(log.getHeadAddress())
          && poll.getSession().getSilenceNanos(context.getNowNanos())
              < computeLateNanos(context.roundTrips)) {
        return poll.getSession();
      }
    }
    return null;
  }

  /** Tells a follower that {@code head} is late, and returns whether it did. */
  boolean reportHead(EndpointSession head, int logId, long waitedNanos) {
    return reportHead(head, logId, waitedNanos, /* isUploading= */ false);
  }

  /** {@code isUploading} marks the wait as queued, so that it alone moves no head. */
  boolean reportHead(EndpointSession head, int logId, long waitedNanos, boolean isUploading) {
    // In a tie the head is only late, which moves none that serves other clients.
    int rejectionMargin = head.getHistory().isRejected() ? computeRejectionMargin() : 0;
    if (rejectionMargin > 0) {
      return false;
    }
    List<EndpointSession> receivers =
        Stream.of(findWatchingFollower(), findOutsideGateway()).filter(Objects::nonNull).toList();
    long nowNanos = context.getNowNanos();
    if (!receivers.isEmpty() && !isCoveredByLastReport(head, waitedNanos, nowNanos)) {
      reportedStartNanos = nowNanos - waitedNanos;
      reportedSession = head;
      reportNanos = nowNanos;
      for (EndpointSession receiver : receivers) {
        receiver.sendRequest(
            new Request.ReportLateAppend(
                receiver.allocateCorrelationId(),
                logId,
                head.getAddress(),
                (int) Math.min(waitedNanos / 1_000_000, Integer.MAX_VALUE),
                head.isReady(),
                rejectionMargin < 0,
                isUploading || pool.isWaitQueued(waitedNanos, nowNanos)));
      }
    }
    return !receivers.isEmpty();
  }

  /**
   * Returns a gateway outside the route that holds a poll, and so can take this client, or null.
   */
  private @Nullable EndpointSession findOutsideGateway() {
    return log.isGatewayRoute()
            && outsidePoll != null
            && outsidePoll.isHeld()
            && !log.getAddresses().contains(outsidePoll.getSession().getAddress())
        ? outsidePoll.getSession()
        : null;
  }

  boolean isOutsidePoll(RoutePoll poll) {
    return poll.equals(outsidePoll);
  }

  /** Behind a gateway all logs of the topic are late together, and the oldest wait suffices. */
  private boolean isCoveredByLastReport(EndpointSession head, long waitedNanos, long nowNanos) {
    return log.isGatewayRoute()
        && head.equals(reportedSession)
        && nowNanos - reportNanos < MIN_LATE_NANOS / 2
        && nowNanos - waitedNanos - reportedStartNanos >= 0;
  }

  /**
   * Returns how many more nodes reject the credential than accept it. A minority has the outdated
   * keys, and must not become head. A node outside the chain breaks a tie.
   */
  private int computeRejectionMargin() {
    var addresses = new ArrayList<>(log.getAddresses());
    if (addresses.size() % 2 == 0) {
      log.listOutsideAddresses().stream().findFirst().ifPresent(addresses::add);
    }
    int rejectionMargin = 0;
    for (String address : addresses) {
      EndpointSession node = pool.getSession(address);
      if (node.ensureReady(null, context.getNowNanos())) {
        rejectionMargin--;
      } else if (node.getHistory().isRejected() || node.getLastFailure() == null) {
        // A first handshake may still end as a rejection.
        rejectionMargin++;
      }
    }
    return rejectionMargin;
  }

  Request createRequest(int correlationId) {
    return new Request.WatchRoute(
        correlationId, log.getLogId(), log.getEpoch(), log.getAddresses().size(), isForReads);
  }

  void handleRoute(LogRoute route) {
    log.shareRoute(route);
    long nowNanos = context.getNowNanos();
    followHead(nowNanos);
    boolean isNewHead = hasHeadChanged && nowNanos - headChangeNanos < BACKLOG_NANOS;
    if (isForReads || !isNewHead || log.isGatewayRoute()) {
      sendStandbyPolls(isHeadStopping, nowNanos);
      // A former member still announces changes until its replacement is connected.
      polls.stream()
          .filter(poll -> poll.getSession().isReady())
          .forEach(poll -> poll.ensureSent(nowNanos));
    }
    scheduleRenewal();
  }

  /** The stopping node paces its notices, so the successor is connected without a delay. */
  void handleStopNotice(String address) {
    if (isActive && address.equals(log.getHeadAddress())) {
      isHeadStopping = true;
      sendStandbyPolls(true, context.getNowNanos());
    }
  }

  /** A client that reconnects alone is ready for a failover again without the random delay. */
  void handleReconnection(String address) {
    if (isActive && address.equals(headAddress)) {
      context.scheduler.schedule(
          (long) (MIN_LATE_NANOS * jitterFactor),
          () -> {
            long nowNanos = context.getNowNanos();
            if (isActive && !pool.isClosed()) {
              sendStandbyPolls(mayOpenStandby(nowNanos), nowNanos);
            }
          });
    }
  }

  void handleConnectionLoss(EndpointSession session) {
    if (!isForReads && session.getAddress().equals(headAddress)) {
      if (!hasLostHead) {
        hasLostHead = true;
        headLossNanos = context.getNowNanos();
      }
      if (findWatchingFollower() != null) {
        session.getHistory().deferReconnection();
      }
    }
    scheduleRenewal();
  }

  /** Restores the standby polls after a random delay, which grows while they cannot be sent. */
  void scheduleRenewal() {
    if (!isRenewalScheduled && isActive) {
      isRenewalScheduled = true;
      long maxNanos =
          (isForReads ? MAX_READ_RENEWAL_NANOS : MAX_APPEND_RENEWAL_NANOS)
              << Math.min(renewalCount / 4, 3);
      context.scheduler.schedule(
          context.random.nextLong(maxNanos / 10, maxNanos), this::renewPolls);
    }
  }

  /** Returns the wait that a queue explains: at the tail for reads, else at the head. */
  private long getExpectedWaitNanos(long nowNanos) {
    List<String> members = log.getAddresses();
    return members.isEmpty()
        ? 0
        : pool.getSession(members.get(isForReads ? members.size() - 1 : 0))
            .getExpectedWaitNanos(nowNanos);
  }

  /**
   * Returns the wait that unfinished handshakes explain. Further ones would prolong the storm after
   * an outage. Without one, a head that accepts a socket and stays silent is likelier frozen.
   */
  private long computeHandshakeWaitNanos(boolean hadOutage) {
    if (hadOutage && isReconnectingToHead()) {
      return context.options.getSilenceTimeoutNanos();
    }
    long handshakeCount = pool.countHandshakes();
    return handshakeCount > 1 ? STORM_NANOS : handshakeCount * MIN_LATE_NANOS;
  }

  /** Returns whether the head has accepted a socket after every member's connection had failed. */
  private boolean isReconnectingToHead() {
    return !isForReads
        && headAddress != null
        && pool.getSession(headAddress).isAwaitingWelcome()
        && polls.size() > 1
        && polls.stream().allMatch(poll -> poll.getSession().getLastFailure() != null);
  }

  private void followHead(long nowNanos) {
    if (Objects.equals(headAddress, log.getHeadAddress())) {
      return;
    }
    headAddress = log.getHeadAddress();
    hasHeadChanged = true;
    isHeadStopping = false;
    headChangeNanos = nowNanos;
    renewalCount = 0;
    scheduleRenewal();
  }

  private void renewPolls() {
    isRenewalScheduled = false;
    if (!isActive || pool.isClosed() || log.getFatalFailure() != null) {
      return;
    }
    long nowNanos = context.getNowNanos();
    log.getAddresses().forEach(context.connector::prepareAddress);
    isWidened &= nowNanos - lastWideningNanos < PROBE_INTERVAL_NANOS;
    if (!isWidened) {
      cancelPollsExcept(listStandbyAddresses());
    }
    boolean mayConnect = mayOpenStandby(nowNanos);
    if (sendStandbyPolls(mayConnect, nowNanos) && !isWidened) {
      renewalCount = 0;
    } else {
      renewalCount += mayConnect ? 1 : 0;
      scheduleRenewal();
    }
  }

  /** While a required handshake is unfinished, its queueing time is unknown. */
  private boolean mayOpenStandby(long nowNanos) {
    return pool.getHandshakePacer().getStandbyDelayNanos(jitterFactor - 1, nowNanos) <= 0
        && !pool.isConnectingToHead()
        && getExpectedWaitNanos(nowNanos) < BACKLOG_NANOS;
  }

  /** Returns whether all standby polls are held. */
  private boolean sendStandbyPolls(boolean mayConnect, long nowNanos) {
    boolean areAllHeld = true;
    // On a slow link an additional handshake costs more than it saves in a failover.
    boolean mayConnectNext = mayConnect && !context.roundTrips.isSlowLink();
    for (String address : listStandbyAddresses()) {
      RoutePoll poll = getPoll(address);
      if (poll.getSession().isReady() || mayConnectNext) {
        poll.ensureSent(nowNanos);
        mayConnectNext &= poll.hasFailed() || !poll.getSession().isConnecting();
      }
      areAllHeld &= poll.isHeld();
    }
    return areAllHeld;
  }

  private List<String> listStandbyAddresses() {
    List<String> members = log.getLastMembers();
    int count = Math.min(isForReads ? 2 : 3, members.size());
    return isForReads
        ? members.subList(members.size() - count, members.size())
        : members.subList(0, count);
  }

  private void widenWatch(long overdueNanos, long lateNanos, long nowNanos) {
    isWidened = true;
    lastWideningNanos = nowNanos;
    scheduleRenewal();
    List<String> members = log.getLastMembers();
    boolean isRouteSilent = areMembersSilent(overdueNanos, lateNanos, nowNanos);
    boolean includesAll =
        overdueNanos >= ALL_MEMBERS_FACTOR * lateNanos
            || (isSuccessorSilent && !log.isGatewayRoute());
    boolean hasUsableMember = false;
    // Appends start at the successor, and reads at the tail. The head is last for both.
    for (int step = 1;
        step <= members.size() && (includesAll || !hasUsableMember || (isForReads && step == 2));
        step++) {
      RoutePoll poll =
          getPoll(members.get(isForReads ? members.size() - step : step % members.size()));
      poll.limitBackoff(Math.max(lateNanos, overdueNanos / 2), nowNanos);
      poll.ensureSent(nowNanos);
      if (includesAll && poll.isHeld()) {
        // The pings follow at each doubling of the wait.
        long maxAgeNanos = Math.max(Math.max(PROBE_INTERVAL_NANOS, lateNanos), overdueNanos / 2);
        poll.getSession().ensureResponsive(maxAgeNanos, nowNanos);
      }
      hasUsableMember |= !poll.hasFailed();
    }
    // A backlog and an outage of the client's own link are likelier than an outdated route.
    // Gateways answer pings whatever their backlog, so a silent spare needs a replacement.
    boolean mayConnect =
        !hasUsableMember
            || isRouteSilent
            || overdueNanos >= OUTSIDE_HANDSHAKE_FACTOR * lateNanos
            || (log.isGatewayRoute() && findWatchingFollower() == null);
    if ((!hasUsableMember && (overdueNanos >= lateNanos || members.isEmpty()))
        || isRouteSilent
        || overdueNanos >= OUTSIDE_FACTOR * lateNanos) {
      pollOutsideNode(overdueNanos, lateNanos, mayConnect, nowNanos);
      if (isRouteSilent) {
        reportSilentGateways(overdueNanos, nowNanos);
      }
    }
  }

  /** Direct appenders wait for TCP, because their head could not take a handshake from each. */
  private void expediteReconnections(long nowNanos) {
    List<String> members = log.getLastMembers();
    if (log.isGatewayRoute()) {
      // A reader may use either gateway.
      members.stream()
          .limit(isForReads ? members.size() : 1)
          .forEach(address -> pool.getSession(address).expediteReconnection(nowNanos));
    } else if (isForReads
        && members.stream().filter(address -> pool.getSession(address).isProbed()).count() > 1) {
      pool.getSession(members.get(members.size() - 1)).expediteReconnection(nowNanos);
    }
  }

  /**
   * Pings the successor or spare, whose packet a report shares, and the others only if that is
   * late. A chain waits longer, because most of its failovers end without any search.
   */
  private boolean areMembersSilent(long overdueNanos, long lateNanos, long nowNanos) {
    List<String> members = log.getLastMembers();
    long startNanos =
        log.isGatewayRoute()
            ? lateNanos + Math.min(getExpectedWaitNanos(nowNanos), OUTSIDE_FACTOR * lateNanos)
            : PING_FACTOR * lateNanos;
    isSuccessorSilent = false;
    if (members.isEmpty() || overdueNanos < startNanos) {
      return false;
    }
    long maxAgeNanos = Math.max(lateNanos, overdueNanos / 2);
    String successor = members.get(1 % members.size());
    long successorNanos =
        pool.getSession(successor).measureUnresponsiveNanos(maxAgeNanos, nowNanos);
    isSuccessorSilent = successorNanos >= lateNanos / 2;
    boolean areAllSilent = successorNanos >= 2 * lateNanos;
    for (String address : members) {
      if (isSuccessorSilent && !address.equals(successor)) {
        areAllSilent &=
            pool.getSession(address).measureUnresponsiveNanos(maxAgeNanos, nowNanos) >= lateNanos;
      }
    }
    return areAllSilent;
  }

  /** A reader uses either of its gateways, and needs another one only if it reaches neither. */
  private void reportSilentGateways(long overdueNanos, long nowNanos) {
    if (isForReads
        && headAddress != null
        && findOutsideGateway() != null
        && (reportedSession == null || nowNanos - reportNanos >= PROBE_INTERVAL_NANOS / 2)) {
      reportHead(pool.getSession(headAddress), log.getLogId(), overdueNanos);
    }
  }

  /** Moves to the next node at intervals that grow with the wait, and sooner if one has failed. */
  private void pollOutsideNode(
      long overdueNanos, long lateNanos, boolean mayConnect, long nowNanos) {
    if (outsidePoll != null) {
      long intervalNanos =
          Math.min(
              Math.max(OUTSIDE_FACTOR / 2 * lateNanos, overdueNanos / 2),
              MAX_OUTSIDE_INTERVAL_NANOS);
      boolean hasFailed = outsidePoll.hasFailed() && !outsidePoll.getSession().isConnecting();
      EndpointSession outside = outsidePoll.getSession();
      // After several unanswered gateways, the client's own link is the likelier cause.
      boolean isLost =
          overdueNanos < OUTSIDE_FACTOR * lateNanos
              && !hasFailed
              && !outside.isAwaitingWelcome()
              && outside.measureUnresponsiveNanos(intervalNanos, nowNanos) >= lateNanos;
      if (nowNanos - outsideStartNanos < intervalNanos / (hasFailed ? 16 : isLost ? 6 : 1)) {
        if (log.isGatewayRoute()
            && overdueNanos >= OUTSIDE_FACTOR * lateNanos
            && nowNanos - outsideStartNanos >= PING_FACTOR * lateNanos
            && outside.isConnecting()
            && !outside.isAwaitingWelcome()) {
          // Its SYNs would only double the handshakes at the end of this client's own outage.
          outsidePoll.cancelPoll();
          outside.closeIfUnused();
        }
        return;
      }
      removePoll(outsidePoll);
    }
    List<String> addresses =
        log.listOutsideAddresses().stream()
            .sorted(Comparator.comparingLong(this::computeOutsideRank))
            .toList();
    // In an outage of the network, every client would otherwise start a handshake for each log.
    List<String> readyAddresses =
        addresses.stream()
            .filter(pool::isReady)
            .filter(address -> pool.getSession(address).getSilenceNanos(nowNanos) < lateNanos)
            .toList();
    if (!mayConnect
        || (!readyAddresses.isEmpty()
            && overdueNanos < 2 * context.options.getSilenceTimeoutNanos())) {
      addresses = readyAddresses;
    }
    if (!addresses.isEmpty()) {
      outsideStartNanos = nowNanos;
      outsidePoll = getPoll(addresses.get(Math.floorMod(outsideIndex++, addresses.size())));
      wasOutsideReady = outsidePoll.getSession().isReady();
      outsidePoll.ensureSent(nowNanos);
    }
  }

  private long computeOutsideRank(String address) {
    return new SplittableRandom(outsideOrderSeed + address.hashCode()).nextLong();
  }

  private void scheduleIdleCheck() {
    wasUsed = false;
    context.scheduler.schedule(
        IDLE_TIMEOUT_NANOS,
        () -> {
          if (wasUsed && !pool.isClosed()) {
            scheduleIdleCheck();
          } else {
            isActive = false;
            cancelPollsExcept(List.of());
          }
        });
  }

  private void cancelPollsExcept(List<String> keptAddresses) {
    for (RoutePoll poll : List.copyOf(polls)) {
      if (!keptAddresses.contains(poll.getSession().getAddress())) {
        removePoll(poll);
      }
    }
  }

  /** A former member often returns, so its connection stays until the session's idle timeout. */
  private void removePoll(RoutePoll poll) {
    polls.remove(poll);
    poll.cancelPoll();
    EndpointSession session = poll.getSession();
    boolean isOutside = poll.equals(outsidePoll);
    if (!isActive
        || session.isConnecting()
        || (isOutside && !wasOutsideReady && !log.getAddresses().contains(session.getAddress()))) {
      session.closeIfUnused();
    }
    outsidePoll = isOutside ? null : outsidePoll;
  }

  private RoutePoll getPoll(String address) {
    RoutePoll poll = findPoll(address);
    if (poll == null) {
      poll = new RoutePoll(context, this, pool.getSession(address));
      polls.add(poll);
    }
    return poll;
  }

  private @Nullable RoutePoll findPoll(String address) {
    for (RoutePoll poll : polls) {
      if (poll.getSession().getAddress().equals(address)) {
        return poll;
      }
    }
    return null;
  }
}
