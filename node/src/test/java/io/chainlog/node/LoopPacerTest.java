package io.chainlog.node;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class LoopPacerTest {
  @ParameterizedTest
  @CsvSource({
    "1, 0, 0",
    "10, 0, 250",
    "1, 80, 2500",
    "1, 5000, 12500",
    "100, 5000, 250",
  })
  void intervalFollowsTheRateAndTheRunQueueDelay(
      int entriesPerMs, long runQueueDelayMicros, long expectedIntervalMicros) {
    var pacer = new LoopPacer(250_000, 0);
    long intervalNanos = 0;
    for (long timeMs = 1; timeMs <= 30; timeMs++) {
      pacer.recordEntries(entriesPerMs);
      intervalNanos = pacer.finishIteration(timeMs * 1_000_000, runQueueDelayMicros * 1000);
    }

    assertThat(intervalNanos).isEqualTo(expectedIntervalMicros * 1000);
  }
}
