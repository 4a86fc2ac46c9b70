package io.chainlog.replication.chain;

import static org.assertj.core.api.Assertions.assertThat;

import io.chainlog.cluster.EpochHistory;
import io.chainlog.cluster.EpochHistory.Marker;
import io.chainlog.cluster.LogPosition;
import io.chainlog.cluster.OffsetRanges;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class HistoryRepairTest {
  /** Terms of the epochs 1, 3 to 6, and 9. The markers of epochs 4 and 5 were dropped. */
  private static final EpochHistory SOURCE =
      createHistory(startTerm(1, 0), startTerm(3, 100), continueTerm(6, 250), startTerm(9, 300));

  @Test
  void keepsOwnEpochThatSourceHasDroppedAtItsFirstHeldOffset() {
    assertThat(repairHistory(createHistory(startTerm(4, 0)), 150, 200, 200))
        .isEqualTo(createHistory(startTerm(1, 0), startTerm(3, 100), continueTerm(4, 150)));
  }

  @Test
  void leavesConflictingUncommittedSuffixToAlignment() {
    assertThat(repairHistory(createHistory(startTerm(6, 0), startTerm(8, 310)), 260, 300, 320))
        .isEqualTo(SOURCE.truncateAfter(6).addMarkers(List.of(startTerm(8, 310))));
  }

  @ParameterizedTest
  @CsvSource({"7, 260, 300", "10, 310, 320", "6, 260, 301", "3, 99, 200"})
  void keepsHistoryWithCommittedEntryOutsideTermOfSource(
      long epoch, long firstHeldOffset, long commitOffset) {
    EpochHistory rebuilt = createHistory(startTerm(epoch, 0));

    assertThat(repairHistory(rebuilt, firstHeldOffset, commitOffset, commitOffset))
        .isSameAs(rebuilt);
  }

  @Test
  void keepsHistoryWhoseEarlierEpochSourceLacks() {
    EpochHistory rebuilt = createHistory(startTerm(7, 0), startTerm(9, 300));

    assertThat(repairHistory(rebuilt, 260, 320, 320)).isSameAs(rebuilt);
  }

  private static EpochHistory repairHistory(
      EpochHistory rebuilt, long firstHeldOffset, long commitOffset, long endOffset) {
    return HistoryRepair.repairHistory(
        rebuilt,
        OffsetRanges.createRanges(firstHeldOffset, endOffset),
        commitOffset,
        endOffset,
        SOURCE);
  }

  private static EpochHistory createHistory(Marker... markers) {
    return EpochHistory.EMPTY.addMarkers(List.of(markers));
  }

  private static Marker startTerm(long epoch, long offset) {
    return new Marker(new LogPosition(epoch, offset), /* continuesTerm= */ false);
  }

  private static Marker continueTerm(long epoch, long offset) {
    return new Marker(new LogPosition(epoch, offset), /* continuesTerm= */ true);
  }
}
