package io.chainlog.replication.health;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class NoiseHistoryTest {
  private final NoiseHistory history = new NoiseHistory(MILLISECONDS.toNanos(8));

  @Test
  void reportsTheExcessThatTwoPeersHaveReached() {
    recordEndedDelay("a", 90, 1_000);
    recordEndedDelay("a", 80, 2_000);
    assertThat(history.computeNoiseMs()).as("with one peer").isZero();

    recordEndedDelay("b", 30, 3_000);
    recordEndedDelay("c", 20, 4_000);
    assertThat(history.computeNoiseMs()).isEqualTo(22);
  }

  @Test
  void ignoresDelaysThatAreTooLongOverlappingPendingOrDiscarded() {
    recordEndedDelay("a", 90, 1_000);

    recordEndedDelay("overlapping", 90, 1_010);
    recordEndedDelay("faulty", 200, 2_000);
    history.recordDelay("pending", MILLISECONDS.toNanos(90), MILLISECONDS.toNanos(3_000));
    history.recordDelay("discarded", MILLISECONDS.toNanos(90), MILLISECONDS.toNanos(4_000));
    history.discardPendingDelay("discarded");
    history.recordDelay("discarded", 0, MILLISECONDS.toNanos(4_000));

    assertThat(history.computeNoiseMs()).isZero();
  }

  @Test
  void forgetsDelaysAfterTwoIntervals() {
    recordEndedDelay("a", 30, 1_000);
    recordEndedDelay("b", 30, 2_000);

    history.handleTick(MILLISECONDS.toNanos(60_000));
    assertThat(history.computeNoiseMs()).isEqualTo(22);
    history.handleTick(MILLISECONDS.toNanos(120_000));
    assertThat(history.computeNoiseMs()).isZero();
  }

  private void recordEndedDelay(String nodeId, long delayMs, long endMs) {
    history.recordDelay(nodeId, MILLISECONDS.toNanos(delayMs), MILLISECONDS.toNanos(endMs));
    history.recordDelay(nodeId, 0, MILLISECONDS.toNanos(endMs));
  }
}
