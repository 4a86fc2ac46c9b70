package io.chainlog.controller.state;

import io.chainlog.cluster.ArchiveSettings;
import io.chainlog.cluster.TopicDescriptor;

/**
 * What archivers have reported about one log.
 *
 * @param archiveId the {@link ArchiveSettings#archiveId} to which all other values belong
 * @param historyId the history in which {@code archivedOffset} was verified, or 0
 * @param digest that of the object that ends at {@code archivedOffset}. Before the first report it
 *     is empty, or {@code NEW_URL_DIGEST} in one log of each topic that got a new URL.
 * @param timestampMs that of the last archived entry, or 0
 * @param failure why the last attempt failed, or empty
 * @param damaged whether an object was missing, damaged or foreign since the last success
 */
public record ArchiveProgress(
    long archiveId,
    long historyId,
    long archivedOffset,
    String digest,
    long timestampMs,
    String failure,
    boolean damaged) {

  /** Returns the progress under the topic's present settings, which must be enabled. */
  public static ArchiveProgress findProgress(TopicDescriptor topic, LogRecord log) {
    ArchiveSettings settings = topic.archive();
    ArchiveProgress recorded = log.archive();
    return recorded != null && recorded.archiveId == settings.archiveId()
        ? recorded
        : new ArchiveProgress(
            settings.archiveId(), 0, settings.startOffsets().get(log.index()), "", 0, "", false);
  }

  public ArchiveProgress withFailure(String message, boolean isDamage) {
    return new ArchiveProgress(
        archiveId, historyId, archivedOffset, digest, timestampMs, message, damaged || isDamage);
  }
}
