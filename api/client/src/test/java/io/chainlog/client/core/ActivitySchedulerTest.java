package io.chainlog.client.core;

import static org.assertj.core.api.Assertions.assertThat;

import io.chainlog.client.testing.ManualScheduler;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ActivitySchedulerTest {
  private int runCount;

  @ParameterizedTest
  @CsvSource({"100, 50", "10000, 4"})
  void sweepsALargeBacklogLessOften(int activityCount, int expectedSweepCount) {
    var scheduler = new ManualScheduler();
    var activities = new ActivityScheduler(scheduler);
    for (int index = 0; index < activityCount; index++) {
      activities.listActivity(new DueActivity(), scheduler.getMonotonicNanos(), 0);
    }

    scheduler.advanceMillis(200);

    assertThat(runCount / activityCount).isBetween(expectedSweepCount - 1, expectedSweepCount + 1);
  }

  private final class DueActivity extends Activity {
    @Override
    long advanceState(long nowNanos) {
      runCount++;
      return 0;
    }
  }
}
