package io.chainlog.controller.session;

import io.chainlog.cluster.NodeIdentity;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * Notices when short stalls are common in the whole cluster, as on overloaded machines, and then
 * makes suspicions wait. Removing a member helps only if the others and its replacement are better.
 * See {@code journal/culprit-selection.md}.
 */
final class NoiseTracker {
  /** This many nodes must be removed and still be running before stalls count as common. */
  private static final int MIN_NOISY_NODE_COUNT = 3;

  private static final long WINDOW_MS = 10_000;
  private static final long FIRST_DELAY_MS = 250;
  private static final long MAX_DELAY_MS = 2000;

  /** The delay halves after this time in which no suspicion has needed it. */
  private static final long DECAY_MS = 3000;

  /** The time of each removal after which the process has not polled yet. */
  private final Map<NodeIdentity, Long> removalTimesMs = new LinkedHashMap<>();

  /** The time at which each node last turned out to be running after a removal. */
  private final Map<String, Long> returnTimesMs = new LinkedHashMap<>();

  private long delayMs;
  private long raiseTimeMs;
  private long noiseTimeMs;

  void recordRemoval(NodeIdentity identity, long nowMs) {
    removalTimesMs.putIfAbsent(identity, nowMs);
  }

  /** Keeps the delay while it still absorbs suspicions of a comparable length. */
  void recordSuspicion(long durationMs, long nowMs) {
    if (durationMs < delayMs && durationMs >= (delayMs - FIRST_DELAY_MS) / 4) {
      noiseTimeMs = nowMs;
    }
  }

  void handleTick(NodeRegistry registry, long nowMs) {
    removalTimesMs.values().removeIf(timeMs -> nowMs - timeMs > WINDOW_MS);
    returnTimesMs.values().removeIf(timeMs -> nowMs - timeMs > WINDOW_MS);
    for (var removal : List.copyOf(removalTimesMs.entrySet())) {
      NodeIdentity identity = removal.getKey();
      long removalTimeMs = removal.getValue();
      NodeSession session = registry.findSession(identity.nodeId());
      if (session != null
          && session.getIdentity().equals(identity)
          && session.getPollTimeMs() > removalTimeMs) {
        removalTimesMs.remove(identity);
        recordReturn(identity.nodeId(), removalTimeMs, nowMs);
      }
    }
    if (delayMs > 0 && nowMs - noiseTimeMs >= DECAY_MS) {
      delayMs = delayMs > FIRST_DELAY_MS ? delayMs / 2 : 0;
      noiseTimeMs = nowMs;
    }
  }

  private void recordReturn(String nodeId, long removalTimeMs, long nowMs) {
    returnTimesMs.put(nodeId, nowMs);
    // Only a removal that the present delay did not prevent shows that it is too short.
    boolean isDelayTooShort = delayMs == 0 || removalTimeMs - raiseTimeMs >= delayMs;
    if (returnTimesMs.size() >= MIN_NOISY_NODE_COUNT && isDelayTooShort) {
      delayMs = Math.clamp(2 * delayMs, FIRST_DELAY_MS, MAX_DELAY_MS);
      raiseTimeMs = nowMs;
      noiseTimeMs = nowMs;
    }
  }

  /** Returns how long a suspicion of a stall must last before it counts. */
  long getDelayMs() {
    return delayMs;
  }
}
