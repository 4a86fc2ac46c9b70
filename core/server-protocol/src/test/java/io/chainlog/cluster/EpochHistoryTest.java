package io.chainlog.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.chainlog.cluster.EpochHistory.Marker;
import io.chainlog.cluster.EpochHistory.Term;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class EpochHistoryTest {
  private static final LogPosition LOG_END = new LogPosition(9, 500);

  /** Terms of the epochs 1 to 4, 6, and 8 to 9. The markers of epochs 2 and 3 were dropped. */
  private static final EpochHistory HISTORY =
      EpochHistory.EMPTY.addMarkers(
          List.of(
              startTerm(1, 0),
              continueTerm(4, 30),
              startTerm(6, 100),
              startTerm(8, 100),
              continueTerm(9, 200)));

  @Test
  void attributesAnOffsetToTheLastOfSeveralMarkersAtIt() {
    assertThat(HISTORY.getEpochAt(99)).isEqualTo(4);
    assertThat(HISTORY.getEpochAt(100)).isEqualTo(8);
    assertThat(HISTORY.findMarkerAfter(6)).isEqualTo(startTerm(8, 100));
    assertThat(HISTORY.findMarkerAfter(9)).isNull();
    assertThat(HISTORY.truncateAfter(5).listMarkersAfter(0))
        .containsExactly(startTerm(1, 0), continueTerm(4, 30));
  }

  @Test
  void acceptsBatchesOfDroppedEpochsOnlyWithinTheirTerm() {
    assertThat(LongStream.range(0, 11).filter(epoch -> HISTORY.containsBatch(epoch, 29)))
        .containsExactly(1L, 2L, 3L, 4L);

    assertThat(LongStream.range(0, 11).filter(epoch -> HISTORY.containsBatch(epoch, 100)))
        .containsExactly(8L, 9L);
    assertThat(HISTORY.findCommonOffset(new LogPosition(2, 120), 500)).isEqualTo(100);
    assertThat(HISTORY.findCommonOffset(new LogPosition(5, 120), 500)).isZero();
  }

  @Test
  void endsTheCommonPrefixWhereEitherLogLeftTheTerm() {
    Term term = HISTORY.findTerm(new LogPosition(1, 0), LOG_END);

    assertThat(term.findCommonEnd(new Term(term.start(), new LogPosition(5, 110))))
        .isEqualTo(new LogPosition(4, 100));
    assertThat(term.findCommonEnd(new Term(term.start(), new LogPosition(2, 20))))
        .isEqualTo(new LogPosition(2, 20));
  }

  @Test
  void answersAnUnknownTermWithThePrecedingOne() {
    assertThat(HISTORY.findTerm(new LogPosition(7, 100), LOG_END).start())
        .isEqualTo(new LogPosition(6, 100));
    assertThat(HISTORY.findTerm(new LogPosition(6, 90), LOG_END).start())
        .isEqualTo(new LogPosition(1, 0));
    assertThat(
            EpochHistory.createHistory(List.of(new LogPosition(2, 0)))
                .findTerm(new LogPosition(1, 0), LOG_END))
        .isEqualTo(new Term(LogPosition.ZERO, LogPosition.ZERO));
  }

  @Test
  void staysBoundedThroughAMillionEpochsOfOneHead() {
    EpochHistory history = EpochHistory.EMPTY.addMarker(startTerm(1, 0), 0);
    for (long epoch = 2; epoch <= 1_000_000; epoch++) {
      // Two of three epochs have no entry.
      long offset = epoch / 3 * 10;
      history = history.addMarker(continueTerm(epoch, offset), Math.max(0, offset - 15));
    }

    assertThat(history.getMarkerCount()).isEqualTo(4);
    assertThat(history.getEpochAt(3_333_314)).isEqualTo(999_995);
  }

  @Test
  void findsEveryMarkerOfALongHistory() {
    var history =
        EpochHistory.createHistory(
            LongStream.rangeClosed(1, 200_000)
                .mapToObj(epoch -> new LogPosition(epoch, 2 * epoch))
                .toList());

    assertThat(
            LongStream.rangeClosed(0, 400_001)
                .filter(offset -> history.getEpochAt(offset) != offset / 2))
        .isEmpty();
  }

  private static Marker startTerm(long epoch, long offset) {
    return new Marker(new LogPosition(epoch, offset), false);
  }

  private static Marker continueTerm(long epoch, long offset) {
    return new Marker(new LogPosition(epoch, offset), true);
  }
}
