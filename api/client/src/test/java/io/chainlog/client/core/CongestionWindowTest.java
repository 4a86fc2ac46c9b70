package io.chainlog.client.core;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import org.junit.jupiter.api.Test;

class CongestionWindowTest {
  private static final int APPEND_BYTES = 1024;
  private static final long ROUND_TRIP_NANOS = 1_000_000;

  private final CongestionWindow window = new CongestionWindow(new RoundTripEstimator());

  @Test
  void doublesAfterRefusalWhileOtherClientsDelayTheHead() {
    runRoundTrip(10_000_000);
    window.recordRefusal();

    var appendCounts = new ArrayList<Integer>();
    for (int round = 0; round < 10; round++) {
      appendCounts.add(runRoundTrip(500_000_000));
    }

    assertThat(appendCounts).containsExactly(1, 2, 4, 8, 16, 32, 64, 128, 128, 128);
  }

  /** Fills the window, acknowledges everything after {@code delayNanos}, and returns the count. */
  private int runRoundTrip(long delayNanos) {
    int appendCount = 0;
    for (; window.hasSpace(APPEND_BYTES); appendCount++) {
      window.addAttempt(APPEND_BYTES);
    }
    for (int index = 0; index < appendCount; index++) {
      window.removeAttempt(APPEND_BYTES);
      window.recordAcknowledgement(APPEND_BYTES, delayNanos, ROUND_TRIP_NANOS);
    }
    return appendCount;
  }
}
