package io.chainlog.node.runtime;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.TimeUnit;

/** Measures how long a thread waits for a processor each time it becomes runnable. */
final class RunQueueDelay {
  /** Linux's counters of the reading thread: nanoseconds run, nanoseconds waited, time slices. */
  static final Path THREAD_STATISTICS_FILE = Path.of("/proc/thread-self/schedstat");

  /** A sample covers at least this many calls, so that an idle thread rarely reads the file. */
  static final int SAMPLE_CALL_COUNT = 8;

  private static final long MIN_SAMPLE_NANOS = TimeUnit.MILLISECONDS.toNanos(250);
  private static final long AVERAGING_NANOS = TimeUnit.SECONDS.toNanos(1);

  private final Path statisticsFile;
  private int callCount;
  private long sampleStartNanos;
  private long runNanos;
  private long waitNanos;
  private long sliceCount;
  private long delayNanos;

  RunQueueDelay(Path statisticsFile, long nowNanos) {
    this.statisticsFile = statisticsFile;
    this.sampleStartNanos = nowNanos;
  }

  /**
   * Returns a moving average of the delay. A sample in which the thread ran longer than it waited
   * counts as 0, and so does one on a system without the counters.
   */
  long measureDelayNanos(long nowNanos) {
    long sampleNanos = nowNanos - sampleStartNanos;
    if (++callCount >= SAMPLE_CALL_COUNT && sampleNanos >= MIN_SAMPLE_NANOS) {
      double weight = Math.min(1, (double) sampleNanos / AVERAGING_NANOS);
      delayNanos += (long) (weight * (double) (sampleDelayNanos() - delayNanos));
      callCount = 0;
      sampleStartNanos = nowNanos;
    }
    return delayNanos;
  }

  private long sampleDelayNanos() {
    String[] fields;
    try {
      fields = Files.readString(statisticsFile).strip().split(" ", -1);
    } catch (IOException _) {
      return 0;
    }
    long addedRunNanos = Long.parseLong(fields[0]) - runNanos;
    long addedWaitNanos = Long.parseLong(fields[1]) - waitNanos;
    long addedSliceCount = Long.parseLong(fields[2]) - sliceCount;
    runNanos += addedRunNanos;
    waitNanos += addedWaitNanos;
    sliceCount += addedSliceCount;
    return addedWaitNanos > addedRunNanos ? addedWaitNanos / Math.max(1, addedSliceCount) : 0;
  }
}
