package io.chainlog.client.queue;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

final class RetryTimerTest {
  @Test
  void endsTheRunningDelayAtAReset() {
    var timer = new RetryTimer();
    for (int count = 0; count < 10; count++) {
      timer.startBackoff();
    }

    timer.resetBackoff();

    assertThat(timer.getRemainingNanos()).isNotPositive();
  }
}
