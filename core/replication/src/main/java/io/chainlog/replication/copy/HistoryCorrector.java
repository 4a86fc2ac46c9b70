package io.chainlog.replication.copy;

import io.chainlog.cluster.Catalog;
import io.chainlog.cluster.ChainConfiguration;
import io.chainlog.cluster.EpochHistory;
import io.chainlog.cluster.EpochHistory.Marker;
import io.chainlog.cluster.LogPosition;
import io.chainlog.cluster.OffsetRange;
import io.chainlog.cluster.OffsetRanges;
import io.chainlog.cluster.PeerMessage;
import io.chainlog.protocol.RecordBatch;
import io.chainlog.storage.LogStore;
import java.util.ArrayList;
import java.util.List;

/**
 * Corrects the epoch history of a rebuilt reference from the batches that it copies. A rebuild
 * counts offsets of an unknown epoch as the next proven one, so its history rejects their batches.
 *
 * <p>A batch belongs to the log if it has committed anywhere, and no accepted loss has abandoned
 * it. The correction {@link #isPending} until the reference has copied or given up every entry.
 * Meanwhile no learner takes its history and it cannot lead, so only one replica needs correction.
 */
public final class HistoryCorrector {
  private final CopyServices services;
  private final LogStore log;

  HistoryCorrector(CopyServices services) {
    this.services = services;
    this.log = services.log();
  }

  /** Returns whether this replica is a reference whose history can still change. */
  public boolean isPending() {
    ChainConfiguration chain = log.isRebuilt() ? services.table().findChain(log.getLogId()) : null;
    return chain != null
        && chain.mode() == ChainConfiguration.Mode.FENCED
        && chain.findMemberIndex(services.messenger().getIdentity()) == 0
        && (!listNeededRanges(chain).isEmpty() || !log.isEpochHistoryDurable());
  }

  /** Returns the end of the holder's prefix that belongs to the log whatever the terms say. */
  long findTrustedOffset(PeerMessage.RangeReport report) {
    if (!isPending() || isAbandoned(report.commitPosition())) {
      return 0;
    }
    // A marker of this log proves all entries before it, also those that are not known committed.
    var markerPosition = new LogPosition(report.markerEpoch(), report.endPosition().offset());
    return Math.max(report.commitPosition().offset(), log.findCommonOffset(markerPosition));
  }

  /** Adds the epochs of {@code committedBatches} to the history, so that the store accepts them. */
  void correctHistory(List<RecordBatch> committedBatches) {
    if (!isPending()) {
      return;
    }
    EpochHistory history = log.getEpochHistory();
    List<OffsetRange> unheldRanges =
        OffsetRanges.mergeRanges(
            OffsetRanges.createRanges(0, log.getStartOffset()), log.getMissingRanges());
    for (RecordBatch batch : committedBatches) {
      var end = new LogPosition(batch.getEpoch(), batch.getEndOffset());
      OffsetRange unheld = OffsetRanges.findRange(unheldRanges, batch.getFirstOffset());
      if (unheld != null && !isAbandoned(end)) {
        history = insertBatch(history, batch.getFirstOffset(), end, unheld);
      }
    }
    log.replaceEpochHistory(history);
  }

  /**
   * Moves the start of the term at {@code firstOffset} to the end of a batch of an earlier epoch.
   * The offsets before the batch count as its epoch, which is again the latest possible one.
   * Returns {@code history} if the batch contradicts a proven epoch, or needs no change.
   *
   * @param unheldRange contains {@code firstOffset}; the replica has no batch in it
   */
  static EpochHistory insertBatch(
      EpochHistory history, long firstOffset, LogPosition batchEnd, OffsetRange unheldRange) {
    LogPosition termStart =
        history
            .findTerm(
                new LogPosition(history.getEpochAt(firstOffset), Long.MAX_VALUE), LogPosition.ZERO)
            .start();
    EpochHistory prefix = history.truncateAfter(termStart.epoch() - 1);
    Marker next = history.findMarkerAfter(termStart.epoch());
    if (batchEnd.epoch() >= termStart.epoch()
        || batchEnd.epoch() < prefix.getLastEpoch()
        || termStart.offset() < unheldRange.fromOffset()
        || batchEnd.offset() > unheldRange.toOffset()
        || (next != null && batchEnd.offset() > next.position().offset())) {
      return history;
    }
    var markers = new ArrayList<Marker>();
    if (batchEnd.epoch() > prefix.getLastEpoch()) {
      markers.add(createTermStart(batchEnd.epoch(), termStart.offset()));
    }
    markers.add(createTermStart(termStart.epoch(), batchEnd.offset()));
    markers.addAll(history.listMarkersAfter(termStart.epoch()));
    return prefix.addMarkers(markers);
  }

  private static Marker createTermStart(long epoch, long offset) {
    return new Marker(new LogPosition(epoch, offset), /* continuesTerm= */ false);
  }

  private List<OffsetRange> listNeededRanges(ChainConfiguration chain) {
    long copyStartOffset =
        chain.repairs().getCopyStartOffset(services.messenger().getIdentity().nodeId());
    long firstOffset =
        Math.max(Math.max(chain.trimOffset(), copyStartOffset), services.bounds().getFirstOffset());
    List<OffsetRange> lostRanges =
        OffsetRanges.mergeRanges(
            chain.repairs().lostRanges(), services.bounds().listAcceptedLosses());
    return OffsetRanges.subtractRanges(
        log.getMissingRanges(),
        OffsetRanges.mergeRanges(OffsetRanges.createRanges(0, firstOffset), lostRanges));
  }

  /** Returns whether the log has resumed without the entry before {@code position}. */
  private boolean isAbandoned(LogPosition position) {
    for (Catalog.AcceptedLoss loss : services.table().listLosses(log.getLogId())) {
      if (position.epoch() < loss.epoch()
          && loss.resumePosition().isBefore(position)
          && !(loss.resumesAtArchiveEnd() && position.offset() <= loss.resumePosition().offset())) {
        return true;
      }
    }
    return false;
  }
}
