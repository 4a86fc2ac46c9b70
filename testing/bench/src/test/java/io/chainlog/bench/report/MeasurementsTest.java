package io.chainlog.bench.report;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

class MeasurementsTest {
  private static final int LOG_COUNT = 1024;

  @Test
  void keepsAllLogsOfOneShard() {
    Measurements measurements = createMeasurements();
    measurements.limitSize(LOG_COUNT, 1);

    assertThat(measurements.logAppends.get(0)).hasSize(LOG_COUNT);
  }

  @Test
  void boundsTheResultOfOneOfManyShards() {
    Measurements measurements = createMeasurements();
    List<LongWaits.Episode> worstEpisodes = measurements.longWaits.selectWorstEpisodes();
    measurements.limitSize(LOG_COUNT, 128);

    assertThat(measurements.logAppends.get(0)).hasSize(64).containsKeys(0, 16, 1008);
    assertThat(measurements.logAppendCounts.get(0)).hasSize(LOG_COUNT);
    assertThat(measurements.longWaits.episodes.values())
        .containsExactlyInAnyOrderElementsOf(worstEpisodes);
  }

  private static Measurements createMeasurements() {
    var measurements = new Measurements();
    for (int log = 0; log < LOG_COUNT; log++) {
      long latencyNanos = (100L + log) * 1_000_000;
      measurements.getLogAppends(0, log).recordNanos(latencyNanos);
      measurements.addLogAppendCount(0, log, 1);
      measurements.longWaits.recordAppend(log, 0, latencyNanos);
    }
    return measurements;
  }
}
