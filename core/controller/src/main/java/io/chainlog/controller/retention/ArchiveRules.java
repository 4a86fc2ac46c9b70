package io.chainlog.controller.retention;

import io.chainlog.cluster.OffsetRange;
import io.chainlog.cluster.OffsetRanges;
import io.chainlog.cluster.TopicDescriptor;
import io.chainlog.cluster.admin.ArchivedLogStatus;
import io.chainlog.cluster.archive.ArchiveReference;
import io.chainlog.controller.state.ArchiveProgress;
import io.chainlog.controller.state.ClusterState;
import io.chainlog.controller.state.DataLoss;
import io.chainlog.controller.state.LogRecord;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** What the archive allows the controllers to trim. */
public final class ArchiveRules {
  private ArchiveRules() {}

  /** Returns the offset above which no entry of {@code log} may be trimmed. */
  public static long findTrimLimit(ClusterState state, LogRecord log) {
    TopicDescriptor topic = state.getTopicOfLog(log).value();
    long offset = findVerifiedOffset(state, log);
    if (offset < 0) {
      return log.chain().trimOffset();
    }
    // A tailing reader or an archiver compares the entry before its position, which must not need
    // the store.
    return ArchiveReference.isServed(topic) ? Math.max(0, offset - 1) : offset;
  }

  /**
   * Returns the end of the entries that are safe in the archive, -1 if that is not known, and
   * {@link Long#MAX_VALUE} without an archive.
   */
  public static long findVerifiedOffset(ClusterState state, LogRecord log) {
    TopicDescriptor topic = state.getTopicOfLog(log).value();
    if (!topic.archive().isEnabled()) {
      return Long.MAX_VALUE;
    }
    ArchiveProgress progress = ArchiveProgress.findProgress(topic, log);
    // After a change of history, the objects may hold other entries than the log does.
    boolean isVerified = progress.historyId() == computeHistoryId(state, log);
    return isVerified && !progress.damaged() ? progress.archivedOffset() : -1;
  }

  /**
   * Returns the end of the archived entries with which a log that has lost its end can continue.
   */
  public static long findResumeOffset(TopicDescriptor topic, LogRecord log) {
    List<OffsetRange> ranges = listArchivedRanges(topic, log);
    long offset = ranges.isEmpty() ? 0 : ranges.getFirst().toOffset();
    // An earlier loss may have given up the last archived entries, and no history shows that yet.
    OffsetRange lost = OffsetRanges.findRange(listRangesWithLostIds(log), offset - 1);
    return lost == null || offset == lost.toOffset() ? offset : lost.fromOffset();
  }

  /** Returns the offsets that an archiver has verified, in whichever history. */
  public static List<OffsetRange> listArchivedRanges(TopicDescriptor topic, LogRecord log) {
    return topic.archive().isEnabled()
        ? OffsetRanges.createRanges(
            topic.archive().startOffsets().get(log.index()),
            ArchiveProgress.findProgress(topic, log).archivedOffset())
        : List.of();
  }

  /** Like {@link #listArchivedRanges}, with the offsets from before the archive began. */
  public static List<OffsetRange> listRangesWithArchivedIds(TopicDescriptor topic, LogRecord log) {
    return topic.archive().isEnabled()
        ? OffsetRanges.createRanges(0, ArchiveProgress.findProgress(topic, log).archivedOffset())
        : List.of();
  }

  /**
   * Returns the parts of {@code ranges} that were given up, or trimmed before the present archive
   * was set. No node can recover their request ids, but the objects of an earlier one may hold
   * them.
   */
  public static List<OffsetRange> selectUnservedRanges(
      TopicDescriptor topic, LogRecord log, List<OffsetRange> ranges) {
    long startOffset =
        topic.archive().isEnabled()
            ? topic.archive().startOffsets().get(log.index())
            : log.chain().trimOffset();
    return OffsetRanges.intersectRanges(
        ranges,
        log.dataLosses().stream()
            .map(DataLoss::ranges)
            .reduce(
                OffsetRanges.createRanges(topic.getFirstOffset(), startOffset),
                OffsetRanges::mergeRanges));
  }

  /**
   * Returns the URLs at which the cluster is known to have archived nothing since they were set.
   */
  public static Set<String> listNewUrls(ClusterState state) {
    var newUrls = new HashSet<String>();
    var reportedUrls = new HashSet<String>();
    for (TopicDescriptor topic : state.getTopics()) {
      if (topic.archive().isEnabled()) {
        for (int logId : topic.logIds()) {
          ArchiveProgress progress = ArchiveProgress.findProgress(topic, state.getLog(logId));
          if (progress.historyId() != 0) {
            reportedUrls.add(topic.archive().url());
          } else if (progress.digest().equals(ArchivedLogStatus.NEW_URL_DIGEST)) {
            newUrls.add(topic.archive().url());
          }
        }
      }
    }
    newUrls.removeAll(reportedUrls);
    return newUrls;
  }

  /** Returns the id, positive and below 2^53, under which new objects of {@code log} are stored. */
  public static long computeHistoryId(ClusterState state, LogRecord log) {
    long archiveId = state.getTopicOfLog(log).value().archive().archiveId();
    long historyId = state.getHistoryId(log.chain().logId());
    for (OffsetRange range : listRangesWithLostIds(log)) {
      historyId = Long.rotateLeft(historyId, 21) + 31 * range.fromOffset() + range.toOffset();
    }
    // The multiplication moves a difference in any bit into the upper ones.
    return (((historyId ^ archiveId) * 0x9e3779b97f4a7c15L) >>> 11) | 1;
  }

  /**
   * Returns the offsets whose requests can be appended again. A history hides the entries that it
   * shares there, so its id depends on them.
   */
  public static List<OffsetRange> listRangesWithLostIds(LogRecord log) {
    return listRangesWithLostIds(log.dataLosses());
  }

  public static List<OffsetRange> listRangesWithLostIds(List<DataLoss> losses) {
    return losses.stream()
        .filter(loss -> loss.gapEndOffset() > 0)
        .map(
            loss ->
                loss.ranges().isEmpty()
                    ? OffsetRanges.createRanges(loss.resumePosition().offset(), loss.gapEndOffset())
                    : loss.ranges())
        .reduce(List.of(), OffsetRanges::mergeRanges);
  }
}
