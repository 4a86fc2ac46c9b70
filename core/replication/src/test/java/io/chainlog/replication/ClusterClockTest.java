package io.chainlog.replication;

import static org.assertj.core.api.Assertions.assertThat;

import io.chainlog.cluster.ClusterTime;
import io.chainlog.protocol.Scheduler;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class ClusterClockTest implements Scheduler {
  private static final long ORIGIN_MS = 1_800_000_000_000L;
  private static final long STEP_MS = TimeUnit.DAYS.toMillis(30);

  private final ClusterClock clock = new ClusterClock(this);
  private long elapsedMs;

  @Override
  public long getMonotonicNanos() {
    return TimeUnit.MILLISECONDS.toNanos(elapsedMs);
  }

  @Override
  public long getWallClockMillis() {
    return ORIGIN_MS + elapsedMs + STEP_MS;
  }

  @Override
  public void schedule(long delayNanos, Runnable task) {
    throw new UnsupportedOperationException("the clock has no timers");
  }

  private void receiveTime(long errorMs, int hostCount) {
    clock.recordTime(new ClusterTime(ORIGIN_MS + elapsedMs + errorMs, hostCount), 0);
  }

  private long measureErrorMs() {
    return clock.readTimestampMs() - ORIGIN_MS - elapsedMs;
  }

  @Test
  void followsStepOfOneHostOnlyAfterItHasLasted() {
    receiveTime(0, 3);
    elapsedMs += 60_000;

    receiveTime(STEP_MS, 1);
    assertThat(measureErrorMs()).isZero();
    assertThat(clock.findConfirmedTimeMs()).isEmpty();

    elapsedMs += 10_000;
    receiveTime(STEP_MS, 1);
    assertThat(measureErrorMs()).isEqualTo(STEP_MS);
  }

  @Test
  void followsMoreHostsAtOnce() {
    receiveTime(STEP_MS, 1);

    receiveTime(0, 2);

    assertThat(measureErrorMs()).isZero();
  }

  @Test
  void ignoresDelayOfReply() {
    receiveTime(0, 3);
    elapsedMs += 20_000;

    clock.recordTime(new ClusterTime(ORIGIN_MS, 3), 20_000);

    assertThat(measureErrorMs()).isZero();
  }
}
