package io.chainlog.replication.health;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class DelayStatisticsTest {
  private final DelayStatistics statistics = new DelayStatistics();
  private long nowNanos;

  @Test
  void followsADelayOfThreeSecondsInTen() {
    for (long delayNanos : new long[] {900, 900, 70}) {
      assertThat(statistics.getTailNanos()).isLessThanOrEqualTo(1);
      recordIntervals(1, delayNanos);
      recordIntervals(7, 1);
    }
    assertThat(statistics.getTailNanos()).isEqualTo(70);

    recordIntervals(20, 1);
    assertThat(statistics.getTailNanos()).isEqualTo(1);
  }

  @Test
  void followsABurstOnlyWhileItLasts() {
    recordIntervals(5, 70);
    assertThat(statistics.getTailNanos()).isEqualTo(70);

    recordIntervals(2, 1);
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
