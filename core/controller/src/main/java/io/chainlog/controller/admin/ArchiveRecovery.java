package io.chainlog.controller.admin;

import static java.util.Objects.requireNonNull;

import io.chainlog.cluster.ArchiveEnd;
import io.chainlog.cluster.ArchiveSearch;
import io.chainlog.cluster.ArchiveSettings;
import io.chainlog.cluster.LogPosition;
import io.chainlog.cluster.OffsetRange;
import io.chainlog.cluster.OffsetRanges;
import io.chainlog.cluster.TopicDescriptor;
import io.chainlog.cluster.admin.Reconfiguration;
import io.chainlog.cluster.archive.ArchiveReference;
import io.chainlog.controller.planning.ChainView;
import io.chainlog.controller.planning.OffsetLimit;
import io.chainlog.controller.retention.ArchiveRules;
import io.chainlog.controller.state.ArchiveProgress;
import io.chainlog.controller.state.Change;
import io.chainlog.controller.state.DataLoss;
import io.chainlog.controller.state.LogEditor;
import io.chainlog.controller.state.LogRecord;
import io.chainlog.protocol.TopicNames;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Recovers from the archive the end that the replicas of a log have lost. The controllers cannot
 * read the store, so the reference of each fenced epoch searches it. If it reports later entries,
 * the next epoch has it take them over and search again. The search outlasts fences, so the loss of
 * an extended reference only repeats the work.
 */
public final class ArchiveRecovery {
  private ArchiveRecovery() {}

  /** Orders a search for the lost end of {@code lossEpoch}, unless {@code log} has one pending. */
  static LogRecord orderSearch(TopicDescriptor topic, LogRecord log, long lossEpoch) {
    ArchiveSearch search = log.chain().repairs().archiveSearch();
    if (!topic.archive().isEnabled()) {
      search = null;
    } else if (search == null) {
      List<DataLoss> earlierLosses =
          log.dataLosses().stream().filter(loss -> loss.epoch() < lossEpoch).toList();
      search = new ArchiveSearch(lossEpoch, ArchiveRules.listRangesWithLostIds(earlierLosses), 0);
    }
    return log.editLog().setArchiveSearch(search).buildLog();
  }

  static String describeSearch(TopicDescriptor topic, LogRecord log) {
    return "Before it resumes, log %s recovers any later entries from the archive at %s."
        .formatted(log.formatName(), topic.archive().url());
  }

  /** Returns the change that the reference's search calls for, or null. */
  public static Change.@Nullable PutLog planExtension(ChainView view, long clusterTimeMs) {
    ArchiveEnd end = view.awaitsArchive() ? view.findArchiveEnd() : null;
    if (end == null) {
      return planConfirmation(view);
    }
    ArchiveSearch search = requireNonNull(view.getChain().repairs().archiveSearch());
    long endOffset = end.position().offset();
    // The archive may have epochs of which no disk and no controller knows.
    long baseEpoch =
        Math.max(view.baseEpoch(), end.position().epoch() + Adoption.SKIPPED_NUMBER_COUNT);
    LogEditor editor =
        view.log()
            .editLog()
            .fenceEpoch(baseEpoch)
            .setReference(view.getChain().members().getFirst(), end.position());
    long lossEpoch = editor.buildLog().chain().epoch();
    // A restore copies no entries that the nodes can serve from the archive.
    boolean isRestored =
        view.topic().archive().readOnly()
            && ArchiveReference.isServed(view.topic())
            && view.log().activeEpoch() == 0;
    var progress =
        new ArchiveProgress(
            view.topic().archive().archiveId(), end.historyId(), endOffset, "", 0, "", false);
    LogRecord log =
        editor
            .setDataLosses(listLosses(view, search, end, lossEpoch, clusterTimeMs))
            .addAcceptedLosses(end.lostRanges())
            .raiseTrimOffset(Math.max(end.trimOffset(), isRestored ? endOffset - 1 : 0))
            .setArchive(progress)
            .setArchiveSearch(
                new ArchiveSearch(search.lossEpoch(), search.hiddenRanges(), endOffset))
            .extendFromArchive(endOffset)
            .buildLog();
    String reason = "the archive has the log up to offset " + endOffset;
    return new Change.PutLog(log, new Change.Cause(Reconfiguration.Kind.FENCE, List.of(), reason));
  }

