package io.chainlog.cluster.archive;

import io.chainlog.cluster.LogPosition;
import io.chainlog.cluster.OffsetRange;
import java.util.List;

/**
 * The request ids of the archived entries of {@code range}.
 *
 * @param gapRanges the parts whose entries were lost before their upload, with unknown ids
 * @param corruptRanges the parts of missing, damaged or foreign objects
 * @param lastEntry the epoch and end offset of the last entry, or {@code ZERO} without one
 * @param exact whether {@code clients} have all ids, or only each one's highest
 */
public record ArchivedIds(
    OffsetRange range,
    List<OffsetRange> gapRanges,
    List<OffsetRange> corruptRanges,
    LogPosition lastEntry,
    boolean exact,
    List<ClientIds> clients) {
  /** {@code bounds} has the first and the last id of each of the client's ascending ranges. */
  @SuppressWarnings("ArrayRecordComponent")
  public record ClientIds(byte[] clientId, long[] bounds) {
    public long getHighestId() {
      return bounds[bounds.length - 1];
    }
  }
}
