package io.chainlog.cluster;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The epoch markers of a log, in which epochs increase and offsets do not decrease.
 *
 * <p>A <em>term</em> is a run of consecutive epochs with one head process. That head only appends,
 * so two logs that share a term are identical up to the lower of their ends in it. The history
 * therefore keeps a term's first and last marker, and those between only while they precede
 * uncommitted entries. It grows with head changes, and not with other epochs.
 *
 * <p>It is an immutable linked list with skew-binary jump pointers, so adding a marker takes
 * constant time and a search logarithmic time.
 */
public final class EpochHistory {
  public static final EpochHistory EMPTY = new EpochHistory();

  /** {@code position} is the one after the marker. */
  public record Marker(LogPosition position, boolean continuesTerm) {}

  /** The part of a term that one log has. An empty log has one from and to {@code ZERO}. */
  public record Term(LogPosition start, LogPosition end) {
    /** Returns the end of the prefix that two logs share, given their parts of the same term. */
    public LogPosition findCommonEnd(Term other) {
      return new LogPosition(
          Math.min(end.epoch(), other.end.epoch()), Math.min(end.offset(), other.end.offset()));
    }
  }

  private final EpochHistory previous;
  private final EpochHistory jump;
  private final EpochHistory termStart;
  private final int markerCount;
  private final long epoch;
  private final long offset;

  private EpochHistory() {
    previous = this;
    jump = this;
    termStart = this;
    markerCount = 0;
    epoch = 0;
    offset = 0;
  }

  private EpochHistory(EpochHistory previous, Marker marker) {
    EpochHistory skipped = previous.jump;
    boolean hasEqualJumps =
        previous.markerCount - skipped.markerCount
            == skipped.markerCount - skipped.jump.markerCount;
    this.previous = previous;
    jump = hasEqualJumps ? skipped.jump : previous;
    termStart = marker.continuesTerm() ? previous.termStart : this;
    markerCount = previous.markerCount + 1;
    epoch = marker.position().epoch();
    offset = marker.position().offset();
  }

  /** Returns the history in which each of {@code termStarts} is the only marker of its term. */
  public static EpochHistory createHistory(List<LogPosition> termStarts) {
    return EMPTY.addMarkers(termStarts.stream().map(start -> new Marker(start, false)).toList());
  }

  public long getLastEpoch() {
    return epoch;
  }

  public LogPosition getLastMarkerPosition() {
    return new LogPosition(epoch, offset);
  }

  public int getMarkerCount() {
    return markerCount;
  }

  /**
   * Returns the epoch of the entry at {@code entryOffset}, or 0 if no marker precedes it. Before
   * the last committed entry, the result may be an earlier epoch of the same term.
   */
  public long getEpochAt(long entryOffset) {
    return removeSuffix(node -> node.offset > entryOffset).epoch;
  }

  /** Returns whether the batch of {@code batchEpoch} at {@code entryOffset} belongs to this log. */
  public boolean containsBatch(long batchEpoch, long entryOffset) {
    Term term =
        findTerm(
            new LogPosition(batchEpoch, Long.MAX_VALUE), new LogPosition(epoch, Long.MAX_VALUE));
    return batchEpoch <= term.end().epoch()
        && entryOffset >= term.start().offset()
        && entryOffset < term.end().offset();
  }

  /**
   * Returns the end of the prefix that a log with this history and {@code endOffset} shares with
   * one whose entry before {@code position} has its epoch, or 0 if this log has no entry of that
   * term.
   */
  public long findCommonOffset(LogPosition position, long endOffset) {
    Term term =
        findTerm(
            new LogPosition(position.epoch(), Long.MAX_VALUE), new LogPosition(epoch, endOffset));
    long commonOffset = Math.min(position.offset(), term.end().offset());
    return containsBatch(position.epoch(), commonOffset - 1) ? commonOffset : 0;
  }

