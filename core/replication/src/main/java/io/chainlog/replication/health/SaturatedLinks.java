package io.chainlog.replication.health;

import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/**
 * The links that this node and its peers have recently found saturated. If no node is an end of all
 * of them, no single removal avoids them, and the network counts as slow.
 */
final class SaturatedLinks {
  /** The most that a receiver needs of a frame before it learns the frame's size. */
  static final int TLS_RECORD_BYTES = 16 << 10;

  /** Links of equal capacity differ by this much, because some share an interface. */
  private static final int COMPARABLE_RATE_FACTOR = 4;

  private static final long REPORT_LIFETIME_NANOS = TimeUnit.SECONDS.toNanos(10);

  /**
   * A link that no chain uses cannot show that it has recovered, so it is retried with a backoff.
   */
  private static final Probation.Policy RETRY_POLICY =
      new Probation.Policy(Duration.ofMinutes(1), Duration.ofHours(1), Duration.ofMinutes(10));

  private record Link(String sourceId, String receiverId) {}

  private record Report(long bytesPerSecond, long timeNanos) {}

  private final Map<Link, Report> reports = new LinkedHashMap<>();
  private final Probation slowNetwork = new Probation(RETRY_POLICY);

  /** The lowest rate that no single node has explained since the network counts as slow. */
  private long networkBytesPerSecond;

  private long lastReportNanos;
  private long recordDelayNanos;

  void recordLink(String sourceId, String receiverId, long bytesPerSecond, long nowNanos) {
    reports.put(new Link(sourceId, receiverId), new Report(bytesPerSecond, nowNanos));
    reports.values().removeIf(report -> nowNanos - report.timeNanos() > REPORT_LIFETIME_NANOS);
    long maxBytesPerSecond = COMPARABLE_RATE_FACTOR * bytesPerSecond;
    if (!isEndOfAllLinks(sourceId, maxBytesPerSecond)
        && !isEndOfAllLinks(receiverId, maxBytesPerSecond)) {
      networkBytesPerSecond =
          slowNetwork.isActive(nowNanos)
              ? Math.min(networkBytesPerSecond, bytesPerSecond)
              : bytesPerSecond;
      slowNetwork.recordFault(nowNanos);
    }
    if (isNetworkSlow(bytesPerSecond, nowNanos)) {
      lastReportNanos = nowNanos;
      recordDelayNanos = TimeUnit.SECONDS.toNanos(TLS_RECORD_BYTES) / bytesPerSecond;
    }
  }

  /** Returns whether the network is at most twice as fast as a link of {@code bytesPerSecond}. */
  boolean isNetworkSlow(long bytesPerSecond, long nowNanos) {
    return slowNetwork.isActive(nowNanos) && networkBytesPerSecond <= 2 * bytesPerSecond;
  }

  /** Returns for how long a frame on a slow network can delay probes before it shows progress. */
  long getUnreportedDelayNanos(long nowNanos) {
    return nowNanos - lastReportNanos < REPORT_LIFETIME_NANOS ? recordDelayNanos : 0;
  }

  private boolean isEndOfAllLinks(String nodeId, long maxBytesPerSecond) {
    return reports.entrySet().stream()
        .filter(entry -> entry.getValue().bytesPerSecond() <= maxBytesPerSecond)
        .map(Map.Entry::getKey)
        .allMatch(link -> link.sourceId().equals(nodeId) || link.receiverId().equals(nodeId));
  }
}
