package io.chainlog.replication.chain;

import io.chainlog.cluster.EpochHistory;
import io.chainlog.cluster.LogPosition;
import io.chainlog.cluster.NodeIdentity;
import io.chainlog.cluster.OffsetRange;
import io.chainlog.cluster.OffsetRanges;
import io.chainlog.cluster.PeerMessage;
import io.chainlog.protocol.RecordBatch;
import io.chainlog.replication.LogBounds;
import io.chainlog.replication.PeerMessenger;
import io.chainlog.storage.LogStore;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Gives a rebuilt replica the terms of its stream's source, which the alignment compares. The
 * rebuilt term starts cannot reveal an epoch that two histories have issued, so the source compares
 * the replica's last committed batch instead.
 *
 * <p>The source's history may be the inexact one, if an operator has resumed the log from a rebuilt
 * replica. A replica whose terms do not align therefore imports them too, but only if the source
 * has the same last batch, or has trimmed it and knows its epoch. The source must also lack
 * nothing, so that its terms contain every entry that the log still needs.
 */
public final class HistoryImporter {
  private static final int MAX_MARKERS_PER_REPLY = 1024;

  /** The effect of a {@link PeerMessage.HistoryReply}. */
  enum Progress {
    NONE,
    ADVANCED,
    DIVERGED
  }

  private final LogStore log;
  private final PeerMessenger messenger;
  private final long epoch;
  private final NodeIdentity source;

  private EpochHistory sourceHistory = EpochHistory.EMPTY;
  private boolean imported;

  /** Whether the import follows a failed alignment. */
  private boolean needsEqualBatch;

  /** The epoch and first offset of the batch in the last query, or null if it had none. */
  private @Nullable LogPosition queriedBatch;

  HistoryImporter(LogStore log, PeerMessenger messenger, long epoch, NodeIdentity source) {
    this.log = log;
    this.messenger = messenger;
    this.epoch = epoch;
    this.source = source;
    this.imported = !log.isRebuilt();
  }

  /**
   * Answers from {@code log}, which must have all terms of the epoch's first member.
   *
   * @param lostRanges do not count as missing, because their gaps may need the asker as a member
   */
  public static void answerQuery(
      LogStore log,
      List<OffsetRange> lostRanges,
      PeerMessage.HistoryQuery query,
      Consumer<PeerMessage> replySender) {
    EpochHistory history = log.getEpochHistory();
    var markers = new ArrayList<EpochHistory.Marker>();
    for (EpochHistory.Marker marker = history.findMarkerAfter(query.afterEpoch());
        marker != null && markers.size() < MAX_MARKERS_PER_REPLY;
        marker = history.findMarkerAfter(marker.position().epoch())) {
      markers.add(marker);
    }
    readHeldBatch(
        log,
        query.batchOffset(),
        batch ->
            replySender.accept(
                new PeerMessage.HistoryReply(
                    query.logId(),
                    query.epoch(),
                    query.afterEpoch(),
                    markers,
                    batch != null && batch.getChecksum() != query.batchChecksum(),
                    batch != null && batch.getChecksum() == query.batchChecksum(),
                    !OffsetRanges.subtractRanges(log.getMissingRanges(), lostRanges).isEmpty())));
  }

  /**
   * Returns whether the alignment may start. A member loses its rebuilt flag, so a crash must not
   * restore the former history.
   */
  boolean isComplete() {
    return imported && log.isEpochHistoryDurable();
  }

  /** Returns whether an import can still explain why the alignment has failed, and starts it. */
  boolean startAfterMismatch() {
    if (needsEqualBatch || log.isRebuilt()) {
      return false;
    }
    needsEqualBatch = true;
    imported = false;
    return true;
  }

  void requestMarkers() {
    if (imported) {
      return;
    }
    List<OffsetRange> ranges = log.listEntryRanges(log.getCommitOffset());
    long offset = ranges.isEmpty() ? PeerMessage.NO_OFFSET : ranges.getLast().toOffset() - 1;
    readHeldBatch(
        log,
        offset,
        batch -> {
          queriedBatch =
              batch == null ? null : new LogPosition(batch.getEpoch(), batch.getFirstOffset());
          messenger.sendMessage(
              source,
              new PeerMessage.HistoryQuery(
                  log.getLogId(),
                  epoch,
                  sourceHistory.getLastEpoch(),
                  batch == null ? PeerMessage.NO_OFFSET : offset,
                  batch == null ? 0 : batch.getChecksum()));
        });
  }

  Progress importMarkers(PeerMessage.HistoryReply reply, LogBounds bounds) {
    if (reply.hasConflictingBatch()) {
      return Progress.DIVERGED;
    }
    if (imported || reply.afterEpoch() != sourceHistory.getLastEpoch()) {
      return Progress.NONE;
    }
    sourceHistory = sourceHistory.addMarkers(reply.markers());
    if (reply.markers().size() == MAX_MARKERS_PER_REPLY) {
      return Progress.ADVANCED;
    }
    EpochHistory history = log.getEpochHistory();
    if (needsEqualBatch) {
      // Only a later lost end can have made the source's terms inexact. If no batch is left to
      // compare, the epoch of the last entry decides, as it has for the replica's trim.
      long lastOffset = log.getCommitOffset() - 1;
      boolean isTrimmedBeforeLoss =
          lastOffset >= 0
              && lastOffset < Math.min(bounds.getTrimOffset(), bounds.getResumeOffset());
      LogPosition batch =
          isTrimmedBeforeLoss
              ? new LogPosition(history.getEpochAt(lastOffset), lastOffset)
              : queriedBatch;
      if (batch == null || !sourceHistory.containsBatch(batch.epoch(), batch.offset())) {
        return Progress.DIVERGED;
      }
      if (reply.hasMissingRanges()) {
        return Progress.NONE;
      }
      if (!reply.hasEqualBatch() && !isTrimmedBeforeLoss) {
        return Progress.DIVERGED;
      }
      history = HistoryRepair.replacePrefix(history, batch, sourceHistory);
    }
    imported = true;
    log.replaceEpochHistory(
        HistoryRepair.repairHistory(
            history,
            log.listEntryRanges(log.getEndOffset()),
            log.getCommitOffset(),
            log.getEndOffset(),
            sourceHistory));
    return Progress.ADVANCED;
  }

  /**
   * Passes null if {@code log} has no entry at {@code offset}. A failed read passes nothing, and
   * the query is repeated.
   */
  private static void readHeldBatch(
      LogStore log, long offset, Consumer<@Nullable RecordBatch> callback) {
    if (OffsetRanges.findRange(log.listEntryRanges(log.getEndOffset()), offset) == null) {
      callback.accept(null);
    } else {
      // A rebuilt store lists its gaps only after it has read them.
      log.readBatches(
          offset,
          offset + 1,
          /* maxBytes= */ 1,
          batches -> batches.forEach(batch -> callback.accept(batch.isGap() ? null : batch)));
    }
  }
}
