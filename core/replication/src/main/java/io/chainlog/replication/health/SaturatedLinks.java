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

  private static final long REPORT_LIFETIME_NANOS = TimeUnit.SECONDS.toNanos(10);

  /**
   * A link that no chain uses cannot show that it has recovered, so it is retried with a backoff.
   */
  private static final Probation.Policy RETRY_POLICY =
      new Probation.Policy(Duration.ofMinutes(1), Duration.ofHours(1), Duration.ofMinutes(10));

  private record Link(String sourceId, String receiverId) {}

  private final Map<Link, Long> reportNanosByLink = new LinkedHashMap<>();
  private final Probation slowNetwork = new Probation(RETRY_POLICY);
  private long lastReportNanos;
  private long recordDelayNanos;

  void recordLink(String sourceId, String receiverId, long bytesPerSecond, long nowNanos) {
    lastReportNanos = nowNanos;
    recordDelayNanos = TimeUnit.SECONDS.toNanos(TLS_RECORD_BYTES) / bytesPerSecond;
    reportNanosByLink.put(new Link(sourceId, receiverId), nowNanos);
    reportNanosByLink.values().removeIf(nanos -> nowNanos - nanos > REPORT_LIFETIME_NANOS);
    if (!isEndOfAllLinks(sourceId) && !isEndOfAllLinks(receiverId)) {
      slowNetwork.recordFault(nowNanos);
    }
  }

  boolean isNetworkSlow(long nowNanos) {
    return slowNetwork.isActive(nowNanos);
  }

  /** Returns for how long a frame on a slow network can delay probes before it shows progress. */
  long getUnreportedDelayNanos(long nowNanos) {
    return isNetworkSlow(nowNanos) && nowNanos - lastReportNanos < REPORT_LIFETIME_NANOS
        ? recordDelayNanos
        : 0;
  }

  private boolean isEndOfAllLinks(String nodeId) {
    return reportNanosByLink.keySet().stream()
        .allMatch(link -> link.sourceId().equals(nodeId) || link.receiverId().equals(nodeId));
  }
}
