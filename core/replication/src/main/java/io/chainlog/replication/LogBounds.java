package io.chainlog.replication;

import io.chainlog.cluster.Catalog;
import io.chainlog.cluster.ChainConfiguration;
import io.chainlog.cluster.ClusterVersion;
import io.chainlog.cluster.EpochHistory;
import io.chainlog.cluster.OffsetRange;
import io.chainlog.cluster.OffsetRanges;
import io.chainlog.cluster.OffsetReservation;
import io.chainlog.cluster.TopicDescriptor;
import io.chainlog.cluster.archive.ArchiveReference;
import io.chainlog.protocol.LogGap;
import io.chainlog.protocol.Response;
import io.chainlog.protocol.TopicNames;
import io.chainlog.storage.LogStore;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Which offsets of one replica's log can have entries, according to the chain table. */
public final class LogBounds {
  private final ChainTable table;
  private final LogStore log;

  public LogBounds(ChainTable table, LogStore log) {
    this.table = table;
    this.log = log;
  }

  /** Returns the end of the offsets that belong to deleted topics of the same name. */
  public long getFirstOffset() {
    OffsetReservation reservation = findReservation();
    return reservation == null ? 0 : reservation.firstOffset();
  }

  /** Returns the start of the log as clients see it. */
  public long getStartOffset() {
    TopicDescriptor topic = table.findTopicOfLog(log.getLogId());
    long offset = log.getStartOffset();
    boolean isServed = topic != null && ArchiveReference.isServed(topic);
    if (isServed) {
      offset = Math.min(offset, getArchiveStartOffset());
    }
    // The store keeps the whole batch at the trim offset, whose earlier entries are deleted.
    ChainConfiguration chain = table.findChain(log.getLogId());
    if (chain != null && topic != null) {
      if (topic.config().isCompacted()) {
        offset = Math.max(offset, chain.trimOffset());
      } else if (hasExactTrims(topic)) {
        // With a served archive, a trim deletes nothing, but the earlier ones and expiries have.
        long deletedEndOffset = isServed ? getArchiveStartOffset() : chain.trimOffset();
        offset = Math.max(offset, Math.min(deletedEndOffset, log.getCommitOffset()));
      }
    }
    return Math.max(offset, getFirstOffset());
  }

  /** Returns the offset below which any replica may have trimmed, whether or not this one has. */
  public long getTrimOffset() {
    ChainConfiguration chain = table.findChain(log.getLogId());
    return chain == null ? 0 : chain.trimOffset();
  }

  /**
   * Returns whether clients get {@code offset} from the archive, because this replica has trimmed
   * it.
   */
  public boolean isServedFromArchive(long offset) {
    return offset < log.getStartOffset() && offset >= getStartOffset();
  }

  /** Returns whether the entries below the start offset have been replaced by a snapshot. */
  public boolean hasCompactedPart() {
    TopicDescriptor topic = table.findTopicOfLog(log.getLogId());
    return topic != null && topic.config().isCompacted() && getStartOffset() > getFirstOffset();
  }

  /** To clients, a compacted log starts at its first offset, with a gap that its snapshot fills. */
  public Response.OffsetRange describeRange(int correlationId) {
    if (!hasCompactedPart()) {
      return new Response.OffsetRange(
          correlationId, getStartOffset(), log.getCommitOffset(), listGaps(), listTrimmedGaps());
    }
    var gaps = new ArrayList<>(listGaps());
    gaps.addFirst(new LogGap(getFirstOffset(), getStartOffset(), LogGap.Kind.COMPACTED));
    return new Response.OffsetRange(
        correlationId, getFirstOffset(), log.getCommitOffset(), gaps, listTrimmedGaps());
  }

  /** Returns the first offset of the log's archive, or {@link Long#MAX_VALUE} if it has none. */
  long getArchiveStartOffset() {
    TopicDescriptor topic = table.findTopicOfLog(log.getLogId());
    return topic == null || !topic.archive().isEnabled()
        ? Long.MAX_VALUE
        : topic.archive().getEntryStartOffset(topic.findLogIndex(log.getLogId()));
  }

