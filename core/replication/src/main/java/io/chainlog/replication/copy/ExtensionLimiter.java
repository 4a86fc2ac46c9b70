package io.chainlog.replication.copy;

import java.util.LinkedHashMap;
import java.util.SequencedMap;
import java.util.concurrent.TimeUnit;

/**
 * Bounds the logs that a node has extended from the archive and that are still fenced. Each has
 * replicas on several nodes that query each other and run their copies at every tick. Thousands at
 * once leave the core threads no time to complete any. See {@code
 * journal/bugs/many-logs-archive.md}.
 */
public final class ExtensionLimiter {
  /** A log that cannot recover, or has left this node, must not block the others. */
  static final long PERMIT_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(30);

  private final int maxPermitCount;

  /** By log id, oldest first. */
  private final SequencedMap<Integer, Long> acquireTimesNanos = new LinkedHashMap<>();

  public ExtensionLimiter(int maxPermitCount) {
    this.maxPermitCount = maxPermitCount;
  }

  /** Returns whether {@code logId} has a permit now. */
  boolean tryAcquirePermit(int logId, long nowNanos) {
    while (!acquireTimesNanos.isEmpty()
        && nowNanos - acquireTimesNanos.firstEntry().getValue() >= PERMIT_TIMEOUT_NANOS) {
      acquireTimesNanos.pollFirstEntry();
    }
    if (acquireTimesNanos.size() < maxPermitCount) {
      acquireTimesNanos.putIfAbsent(logId, nowNanos);
    }
    return acquireTimesNanos.containsKey(logId);
  }

  void releasePermit(int logId) {
    acquireTimesNanos.remove(logId);
  }
}
