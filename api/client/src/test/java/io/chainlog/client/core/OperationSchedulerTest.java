package io.chainlog.client.core;

import static org.assertj.core.api.Assertions.assertThat;

import io.chainlog.testkit.ManualScheduler;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class OperationSchedulerTest {
  private int runCount;

  @ParameterizedTest
  @CsvSource({"100, 50", "10000, 4"})
  void sweepsALargeBacklogLessOften(int operationCount, int expectedSweepCount) {
    var scheduler = ManualScheduler.createNearOverflow();
    var operations = new OperationScheduler(scheduler);
    for (int index = 0; index < operationCount; index++) {
      operations.listOperation(new DueOperation(), scheduler.getMonotonicNanos(), 0);
    }

    scheduler.advanceMillis(200);

    assertThat(runCount / operationCount).isBetween(expectedSweepCount - 1, expectedSweepCount + 1);
  }

  private final class DueOperation extends PendingOperation {
    @Override
    long advanceState(long nowNanos) {
      runCount++;
      return 0;
    }
  }
}
