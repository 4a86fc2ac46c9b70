package io.chainlog.node.runtime;

import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;

/**
 * Spaces the iterations of a loaded event loop, as a network card moderates its interrupts. Waking
 * a thread costs more than handling an entry, so under load one wake-up should serve many. Below
 * the threshold rate a pause would collect almost nothing, and there is none.
 */
final class LoopPacer {
  /**
   * Makes the interval grow with the thread's run-queue delay, at any rate. That lets 300 nodes on
   * 32 cores keep up, and the setting {@code oversubscribed} turns it on. It is off otherwise,
   * because it adds tens of milliseconds. See journal/many-processes.md.
   */
  private boolean oversubscribed;

  /** Each such part of the run-queue delay adds one interval. */
  private static final long DELAY_STEP_NANOS = TimeUnit.MICROSECONDS.toNanos(8);

  private static final int MAX_INTERVAL_COUNT = 50;

  /** An iteration of this size has amortized its wake-up, and may have left work behind. */
  private static final int FULL_ITERATION_ENTRY_COUNT = 100;

  private static final int FULL_ITERATION_BYTES = 100 << 10;

  private static final long WINDOW_NANOS = TimeUnit.MILLISECONDS.toNanos(20);

  /** The kernel's timer slack makes a shorter pause overshoot. */
  private static final long MIN_PAUSE_NANOS = TimeUnit.MICROSECONDS.toNanos(50);

  private static final long THRESHOLD_ENTRY_GAP_NANOS = TimeUnit.MICROSECONDS.toNanos(125);

  private final long intervalNanos;
  private final RunQueueDelay runQueueDelay;
  private long windowStartNanos;
  private long windowEntryCount;
  private long iterationStartNanos;
  private long iterationEntryCount;
  private long iterationBytes;

  private boolean loaded;

  LoopPacer(long intervalNanos, long nowNanos) {
    this.intervalNanos = intervalNanos;
    this.runQueueDelay = new RunQueueDelay(RunQueueDelay.THREAD_STATISTICS_FILE, nowNanos);
    this.windowStartNanos = nowNanos;
    this.iterationStartNanos = nowNanos;
  }

  void setOversubscribed() {
    oversubscribed = true;
  }

  void recordEntries(int entryCount, int byteCount) {
    iterationBytes += byteCount;
    iterationEntryCount += entryCount;
  }

  /** Under load, returns no sooner than one interval after the previous call returned. */
  void awaitNextIteration() {
    long nowNanos = System.nanoTime();
    long delayNanos = oversubscribed ? runQueueDelay.measureDelayNanos(nowNanos) : 0;
    long pauseNanos = iterationStartNanos + finishIteration(nowNanos, delayNanos) - nowNanos;
    if (pauseNanos > MIN_PAUSE_NANOS) {
      LockSupport.parkNanos(pauseNanos - MIN_PAUSE_NANOS);
      nowNanos = System.nanoTime();
    }
    iterationStartNanos = nowNanos;
  }

  /** Returns the least nanoseconds from the start of this iteration to the start of the next. */
  long finishIteration(long nowNanos, long runQueueDelayNanos) {
    boolean isFull =
        iterationEntryCount >= FULL_ITERATION_ENTRY_COUNT || iterationBytes >= FULL_ITERATION_BYTES;
    windowEntryCount += iterationEntryCount;
    iterationEntryCount = 0;
    iterationBytes = 0;
    long windowNanos = nowNanos - windowStartNanos;
    if (windowNanos >= WINDOW_NANOS) {
      loaded = windowEntryCount * THRESHOLD_ENTRY_GAP_NANOS >= windowNanos;
      windowStartNanos = nowNanos;
      windowEntryCount = 0;
    }
    long delayStepCount = isFull ? 0 : runQueueDelayNanos / DELAY_STEP_NANOS;
    return intervalNanos * Math.clamp(delayStepCount, loaded ? 1 : 0, MAX_INTERVAL_COUNT);
  }
}
