package io.chainlog.client.core;

import java.util.concurrent.TimeUnit;

/**
 * Tells a follower that one stream's head is late, and again at each doubling of the wait. The
 * follower announces a new head to such clients first, and learns of a head that only its clients
 * cannot reach. A wait that a queue explains is instead reported at its acknowledgement, and only
 * as a sample: a narrow link to the head is a queue too.
 */
final class LatenessReporter {
  private static final long MIN_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(15);
  private static final long MAX_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(500);
  private static final long MAX_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(8);

  private static final int MAX_WAIT_QUADRUPLINGS = 3;

  /** A queue that does not grow is reported this often. */
  private static final long QUEUE_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(4);

  /** A log with few clients needs more samples from each: one for this many late appends. */
  private static final int APPENDS_PER_SAMPLE = 4;

  private static final long MIN_SAMPLE_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  /** Two members may be unreachable, so only a third head gives an upload more time. */
  private static final int MIN_UPLOAD_HEAD_CHANGE_COUNT = 2;

  private static final long BASE_UPLOAD_NANOS = TimeUnit.SECONDS.toNanos(8);
  private static final int MAX_UPLOAD_DOUBLINGS = 6;

  private final CoreContext context;
  private final RouteWatch routeWatch;
  private final int logId;

  /** The wait at the last report since the stream made progress, or 0. */
  private long reportedWaitNanos;

  private long lastReportNanos;

  /** The queueing at the last sample, and the late appends since. A prompt append resets both. */
  private long sampledQueueingNanos;

  private int unsampledAppendCount;

  /** Since the last acknowledgement. */
  private int headChangeCount;

  LatenessReporter(CoreContext context, RouteWatch routeWatch, int logId) {
    this.logId = logId;
    this.context = context;
    this.routeWatch = routeWatch;
    lastReportNanos = context.getNowNanos() - QUEUE_INTERVAL_NANOS;
  }

  void recordProgress() {
    reportedWaitNanos = 0;
  }

  void recordHeadChange() {
    headChangeCount++;
  }

  void recordAcknowledgement() {
    headChangeCount = 0;
  }

  /**
   * Samples the queueing of an acknowledged append. Call it before {@link #recordProgress}.
   *
   * @param wasWindowFull whether the stream has a backlog, which may itself be that queue
   */
  void reportQueueing(EndpointSession head, long delayNanos, boolean wasWindowFull, long nowNanos) {
    long queueingNanos = delayNanos - head.getRoundTrips().getMinNanos();
    if (queueingNanos < QueueingEstimator.MIN_QUEUEING_NANOS
        || routeWatch.getLog().isGatewayRoute()) {
      sampledQueueingNanos = 0;
      unsampledAppendCount = 0;
      return;
    }
    unsampledAppendCount += wasWindowFull ? 0 : 1;
    long intervalNanos =
        unsampledAppendCount >= APPENDS_PER_SAMPLE
            ? MIN_SAMPLE_INTERVAL_NANOS
            : QUEUE_INTERVAL_NANOS;
    boolean isDue =
        2 * queueingNanos >= 3 * sampledQueueingNanos
            || nowNanos - lastReportNanos >= intervalNanos;
    if (reportedWaitNanos > 0 || (isDue && routeWatch.reportHead(head, logId, queueingNanos))) {
      sampledQueueingNanos = queueingNanos;
      unsampledAppendCount = 0;
      lastReportNanos = nowNanos;
    }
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
    boolean isQueueReportDue =
        routeWatch.getLog().isGatewayRoute() && nowNanos - lastReportNanos >= QUEUE_INTERVAL_NANOS;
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
      // One slow acknowledgement must not hide a frozen gateway for twice its delay.
      boolean hasBacklog = expectedNanos >= MAX_DELAY_NANOS && !isQueueReportDue && head.isReady();
      long limitNanos = hasBacklog ? dueNanos : lateNanos;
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
    // Each change of the head restarts an upload, so the time for the next attempt grows.
    boolean isUploading =
        !routeWatch.getLog().isGatewayRoute()
            && waitedNanos < computeUploadTimeoutNanos()
            && head.mayBeUploading(waitedNanos);
    if (!routeWatch.reportHead(head, logId, excessNanos, isUploading)) {
      return lateNanos / 2;
    }
    reportedWaitNanos = waitedNanos;
    lastReportNanos = nowNanos;
    return lateNanos;
  }

  private long computeUploadTimeoutNanos() {
    int doublingCount = headChangeCount - MIN_UPLOAD_HEAD_CHANGE_COUNT;
    return doublingCount < 0
        ? 0
        : BASE_UPLOAD_NANOS << Math.min(doublingCount, MAX_UPLOAD_DOUBLINGS);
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
