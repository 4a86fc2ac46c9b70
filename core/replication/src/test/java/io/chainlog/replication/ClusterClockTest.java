package io.chainlog.replication;

import static org.assertj.core.api.Assertions.assertThat;

import io.chainlog.cluster.ClusterTime;
import io.chainlog.testkit.ManualScheduler;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class ClusterClockTest {
  private static final long ORIGIN_MS = 1_800_000_000_000L;
  private static final long STEP_MS = TimeUnit.DAYS.toMillis(30);

  private final ManualScheduler scheduler = new ManualScheduler(0, ORIGIN_MS + STEP_MS, 0);
  private final ClusterClock clock = new ClusterClock(scheduler);

  private void receiveTime(long errorMs, int hostCount) {
    clock.recordTime(
        new ClusterTime(ORIGIN_MS + scheduler.getElapsedMillis() + errorMs, hostCount), 0);
  }

  private long measureErrorMs() {
    return clock.readTimestampMs() - ORIGIN_MS - scheduler.getElapsedMillis();
  }

  @Test
  void followsStepOfOneHostOnlyAfterItHasLasted() {
    receiveTime(0, 3);
    scheduler.skipTime(60_000);

    receiveTime(STEP_MS, 1);
    assertThat(measureErrorMs()).isZero();
    assertThat(clock.findConfirmedTimeMs()).isEmpty();

    scheduler.skipTime(10_000);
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
    scheduler.skipTime(20_000);

    clock.recordTime(new ClusterTime(ORIGIN_MS, 3), 20_000);

    assertThat(measureErrorMs()).isZero();
  }

  @Test
  void assignsNoTimestampWhileAnotherHostCanBreakTie() {
    clock.recordTime(ClusterTime.PENDING, 0);
    assertThat(clock.canAssignTimestamps()).isFalse();

    receiveTime(0, 2);
    clock.recordTime(ClusterTime.PENDING, 0);

    assertThat(clock.canAssignTimestamps()).isTrue();
    assertThat(measureErrorMs()).isZero();
    assertThat(clock.isWallClockSteady()).isFalse();
  }

  @Test
  void reportsWallClockThatAgreesWithSeveralHostsAsSteady() {
    receiveTime(STEP_MS, 1);
    assertThat(clock.isWallClockSteady()).isFalse();

    receiveTime(STEP_MS, 2);

    assertThat(clock.isWallClockSteady()).isTrue();
  }
}
