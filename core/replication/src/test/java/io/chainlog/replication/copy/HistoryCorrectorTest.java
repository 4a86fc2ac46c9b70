package io.chainlog.replication.copy;

import static org.assertj.core.api.Assertions.assertThat;

import io.chainlog.cluster.EpochHistory;
import io.chainlog.cluster.LogPosition;
import io.chainlog.cluster.OffsetRange;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class HistoryCorrectorTest {
  /** Epoch 3 is proven up to offset 100, and epoch 9 from offset 200 on. */
  private static final EpochHistory REBUILT =
      EpochHistory.createHistory(List.of(new LogPosition(3, 0), new LogPosition(9, 100)));

  private static final OffsetRange MISSING = new OffsetRange(100, 200);

  @Test
  void insertsBatchesInAnyOrder() {
    EpochHistory history = insertBatch(REBUILT, 7, 150, 160);
    history = insertBatch(history, 3, 100, 120);
    history = insertBatch(history, 9, 160, 200);
    history = insertBatch(history, 5, 120, 150);

    assertThat(history)
        .isEqualTo(
            EpochHistory.createHistory(
                List.of(
                    new LogPosition(3, 0),
                    new LogPosition(5, 120),
                    new LogPosition(7, 150),
                    new LogPosition(9, 160))));
  }

  @Test
  void keepsOffsetsAfterBatchInLaterEpoch() {
    assertThat(insertBatch(REBUILT, 3, 100, 120).containsBatch(3, 120)).isFalse();
  }

  @ParameterizedTest
  @CsvSource({"2, 100, 120", "10, 100, 120", "5, 190, 210"})
  void ignoresBatchThatContradictsProvenEpoch(long epoch, long firstOffset, long endOffset) {
    assertThat(insertBatch(REBUILT, epoch, firstOffset, endOffset)).isSameAs(REBUILT);
  }

  @Test
  void ignoresBatchAfterHeldEntryOfLaterEpoch() {
    assertThat(
            HistoryCorrector.insertBatch(
                REBUILT, 300, new LogPosition(5, 310), new OffsetRange(300, 400)))
        .isSameAs(REBUILT);
  }

  private static EpochHistory insertBatch(
      EpochHistory history, long epoch, long firstOffset, long endOffset) {
    return HistoryCorrector.insertBatch(
        history, firstOffset, new LogPosition(epoch, endOffset), MISSING);
  }
}