  /** Returns the offset below which no head may assign one. It is constant within an epoch. */
  public long getResumeOffset() {
    return table.listLosses(log.getLogId()).stream()
        .mapToLong(Catalog.AcceptedLoss::gapEndOffset)
        .reduce(getFirstOffset(), Math::max);
  }

  /** Returns the offset from which on no head may assign one yet. */
  public long getReservedOffset() {
    OffsetReservation reservation = findReservation();
    return reservation == null ? Long.MAX_VALUE : reservation.endOffset();
  }

  /** Counts the offsets of {@code ranges} that are in no gap, for estimates of their size. */
  public long countEntries(List<OffsetRange> ranges) {
    return OffsetRanges.countEntries(OffsetRanges.subtractRanges(ranges, listGapRanges()));
  }

  /**
   * Returns the gaps that a head has appended before a resume offset, and that replace no entry.
   */
  public List<OffsetRange> listSkippedRanges() {
    List<OffsetRange> candidates = listGapRanges();
    List<Catalog.AcceptedLoss> losses = table.listLosses(log.getLogId());
    for (Catalog.AcceptedLoss loss : losses) {
      candidates = OffsetRanges.subtractRanges(candidates, selectOlderRanges(loss));
    }
    List<OffsetRange> skippedRanges = OffsetRanges.createRanges(0, getFirstOffset());
    for (Catalog.AcceptedLoss loss : losses) {
      OffsetRange range = OffsetRanges.findRange(candidates, loss.gapEndOffset() - 1);
      if (range != null) {
        skippedRanges = OffsetRanges.mergeRanges(skippedRanges, List.of(range));
      }
    }
    return skippedRanges;
  }

  /** Returns the gaps between the start offset and the commit offset, in ascending order. */
  public List<LogGap> listGaps() {
    List<OffsetRange> ranges =
        OffsetRanges.intersectRanges(
            listGapRanges(), OffsetRanges.createRanges(getStartOffset(), log.getCommitOffset()));
    if (ranges.isEmpty()) {
      return List.of();
    }
    List<OffsetRange> skippedRanges = listSkippedRanges();
    var gaps = new ArrayList<LogGap>();
    for (OffsetRange range : OffsetRanges.intersectRanges(ranges, skippedRanges)) {
      gaps.add(new LogGap(range.fromOffset(), range.toOffset(), LogGap.Kind.END));
    }
    for (OffsetRange range : OffsetRanges.subtractRanges(ranges, skippedRanges)) {
      gaps.add(createLostRangeGap(range));
    }
    gaps.sort(Comparator.comparingLong(LogGap::fromOffset));
    return gaps;
  }

  /** Returns the accepted losses below the start offset. A later member has never stored them. */
  private List<LogGap> listTrimmedGaps() {
    List<Catalog.AcceptedLoss> losses = table.listLosses(log.getLogId());
    if (losses.isEmpty()) {
      return List.of();
    }
    List<OffsetRange> lostEnds = List.of();
    List<OffsetRange> lostRanges = List.of();
    for (Catalog.AcceptedLoss loss : losses) {
      lostRanges = OffsetRanges.mergeRanges(lostRanges, loss.ranges());
      // A loss that resumes in its own epoch extends a lost end, or gives up only request ids.
      if (loss.ranges().isEmpty() && losses.stream().anyMatch(other -> isLostEndOf(other, loss))) {
        lostEnds = OffsetRanges.mergeRanges(lostEnds, loss.listRangesWithLostIds());
      }
    }
    List<OffsetRange> trimmedRanges = OffsetRanges.createRanges(getFirstOffset(), getStartOffset());
    var gaps = new ArrayList<LogGap>();
    for (OffsetRange range : OffsetRanges.intersectRanges(lostEnds, trimmedRanges)) {
      gaps.add(new LogGap(range.fromOffset(), range.toOffset(), LogGap.Kind.END));
    }
    for (OffsetRange range :
        OffsetRanges.intersectRanges(
            OffsetRanges.subtractRanges(lostRanges, lostEnds), trimmedRanges)) {
      gaps.add(createLostRangeGap(range));
    }
    gaps.sort(Comparator.comparingLong(LogGap::fromOffset));
    return gaps;
  }

