package io.chainlog.storage.io;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

final class ZeroFillPolicyTest {
  private static final int WRITE_BYTES = 32 << 10;

  private final ZeroFillPolicy policy = new ZeroFillPolicy(0);

  @Test
  void fillsForSeveralWritesOfTheSameSize() {
    assertThat(policy.computeFillBytes(WRITE_BYTES, 0)).isGreaterThan(8 * WRITE_BYTES);
  }

  @Test
  void doesNotFillAfterLargeWrite() {
    assertThat(policy.computeFillBytes(WRITE_BYTES + 1, 0)).isZero();
  }

  @Test
  void pausesInProportionToTheDurationOfTheLastFill() {
    policy.recordFill(1, 0, 1000);

    assertThat(policy.computeFillBytes(WRITE_BYTES, 4999)).isZero();
    assertThat(policy.computeFillBytes(WRITE_BYTES, 5000)).isPositive();
  }

  @Test
  void limitsTheRateOfZeros() {
    policy.recordFill(350_000, 0, 0);

    assertThat(policy.computeFillBytes(WRITE_BYTES, 99_999_999)).isZero();
    assertThat(policy.computeFillBytes(WRITE_BYTES, 100_000_000)).isPositive();
  }
}
