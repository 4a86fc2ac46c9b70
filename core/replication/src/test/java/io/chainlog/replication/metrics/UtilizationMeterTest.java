package io.chainlog.replication.metrics;

import static org.assertj.core.api.Assertions.assertThat;

import io.chainlog.cluster.NodeUtilization;
import org.junit.jupiter.api.Test;

class UtilizationMeterTest {
  private static final long SECOND_NANOS = 1_000_000_000;

  @Test
  void countsOtherProcessesAsUtilization() {
    NodeUtilization utilization = measureFourCores(30, 1, 1);
    assertThat(utilization.usedMillicores()).isBetween(990, 1000);
    assertThat(utilization.computePercent()).isEqualTo(75);
  }

  @Test
  void limitsIdleCoresToQuota() {
    assertThat(measureFourCores(30, 3, 29).computePercent()).isEqualTo(75);
  }

  @Test
  void dampsBurstOfOneSecond() {
    assertThat(measureFourCores(1, 4, 0).computePercent()).isBetween(20, 35);
  }

  @Test
  void reportsStolenTimeAtOnceAndAddsItToTheCoreThread() {
    var meter = new UtilizationMeter(8);
    for (long second = 0; second <= 30; second++) {
      long timeNanos = second * SECOND_NANOS;
      NodeUtilization utilization =
          meter.recordSample(
              new UtilizationMeter.Sample(
                  timeNanos, timeNanos, 4 * timeNanos, 2 * timeNanos, timeNanos * 45 / 100));
      assertThat(utilization.stealPercent()).isEqualTo(second == 0 ? 0 : 50);
      if (second == 30) {
        assertThat(utilization.coreThreadPercent()).isBetween(89, 90);
      }
    }
  }

  @Test
  void reportsTheSaturationOfAStarvedNodeAfterOneInterval() {
    var meter = new UtilizationMeter(4);
    long intervalNanos = SECOND_NANOS / 4;
    var _ = meter.recordSample(new UtilizationMeter.Sample(0, 0, 0, 0, 0));

    NodeUtilization utilization =
        meter.recordSample(
            new UtilizationMeter.Sample(
                intervalNanos,
                intervalNanos / 5,
                3 * intervalNanos,
                intervalNanos * 4 / 5,
                intervalNanos / 5));

    assertThat(utilization.stealPercent()).isEqualTo(80);
    assertThat(utilization.coreThreadPercent()).isGreaterThanOrEqualTo(99);
  }

  private static NodeUtilization measureFourCores(
      int durationSeconds, int usedCores, int idleCores) {
    var meter = new UtilizationMeter(4);
    NodeUtilization utilization = NodeUtilization.UNKNOWN;
    for (long timeNanos = 0;
        timeNanos <= durationSeconds * SECOND_NANOS;
        timeNanos += SECOND_NANOS) {
      utilization =
          meter.recordSample(
              new UtilizationMeter.Sample(
                  timeNanos, usedCores * timeNanos, idleCores * timeNanos, 0, 0));
    }
    return utilization;
  }
}
