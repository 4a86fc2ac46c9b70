package io.chainlog.gateway;

import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Logs how long a new head took for the appends that waited when its route arrived. */
final class DrainTimer {
  private static final Logger LOGGER = LoggerFactory.getLogger(DrainTimer.class);

  private final GatewayContext context;
  private final int logId;
  private long routeNanos;
  private int backlogCount;
  private int remainingCount;
  private int refusalCount;
  private long firstAnswerNanos;
  private long maxWaitNanos;

  DrainTimer(GatewayContext context, int logId) {
    this.context = context;
    this.logId = logId;
  }

  void startTimer(int appendCount) {
    routeNanos = context.getNowNanos();
    backlogCount = appendCount;
    remainingCount = appendCount;
    refusalCount = 0;
    maxWaitNanos = 0;
  }

  void recordRefusal() {
    refusalCount++;
  }

  void recordAnswer(long arrivalNanos) {
    if (remainingCount == 0 || arrivalNanos - routeNanos > 0) {
      return;
    }
    long nowNanos = context.getNowNanos();
    firstAnswerNanos = remainingCount == backlogCount ? nowNanos : firstAnswerNanos;
    maxWaitNanos = Math.max(maxWaitNanos, nowNanos - arrivalNanos);
    if (--remainingCount == 0) {
      LOGGER.info(
          "Drained the backlog of logId={} at its new head: appendCount={} refusalCount={} firstAnswerMs={} lastAnswerMs={} maxWaitMs={}",
          logId,
          backlogCount,
          refusalCount,
          TimeUnit.NANOSECONDS.toMillis(firstAnswerNanos - routeNanos),
          TimeUnit.NANOSECONDS.toMillis(nowNanos - routeNanos),
          TimeUnit.NANOSECONDS.toMillis(maxWaitNanos));
    }
  }
}
