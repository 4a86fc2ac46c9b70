package io.chainlog.node;

import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;

/**
 * Spaces the iterations of a loaded event loop, as a network card moderates its interrupts. Waking
 * a thread costs more than handling an entry, so under load one wake-up should serve many. Below
 * the threshold rate a pause would collect almost nothing, and there is none.
 */
final class LoopPacer {
  /** A longer interval saves CPU and adds latency; see {@code journal/node-threads.md}. */
  private static final long INTERVAL_NANOS = TimeUnit.MICROSECONDS.toNanos(500);

  private static final long WINDOW_NANOS = TimeUnit.MILLISECONDS.toNanos(20);

  /** The kernel's timer slack makes a shorter pause overshoot. */
  private static final long MIN_PAUSE_NANOS = TimeUnit.MICROSECONDS.toNanos(50);

  private static final int MIN_ENTRIES_PER_INTERVAL = 4;

  private long windowStartNanos = System.nanoTime();
  private long windowEntryCount;
  private long iterationStartNanos;
  private boolean loaded;

  void recordEntries(int entryCount) {
    windowEntryCount += entryCount;
  }

  /** Under load, returns no sooner than one interval after the previous call returned. */
  void awaitNextIteration() {
    long nowNanos = System.nanoTime();
    long windowNanos = nowNanos - windowStartNanos;
    if (windowNanos >= WINDOW_NANOS) {
      loaded = windowEntryCount * INTERVAL_NANOS >= MIN_ENTRIES_PER_INTERVAL * windowNanos;
      windowStartNanos = nowNanos;
      windowEntryCount = 0;
    }
    long pauseNanos = iterationStartNanos + INTERVAL_NANOS - nowNanos;
    if (loaded && pauseNanos > MIN_PAUSE_NANOS) {
      LockSupport.parkNanos(pauseNanos - MIN_PAUSE_NANOS);
      nowNanos = System.nanoTime();
    }
    iterationStartNanos = nowNanos;
  }
}
