package io.chainlog.replication.health;

import io.chainlog.cluster.ChainActivity.HeadComplaint;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;

/**
 * The evidence of clients against a head, collected at another member. A late client may have a bad
 * link of its own, so a complaint needs many of them, a head that serves no client at all, or a
 * head that rejects a credential which this member accepts.
 */
final class LateClients {
  /** {@code OVERLOADED} needs this many distinct clients in each of several successive windows. */
  private static final int MIN_CLIENT_COUNT = 8;

  /** It also needs one in this many of the clients that watch the route here. */
  private static final int WATCHERS_PER_LATE_CLIENT = 50;

  private static final long WINDOW_NANOS = TimeUnit.MILLISECONDS.toNanos(100);
  private static final int OVERLOADED_WINDOW_COUNT = 4;

  /** {@code UNREACHABLE} needs reports that are this far apart, with no append in between. */
  private static final long UNREACHABLE_NANOS = TimeUnit.MILLISECONDS.toNanos(600);

  /** Longer than a revocation or a change of keys takes to reach the members that have its file. */
  private static final long REJECTION_NANOS = TimeUnit.SECONDS.toNanos(5);

  private static final long REPORT_LIFETIME_NANOS = TimeUnit.SECONDS.toNanos(2);

  /** A client of protocol 2 reports nothing, but repeats its route query while it is late. */
  private static final int LATE_ROUTE_QUERY_COUNT = 3;

  private final Set<Object> windowClients = new HashSet<>();
  private final Map<Object, Integer> routeQueryCounts = new HashMap<>();
  private long windowStartNanos;
  private long routeQueryStartNanos;
  private int crowdedWindowCount;
  private int watcherCount;
  private boolean hasUnservedReport;
  private long firstUnservedNanos;
  private long lastReportNanos;
  private boolean hasRejection;
  private long firstRejectionNanos;
  private long lastRejectionNanos;

  LateClients(long nowNanos) {
    windowStartNanos = nowNanos;
    routeQueryStartNanos = nowNanos;
  }

  /** {@code client} identifies a connection. */
  void recordLateClient(Object client, long nowNanos) {
    windowClients.add(client);
    if (!hasUnservedReport) {
      hasUnservedReport = true;
      firstUnservedNanos = nowNanos;
    }
    lastReportNanos = nowNanos;
  }

  void recordRejectedClient(long nowNanos) {
    if (!hasRejection) {
      hasRejection = true;
      firstRejectionNanos = nowNanos;
    }
    lastRejectionNanos = nowNanos;
  }

  void recordRouteQuery(Object client, long nowNanos) {
    if (routeQueryCounts.merge(client, 1, Integer::sum) >= LATE_ROUTE_QUERY_COUNT) {
      recordLateClient(client, nowNanos);
    }
  }

  /** The head has admitted an append, so some client reaches it. */
  void recordAppend() {
    hasUnservedReport = false;
  }

  void clearEvidence() {
    discountChainDelay(0);
    routeQueryCounts.clear();
    hasUnservedReport = false;
    hasRejection = false;
  }

  /**
   * A delay within the chain explains late clients only while it lasts. If it discarded all
   * evidence, an intermittent fault of another member would protect an unreachable head.
   */
  void discountChainDelay(long delayNanos) {
    windowClients.clear();
    crowdedWindowCount = 0;
    firstUnservedNanos += delayNanos;
  }

  void setWatcherCount(int count) {
    watcherCount = count;
  }

  void handleTick(boolean isReconnectStorm, long nowNanos) {
    if (nowNanos - windowStartNanos >= WINDOW_NANOS) {
      int requiredCount = Math.max(MIN_CLIENT_COUNT, watcherCount / WATCHERS_PER_LATE_CLIENT);
      crowdedWindowCount =
          !isReconnectStorm && windowClients.size() >= requiredCount ? crowdedWindowCount + 1 : 0;
      windowClients.clear();
      windowStartNanos = nowNanos;
    }
    if (nowNanos - routeQueryStartNanos >= REPORT_LIFETIME_NANOS) {
      routeQueryCounts.clear();
      routeQueryStartNanos = nowNanos;
    }
    hasUnservedReport &= nowNanos - lastReportNanos < REPORT_LIFETIME_NANOS;
    hasRejection &= nowNanos - lastRejectionNanos < REPORT_LIFETIME_NANOS;
  }

  HeadComplaint getComplaint() {
    if ((hasUnservedReport && lastReportNanos - firstUnservedNanos >= UNREACHABLE_NANOS)
        || (hasRejection && lastRejectionNanos - firstRejectionNanos >= REJECTION_NANOS)) {
      return HeadComplaint.UNREACHABLE;
    }
    return crowdedWindowCount >= OVERLOADED_WINDOW_COUNT
        ? HeadComplaint.OVERLOADED
        : HeadComplaint.NONE;
  }
}
