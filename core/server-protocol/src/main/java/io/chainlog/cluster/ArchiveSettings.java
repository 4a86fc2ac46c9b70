package io.chainlog.cluster;

import io.chainlog.cluster.wire.SinceVersion;
import java.util.List;

/**
 * Where a topic is archived.
 *
 * @param url the archive's root, or empty if the topic has none
 * @param archiveId random for each change, so that no earlier report counts. See also {@link
 *     #computeRestoredId}.
 * @param timeMs the cluster time of the change
 * @param startOffsets by log index, the trim offset at the change. The archive needs no earlier
 *     entry.
 * @param expiredOffsets by log index, below which the archive has only request ids; empty before
 *     the first expiry
 * @param readOnly whether the topic was restored from the archive, which another cluster may still
 *     be writing
 */
public record ArchiveSettings(
    String url,
    long archiveId,
    long timeMs,
    List<Long> startOffsets,
    @SinceVersion(ClusterVersion.RELEASE_1_2) List<Long> expiredOffsets,
    @SinceVersion(ClusterVersion.RELEASE_1_2) boolean readOnly) {
  public static final ArchiveSettings NONE =
      new ArchiveSettings("", 0, 0, List.of(), List.of(), false);

  /**
   * Returns the {@code archiveId} of a restored topic. It records where the archive ended at the
   * restore, also in the catalog, and the random {@code clusterId} makes it unique.
   */
  public static long computeRestoredId(long endHash, long clusterId) {
    return (endHash ^ clusterId) << 11 >>> 11;
  }

  public boolean isEnabled() {
    return !url.isEmpty();
  }

  public boolean isWritable() {
    return isEnabled() && !readOnly;
  }

  /** Returns the first offset whose entry the archive keeps. */
  public long getEntryStartOffset(int logIndex) {
    return Math.max(startOffsets.get(logIndex), getExpiredOffset(logIndex));
  }

  public long getExpiredOffset(int logIndex) {
    return expiredOffsets.isEmpty() ? 0 : expiredOffsets.get(logIndex);
  }

  public ArchiveSettings withExpiredOffsets(List<Long> offsets) {
    return new ArchiveSettings(url, archiveId, timeMs, startOffsets, offsets, readOnly);
  }

  public ArchiveSettings allowWrites() {
    return new ArchiveSettings(url, archiveId, timeMs, startOffsets, expiredOffsets, false);
  }
}
