package io.chainlog.cluster.admin;

import io.chainlog.cluster.OffsetRange;
import java.util.List;

/**
 * How far one log is archived.
 *
 * @param log the index in the topic
 * @param historyId names the directory for new objects. It changes whenever the log may continue
 *     differently from what the archive holds.
 * @param archivedOffset the end of the objects that an archiver has verified
 * @param digest that of the object that ends at {@code archivedOffset}, {@link #NEW_URL_DIGEST}, or
 *     empty
 * @param confirmed whether an archiver has reported {@code archivedOffset} in {@code historyId}
 * @param lagMs how long the oldest entry after {@code archivedOffset} has waited, or 0 if there is
 *     none
 * @param failure why the last attempt to archive failed, or empty
 * @param lostRanges the offsets that were given up together with their request ids
 */
public record ArchivedLogStatus(
    int log,
    long historyId,
    long trimOffset,
    long archivedOffset,
    long commitOffset,
    String digest,
    boolean confirmed,
    long lagMs,
    String failure,
    List<OffsetRange> lostRanges) {
  /**
   * The digest of all logs at a URL, from the first {@code set-archive} with it until an archiver
   * reports any of them. Controllers that have lost their state never show it.
   */
  public static final String NEW_URL_DIGEST = "new";
}
