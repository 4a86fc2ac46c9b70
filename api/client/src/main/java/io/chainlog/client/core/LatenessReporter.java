package io.chainlog.client.core;

import java.util.concurrent.TimeUnit;

/**
 * Tells a follower that one stream's head is late, and again at each doubling of the wait. The
 * follower announces a new head to such clients first, and learns of a head that only its clients
 * cannot reach.
 */
final class LatenessReporter {
  private static final long MIN_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(15);
  private static final long MAX_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(500);
  private static final long MAX_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(8);

  private static final int MAX_WAIT_QUADRUPLINGS = 3;

  /** A wait that a queue explains is reported this often, because a narrow link is a queue too. */
  private static final long QUEUE_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(4);

  private final CoreContext context;
  private final RouteWatch routeWatch;
  private final int logId;

  /** The wait at the last report since the stream made progress, or 0. */
  private long reportedWaitNanos;

  private long lastReportNanos;

  LatenessReporter(CoreContext context, RouteWatch routeWatch, int logId) {
    this.logId = logId;
    this.context = context;
    this.routeWatch = routeWatch;
    lastReportNanos = context.getNowNanos() - QUEUE_INTERVAL_NANOS;
  }

  void recordProgress() {
    reportedWaitNanos = 0;
  }

  /**
   * Returns the nanoseconds until the next report may be due.
   *
   * @param attemptCount how often the oldest append was sent
   */
  long reportIfLate(EndpointSession head, long waitedNanos, int attemptCount, long nowNanos) {
    long lateNanos = RouteWatch.computeLateNanos(head.getRoundTrips());
    long propagationNanos = head.isReady() ? head.getRoundTrips().getMinNanos() : 0;
    long dueNanos =
        reportedWaitNanos == 0
            ? Math.min(computeUsualWaitNanos(head, propagationNanos), MAX_DELAY_NANOS + lateNanos)
            : reportedWaitNanos + Math.max(lateNanos, computeIntervalNanos(head));
    long expectedNanos = head.getExpectedWaitNanos(nowNanos);
    boolean isQueueReportDue = nowNanos - lastReportNanos >= QUEUE_INTERVAL_NANOS;
    dueNanos =
        Math.max(
            dueNanos,
            isQueueReportDue
                ? Math.min(expectedNanos, propagationNanos + MAX_DELAY_NANOS)
                : expectedNanos);
    long remainingNanos = dueNanos - waitedNanos;
    if (routeWatch.getLog().isGatewayRoute() && reportedWaitNanos == 0) {
      // A gateway that answers for other logs is not frozen, and a silent one may be.
      long silenceNanos =
          head.isReady() ? Math.min(waitedNanos, head.getSilenceNanos(nowNanos)) : waitedNanos;
      long limitNanos = isQueueReportDue || !head.isReady() ? lateNanos : dueNanos;
      remainingNanos =
          Math.min(
              Math.min(dueNanos, limitNanos) - silenceNanos,
              Math.max(dueNanos, MAX_DELAY_NANOS) - waitedNanos);
    }
    if (remainingNanos > 0) {
      return remainingNanos;
    }
    long excessNanos = waitedNanos - propagationNanos;
    if (routeWatch.getLog().isGatewayRoute() && head.isReady()) {
      // A long wait moves the device, which restarts a slow upload. So each attempt gets longer.
      excessNanos >>= 2 * Math.max(0, Math.min(attemptCount - 1, MAX_WAIT_QUADRUPLINGS));
    }
    if (!routeWatch.reportHead(head, logId, excessNanos)) {
      return lateNanos / 2;
    }
    reportedWaitNanos = waitedNanos;
    // The first reports about a narrowing link precede its queue, and may not move the head. If
    // they
    // counted here, all its clients would then be silent for the whole interval.
    if (waitedNanos < expectedNanos || routeWatch.getLog().isGatewayRoute()) {
      lastReportNanos = nowNanos;
    }
    return lateNanos;
  }

  /** A multiple of the mean queueing, or a slow head would cause a report for every append. */
  private long computeUsualWaitNanos(EndpointSession head, long propagationNanos) {
    long meanNanos =
        Math.max(head.getRoundTrips().getSmoothedNanos(), context.roundTrips.getSmoothedNanos());
    long queueingNanos = head.isReady() ? meanNanos - propagationNanos : 0;
    return Math.max(
        propagationNanos + MIN_DELAY_NANOS,
        2 * queueingNanos + Math.max(queueingNanos, propagationNanos));
  }

  /**
   * A rejection is no backlog, and moves the head only while its reports continue. Nor is a route
   * without a responsive gateway, and each gateway that the client tries instead needs a report.
   */
  private long computeIntervalNanos(EndpointSession head) {
    boolean isUrgent =
        head.getHistory().isRejected()
            || (routeWatch.getLog().isGatewayRoute() && routeWatch.findWatchingFollower() == null);
    return Math.min(reportedWaitNanos, isUrgent ? MAX_DELAY_NANOS : MAX_INTERVAL_NANOS);
  }
}
