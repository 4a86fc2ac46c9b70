package io.chainlog.replication.health;

import io.chainlog.cluster.ChainActivity.HeadFaultReport;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/**
 * The evidence of clients against a head, collected at another member. A late client may have a bad
 * link of its own, so a fault report needs many of them, a head that serves no client at all, or a
 * head that rejects a credential which this member accepts.
 */
final class LateClients {
  /** The wait from which a client is late. */
  static final long LATE_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

  /** {@code OVERLOADED} needs this many late clients, or a majority of the watchers. */
  private static final int MIN_CLIENT_COUNT = 8;

  /** It also needs one in this many of the clients that watch the route here. */
  private static final int WATCHERS_PER_LATE_CLIENT = 50;

  /**
   * How long the evidence must last. It is also the least wait that counts toward {@code
   * OVERLOADED} while the log commits as much as usual.
   */
  private static final long CONFIRMATION_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

  /** In a storm, the first clients may still wait for their handshakes with the head. */
  private static final long STORM_CONFIRMATION_NANOS = TimeUnit.SECONDS.toNanos(2);

  /** The time in which the head of a new epoch admits its waiting appends. */
  private static final long ACTIVATION_NANOS = TimeUnit.MILLISECONDS.toNanos(200);

  /** Longer than a revocation or a change of keys takes to reach the members that have its file. */
  private static final long REJECTION_NANOS = TimeUnit.SECONDS.toNanos(5);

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

  private final CommitTrend trend;
  private final ReconnectStorm storm;

  /** Until when each connection counts as late. */
  private final Map<Object, Long> lateEndTimes = new HashMap<>();

  private final Map<Object, Integer> routeQueryCounts = new HashMap<>();
  private final ReportSeries unservedReports = new ReportSeries();
  private final ReportSeries rejections = new ReportSeries();
  private long routeQueryStartNanos;
  private boolean hasManyLateClients;
  private long manyLateSinceNanos;
  private int watcherCount;

  LateClients(CommitTrend trend, ReconnectStorm storm, long nowNanos) {
    this.storm = storm;
    this.trend = trend;
    routeQueryStartNanos = nowNanos;
  }

  /** {@code client} identifies a connection. */
  void recordLateClient(Object client, long waitedNanos, long nowNanos) {
    unservedReports.recordReport(waitedNanos, nowNanos);
    if (trend.isFalling() || waitedNanos >= CONFIRMATION_NANOS) {
      // One round of reports must expire before it is confirmed.
      lateEndTimes.put(client, nowNanos + Math.min(2 * waitedNanos, CONFIRMATION_NANOS / 2));
    }
  }

  void recordRejectedClient(long waitedNanos, long nowNanos) {
    rejections.recordReport(waitedNanos, nowNanos);
  }

  void recordRouteQuery(Object client, long nowNanos) {
    if (routeQueryCounts.merge(client, 1, Integer::sum) >= LATE_ROUTE_QUERY_COUNT) {
      recordLateClient(client, CONFIRMATION_NANOS, nowNanos);
    }
  }

  /** The head has admitted an append, so some client reaches it. */
  void recordAppend() {
    unservedReports.isActive = false;
  }

  void clearEvidence() {
    lateEndTimes.clear();
    routeQueryCounts.clear();
    unservedReports.isActive = false;
    rejections.isActive = false;
  }

  /**
   * A new epoch with the same head may have removed the cause, so earlier reports count only with a
   * later one. They are seconds apart, so an epoch that discarded them could protect the head for
   * good.
   */
  void suspendEvidence(long nowNanos) {
    lateEndTimes.clear();
    routeQueryCounts.clear();
    unservedReports.requireReportFrom(nowNanos + ACTIVATION_NANOS);
    rejections.requireReportFrom(nowNanos + ACTIVATION_NANOS);
  }

  /**
   * A delay within the chain explains late clients only while it lasts. If it discarded all
   * evidence, an intermittent fault of another member would protect an unreachable head.
   */
  void discountChainDelay(long delayNanos) {
    lateEndTimes.clear();
    unservedReports.firstNanos += delayNanos;
  }

  void setWatcherCount(int count) {
    watcherCount = count;
  }

  HeadFaultReport updateFaultReport(long nowNanos) {
    lateEndTimes.values().removeIf(endNanos -> nowNanos - endNanos >= 0);
    manyLateSinceNanos = hasManyLateClients ? manyLateSinceNanos : nowNanos;
    boolean areManyLate = isManyClients(lateEndTimes.size());
    if (areManyLate) {
      storm.recordLateClients(nowNanos);
    }
    boolean isStorm = storm.isActive(nowNanos);
    hasManyLateClients = areManyLate && !isStorm && !trend.isRising();
    if (nowNanos - routeQueryStartNanos >= REPORT_LIFETIME_NANOS) {
      routeQueryCounts.clear();
      routeQueryStartNanos = nowNanos;
    }
    if (unservedReports.hasLasted(isStorm ? STORM_CONFIRMATION_NANOS : CONFIRMATION_NANOS, nowNanos)
        || rejections.hasLasted(REJECTION_NANOS, nowNanos)) {
      return HeadFaultReport.UNREACHABLE;
    }
    return hasManyLateClients && nowNanos - manyLateSinceNanos >= CONFIRMATION_NANOS
        ? HeadFaultReport.OVERLOADED
        : HeadFaultReport.NONE;
  }

  /** A few gateways may be all of a log's clients. */
  private boolean isManyClients(int lateCount) {
    return lateCount >= Math.max(MIN_CLIENT_COUNT, watcherCount / WATCHERS_PER_LATE_CLIENT)
        || (watcherCount > 1 && 2 * lateCount > watcherCount);
  }
}
