package io.chainlog.replication.metrics;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class AppendStageTimerTest {
  private static final long MILLISECOND_NANOS = 1_000_000;

  private long nowNanos;

  @Test
  void splitsTheWaitOfSampledEntriesIntoStages() {
    var latencies = new NodeLatencies();
    var timer = new AppendStageTimer(latencies, () -> nowNanos, 100);
    for (long endOffset = 101; endOffset <= 132; endOffset++) {
      timer.recordAdmission(endOffset, 0);
    }

    nowNanos = MILLISECOND_NANOS;
    timer.recordProgress(132, 100, 100);
    nowNanos = 3 * MILLISECOND_NANOS;
    timer.recordProgress(132, 132, 100);
    nowNanos = 7 * MILLISECOND_NANOS;
    timer.recordProgress(132, 132, 116);

    assertThat(latencies.sealStage().getSumSeconds()).isEqualTo(32 * 0.001);
    assertThat(latencies.syncStage().getSumSeconds()).isEqualTo(32 * 0.002);
    assertThat(latencies.commitStage().getSumSeconds()).isEqualTo(16 * 0.004);
  }
}
