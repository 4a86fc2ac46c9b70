package io.chainlog.cluster;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The epoch markers of a log. Two logs that share a marker are identical up to that marker, and
 * after it for as long as both stay in its epoch.
 *
 * @param markers the position after each marker; epochs increase and offsets do not decrease
 */
public record EpochHistory(List<LogPosition> markers) {
  public static final EpochHistory EMPTY = new EpochHistory(List.of());

  public EpochHistory {
    markers = List.copyOf(markers);
  }

  public long getLastEpoch() {
    return markers.isEmpty() ? 0 : markers.getLast().epoch();
  }

  /** Returns the epoch of the entry at {@code offset}, or 0 if no marker precedes it. */
  public long getEpochAt(long offset) {
    int count = countMarkers(marker -> marker.offset() <= offset);
    return count == 0 ? 0 : markers.get(count - 1).epoch();
  }

  /** Returns the first marker with a higher epoch than {@code epoch}. */
  public @Nullable LogPosition findMarkerAfter(long epoch) {
    int count = countMarkers(marker -> marker.epoch() <= epoch);
    return count == markers.size() ? null : markers.get(count);
  }

  public EpochHistory addMarker(LogPosition marker) {
    var extended = new ArrayList<>(markers);
    extended.add(marker);
    return new EpochHistory(extended);
  }

  /** Returns the markers up to and including that of {@code epoch}. */
  public EpochHistory truncateAfter(long epoch) {
    return new EpochHistory(markers.subList(0, countMarkers(marker -> marker.epoch() <= epoch)));
  }

  /**
   * Returns the end of the longest prefix that a log with this history and {@code endOffset} shares
   * with the log of {@code reference}, whose last epoch is treated as unbounded.
   */
  public LogPosition findCommonPosition(long endOffset, EpochHistory reference) {
    int count = 0;
    while (count < markers.size()
        && count < reference.markers.size()
        && markers.get(count).equals(reference.markers.get(count))) {
      count++;
    }
    if (count == 0) {
      return LogPosition.ZERO;
    }
    long ownEnd = count < markers.size() ? markers.get(count).offset() : endOffset;
    long referenceEnd =
        count < reference.markers.size() ? reference.markers.get(count).offset() : Long.MAX_VALUE;
    return new LogPosition(markers.get(count - 1).epoch(), Math.min(ownEnd, referenceEnd));
  }

  /** Returns the length of the prefix of markers that satisfy {@code isInPrefix}. */
  private int countMarkers(Predicate<LogPosition> isInPrefix) {
    int low = 0;
    int high = markers.size();
    while (low < high) {
      int middle = (low + high) >>> 1;
      if (isInPrefix.test(markers.get(middle))) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low;
  }
}
