package io.chainlog.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class UnitsTest {
  @Test
  void distinguishesDecimalFromBinaryUnits() {
    assertThat(Units.parseBytes("4096")).isEqualTo(4096);
    assertThat(Units.parseBytes("2TB")).isEqualTo(2_000_000_000_000L);
    assertThat(Units.parseBytes("2 tib")).isEqualTo(2L << 40);
  }

  @Test
  void requiresUnitOfNonZeroDuration() {
    assertThat(Units.parseDuration("10d")).isEqualTo(Duration.ofDays(10));
    assertThat(Units.parseDuration("0")).isZero();
    assertThatIllegalArgumentException().isThrownBy(() -> Units.parseDuration("10"));
  }

  @Test
  void refusesCapitalMThatMayMeanMonths() {
    assertThatIllegalArgumentException().isThrownBy(() -> Units.parseDuration("6M"));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"", "-1", "1.500MB", "1,500", "5G", "99999999999TB", "99999999999999999999"})
  void refusesAmbiguousOrOversizedSize(String text) {
    assertThatIllegalArgumentException()
        .isThrownBy(() -> Units.parseBytes(text))
        .withMessageContaining("'" + text + "'");
  }
}
