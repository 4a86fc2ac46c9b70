package io.chainlog.replication.copy;

import static org.assertj.core.api.Assertions.assertThat;

import io.chainlog.protocol.Scheduler;
import io.chainlog.replication.Ticks;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongConsumer;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Syncs and round trips follow each other, and take 1 ms unless a read has just started. */
class BulkPacerTest {
  private static final long MILLISECOND_NANOS = 1_000_000;

  /** Runs every task in the next step, which the pacer treats as an early timer. */
  private static final class SteppedScheduler implements Scheduler {
    final List<Runnable> tasks = new ArrayList<>();
    long nowMs;

    @Override
    public long getMonotonicNanos() {
      return nowMs * MILLISECOND_NANOS;
    }

    @Override
    public long getWallClockMillis() {
      return nowMs;
    }

    @Override
    public void schedule(long delayNanos, Runnable task) {
      tasks.add(task);
    }
  }

  private final class OperationSeries {
    private final LongConsumer recorder;
    long disturbedDurationMs = 1;
    private long durationMs = 1;
    private long endMs = 1;

    OperationSeries(LongConsumer recorder) {
      this.recorder = recorder;
    }

    void runStep() {
      if (scheduler.nowMs == endMs) {
        recorder.accept(durationMs * MILLISECOND_NANOS);
        durationMs = scheduler.nowMs - lastReadMs < 10 ? disturbedDurationMs : 1;
        endMs += durationMs;
      }
    }
  }

  private final SteppedScheduler scheduler = new SteppedScheduler();
  private final BulkPacer pacer = new BulkPacer(scheduler);
  private final OperationSeries syncs = new OperationSeries(pacer::recordSync);
  private final OperationSeries roundTrips = new OperationSeries(pacer::recordRoundTrip);
  private long lastReadMs = -1000;
  private int readCount;

  @BeforeEach
  void measureUndisturbedTimes() {
    runFor(1000);
  }

  @Test
  void raisesRateWhileTransfersDelayNothing() {
    submitEndlessReads();
    runFor(1000);

    assertThat(runFor(1000)).isGreaterThan(900);
  }

  @Test
  void fallsToMinimumRateWhenTransfersDelaySyncs() {
    syncs.disturbedDurationMs = 50;
    submitEndlessReads();
    runFor(5000);

    assertThat(runFor(1000)).isBetween(14, 40);
  }

  @Test
  void fallsToMinimumRateWhenTransfersDelayMessages() {
    roundTrips.disturbedDurationMs = 50;
    submitEndlessReads();
    runFor(5000);

    assertThat(runFor(1000)).isBetween(14, 40);
  }

  @Test
  void keepsUndisturbedTimeWhileTransfersOfOtherNodesDelaySyncs() {
    syncs.disturbedDurationMs = 10;
    // Other nodes read at all times but the pause at 3000 ms.
    while (scheduler.nowMs < 4500) {
      if (scheduler.nowMs < 2980 || scheduler.nowMs >= 3100) {
        lastReadMs = scheduler.nowMs;
      }
      runFor(1);
    }
    submitEndlessReads();
    runFor(500);

    assertThat(pacer.isCongested()).isTrue();
  }

  @Test
  void restoresInitialRateWithoutDemand() {
    for (int count = 0; count < 100; count++) {
      pacer.recordSourceCongestion();
      runFor(200);
    }
    runFor(100);
    submitEndlessReads();

    assertThat(runFor(100)).isGreaterThan(15);
  }

  @Test
  void keepsRateNearDemandThatArrivesInBursts() {
    for (int burst = 0; burst < 400; burst++) {
      for (int count = 0; count < 4; count++) {
        pacer.submitRead(() -> BulkPacer.CHUNK_BYTES);
      }
      runFor(10);
    }
    submitEndlessReads();

    assertThat(runFor(10)).isLessThan(50);
  }

  @Test
  void ignoresOneSlowSync() {
    submitEndlessReads();
    runFor(500);

    pacer.recordSync(400 * MILLISECOND_NANOS);
    runFor(25);

    assertThat(pacer.isCongested()).isFalse();
  }

  @Test
  void startsFetchBeforeQueuedReads() {
    for (int count = 0; count < 100; count++) {
      submitEndlessReads();
    }
    var precedingReadCounts = new ArrayList<Integer>();
    pacer.submitFetch(
        () -> {
          precedingReadCounts.add(readCount);
          return BulkPacer.CHUNK_BYTES;
        });
    runFor(1000);

    assertThat(precedingReadCounts).containsExactly(0);
  }

  @Test
  void keepsRateThatCopyDeadlineRequires() {
    syncs.disturbedDurationMs = 50;
    pacer.addRequiredRate(50_000_000);
    submitEndlessReads();
    runFor(5000);

    assertThat(runFor(1000)).isBetween(85, 130);
  }

  private void submitEndlessReads() {
    pacer.submitRead(
        () -> {
          readCount++;
          lastReadMs = scheduler.nowMs;
          submitEndlessReads();
          return 1_000_000;
        });
  }

  /** Returns the number of reads of 1 MB that started. */
  private int runFor(int durationMs) {
    int initialCount = readCount;
    for (int step = 0; step < durationMs; step++) {
      scheduler.nowMs++;
      List<Runnable> tasks = List.copyOf(scheduler.tasks);
      scheduler.tasks.clear();
      tasks.forEach(Runnable::run);
      syncs.runStep();
      roundTrips.runStep();
      if (scheduler.getMonotonicNanos() % Ticks.TICK_NANOS == 0) {
        pacer.handleTick();
      }
    }
    return readCount - initialCount;
  }
}
