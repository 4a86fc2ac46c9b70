package io.chainlog.controller.admin;

import io.chainlog.cluster.OffsetReservation;
import io.chainlog.controller.planning.OffsetLimit;

/**
 * Chooses the offset from which a restored cluster continues. A backup shows neither the topics
 * that were created after it nor its own earlier restores, so the offset is the cluster-wide {@link
 * OffsetLimit}.
 */
public final class RestoreOffsets {
  private RestoreOffsets() {}

  /**
   * Returns an offset above those of the backup's own history and of every earlier restore.
   *
   * @param knownOffset the highest offset or reservation of any topic in the backup
   * @param lastRestoreOffset the result for the restore from which the backup descends, or 0
   */
  public static long computeResumeOffset(
      long knownOffset, long lastRestoreOffset, long clusterTimeMs) {
    long limit = OffsetLimit.computeLimit(clusterTimeMs);
    if (knownOffset <= limit) {
      return limit;
    }
    // The cluster time is or was wrong. At half the rate, the result still differs between the
    // restores of this backup, and the limit catches up with it.
    return OffsetReservation.skipUnknownOffsets(knownOffset)
        + Math.max(0, limit - lastRestoreOffset) / 2;
  }

  static long convertToSeconds(long offsetCount) {
    return offsetCount / OffsetLimit.OFFSETS_PER_SECOND;
  }
}
