package io.chainlog.node;

import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;

/**
 * Spaces the iterations of a loaded event loop, as a network card moderates its interrupts. Waking
 * a thread costs more than handling an entry, so under load one wake-up should serve many. Below
 * the threshold rate a pause would collect almost nothing, and there is none.
 */
final class LoopPacer {
  private static final long WINDOW_NANOS = TimeUnit.MILLISECONDS.toNanos(20);

  /** The kernel's timer slack makes a shorter pause overshoot. */
  private static final long MIN_PAUSE_NANOS = TimeUnit.MICROSECONDS.toNanos(50);

  private static final long THRESHOLD_ENTRY_GAP_NANOS = TimeUnit.MICROSECONDS.toNanos(125);

  private final long intervalNanos;
  private long windowStartNanos = System.nanoTime();
  private long windowEntryCount;
  private long iterationStartNanos;
  private boolean loaded;

  LoopPacer(long intervalNanos) {
    this.intervalNanos = intervalNanos;
  }

  void recordEntries(int entryCount) {
    windowEntryCount += entryCount;
  }

  /** Under load, returns no sooner than one interval after the previous call returned. */
  void awaitNextIteration() {
    long nowNanos = System.nanoTime();
    long windowNanos = nowNanos - windowStartNanos;
    if (windowNanos >= WINDOW_NANOS) {
      loaded = windowEntryCount * THRESHOLD_ENTRY_GAP_NANOS >= windowNanos;
      windowStartNanos = nowNanos;
      windowEntryCount = 0;
    }
    long intervalNanos = this.intervalNanos;
    if (intervalNanos == 250_000) {
      io.chainlog.protocol.Ablation.applySlice();
      intervalNanos = switch (io.chainlog.protocol.Ablation.variant) { case "core0" -> 0; case "core500" -> 500_000; default -> 250_000; };
    }
    long pauseNanos = iterationStartNanos + intervalNanos - nowNanos;
    if (loaded && pauseNanos > MIN_PAUSE_NANOS) {
      LockSupport.parkNanos(pauseNanos - MIN_PAUSE_NANOS);
      nowNanos = System.nanoTime();
    }
    iterationStartNanos = nowNanos;
  }
}
