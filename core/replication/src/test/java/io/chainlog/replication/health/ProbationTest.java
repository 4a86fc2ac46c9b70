package io.chainlog.replication.health;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.api.Test;

class ProbationTest {
  private final Probation probation =
      new Probation(
          new Probation.Policy(
              Duration.ofNanos(50), Duration.ofNanos(10_000), Duration.ofNanos(3_000)));

  @Test
  void settlesJustAboveThePeriodOfAnIntermittentFault() {
    for (long nowNanos = 0; nowNanos <= 60_000; nowNanos += 600) {
      probation.recordFault(nowNanos);
    }

    assertThat(probation.isActive(60_799)).isTrue();
    assertThat(probation.isActive(60_800)).isFalse();
  }

  @Test
  void startsAgainAtTheMinimumAfterALongIntervalWithoutFaults() {
    probation.recordFault(0);
    probation.recordFault(100);
    probation.recordFault(5_000);

    assertThat(probation.isActive(5_049)).isTrue();
    assertThat(probation.isActive(5_050)).isFalse();
  }
}
