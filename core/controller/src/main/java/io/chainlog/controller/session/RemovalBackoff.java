package io.chainlog.controller.session;

import java.util.HashMap;
import java.util.Map;

/** Keeps a node that is removed again and again out of chains for exponentially longer times. */
final class RemovalBackoff {
  private static final int FREE_REMOVAL_COUNT = 2;
  private static final long FIRST_BACKOFF_MS = 1000;
  private static final long MAX_BACKOFF_MS = 32_000;

  /** Removals from several chains within this time have one cause. */
  private static final long COALESCING_WINDOW_MS = 250;

  /** A node that is not removed for this long after its backoff starts with a clean record. */
  private static final long RESET_MS = 20_000;

  private record History(int removalCount, long removalTimeMs, long backoffEndMs) {}

  private final Map<String, History> histories = new HashMap<>();

  void recordRemoval(String nodeId, long nowMs) {
    History last = histories.get(nodeId);
    if (last != null && nowMs - last.removalTimeMs() < COALESCING_WINDOW_MS) {
      return;
    }
    int count =
        last == null || nowMs - last.backoffEndMs() >= RESET_MS ? 1 : last.removalCount() + 1;
    int doublingCount = Math.min(count - FREE_REMOVAL_COUNT - 1, Integer.SIZE);
    long backoffMs =
        doublingCount < 0 ? 0 : Math.min(FIRST_BACKOFF_MS << doublingCount, MAX_BACKOFF_MS);
    histories.put(nodeId, new History(count, nowMs, nowMs + backoffMs));
  }

  boolean isInBackoff(String nodeId, long nowMs) {
    History history = histories.get(nodeId);
    return history != null && nowMs < history.backoffEndMs();
  }
}
