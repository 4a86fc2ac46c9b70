package io.chainlog.node.client;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class RoundPacerTest {
  private RoundPacer pacer = new RoundPacer(2_000_000, 2, /* hasSyncs= */ true, 0);

  @ParameterizedTest
  @CsvSource({"1, 100, 0", "50, 1, 0", "8, 200, 0", "300, 1, 1900", "300, 3, 0"})
  void alignsRoundsOnlyUnderLoad(
      int connectionCount, int requestsPerConnection, long expectedMicros) {
    recordRequests(connectionCount, requestsPerConnection);
    long nowNanos = RoundPacer.WINDOW_NANOS + 100_000;

    assertThat(pacer.computeNextPollNanos(nowNanos) - nowNanos).isEqualTo(expectedMicros * 1000);
  }

  @Test
  void doesNotPaceAfterAnIdlePeriod() {
    recordRequests(300, 1);
    pacer.computeNextPollNanos(RoundPacer.WINDOW_NANOS);
    recordRequests(300, 1);
    long nowNanos = 100 * RoundPacer.WINDOW_NANOS;

    assertThat(pacer.computeNextPollNanos(nowNanos)).isEqualTo(nowNanos);
  }

  @Test
  void pacesAGatewayAtAnyRate() {
    pacer = new RoundPacer(2_000_000, 2, /* hasSyncs= */ false, 0);
    recordRequests(300, 3);
    long nowNanos = RoundPacer.WINDOW_NANOS + 100_000;

    assertThat(pacer.computeNextPollNanos(nowNanos) - nowNanos).isEqualTo(1_900_000);
  }

  private void recordRequests(int connectionCount, int requestsPerConnection) {
    for (int connection = 0; connection < connectionCount; connection++) {
      long windowNanos = -1;
      for (int request = 0; request < requestsPerConnection; request++) {
        windowNanos = pacer.recordRequest(windowNanos);
      }
    }
  }
}
