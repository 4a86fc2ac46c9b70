package io.chainlog.simulator.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class ProcessorTest {
  private static final long MILLISECOND_NANOS = 1_000_000;

  private final EventLoop loop = new EventLoop(1, null);
  private final List<Long> finishTimesMs = new ArrayList<>();

  @Test
  void runsOneThreadOnOneCoreAtATime() {
    var processor = new Processor(loop, 4);

    submitTasks(processor.createThread(), 3);
    loop.runFor(100 * MILLISECOND_NANOS);

    assertThat(finishTimesMs).containsExactly(1L, 2L, 3L);
    assertThat(processor.getBusyNanos()).isEqualTo(3 * MILLISECOND_NANOS);
  }

  @Test
  void runsAsManyThreadsAsItHasCores() {
    var processor = new Processor(loop, 2);

    for (int index = 0; index < 3; index++) {
      submitTasks(processor.createThread(), 1);
    }
    loop.runFor(100 * MILLISECOND_NANOS);

    assertThat(finishTimesMs).containsExactly(1L, 1L, 2L);
  }

  @Test
  void preemptsABusyThreadAfterItsTimeSlice() {
    var processor = new Processor(loop, 1);
    Processor.SimulatedThread busyThread = processor.createThread();
    for (int index = 0; index < 50; index++) {
      busyThread.submitTask(MILLISECOND_NANOS, () -> {});
    }

    submitTasks(processor.createThread(), 1);
    loop.runFor(100 * MILLISECOND_NANOS);

    assertThat(finishTimesMs).containsExactly(4L);
  }

  @Test
  void delaysTasksByTheStolenShareAndReportsIt() {
    var processor = new Processor(loop, 2);
    processor.setStolenTime(new StolenTime(75, MILLISECOND_NANOS));
    submitTasks(processor.createThread(), 1000);
    loop.runFor(10_000 * MILLISECOND_NANOS);

    assertThat(finishTimesMs.getLast()).isBetween(3_700L, 4_300L);
    assertThat(processor.getStealNanos() / MILLISECOND_NANOS)
        .isEqualTo(finishTimesMs.getLast() - 1000);
  }

  private void submitTasks(Processor.SimulatedThread thread, int taskCount) {
    for (int index = 0; index < taskCount; index++) {
      thread.submitTask(
          MILLISECOND_NANOS, () -> finishTimesMs.add(loop.getNowNanos() / MILLISECOND_NANOS));
    }
  }
}
