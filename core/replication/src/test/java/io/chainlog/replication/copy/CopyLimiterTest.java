package io.chainlog.replication.copy;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class CopyLimiterTest {
  private static final long LIMIT_BYTES_PER_SECOND = 100_000;

  private final CopyLimiter limiter = new CopyLimiter(0);

  @Test
  void reportsLimitAsRateUntilNextFetchIsDue() {
    limiter.recordCopy(3 * LIMIT_BYTES_PER_SECOND, LIMIT_BYTES_PER_SECOND, 0);

    assertThat(limiter.estimateRate(300_000, LIMIT_BYTES_PER_SECOND, SECONDS.toNanos(1)))
        .isEqualTo(LIMIT_BYTES_PER_SECOND);
    assertThat(limiter.estimateRate(0, LIMIT_BYTES_PER_SECOND, SECONDS.toNanos(2)))
        .isEqualTo(LIMIT_BYTES_PER_SECOND);
    assertThat(limiter.estimateRate(0, LIMIT_BYTES_PER_SECOND, SECONDS.toNanos(4))).isZero();
  }

  @Test
  void reportsMeasuredRateWithoutLimit() {
    limiter.recordCopy(300_000, 0, 0);

    assertThat(limiter.estimateRate(300_000, 0, SECONDS.toNanos(1))).isEqualTo(300_000);
  }
}