  /** Shortens a hidden suffix by the entries that the archive proves to have committed. */
  private static Change.@Nullable PutLog planConfirmation(ChainView view) {
    ArchiveSearch search = view.getChain().repairs().archiveSearch();
    ArchiveEnd end = search != null && view.log().isFenced() ? view.findArchiveEnd() : null;
    if (search == null || end == null) {
      return null;
    }
    List<DataLoss> losses = view.log().dataLosses();
    List<DataLoss> shortened =
        losses.stream()
            .map(
                loss ->
                    loss.epoch() >= search.lossEpoch()
                            && loss.hidesSuffix(losses)
                            && loss.resumePosition().offset() < end.confirmedOffset()
                        ? loss.createHiddenSuffix(end.confirmedOffset())
                        : loss)
            .toList();
    return shortened.equals(losses)
        ? null
        : new Change.PutLog(view.log().editLog().setDataLosses(shortened).buildLog(), null);
  }

  /**
   * Returns the offset below which the reference has found the archive expired, and which the log
   * reaches, or 0. A restore has taken its own, possibly earlier, offset from the archive.
   */
  public static long findExpiredOffset(ChainView view) {
    ArchiveEnd end = view.log().isFenced() ? view.findArchiveEnd() : null;
    if (end == null || !view.topic().archive().isWritable()) {
      return 0;
    }
    return Math.min(
        end.expiredOffset(),
        view.awaitsArchive()
            ? end.position().offset()
            : view.getRegisteredMembers().getFirst().getEndPosition().offset());
  }

  /** Returns {@code topic} with an expired offset of at least {@code offset} in one log. */
  public static TopicDescriptor raiseExpiredOffset(
      TopicDescriptor topic, int logIndex, long offset) {
    ArchiveSettings archive = topic.archive();
    return topic.withArchive(
        archive.withExpiredOffsets(
            IntStream.range(0, topic.logIds().size())
                .mapToObj(
                    index ->
                        Math.max(archive.getExpiredOffset(index), index == logIndex ? offset : 0))
                .toList()));
  }

  /** Moves the pending lost ends to {@code end}, and adds those that the archive shows. */
  private static List<DataLoss> listLosses(
      ChainView view, ArchiveSearch search, ArchiveEnd end, long lossEpoch, long clusterTimeMs) {
    long endOffset = end.position().offset();
    long reservedOffset = requireNonNull(view.topic().reservation()).endOffset();
    // As in a restore, the archived checkpoints stay valid unless a gap is already decided.
    boolean keepsCheckpoints =
        view.topic().name().equals(TopicNames.CHECKPOINTS)
            && view.log().findGapEndOffset() <= endOffset;
    long gapEndOffset =
        keepsCheckpoints
            ? 0
            : Math.max(
                view.log().findGapEndOffset(),
                endOffset < reservedOffset
                    ? reservedOffset
                    : OffsetLimit.skipUnknownOffsets(endOffset, clusterTimeMs));
    // Nothing that these have beyond the archive's end has committed, because the reference is the
    // longest.
    List<Long> witnesses =
        view.replicas().values().stream()
            .filter(holder -> !holder.isDiverged() && holder.findReport(view.getEpoch()) != null)
            .map(holder -> holder.getIdentity().incarnation())
            .toList();
    var losses = new ArrayList<DataLoss>();
    for (DataLoss loss : view.log().dataLosses()) {
      // The archive proves that such an epoch has run, and its entries replace a hidden suffix.
      if ((loss.disownsOnlyEpochs() && end.position().epoch() < loss.epoch())
          || (loss.epoch() >= search.lossEpoch() && loss.hidesSuffix(view.log().dataLosses()))) {
        continue;
      }
      boolean isPending =
          Adoption.isUndecided(loss)
              || (loss.epoch() >= search.lossEpoch()
                  && loss.ranges().isEmpty()
                  && loss.gapEndOffset() > endOffset);
      losses.add(
          isPending
              ? new DataLoss(
                  loss.epoch(), end.position(), List.of(), witnesses, loss.gapEndOffset())
              : loss);
    }
    for (OffsetRange range :
        OffsetRanges.subtractRanges(end.lostRanges(), ArchiveRules.listRangesWithLostIds(losses))) {
      // Its epoch is unknown. With 0, it makes no replica diverge.
      losses.add(
          new DataLoss(
              0, new LogPosition(0, range.fromOffset()), List.of(), List.of(), range.toOffset()));
    }
    // A repeated extension must not make the marker of the first one look diverged.
    if (view.log().dataLosses().stream()
        .noneMatch(
            loss ->
                loss.epoch() >= search.lossEpoch()
                    && loss.resumePosition().equals(end.position()))) {
      losses.add(new DataLoss(lossEpoch, end.position(), List.of(), witnesses, gapEndOffset));
    }
    return losses;
  }
}
