package io.chainlog.bench.monitor;

import java.util.List;

/**
 * A fault that has started.
 *
 * @param endNanos when it was undone or its processes were restarted; {@link #NEVER} until then
 * @param exited whether it ended its processes
 */
public record FiredFault(
    int faultIndex, long firedNanos, long endNanos, List<String> processIds, boolean exited) {
  public static final long NEVER = Long.MAX_VALUE;

  public FiredFault withEnd(long timeNanos) {
    return new FiredFault(faultIndex, firedNanos, timeNanos, processIds, exited);
  }
}
