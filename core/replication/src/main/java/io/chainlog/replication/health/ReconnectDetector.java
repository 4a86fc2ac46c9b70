package io.chainlog.replication.health;

import io.chainlog.protocol.Scheduler;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Notices when many clients reconnect or return from an outage at once. Their handshakes and
 * backlogs make them late at any head, and a handover would make them move and resend.
 */
public final class ReconnectDetector {
  private static final int MIN_INTERRUPTION_COUNT = 200;
  private static final long WINDOW_NANOS = TimeUnit.SECONDS.toNanos(1);
  private static final long STORM_NANOS = TimeUnit.SECONDS.toNanos(10);

  private static final long MIN_REPORT_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  private record Report(Object connection, int logId, long stallStartNanos) {}

  private final Scheduler scheduler;
  private long windowStartNanos;
  private int interruptionCount;
  private long stormEndNanos;
  private @Nullable Report lastReport;

  ReconnectDetector(Scheduler scheduler) {
    this.scheduler = scheduler;
    windowStartNanos = scheduler.getMonotonicNanos();
    stormEndNanos = windowStartNanos;
  }

  /**
   * Reports of one late append imply the same start of its wait, unless the path to this node has
   * delayed the earlier one. Those that an outage held back arrive consecutively.
   */
  public void recordLateReport(Object connection, int logId, int waitedMs) {
    var report =
        new Report(
            connection,
            logId,
            scheduler.getMonotonicNanos() - TimeUnit.MILLISECONDS.toNanos(waitedMs));
    if (lastReport != null
        && lastReport.connection().equals(connection)
        && lastReport.logId() == logId
        && lastReport.stallStartNanos() - report.stallStartNanos() >= MIN_REPORT_DELAY_NANOS) {
      recordInterruption();
    }
    lastReport = report;
  }

  public void recordClientClose() {
    recordInterruption();
  }

  private void recordInterruption() {
    long nowNanos = scheduler.getMonotonicNanos();
    if (nowNanos - windowStartNanos >= WINDOW_NANOS) {
      windowStartNanos = nowNanos;
      interruptionCount = 0;
    }
    if (++interruptionCount >= MIN_INTERRUPTION_COUNT) {
      stormEndNanos = nowNanos + STORM_NANOS;
    }
  }

  boolean isStormActive() {
    return scheduler.getMonotonicNanos() - stormEndNanos < 0;
  }
}
