package io.chainlog.storage.engine;

import io.chainlog.cluster.EpochHistory;
import io.chainlog.cluster.LogPosition;
import io.chainlog.protocol.RecordBatch;
import io.chainlog.storage.format.Frame;
import io.chainlog.storage.format.RecordType;
import java.util.ArrayList;
import java.util.List;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Derives one log's epoch history from any subset of its records, in any order.
 *
 * <p>The record of a truncation may be in a deleted file, so the presence of a batch proves
 * nothing. An epoch has one head, which only appends. A batch therefore belongs to the log if the
 * log committed past it in its epoch, or if the marker of a later epoch of the log follows it. Only
 * the last epoch keeps an uncommitted suffix.
 */
final class HistoryEvidence {
  record Result(EpochHistory history, long commitOffset, long endOffset) {}

  private static final class Epoch {
    final long number;
    long firstOffset = Long.MAX_VALUE;
    long commitOffset;
    long endOffset;

    /** The epoch that its marker follows, or -1 if that is unknown. */
    long previousEpoch = -1;

    boolean continuesTerm;

    Epoch(long number) {
      this.number = number;
    }
  }

  /** The batches of {@code epoch} belong to the log up to {@code endOffset}. */
  private record ProvenEpoch(Epoch epoch, long endOffset) {}

  private final TreeMap<Long, Epoch> epochs = new TreeMap<>();

  void addBatch(RecordBatch batch, long commitOffset) {
    Epoch epoch = epochs.computeIfAbsent(batch.getEpoch(), Epoch::new);
    epoch.firstOffset = Math.min(epoch.firstOffset, batch.getFirstOffset());
    epoch.endOffset = Math.max(epoch.endOffset, batch.getEndOffset());
    addCommit(batch.getEpoch(), commitOffset);
  }

  void addCommit(long lastEpoch, long commitOffset) {
    if (lastEpoch > 0) {
      Epoch epoch = epochs.computeIfAbsent(lastEpoch, Epoch::new);
      epoch.commitOffset = Math.max(epoch.commitOffset, commitOffset);
      epoch.endOffset = Math.max(epoch.endOffset, commitOffset);
    }
  }

  /** {@code previousFrame} is the frame directly before {@code marker}, or null if it is lost. */
  void addMarker(Frame marker, @Nullable Frame previousFrame) {
    Epoch epoch = epochs.computeIfAbsent(marker.argument(), Epoch::new);
    epoch.firstOffset = marker.offset();
    epoch.endOffset = Math.max(epoch.endOffset, marker.offset());
    epoch.continuesTerm |=
        marker.type() != RecordType.MARKER && marker.type() != RecordType.LAST_MARKER;
    if (previousFrame != null
        && previousFrame.type()
            == (marker.type() == RecordType.LAST_MARKER
                ? RecordType.PREVIOUS_EPOCH
                : RecordType.COMMIT)
        && previousFrame.logId() == marker.logId()) {
      epoch.previousEpoch = Math.max(epoch.previousEpoch, previousFrame.argument());
      if (marker.type() == RecordType.SKIPPING_MARKER) {
        addCommit(previousFrame.argument(), marker.offset());
      }
    }
  }

  /** With {@code assumesComplete}, a batch that no other replaces counts as never truncated. */
  Result deriveHistory(boolean assumesComplete) {
    var markers = new ArrayList<EpochHistory.Marker>();
    long lastEpoch = 0;
    long commitOffset = 0;
    long endOffset = 0;
    for (ProvenEpoch proven : selectProvenEpochs(assumesComplete)) {
      Epoch epoch = proven.epoch;
      // Offsets of an unknown epoch count as the later one, so that no truncated batch fills them.
      markers.add(
          new EpochHistory.Marker(
              new LogPosition(epoch.number, endOffset),
              epoch.continuesTerm && epoch.previousEpoch == lastEpoch));
      lastEpoch = epoch.number;
      endOffset = proven.endOffset;
      commitOffset = Math.max(commitOffset, Math.min(epoch.commitOffset, endOffset));
    }
    return new Result(EpochHistory.EMPTY.addMarkers(markers), commitOffset, endOffset);
  }

  /** Returns ascending epochs whose end offsets do not decrease. */
  private List<ProvenEpoch> selectProvenEpochs(boolean assumesComplete) {
    var proven = new ArrayList<ProvenEpoch>();
    long limitOffset = Long.MAX_VALUE;
    for (Epoch epoch : epochs.descendingMap().values()) {
      long endOffset;
      if (proven.isEmpty() && !conflictsWithEarlierCommit(epoch)) {
        endOffset = epoch.endOffset;
      } else if (!proven.isEmpty() && proven.getLast().epoch.previousEpoch == epoch.number) {
        endOffset = limitOffset;
      } else if (assumesComplete
          && epoch.firstOffset < Math.min(epoch.endOffset, limitOffset)
          && !conflictsWithEarlierCommit(epoch)) {
        endOffset = Math.min(epoch.endOffset, limitOffset);
      } else if (epoch.commitOffset > epoch.firstOffset) {
        endOffset = Math.min(epoch.commitOffset, limitOffset);
      } else {
        continue;
      }
      proven.add(new ProvenEpoch(epoch, endOffset));
      limitOffset = Math.min(endOffset, epoch.firstOffset);
    }
    return proven.reversed();
  }

  private boolean conflictsWithEarlierCommit(Epoch epoch) {
    long startOffset = Math.min(epoch.firstOffset, epoch.endOffset);
    return epochs.headMap(epoch.number).values().stream()
        .anyMatch(earlier -> earlier.commitOffset > startOffset);
  }
}
