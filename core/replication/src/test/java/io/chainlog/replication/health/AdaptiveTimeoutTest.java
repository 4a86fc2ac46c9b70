package io.chainlog.replication.health;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class AdaptiveTimeoutTest {
  private final AdaptiveTimeout timeout = new AdaptiveTimeout(75, 2000, 3, 0);
  private long nowNanos;

  private long runSeconds(int secondCount, long delayMs) {
    for (int second = 0; second < secondCount; second++) {
      timeout.recordDelay(MILLISECONDS.toNanos(delayMs));
      nowNanos += SECONDS.toNanos(1);
      timeout.handleTick(nowNanos);
    }
    return timeout.getTimeoutNanos() / 1_000_000;
  }

  @Test
  void ignoresOneOutlierButFollowsRepeatedDelays() {
    assertThat(runSeconds(10, 1)).isEqualTo(75);
    assertThat(runSeconds(1, 200)).isEqualTo(75);
    assertThat(runSeconds(1, 60)).isEqualTo(180);
    assertThat(runSeconds(10, 1)).isEqualTo(75);
  }

  @Test
  void followsOneDelayAtOnceAndForAtMostHalfASecond() {
    assertThat(runSeconds(10, 1)).isEqualTo(75);
    timeout.recordDelay(MILLISECONDS.toNanos(40));

    for (int elapsedMs = 25; elapsedMs <= 500; elapsedMs += 25) {
      timeout.handleTick(nowNanos + MILLISECONDS.toNanos(elapsedMs));
      assertThat(timeout.getTimeoutNanos())
          .isEqualTo(MILLISECONDS.toNanos(elapsedMs < 500 ? 120 : 75));
    }
  }

  @Test
  void staysBelowItsMaximum() {
    assertThat(runSeconds(3, 60_000)).isEqualTo(2000);
  }
}
