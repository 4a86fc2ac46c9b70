package io.chainlog.replication.health;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.chainlog.cluster.PeerNoise;
import io.chainlog.cluster.Suspicion.Severity;
import org.junit.jupiter.api.Test;

class FailureTimeoutsTest {
  private static final long UPTIME_NANOS = MILLISECONDS.toNanos(60_000);
  private static final long MAX_TOLERATED_NANOS = MILLISECONDS.toNanos(PeerNoise.MAX_TOLERATED_MS);

  @Test
  void classifiesDelayAsStalledAtTheMaximumToleranceAlthoughNoiseHasRaisedTheTimeout() {
    FailureTimeouts timeouts =
        FailureTimeouts.createMinimum(FailureTimeouts.DEFAULT_MINIMUM_NANOS, UPTIME_NANOS)
            .raiseTo(MILLISECONDS.toNanos(60), 0);

    assertThat(timeouts.classifyDelay(MAX_TOLERATED_NANOS - 1)).isEqualTo(Severity.LATE);
    assertThat(timeouts.classifyDelay(MAX_TOLERATED_NANOS)).isEqualTo(Severity.STALLED);
  }

  @Test
  void keepsTheMultipleOfTheStartupTimeout() {
    FailureTimeouts timeouts =
        FailureTimeouts.createMinimum(FailureTimeouts.DEFAULT_MINIMUM_NANOS, 0);

    assertThat(timeouts.classifyDelay(MILLISECONDS.toNanos(407))).isEqualTo(Severity.LATE);
    assertThat(timeouts.classifyDelay(MILLISECONDS.toNanos(408))).isEqualTo(Severity.STALLED);
  }

  @Test
  void keepsTheMultipleOfTheConfiguredTimeout() {
    FailureTimeouts timeouts =
        FailureTimeouts.createMinimum(MILLISECONDS.toNanos(200), UPTIME_NANOS);

    assertThat(timeouts.classifyDelay(MILLISECONDS.toNanos(599))).isEqualTo(Severity.LATE);
    assertThat(timeouts.classifyDelay(MILLISECONDS.toNanos(600))).isEqualTo(Severity.STALLED);
  }
}
