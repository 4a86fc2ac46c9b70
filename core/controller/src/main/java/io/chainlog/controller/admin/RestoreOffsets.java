package io.chainlog.controller.admin;

import io.chainlog.cluster.OffsetReservation;
import java.time.Instant;

/**
 * Chooses the offset from which a restored cluster continues. A backup shows neither the topics
 * that were created after it nor its own earlier restores, so the offset is cluster-wide, and rises
 * with the time faster than any log assigns offsets.
 */
public final class RestoreOffsets {
  private static final long ORIGIN_MS = Instant.parse("2026-01-01T00:00:00Z").toEpochMilli();

  /** Offsets stay below 2^53, which JSON parsers that use doubles read exactly, for 285 years. */
  private static final long OFFSETS_PER_SECOND = 1_000_000;

  private RestoreOffsets() {}

  /**
   * Returns an offset above those of the backup's own history and of every earlier restore.
   *
   * @param knownOffset the highest offset or reservation of any topic in the backup
   * @param lastRestoreOffset the result for the restore from which the backup descends, or 0
   */
  public static long computeResumeOffset(
      long knownOffset, long lastRestoreOffset, long clusterTimeMs) {
    long timeOffset = (clusterTimeMs - ORIGIN_MS) / 1000 * OFFSETS_PER_SECOND;
    // A backup of a recently restored cluster is ahead of the time. At half the rate, the result
    // still differs between its restores, and the time catches up with it.
    long elapsedOffsets = Math.max(0, timeOffset - lastRestoreOffset) / 2;
    return Math.max(timeOffset, OffsetReservation.skipUnknownOffsets(knownOffset) + elapsedOffsets);
  }

  static long convertToSeconds(long offsetCount) {
    return offsetCount / OFFSETS_PER_SECOND;
  }
}
