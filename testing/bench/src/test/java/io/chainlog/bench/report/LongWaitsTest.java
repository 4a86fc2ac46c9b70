package io.chainlog.bench.report;

import static org.assertj.core.api.Assertions.assertThat;

import io.chainlog.bench.report.LongWaits.Episode;
import org.junit.jupiter.api.Test;

class LongWaitsTest {
  private static final long MILLISECOND_NANOS = 1_000_000;

  @Test
  void mergesShardsByLogAndInterval() {
    var first = new LongWaits();
    first.recordAppend(3, 1_010 * MILLISECOND_NANOS, 150 * MILLISECOND_NANOS);
    first.recordAppend(3, 1_020 * MILLISECOND_NANOS, 99 * MILLISECOND_NANOS);
    first.recordAppend(3, 1_100 * MILLISECOND_NANOS, 100 * MILLISECOND_NANOS);
    var second = new LongWaits();
    second.recordAppend(3, 1_050 * MILLISECOND_NANOS, 400 * MILLISECOND_NANOS);
    second.recordAppend(4, 1_000 * MILLISECOND_NANOS, 200 * MILLISECOND_NANOS);

    first.addWaits(second);

    assertThat(first.selectWorstEpisodes())
        .containsExactly(
            new Episode(4, 1.0, 200, 1), new Episode(3, 1.05, 400, 2), new Episode(3, 1.1, 100, 1));
  }

  @Test
  void reportsOnlyTheWorstEpisodes() {
    var waits = new LongWaits();
    for (int log = 0; log < 1_500; log++) {
      waits.recordAppend(log, 0, (100 + log) * MILLISECOND_NANOS);
    }

    assertThat(waits.selectWorstEpisodes()).hasSize(1_000).allMatch(wait -> wait.log() >= 500);
  }
}
