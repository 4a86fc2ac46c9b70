package io.chainlog.replication.copy;

import io.chainlog.cluster.ChainConfiguration;
import io.chainlog.cluster.ClusterVersion;
import io.chainlog.cluster.OffsetRange;
import io.chainlog.cluster.OffsetRanges;
import io.chainlog.protocol.RecordBatch;
import io.chainlog.replication.ChainTable;
import io.chainlog.replication.ClusterClock;
import io.chainlog.replication.LogBounds;
import io.chainlog.replication.dedup.RequestIdExchange;
import io.chainlog.storage.LogStore;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Executes an accepted loss on the head or the reference. The other replicas copy the result.
 *
 * <p>Invariant: a replica stores a gap only after it has synced a marker of the acceptance's epoch
 * or a later one. The controller thereby recognizes a returning replica that has the real entries.
 */
final class GapWriter {
  private static final Logger LOGGER = LoggerFactory.getLogger(GapWriter.class);

  private final LogStore log;
  private final ChainTable table;
  private final LogBounds bounds;
  private final ClusterClock clock;
  private final RequestIdExchange requestIds;
  private List<OffsetRange> searchedRanges = List.of();
  private boolean writing;

  GapWriter(CopyServices services) {
    requestIds = services.requestIds();
    log = services.log();
    table = services.table();
    clock = services.clock();
    bounds = services.bounds();
  }

  static RecordBatch createGap(LogStore log, OffsetRange range, long timestampMs) {
    return RecordBatch.createGap(
        range.countEntries(),
        log.getPositionAt(range.fromOffset() + 1).epoch(),
        range.fromOffset(),
        timestampMs);
  }

  /** Continues the work. {@code chain} lists this replica as its first member. */
  void executeLoss(ChainConfiguration chain, boolean awaitsArchivedIds) {
    List<OffsetRange> lostRanges = chain.repairs().lostRanges();
    if (lostRanges.isEmpty()) {
      return;
    }
    // A holder can have the request ids of entries that it lacks, and may just have started.
    if (!lostRanges.equals(searchedRanges)) {
      searchedRanges = lostRanges;
      requestIds.restartSearch();
    }
    if (!log.hasDeduplicationState() && !requestIds.isSearching() && !awaitsArchivedIds) {
      lostRanges.forEach(range -> log.abandonRequestIds(range.fromOffset(), range.toOffset()));
    }
    fillMissingRange(chain, lostRanges);
  }

  /**
   * Stores the gaps again of which no holder has an intact copy. They hold no data, so that needs
   * no operator. {@code chain} lists this replica as its first member.
   */
  void rewriteLostGaps(ChainConfiguration chain) {
    List<OffsetRange> skippedRanges = bounds.listSkippedRanges();
    // Without their request ids, a reference cannot become the head that stores them.
    OffsetRanges.intersectRanges(skippedRanges, log.getMissingRanges())
        .forEach(log::coverSkippedRange);
    fillMissingRange(chain, OffsetRanges.mergeRanges(skippedRanges, bounds.listAcceptedLosses()));
  }

  private void fillMissingRange(ChainConfiguration chain, List<OffsetRange> gapRanges) {
    List<OffsetRange> missingRanges = log.getMissingRanges();
    if (!writing
        && clock.canAssignTimestamps()
        && log.getDurablePosition().epoch() == chain.epoch()) {
      OffsetRanges.intersectRanges(gapRanges, missingRanges).stream()
          .filter(range -> OffsetRanges.findRange(missingRanges, range.toOffset()) == null)
          .findFirst()
          .ifPresent(this::writeGap);
    }
  }

  /**
   * The gap takes the next batch's time, so that a search for a lost entry's time finds the gap. At
   * the end of the log it takes the current time: retention trims everything before an expired
   * batch, including newer entries that this replica has not copied yet.
   */
  private void writeGap(OffsetRange range) {
    writing = true;
    log.readBatches(
        range.toOffset(),
        range.toOffset() + 1,
        1,
        nextBatches -> {
          if (nextBatches.isEmpty() && range.toOffset() < log.getEndOffset()) {
            writing = false;
            return;
          }
          long timestampMs =
              nextBatches.isEmpty()
                  ? Math.max(log.getLastTimestampMs(), clock.readTimestampMs())
                  : nextBatches.getFirst().getTimestampMs();
          long endOffset =
              table.getClusterVersion() >= ClusterVersion.RELEASE_1_2
                  ? range.toOffset()
                  : Math.min(
                      range.toOffset(), range.fromOffset() + RecordBatch.MAX_SHORT_GAP_OFFSETS);
          LOGGER.warn(
              "logId={}: storing a gap at offsets {} to {}",
              log.getLogId(),
              range.fromOffset(),
              endOffset - 1);
          log.fillBatches(
              List.of(createGap(log, new OffsetRange(range.fromOffset(), endOffset), timestampMs)),
              () -> writing = false);
        });
  }
}
