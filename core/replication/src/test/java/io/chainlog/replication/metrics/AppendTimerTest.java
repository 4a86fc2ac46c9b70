package io.chainlog.replication.metrics;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class AppendTimerTest {
  private static final long MILLISECOND_NANOS = 1_000_000;

  private long nowNanos;
  private int clockReadCount;
  private final LatencyHistogram histogram = new LatencyHistogram();
  private final AppendTimer timer =
      new AppendTimer(
          histogram,
          () -> {
            clockReadCount++;
            return nowNanos;
          },
          100);

  @Test
  void timesEachEntryFromItsOwnArrivalToItsOwnCommit() {
    nowNanos = 8 * MILLISECOND_NANOS;
    timer.recordAdmission(101, 0);
    timer.recordAdmission(101, MILLISECOND_NANOS);
    timer.recordAdmission(106, timer.readArrivalNanos());

    nowNanos += MILLISECOND_NANOS;
    timer.recordFlush(103);
    nowNanos += MILLISECOND_NANOS;
    timer.recordAdmission(110, timer.readArrivalNanos());
    timer.recordFlush(110);

    assertThat(LatencyHistogram.getBoundsSeconds())
        .startsWith(0.00025, 0.0005, 0.001, 0.002, 0.003, 0.005, 0.01);
    assertThat(histogram.copyCounts()).startsWith(4, 0, 2, 3, 0, 0, 1, 0);
    assertThat(histogram.getSumSeconds()).isEqualTo(0.017);
  }

  @Test
  void readsClockTwiceForAnyNumberOfAppendsInOneFlush() {
    for (long endOffset = 101; endOffset <= 1100; endOffset++) {
      timer.recordAdmission(endOffset, timer.readArrivalNanos());
    }
    nowNanos = 3_600_000 * MILLISECOND_NANOS;
    timer.recordFlush(1100);

    assertThat(clockReadCount).isEqualTo(2);
    assertThat(histogram.copyCounts()).endsWith(0, 1000);
  }
}
