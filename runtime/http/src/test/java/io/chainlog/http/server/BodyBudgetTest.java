package io.chainlog.http.server;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class BodyBudgetTest {
  private final BodyBudget budget = new BodyBudget(4 << 20);
  private final List<String> grantedDestinations = new ArrayList<>();

  @Test
  void grantsOtherDestinationsWhileOneWaits() {
    BodyBudget.Reservation first = requestBytes("waiting", 1 << 20);
    for (int index = 0; index < 8; index++) {
      requestBytes("waiting", 1 << 20);
    }
    requestBytes("whole", 8 << 20).releaseBytes();
    first.releaseBytes();
    first.releaseBytes();

    assertThat(grantedDestinations).containsExactly("waiting", "waiting", "whole", "waiting");
  }

  @Test
  void grantsOnlyUnchargedBodiesAtTheLimit() {
    BodyBudget.Reservation first = requestBytes("a", 8 << 20);
    requestBytes("b", 8 << 20);
    requestBytes("cancelled", 1 << 20).releaseBytes();
    requestBytes("small", 1000);
    first.releaseBytes();

    assertThat(grantedDestinations).containsExactly("a", "b", "small");
  }

  @Test
  void cancelsOnlyAReservationThatWasNotGranted() {
    BodyBudget.Reservation granted = requestBytes("log", 2 << 20);
    BodyBudget.Reservation waiting = requestBytes("log", 2 << 20);
    BodyBudget.Reservation last = requestBytes("log", 2 << 20);

    assertThat(granted.cancelWait()).isFalse();
    assertThat(waiting.cancelWait()).isTrue();
    assertThat(last.isWaiting()).isTrue();

    granted.releaseBytes();
    assertThat(last.cancelWait()).isFalse();
  }

  private BodyBudget.Reservation requestBytes(String destination, int byteCount) {
    return budget.requestReservation(
        destination, byteCount, () -> grantedDestinations.add(destination));
  }

  @Test
  void reportsAStallOnlyToWaitersOfTheUnansweredDestination() {
    var nowNanos = new AtomicLong();
    var timedBudget = new BodyBudget(4 << 20, nowNanos::get);
    var unanswered = timedBudget.requestReservation("down", 2 << 20, () -> {});
    var blocked = timedBudget.requestReservation("down", 1 << 20, () -> {});
    nowNanos.set(BodyBudget.STALL_NANOS - 1);
    timedBudget.requestReservation("up", 1 << 20, () -> {});
    var healthy = timedBudget.requestReservation("up", 1 << 20, () -> {});
    assertThat(blocked.isDestinationStalled()).isFalse();

    nowNanos.incrementAndGet();

    assertThat(blocked.isDestinationStalled()).isTrue();
    assertThat(healthy.isDestinationStalled()).isFalse();
    unanswered.releaseBytes();
    assertThat(blocked.isDestinationStalled()).isFalse();
  }

  @Test
  void leavesSpaceForAHealthyLogWhileSeveralAreUnavailable() {
    var nowNanos = new AtomicLong();
    var timedBudget = new BodyBudget(4 << 20, nowNanos::get);
    for (int attempt = 0; attempt < 8; attempt++) {
      List<BodyBudget.Reservation> unanswered =
          Stream.of("a", "b", "c", "d")
              .map(log -> timedBudget.requestReservation(log, 2 << 20, () -> {}))
              .toList();
      // Only a failed attempt shows that a log is unavailable.
      var healthy = timedBudget.requestReservation("up", attempt < 3 ? 10_000 : 2 << 20, () -> {});
      assertThat(healthy.isWaiting()).as("attempt=%d", attempt).isFalse();
      healthy.releaseBytes();
      nowNanos.addAndGet(BodyBudget.STALL_NANOS);
      unanswered.reversed().forEach(BodyBudget.Reservation::releaseBytes);
    }
  }
}
