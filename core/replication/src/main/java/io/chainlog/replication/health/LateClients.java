package io.chainlog.replication.health;

import io.chainlog.cluster.ChainActivity.HeadFaultReport;
import io.chainlog.replication.ClientConnection;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/**
 * The evidence of clients against a head, collected at another member. A late client may have a bad
 * link of its own, so a fault report needs many of them, a head that serves no client at all, or a
 * head that rejects a credential which this member accepts. A server stands for all of its own
 * clients, so servers are counted apart from devices, and one gateway without a link suffices.
 */
final class LateClients {
  /**
   * The wait from which a client is late, and from which a head that causes it is busy. Only twice
   * that counts toward {@code OVERLOADED}, because the head does not see all of its own part, and
   * four times that while the log commits as much as usual.
   */
  static final long LATE_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

  /** {@code OVERLOADED} needs this many late clients, or a majority of the watchers. */
  private static final int MIN_CLIENT_COUNT = 8;

  /** It also needs one in this many of the clients that watch the route here. */
  private static final int WATCHERS_PER_LATE_CLIENT = 50;

  /** How long many clients must be late. */
  private static final long OVERLOAD_NANOS = TimeUnit.MILLISECONDS.toNanos(300);

  /** How long the evidence of an unreachable head must last. */
  private static final long CONFIRMATION_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

  /** In a storm, the first clients may still wait for their handshakes with the head. */
  private static final long STORM_CONFIRMATION_NANOS = TimeUnit.SECONDS.toNanos(2);

  /** The time in which the head of a new epoch admits its waiting appends. */
  private static final long ACTIVATION_NANOS = TimeUnit.MILLISECONDS.toNanos(200);

  /** Longer than a revocation or a change of keys takes to reach the members that have its file. */
  private static final long REJECTION_NANOS = TimeUnit.SECONDS.toNanos(5);

  /** The least wait with which one server counts as many clients. */
  private static final long SINGLE_SERVER_NANOS = TimeUnit.SECONDS.toNanos(1);

  private static final long REPORT_LIFETIME_NANOS = TimeUnit.SECONDS.toNanos(2);
  private static final long MAX_REPORT_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(8);

  /** The longest time for which one report counts. */
  static final long MAX_EVIDENCE_NANOS = REPORT_LIFETIME_NANOS + MAX_REPORT_INTERVAL_NANOS;

  /** A client of protocol 2 reports nothing, but repeats its route query while it is late. */
  private static final int LATE_ROUTE_QUERY_COUNT = 3;

  /** Reports of one kind without a gap. A client repeats its report when its wait has doubled. */
  private static final class ReportSeries {
    boolean isActive;
    long firstNanos;
    long lastNanos;
    long expiryNanos;
    long requiredReportNanos;

    void recordReport(long waitedNanos, long nowNanos) {
      if (!isCurrent(nowNanos)) {
        isActive = true;
        firstNanos = nowNanos;
        requiredReportNanos = nowNanos;
        expiryNanos = nowNanos;
      }
      lastNanos = nowNanos;
      long lifetimeNanos = REPORT_LIFETIME_NANOS + Math.min(waitedNanos, MAX_REPORT_INTERVAL_NANOS);
      expiryNanos = Math.max(expiryNanos, nowNanos + lifetimeNanos);
    }

    void requireReportFrom(long timeNanos) {
      requiredReportNanos = timeNanos;
    }

    boolean hasLasted(long durationNanos, long nowNanos) {
      return isCurrent(nowNanos)
          && lastNanos - requiredReportNanos >= 0
          && lastNanos - firstNanos >= durationNanos;
    }

    private boolean isCurrent(long nowNanos) {
      return isActive && nowNanos - expiryNanos < 0;
    }
  }

  /** The late connections of devices, or those of servers. */
  private static final class LateConnections {
    /** Until when each connection counts as late. */
    final Map<Object, Long> endTimes = new HashMap<>();

    int watcherCount;

    /** Whether the last late connection counts as many. */
    boolean acceptsSingleWatcher;

    boolean areMany(long nowNanos) {
      endTimes.values().removeIf(endNanos -> nowNanos - endNanos >= 0);
      int lateCount = endTimes.size();
      return lateCount >= Math.max(MIN_CLIENT_COUNT, watcherCount / WATCHERS_PER_LATE_CLIENT)
          || (watcherCount > 1 && 2 * lateCount > watcherCount)
          || (acceptsSingleWatcher && lateCount > 0);
    }
  }

  private final CommitTrend trend;
  private final ReconnectStorm storm;

  private final LateConnections lateDevices = new LateConnections();
  private final LateConnections lateServers = new LateConnections();
  private final Map<Object, Integer> routeQueryCounts = new HashMap<>();
  private final ReportSeries unservedReports = new ReportSeries();
  private final ReportSeries rejections = new ReportSeries();
  private final ReportSeries unconnectedGateways = new ReportSeries();
  private long routeQueryStartNanos;

