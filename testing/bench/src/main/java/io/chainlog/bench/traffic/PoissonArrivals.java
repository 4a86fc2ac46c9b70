package io.chainlog.bench.traffic;

import io.chainlog.bench.workload.Workload.Phase;
import java.util.List;
import java.util.function.ToDoubleFunction;
import java.util.random.RandomGenerator;

/** The arrival times of a Poisson process whose rate is constant within each phase. */
public final class PoissonArrivals {
  /** The next time after the last arrival. */
  public static final long NEVER = Long.MAX_VALUE;

  private final List<Phase> phases;
  private final ToDoubleFunction<Phase> ratePerS;
  private final RandomGenerator random;
  private int phaseIndex;
  private long nextNanos;

  public PoissonArrivals(
      List<Phase> phases, ToDoubleFunction<Phase> ratePerS, RandomGenerator random) {
    this.phases = phases;
    this.ratePerS = ratePerS;
    this.random = random;
    advanceTime();
  }

  public long getNextNanos() {
    return nextNanos;
  }

  /** Returns the next arrival time and draws the one after it. */
  public long takeArrival() {
    long arrivalNanos = nextNanos;
    advanceTime();
    return arrivalNanos;
  }

  private void advanceTime() {
    for (; phaseIndex < phases.size(); phaseIndex++) {
      Phase phase = phases.get(phaseIndex);
      double gapNanos = random.nextExponential() * 1e9 / ratePerS.applyAsDouble(phase);
      if (gapNanos < (double) (phase.endNanos() - nextNanos - 1)) {
        nextNanos += Math.round(gapNanos);
        return;
      }
      // The process has no memory, so it may restart at the boundary with the next rate.
      nextNanos = phase.endNanos();
    }
    nextNanos = NEVER;
  }
}
