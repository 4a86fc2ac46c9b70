package io.chainlog.replication.read;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class CatchUpRateLimiterTest {
  private final CatchUpRateLimiter catchUpLimiter = new CatchUpRateLimiter(0);

  @Test
  void allowsThreeEntriesForEachCommittedEntry() {
    assertThat(catchUpLimiter.tryAcquireEntries(300, 0)).isTrue();

    assertThat(catchUpLimiter.tryAcquireEntries(300, 99)).isFalse();
    assertThat(catchUpLimiter.tryAcquireEntries(300, 100)).isTrue();
  }

  @Test
  void accumulatesNothingWhileReaderIsPaused() {
    assertThat(catchUpLimiter.tryAcquireEntries(300, 1_000_000)).isTrue();
    assertThat(catchUpLimiter.tryAcquireEntries(300, 1_000_000)).isFalse();
  }

  @Test
  void allowsNothingForOldEntries() {
    catchUpLimiter.recordLag(3_600_000);

    assertThat(catchUpLimiter.tryAcquireEntries(1, 1000)).isFalse();
  }
}