  /** Returns the first marker with a higher epoch than {@code afterEpoch}. */
  public @Nullable Marker findMarkerAfter(long afterEpoch) {
    EpochHistory next = findSuffixStart(node -> node.epoch > afterEpoch);
    return next == null ? null : next.getLastMarker();
  }

  /** Returns the markers with a higher epoch than {@code afterEpoch}, in order. */
  public List<Marker> listMarkersAfter(long afterEpoch) {
    var markers = new ArrayList<Marker>();
    for (EpochHistory node = this;
        node.markerCount > 0 && node.epoch > afterEpoch;
        node = node.previous) {
      markers.add(node.getLastMarker());
    }
    return markers.reversed();
  }

  /**
   * Returns the last term that starts at or before {@code position}, in a log that ends at {@code
   * logEnd}.
   */
  public Term findTerm(LogPosition position, LogPosition logEnd) {
    EpochHistory next =
        findSuffixStart(node -> position.isBefore(node.termStart.getLastMarkerPosition()));
    return next == null
        ? new Term(termStart.getLastMarkerPosition(), logEnd)
        : new Term(
            next.previous.termStart.getLastMarkerPosition(),
            new LogPosition(next.previous.epoch, next.offset));
  }

  /** Returns the first markers of the last {@code maxCount} terms, in order. */
  public List<LogPosition> listLastTermStarts(int maxCount) {
    var starts = new ArrayList<LogPosition>(maxCount);
    for (EpochHistory node = termStart;
        node.markerCount > 0 && starts.size() < maxCount;
        node = node.previous.termStart) {
      starts.add(node.getLastMarkerPosition());
    }
    return starts.reversed();
  }

  /** Adds {@code markers}, and drops none. */
  public EpochHistory addMarkers(List<Marker> markers) {
    EpochHistory history = this;
    for (Marker marker : markers) {
      history = new EpochHistory(history, marker);
    }
    return history;
  }

  /**
   * Adds {@code marker}, and drops the inner markers of its term whose epochs have no entry at or
   * after the last committed one.
   */
  public EpochHistory addMarker(Marker marker, long commitOffset) {
    var retained = new ArrayList<>(List.of(marker));
    EpochHistory base = this;
    for (; marker.continuesTerm() && base.continuesTerm(); base = base.previous) {
      long endOffset = retained.getLast().position().offset();
      if (endOffset > base.offset && endOffset >= commitOffset) {
        retained.add(base.getLastMarker());
      }
    }
    return base.addMarkers(retained.reversed());
  }

  /** Returns the markers up to and including that of {@code lastEpoch}. */
  public EpochHistory truncateAfter(long lastEpoch) {
    return removeSuffix(node -> node.epoch > lastEpoch);
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof EpochHistory history
        && listMarkersAfter(0).equals(history.listMarkersAfter(0));
  }

  @Override
  public int hashCode() {
    return Long.hashCode(epoch);
  }

  @Override
  public String toString() {
    return "history(markerCount=%d, lastMarker=%s)".formatted(markerCount, getLastMarker());
  }

  private boolean continuesTerm() {
    return termStart.markerCount < markerCount;
  }

  private Marker getLastMarker() {
    return new Marker(getLastMarkerPosition(), continuesTerm());
  }

  private EpochHistory removeSuffix(Predicate<EpochHistory> isInSuffix) {
    EpochHistory start = findSuffixStart(isInSuffix);
    return start == null ? this : start.previous;
  }

  /** Returns the first marker that satisfies {@code isInSuffix}, as all later ones must. */
  private @Nullable EpochHistory findSuffixStart(Predicate<EpochHistory> isInSuffix) {
    EpochHistory start = null;
    EpochHistory node = this;
    while (node.markerCount > 0 && isInSuffix.test(node)) {
      start = node;
      node = node.jump.markerCount > 0 && isInSuffix.test(node.jump) ? node.jump : node.previous;
    }
    return start;
  }
}
