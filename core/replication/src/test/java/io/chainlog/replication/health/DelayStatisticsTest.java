package io.chainlog.replication.health;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class DelayStatisticsTest {
  private final DelayStatistics statistics = new DelayStatistics();
  private long nowNanos;

  @Test
  void followsTheThirdOutlierForTenSeconds() {
    recordIntervals(40, 1);
    recordIntervals(2, 900);
    recordIntervals(1, 1);
    assertThat(statistics.getTailNanos()).isEqualTo(1);

    recordIntervals(1, 70);
    recordIntervals(30, 1);
    assertThat(statistics.getTailNanos()).isEqualTo(70);

    recordIntervals(10, 1);
    assertThat(statistics.getTailNanos()).isEqualTo(1);
  }

  @Test
  void keepsTheTailThroughAnIdlePeriod() {
    recordIntervals(10, 70);
    nowNanos += TimeUnit.HOURS.toNanos(1);
    recordIntervals(2, 1);

    assertThat(statistics.getTailNanos()).isEqualTo(70);
  }

  private void recordIntervals(int intervalCount, long delayNanos) {
    for (int index = 0; index < intervalCount; index++) {
      nowNanos += TimeUnit.MILLISECONDS.toNanos(250);
      statistics.recordDelay(delayNanos, nowNanos);
    }
  }
}
