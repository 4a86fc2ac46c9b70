package io.chainlog.simulator.scenario;

import io.chainlog.simulator.cluster.SimulatedNode;
import java.util.function.IntConsumer;

/** A {@link Scenario} with a steady stream of appends, which measures the gaps between commits. */
abstract class LoadScenario extends Scenario {
  static final int LOAD_SEED_COUNT = 3;

  private static final int APPEND_INTERVAL_MS = 2;

  /** Lets the timeouts fall from their values at startup, and measures the normal delays. */
  void warmUp() {
    runFor(6_000);
    runLoad(1_500);
  }

  long runLoad(int durationMs) {
    return runLoad(durationMs, _ -> {});
  }

  /**
   * Appends to the current head, and passes each elapsed millisecond to {@code faults}.
   *
   * @return the longest time without a commit, in milliseconds
   */
  long runLoad(int durationMs, IntConsumer faults) {
    long commitOffset = log.getCommitOffset();
    long gapMs = 0;
    long maxGapMs = 0;
    for (int elapsedMs = 0; elapsedMs < durationMs; elapsedMs++) {
      faults.accept(elapsedMs);
      if (elapsedMs % APPEND_INTERVAL_MS == 0 && !getMembers().isEmpty()) {
        sendAppend(getMembers().getFirst(), createRequestId());
      }
      runFor(1);
      gapMs = log.getCommitOffset() == commitOffset ? gapMs + 1 : 0;
      maxGapMs = Math.max(maxGapMs, gapMs);
      commitOffset = log.getCommitOffset();
    }
    return maxGapMs;
  }

  /** Returns faults for {@link #runLoad} that pause {@code node} once in every {@code periodMs}. */
  static IntConsumer createStutter(SimulatedNode node, int startMs, int pauseMs, int periodMs) {
    return elapsedMs -> {
      if (elapsedMs % periodMs == startMs) {
        node.pauseProcess();
      } else if (elapsedMs % periodMs == startMs + pauseMs) {
        node.resumeProcess();
      }
    };
  }
}
