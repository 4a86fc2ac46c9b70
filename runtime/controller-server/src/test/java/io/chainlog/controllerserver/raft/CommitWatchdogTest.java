package io.chainlog.controllerserver.raft;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class CommitWatchdogTest {
  private final CommitWatchdog watchdog = new CommitWatchdog();

  @Test
  void doublesTimeoutUntilNextCommit() {
    assertThat(Stream.generate(() -> measureTimeoutMs(5)).limit(5))
        .containsExactly(2000L, 4000L, 8000L, 16_000L, 16_000L);
    assertThat(measureTimeoutMs(6)).isEqualTo(2000);
  }

  private long measureTimeoutMs(long commitIndex) {
    assertThat(watchdog.recordCheck(false, commitIndex, 9)).isFalse();
    long elapsedMs = LeaderWatch.CHECK_INTERVAL_MS;
    while (!watchdog.recordCheck(true, commitIndex, 9) && elapsedMs < 60_000) {
      elapsedMs += LeaderWatch.CHECK_INTERVAL_MS;
    }
    return elapsedMs;
  }
}
