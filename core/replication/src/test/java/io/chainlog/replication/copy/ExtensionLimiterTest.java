package io.chainlog.replication.copy;

import static io.chainlog.replication.copy.ExtensionLimiter.PERMIT_TIMEOUT_NANOS;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class ExtensionLimiterTest {
  private static final int MAX_PERMIT_COUNT = 8;

  private final ExtensionLimiter limiter = new ExtensionLimiter(MAX_PERMIT_COUNT);

  @Test
  void admitsOneFurtherLogForEachReleaseOrTimeout() {
    for (int logId = 0; logId < MAX_PERMIT_COUNT; logId++) {
      assertThat(limiter.tryAcquirePermit(logId, /* nowNanos= */ logId)).isTrue();
    }
    assertThat(limiter.tryAcquirePermit(1000, 1000)).isFalse();
    assertThat(limiter.tryAcquirePermit(0, 1000)).as("log 0 still has its permit").isTrue();

    limiter.releasePermit(5);
    assertThat(limiter.tryAcquirePermit(1000, 1000)).isTrue();
    assertThat(limiter.tryAcquirePermit(1001, PERMIT_TIMEOUT_NANOS - 1)).isFalse();

    assertThat(limiter.tryAcquirePermit(1001, PERMIT_TIMEOUT_NANOS)).isTrue();
    assertThat(limiter.tryAcquirePermit(1002, PERMIT_TIMEOUT_NANOS)).isFalse();
  }
}
