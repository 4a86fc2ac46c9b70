package io.chainlog.bench.report;

import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * A fault that fired, and the recovery of the chains that held its targets.
 *
 * @param intervalEndNanos when the next later fault fired, or the end of the last phase
 * @param fullLengthAfterMs null if a chain had not recovered when the run ended
 */
public record FaultOutcome(
    int faultIndex,
    long firedNanos,
    long intervalEndNanos,
    List<String> processes,
    Set<Integer> affectedLogs,
    @Nullable Double fullLengthAfterMs,
    @Nullable Double fullyCopiedAfterMs,
    long copiedBytes) {

  private static final long IN_FLIGHT_NANOS = 20_000_000;

  /** Returns whether an append was normally in flight when the interval ended. */
  boolean isDelayedByNextFault(long intendedNanos, long resultNanos) {
    return resultNanos >= intervalEndNanos && intervalEndNanos - intendedNanos < IN_FLIGHT_NANOS;
  }

  boolean containsTime(long timeNanos) {
    return timeNanos >= firedNanos && timeNanos < intervalEndNanos;
  }
}
