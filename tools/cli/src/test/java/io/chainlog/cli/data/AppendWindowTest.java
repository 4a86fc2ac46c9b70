package io.chainlog.cli.data;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayDeque;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class AppendWindowTest {
  private static final Duration TIMEOUT = Duration.ofSeconds(15);

  @ParameterizedTest
  @ValueSource(longs = {64_000, 8_000_000, 1_000_000_000})
  void keepsEveryAppendWithinHalfOfItsTimeout(long bitsPerSecond) {
    var window = new AppendWindow(TIMEOUT);
    var submitTimes = new ArrayDeque<Long>();
    long nowNanos = 0;
    for (int index = 0; index < 100_000; index++) {
      while (!window.isFull()) {
        window.addAppend(1000);
        submitTimes.add(nowNanos);
      }
      nowNanos += 8_000_000_000_000L / bitsPerSecond;
      long latencyNanos = nowNanos - submitTimes.remove();
      assertThat(latencyNanos).isLessThan(TIMEOUT.toNanos() / 2);
      window.removeAppend(1000, latencyNanos);
    }
  }
}