  private LogGap createLostRangeGap(OffsetRange range) {
    return new LogGap(
        range.fromOffset(),
        range.toOffset(),
        hasLostIds(range) ? LogGap.Kind.ENTRIES_AND_IDS : LogGap.Kind.ENTRIES);
  }

  private static boolean isLostEndOf(Catalog.AcceptedLoss lostEnd, Catalog.AcceptedLoss loss) {
    return lostEnd.ranges().isEmpty()
        && lostEnd.resumePosition().epoch() != lostEnd.epoch()
        && lostEnd.epoch() == loss.epoch()
        && lostEnd.gapEndOffset() == loss.gapEndOffset();
  }

  /** Returns the offsets that were given up, whether or not this replica has regained entries. */
  public List<OffsetRange> listAcceptedLosses() {
    ChainConfiguration chain = table.findChain(log.getLogId());
    List<OffsetRange> ranges = chain == null ? List.of() : chain.repairs().acceptedLosses();
    for (Catalog.AcceptedLoss loss : table.listLosses(log.getLogId())) {
      ranges = OffsetRanges.mergeRanges(ranges, selectOlderRanges(loss));
      if (loss.ranges().isEmpty()) {
        // A rebuilt table has not relearned the gap of a lost end that only the archive has.
        ranges =
            OffsetRanges.mergeRanges(
                ranges,
                OffsetRanges.createRanges(
                    Math.max(loss.resumePosition().offset(), getStartOffset()),
                    Math.min(loss.gapEndOffset(), log.getStartOffset())));
      }
    }
    return ranges;
  }

  /** Returns the offsets whose requests an operator has allowed to be appended again. */
  public List<OffsetRange> listRangesWithLostIds() {
    return table.listLosses(log.getLogId()).stream()
        .map(Catalog.AcceptedLoss::listRangesWithLostIds)
        .reduce(List.of(), OffsetRanges::mergeRanges);
  }

  /** Release 1.1.0 serves whole batches, and only its own compaction trims the checkpoints. */
  private boolean hasExactTrims(TopicDescriptor topic) {
    return table.getClusterVersion() >= ClusterVersion.RELEASE_1_2
        && !topic.name().equals(TopicNames.CHECKPOINTS);
  }

  private List<OffsetRange> listGapRanges() {
    return OffsetRanges.mergeRanges(
        OffsetRanges.mergeRanges(listAcceptedLosses(), log.getGapRanges()),
        OffsetRanges.createRanges(0, getFirstOffset()));
  }

  /**
   * Before cluster version 4, a later loss may have assigned the offsets of {@code loss} again. An
   * entry from before the epoch of the loss is still one that was given up.
   */
  private List<OffsetRange> selectOlderRanges(Catalog.AcceptedLoss loss) {
    EpochHistory.Marker marker = log.getEpochHistory().findMarkerAfter(loss.epoch() - 1);
    return OffsetRanges.intersectRanges(
        loss.ranges(),
        OffsetRanges.createRanges(
            0, marker == null ? log.getEndOffset() : marker.position().offset()));
  }

  private boolean hasLostIds(OffsetRange range) {
    return table.listLosses(log.getLogId()).stream()
        .filter(loss -> loss.gapEndOffset() > 0)
        .anyMatch(loss -> !OffsetRanges.intersectRanges(loss.ranges(), List.of(range)).isEmpty());
  }

  private @Nullable OffsetReservation findReservation() {
    TopicDescriptor topic = table.findTopicOfLog(log.getLogId());
    return topic == null ? null : topic.reservation();
  }
}
