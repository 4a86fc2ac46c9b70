package io.chainlog.client.core;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class LagTrendTest {
  private static final int CREDIT_BYTES = 1 << 20;

  private final LagTrend trend = new LagTrend(300_000_000);
  private long nowMs;
  private long timestampMs = 1_800_000_000_000L;
  private long receivedBytes;

  @Test
  void reportsDeliveryAtHalfOfTheLogsRate() {
    assertThat(countReports(4, 200, 100, CREDIT_BYTES)).isZero();
    assertThat(countReports(1, 200, 100, CREDIT_BYTES)).isEqualTo(1);
  }

  @Test
  void ignoresRepeatedStallsAfterWhichTheReaderCatchesUp() {
    for (int stall = 0; stall < 10; stall++) {
      assertThat(countReports(5, 200, 200, CREDIT_BYTES)).isZero();
      assertThat(countReports(1, 2200, 200, CREDIT_BYTES)).isZero();
      assertThat(countReports(5, 200, 600, CREDIT_BYTES)).isZero();
    }
  }

  @Test
  void waitsUntilAMoveWouldDiscardLessThanWasDelivered() {
    assertThat(countReports(300, 200, 0, CREDIT_BYTES / 128)).isZero();
    assertThat(countReports(100, 200, 0, CREDIT_BYTES / 128)).isEqualTo(1);
  }

  private int countReports(int batchCount, long elapsedMs, long advanceMs, int batchBytes) {
    int reportCount = 0;
    for (int index = 0; index < batchCount; index++) {
      nowMs += elapsedMs;
      timestampMs += advanceMs;
      receivedBytes += batchBytes;
      reportCount +=
          trend.recordBatch(nowMs * 1_000_000, timestampMs, receivedBytes, CREDIT_BYTES) ? 1 : 0;
    }
    return reportCount;
  }
}
