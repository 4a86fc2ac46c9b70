package io.chainlog.cluster;

import java.util.List;

/**
 * Where a topic is archived.
 *
 * @param url the archive's root, or empty if the topic has none
 * @param archiveId random for each change, so that no earlier report counts
 * @param timeMs the cluster time of the change
 * @param startOffsets by log index, the trim offset at the change. The archive needs no earlier
 *     entry.
 */
public record ArchiveSettings(String url, long archiveId, long timeMs, List<Long> startOffsets) {
  public static final ArchiveSettings NONE = new ArchiveSettings("", 0, 0, List.of());

  public boolean isEnabled() {
    return !url.isEmpty();
  }
}
