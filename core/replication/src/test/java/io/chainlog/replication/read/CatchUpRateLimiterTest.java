package io.chainlog.replication.read;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class CatchUpRateLimiterTest {
  private static final int ENTRIES_PER_READ = 300;

  private final CatchUpRateLimiter catchUpLimiter = new CatchUpRateLimiter(0);

  @Test
  void allowsThreeEntriesForEachCommittedEntry() {
    assertThat(countAllowedReads(0)).isEqualTo(1);

    assertThat(countAllowedReads(99)).isZero();
    assertThat(countAllowedReads(100)).isEqualTo(1);
  }

  @Test
  void allowsTheSameRateIfCommitsComeInBursts() {
    assertThat(countAllowedReads(0)).isEqualTo(1);

    assertThat(countAllowedReads(1000)).isEqualTo(10);
    assertThat(countAllowedReads(2000)).isEqualTo(10);
  }

  @Test
  void boundsTheBurstOfAReaderThatWasPaused() {
    assertThat(countAllowedReads(1_000_000)).isEqualTo(65);
  }

  @Test
  void allowsNothingForOldEntries() {
    catchUpLimiter.recordLag(3_600_000);

    assertThat(countAllowedReads(1000)).isZero();
  }

  private int countAllowedReads(long commitOffset) {
    int readCount = 0;
    while (catchUpLimiter.tryAcquireEntries(ENTRIES_PER_READ, ENTRIES_PER_READ, commitOffset)) {
      readCount++;
    }
    return readCount;
  }
}
