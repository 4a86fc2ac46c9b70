package io.chainlog.replication.copy;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class CopyDeadlineTest {
  private static final long SECOND_NANOS = 1_000_000_000;

  private final CopyDeadline deadline = new CopyDeadline(100 * SECOND_NANOS, 0, 0);

  @Test
  void raisesRateOfLateCopyToAtMostTwiceTheEvenRate() {
    assertThat(deadline.computeMinBytesPerSecond(0, 0, 1000)).isEqualTo(10);
    assertThat(deadline.computeMinBytesPerSecond(50 * SECOND_NANOS, 250, 750)).isEqualTo(15);
    assertThat(deadline.computeMinBytesPerSecond(200 * SECOND_NANOS, 900, 100)).isEqualTo(20);
  }

  @Test
  void predictsMissFromMeanRate() {
    assertThat(deadline.isMissed(SECOND_NANOS, 0, 1000)).isFalse();
    assertThat(deadline.isMissed(20 * SECOND_NANOS, 210, 790)).isFalse();
    assertThat(deadline.isMissed(20 * SECOND_NANOS, 190, 810)).isTrue();
  }
}
