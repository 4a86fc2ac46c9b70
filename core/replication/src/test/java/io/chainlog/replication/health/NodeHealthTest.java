package io.chainlog.replication.health;

import static org.assertj.core.api.Assertions.assertThat;

import io.chainlog.protocol.Scheduler;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class NodeHealthTest implements Scheduler {
  private long nowNanos;

  @ParameterizedTest
  @CsvSource({"0, 75, true", "200, 400, false", "50000, 1000, false"})
  void timeoutsFollowTheRunQueueDelay(long delayMicros, long silenceTimeoutMs, boolean isStalled) {
    var health = new NodeHealth(this, () -> TimeUnit.MICROSECONDS.toNanos(delayMicros));
    for (int second = 0; second < 20; second++) {
      nowNanos += TimeUnit.SECONDS.toNanos(1);
      health.handleTick();
    }
    health.recordSync(0);

    assertThat(health.getSilenceTimeoutNanos())
        .isEqualTo(TimeUnit.MILLISECONDS.toNanos(silenceTimeoutMs));
    assertThat(health.isPeerDiskStalled(TimeUnit.MILLISECONDS.toNanos(300), 0))
        .isEqualTo(isStalled);
  }

  @Override
  public void schedule(long delayNanos, Runnable task) {}

  @Override
  public long getMonotonicNanos() {
    return nowNanos;
  }

  @Override
  public long getWallClockMillis() {
    return 0;
  }
}
