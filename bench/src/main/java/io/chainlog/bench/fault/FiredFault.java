package io.chainlog.bench.fault;

import java.util.List;

/**
 * A fault that has started.
 *
 * @param endNanos when it was undone or its processes were restarted; {@link #NEVER} until then
 */
public record FiredFault(int faultIndex, long firedNanos, long endNanos, List<String> processIds) {
  public static final long NEVER = Long.MAX_VALUE;
}
