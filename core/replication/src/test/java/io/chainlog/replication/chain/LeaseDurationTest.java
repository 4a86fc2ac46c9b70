package io.chainlog.replication.chain;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class LeaseDurationTest {
  private final LeaseDuration duration = new LeaseDuration(MILLISECONDS.toNanos(16), 0);
  private long nowNanos;

  @Test
  void growsPastALongRoundTripAndShrinksAfterIt() {
    assertThat(renewRepeatedly(1)).isEqualTo(16);
    assertThat(renewRepeatedly(100)).isBetween(200, 500);
    assertThat(renewRepeatedly(2_000)).isEqualTo(LeaseGrants.MAX_LEASE_MS);
    assertThat(renewRepeatedly(1)).isEqualTo(16);
  }

  @Test
  void spansTheTicksOfALogWithFewAppends() {
    duration.startRenewal(0);

    assertThat(duration.startRenewal(MILLISECONDS.toNanos(25))).isEqualTo(75);
    assertThat(duration.startRenewal(MILLISECONDS.toNanos(60_000))).isEqualTo(75);
  }

  /** Returns the last lease of successive rounds. */
  private int renewRepeatedly(long roundTripMs) {
    int leaseMs = 0;
    for (int round = 0; round < 10; round++) {
      long sendNanos = nowNanos;
      leaseMs = duration.startRenewal(sendNanos);
      nowNanos += MILLISECONDS.toNanos(roundTripMs);
      duration.recordRound(sendNanos, nowNanos);
    }
    return leaseMs;
  }
}
