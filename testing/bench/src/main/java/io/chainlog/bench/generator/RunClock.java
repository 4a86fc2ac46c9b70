package io.chainlog.bench.generator;

import java.util.concurrent.TimeUnit;

/**
 * The time since the start of the first phase, which is negative before it. The processes of one
 * machine share {@link System#nanoTime}, so they share this clock. Different machines do not.
 */
public record RunClock(long startNanos) {
  public long getTimeNanos() {
    return System.nanoTime() - startNanos;
  }

  public void sleepUntil(long timeNanos) throws InterruptedException {
    TimeUnit.NANOSECONDS.sleep(timeNanos - getTimeNanos());
  }
}
