package io.chainlog.node.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class LoopPacerTest {
  @ParameterizedTest
  @CsvSource({
    "1, 16, 0, 0",
    "10, 16, 0, 250",
    "1, 16, 80, 2500",
    "1, 16, 5000, 12500",
    "100, 16, 5000, 250",
    "1, 1048576, 5000, 0",
  })
  void intervalFollowsTheRateAndTheRunQueueDelay(
      int entriesPerMs, int entryBytes, long runQueueDelayMicros, long expectedIntervalMicros) {
    var pacer = new LoopPacer(250_000, 0);
    long intervalNanos = 0;
    for (long timeMs = 1; timeMs <= 30; timeMs++) {
      pacer.recordEntries(entriesPerMs, entriesPerMs * entryBytes);
      intervalNanos = pacer.finishIteration(timeMs * 1_000_000, runQueueDelayMicros * 1000);
    }

    assertThat(intervalNanos).isEqualTo(expectedIntervalMicros * 1000);
  }
}
