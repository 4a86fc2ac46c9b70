package io.chainlog.replication.chain;

import io.chainlog.cluster.EpochHistory;
import io.chainlog.cluster.EpochHistory.Marker;
import io.chainlog.cluster.EpochHistory.Term;
import io.chainlog.cluster.LogPosition;
import io.chainlog.cluster.OffsetRange;
import io.chainlog.cluster.OffsetRanges;
import java.util.ArrayList;
import java.util.List;
import java.util.TreeMap;

/**
 * Completes the epoch history of a rebuilt replica. A rebuild knows the epoch of each held entry
 * and the end of each of its epochs. It omits epochs without a surviving record, counts their
 * offsets as the next epoch, and may start a term at any marker.
 */
final class HistoryRepair {
  private HistoryRepair() {}

  /**
   * Returns {@code rebuilt} with the terms of {@code source} in the prefix that they share, and its
   * own markers after it. Returns {@code rebuilt} itself if that changes no term, or if the prefix
   * ends below {@code commitOffset}.
   *
   * @param heldRanges the offsets of the replica's entries
   */
  static EpochHistory repairHistory(
      EpochHistory rebuilt,
      List<OffsetRange> heldRanges,
      long commitOffset,
      long endOffset,
      EpochHistory source) {
    var sourceEnd = new LogPosition(source.getLastEpoch(), Long.MAX_VALUE);
    var sharedMarkers = new TreeMap<Long, Marker>();
    long commonOffset = 0;
    for (Marker marker : rebuilt.listMarkersAfter(0)) {
      long epoch = marker.position().epoch();
      Marker next = rebuilt.findMarkerAfter(epoch);
      long epochEndOffset = next == null ? endOffset : next.position().offset();
      // An inner marker may follow the true start of its epoch, but must not precede it.
      List<OffsetRange> epochRanges =
          OffsetRanges.intersectRanges(
              heldRanges, OffsetRanges.createRanges(marker.position().offset(), epochEndOffset));
      long offset = epochRanges.isEmpty() ? epochEndOffset : epochRanges.getFirst().fromOffset();
      Term term = source.findTerm(new LogPosition(epoch, Long.MAX_VALUE), sourceEnd);
      if (epoch > term.end().epoch()
          || offset < term.start().offset()
          || offset > term.end().offset()) {
        break;
      }
      sharedMarkers.put(
          epoch, new Marker(new LogPosition(epoch, offset), /* continuesTerm= */ true));
      commonOffset = Math.min(epochEndOffset, term.end().offset());
      if (commonOffset < epochEndOffset) {
        break;
      }
    }
    if (sharedMarkers.isEmpty() || commonOffset < commitOffset) {
      return rebuilt;
    }
    long lastSharedEpoch = sharedMarkers.lastKey();
    for (Marker marker : source.truncateAfter(lastSharedEpoch).listMarkersAfter(0)) {
      sharedMarkers.merge(
          marker.position().epoch(),
          marker,
          (own, _) -> limitOffset(marker, own.position().offset()));
    }
    var markers = new ArrayList<Marker>();
    for (Marker marker : sharedMarkers.descendingMap().values()) {
      markers.add(
          markers.isEmpty() ? marker : limitOffset(marker, markers.getLast().position().offset()));
    }
    EpochHistory repaired =
        EpochHistory.EMPTY
            .addMarkers(markers.reversed())
            .addMarkers(rebuilt.listMarkersAfter(lastSharedEpoch));
    return listTermStarts(repaired).equals(listTermStarts(rebuilt)) ? rebuilt : repaired;
  }

  /**
   * Returns {@code own} with the markers of {@code source} up to {@code sharedBatch}, the position
   * of a batch that both logs have. The logs are equal before it, whatever their markers say.
   */
  static EpochHistory replacePrefix(
      EpochHistory own, LogPosition sharedBatch, EpochHistory source) {
    EpochHistory prefix = source.truncateAfter(sharedBatch.epoch());
    if (prefix.getLastEpoch() < sharedBatch.epoch()) {
      prefix = prefix.addMarkers(List.of(new Marker(sharedBatch, /* continuesTerm= */ true)));
    }
    return prefix.addMarkers(own.listMarkersAfter(sharedBatch.epoch()));
  }

  private static Marker limitOffset(Marker marker, long maxOffset) {
    LogPosition position = marker.position();
    return new Marker(
        new LogPosition(position.epoch(), Math.min(position.offset(), maxOffset)),
        marker.continuesTerm());
  }

  private static List<Marker> listTermStarts(EpochHistory history) {
    return history.listMarkersAfter(0).stream().filter(marker -> !marker.continuesTerm()).toList();
  }
}