  /** A delay in the chain interrupts the late clients' reports, and must not restart this. */
  private final TimeBalance manyLateTime;

  LateClients(CommitTrend trend, ReconnectStorm storm, long nowNanos) {
    this.storm = storm;
    this.trend = trend;
    routeQueryStartNanos = nowNanos;
    manyLateTime = new TimeBalance(OVERLOAD_NANOS, nowNanos);
  }

  void recordLateClient(
      ClientConnection client,
      boolean isGateway,
      int watcherCount,
      long waitedNanos,
      long nowNanos) {
    boolean isServer = client.isInternal();
    LateConnections late = isServer ? lateServers : lateDevices;
    late.watcherCount = watcherCount;
    // A gateway reports only a wait that its link to this member does not share.
    late.acceptsSingleWatcher =
        (isGateway || (isServer && watcherCount <= 1)) && waitedNanos >= SINGLE_SERVER_NANOS;
    recordWait(late, client.getDeviceKey(), waitedNanos, nowNanos);
  }

  /** No queue that the client has measured explains its wait, so it may not reach the head. */
  void recordUnservedClient(long waitedNanos, long nowNanos) {
    unservedReports.recordReport(waitedNanos, nowNanos);
  }

  /** The gateway repeats its report twice a second, and has already confirmed the silence. */
  void recordUnconnectedGateway(long waitedNanos, long nowNanos) {
    if (waitedNanos >= SINGLE_SERVER_NANOS) {
      unconnectedGateways.recordReport(/* waitedNanos= */ 0, nowNanos);
    }
  }

  private void recordWait(LateConnections late, Object client, long waitedNanos, long nowNanos) {
    if (waitedNanos >= (trend.isFalling() ? 2 : 4) * LATE_NANOS) {
      // One round of reports must expire before it is confirmed.
      late.endTimes.put(client, nowNanos + OVERLOAD_NANOS / 2);
    }
  }

  void recordRejectedClient(long waitedNanos, long nowNanos) {
    rejections.recordReport(waitedNanos, nowNanos);
  }

  void recordRouteQuery(ClientConnection client, long nowNanos) {
    if (routeQueryCounts.merge(client, 1, Integer::sum) >= LATE_ROUTE_QUERY_COUNT) {
      recordWait(lateDevices, client.getDeviceKey(), CONFIRMATION_NANOS, nowNanos);
      recordUnservedClient(CONFIRMATION_NANOS, nowNanos);
    }
  }

  /** The head has admitted an append, so some client reaches it. */
  void recordAppend() {
    unservedReports.isActive = false;
  }

  void clearEvidence() {
    manyLateTime.clearBalance();
    clearLateConnections();
    routeQueryCounts.clear();
    unservedReports.isActive = false;
    rejections.isActive = false;
    unconnectedGateways.isActive = false;
  }

  /**
   * A new epoch with the same head may have removed the cause, so earlier reports count only with a
   * later one. They are seconds apart, so an epoch that discarded them could protect the head for
   * good.
   */
  void suspendEvidence(long nowNanos) {
    manyLateTime.clearBalance();
    clearLateConnections();
    routeQueryCounts.clear();
    unservedReports.requireReportFrom(nowNanos + ACTIVATION_NANOS);
    rejections.requireReportFrom(nowNanos + ACTIVATION_NANOS);
    unconnectedGateways.requireReportFrom(nowNanos);
  }

  /**
   * A delay within the chain explains late clients only while it lasts. If it discarded all
   * evidence, an intermittent fault of another member would protect an unreachable head.
   */
  void discountChainDelay(long delayNanos) {
    clearLateConnections();
    unservedReports.firstNanos += delayNanos;
  }

  HeadFaultReport updateFaultReport(long nowNanos) {
    boolean areDevicesLate = lateDevices.areMany(nowNanos);
    boolean areManyLate = lateServers.areMany(nowNanos) || areDevicesLate;
    if (areManyLate) {
      storm.recordLateClients(nowNanos);
    }
    boolean isStorm = storm.isActive(nowNanos);
    manyLateTime.recordSample(areManyLate && !isStorm && !trend.isRising(), nowNanos);
    if (nowNanos - routeQueryStartNanos >= REPORT_LIFETIME_NANOS) {
      routeQueryCounts.clear();
      routeQueryStartNanos = nowNanos;
    }
    if (unservedReports.hasLasted(isStorm ? STORM_CONFIRMATION_NANOS : CONFIRMATION_NANOS, nowNanos)
        || rejections.hasLasted(REJECTION_NANOS, nowNanos)
        || unconnectedGateways.hasLasted(/* durationNanos= */ 0, nowNanos)) {
      return HeadFaultReport.UNREACHABLE;
    }
    return manyLateTime.getNanos() >= OVERLOAD_NANOS
        ? HeadFaultReport.OVERLOADED
        : HeadFaultReport.NONE;
  }

  private void clearLateConnections() {
    lateDevices.endTimes.clear();
    lateServers.endTimes.clear();
  }
}
