package io.chainlog.controller.planning;

import io.chainlog.cluster.OffsetReservation;
import java.time.Instant;

/**
 * The bound that no reservation of any topic passes. It depends only on the cluster time, so a
 * restored cluster knows it for every history that its backup lacks, and continues there.
 */
public final class OffsetLimit {
  /** Offsets stay below 2^53, which JSON parsers that use doubles read exactly, for 285 years. */
  public static final long OFFSETS_PER_SECOND = 1_000_000;

  private static final long ORIGIN_MS = Instant.parse("2026-01-01T00:00:00Z").toEpochMilli();

  /** A log waits for the cluster time for at most this long after that has stepped back. */
  private static final long MAX_WAIT_SECONDS = 5;

  private OffsetLimit() {}

  public static long computeLimit(long clusterTimeMs) {
    return (clusterTimeMs - ORIGIN_MS) * (OFFSETS_PER_SECOND / 1000);
  }

  /**
   * Returns the highest reservation for a log at {@code offset}. An offset far above the limit
   * proves that the cluster time is or was wrong, which must not stop appends.
   */
  static long computeMaxReservation(long offset, long clusterTimeMs) {
    long limit = computeLimit(clusterTimeMs);
    return offset - limit > MAX_WAIT_SECONDS * OFFSETS_PER_SECOND ? Long.MAX_VALUE : limit;
  }

  /** Returns an end offset for a topic that has reached {@code offset} under lost reservations. */
  public static long skipUnknownOffsets(long offset, long clusterTimeMs) {
    long limit = computeLimit(clusterTimeMs);
    long endOffset = OffsetReservation.skipUnknownOffsets(offset);
    return offset > limit ? endOffset : Math.min(endOffset, limit);
  }
}
