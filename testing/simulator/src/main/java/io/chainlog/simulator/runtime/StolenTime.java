package io.chainlog.simulator.runtime;

import java.util.random.RandomGenerator;

/**
 * What the host of a virtual machine withholds from its cores, in slices of random length.
 *
 * @param percent of the demanded processor time, from 0 to 99
 */
public record StolenTime(int percent, long meanSliceNanos) {
  public static final StolenTime NONE = new StolenTime(0, 0);

  long drawSliceNanos(RandomGenerator random) {
    return (long) (random.nextExponential() * (double) meanSliceNanos);
  }

  /** Returns the processor time between two slices. */
  long drawRunNanos(RandomGenerator random) {
    return percent == 0 ? Long.MAX_VALUE : drawSliceNanos(random) * (100 - percent) / percent;
  }
}
