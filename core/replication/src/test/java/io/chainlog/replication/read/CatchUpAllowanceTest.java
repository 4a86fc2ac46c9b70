package io.chainlog.replication.read;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class CatchUpAllowanceTest {
  private final CatchUpAllowance allowance = new CatchUpAllowance(0);

  @Test
  void allowsThreeEntriesForEachCommittedEntry() {
    assertThat(allowance.tryAcquireEntries(300, 0)).isTrue();

    assertThat(allowance.tryAcquireEntries(300, 99)).isFalse();
    assertThat(allowance.tryAcquireEntries(300, 100)).isTrue();
  }

  @Test
  void accumulatesNothingWhileReaderIsPaused() {
    assertThat(allowance.tryAcquireEntries(300, 1_000_000)).isTrue();
    assertThat(allowance.tryAcquireEntries(300, 1_000_000)).isFalse();
  }

  @Test
  void allowsNothingForOldEntries() {
    allowance.recordLag(3_600_000);

    assertThat(allowance.tryAcquireEntries(1, 1000)).isFalse();
  }
}
