package io.chainlog.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class EpochHistoryTest {
  private static EpochHistory createHistory(long... epochsAndOffsets) {
    EpochHistory history = EpochHistory.EMPTY;
    for (int index = 0; index < epochsAndOffsets.length; index += 2) {
      history =
          history.addMarker(new LogPosition(epochsAndOffsets[index], epochsAndOffsets[index + 1]));
    }
    return history;
  }

  @Test
  void attributesAnOffsetToTheLastOfSeveralMarkersAtIt() {
    EpochHistory history = createHistory(1, 0, 2, 10, 5, 10, 6, 20);

    assertThat(history.getEpochAt(9)).isEqualTo(1);
    assertThat(history.getEpochAt(10)).isEqualTo(5);
    assertThat(history.findMarkerAfter(2)).isEqualTo(new LogPosition(5, 10));
    assertThat(history.findMarkerAfter(6)).isNull();
    assertThat(history.truncateAfter(4)).isEqualTo(createHistory(1, 0, 2, 10));
  }

  @Test
  void endsTheCommonPrefixWhereTheReferenceLeftTheEpoch() {
    assertThat(createHistory(1, 0).findCommonPosition(110, createHistory(1, 0, 3, 100)))
        .isEqualTo(new LogPosition(1, 100));
  }

  @Test
  void excludesAMarkerThatTheReferenceLacks() {
    assertThat(createHistory(1, 0, 2, 90).findCommonPosition(110, createHistory(1, 0, 3, 100)))
        .isEqualTo(new LogPosition(1, 90));
  }

  @Test
  void keepsAShorterLogWhole() {
    assertThat(createHistory(1, 0).findCommonPosition(50, createHistory(1, 0, 3, 100)))
        .isEqualTo(new LogPosition(1, 50));
  }

  @Test
  void sharesNothingWithoutACommonMarker() {
    assertThat(createHistory(1, 0).findCommonPosition(5, createHistory(2, 0)))
        .isEqualTo(LogPosition.ZERO);
  }
}
