package io.chainlog.controller.planning;

import io.chainlog.cluster.ReplicaReport;

/**
 * The delay of a member below which its replacement harms clients more than it helps. They move and
 * resend, so the cost grows with the rate of appends. See {@code journal/failure-detection.md}.
 */
final class ChangeCost {
  private static final long APPENDS_PER_SECOND_PER_MS = 200;
  private static final long MAX_HEAD_CHANGE_MS = 100;
  private static final long SWAP_DISCOUNT_MS = 35;
  private static final long DECISION_MS = 10;

  private ChangeCost() {}

  static long estimateHeadChangeMs(ReplicaView member) {
    ReplicaReport report = member.report();
    return report == null
        ? 0
        : Math.min(report.appendsPerSecond() / APPENDS_PER_SECOND_PER_MS, MAX_HEAD_CHANGE_MS);
  }

  /** A decision takes effect about 10 ms after its evidence, and the delay grows meanwhile. */
  static long estimateHeadRemovalMs(ReplicaView member) {
    return estimateHeadChangeMs(member) - DECISION_MS;
  }

  static long estimateSwapMs(ReplicaView member) {
    return Math.max(0, estimateHeadChangeMs(member) - SWAP_DISCOUNT_MS);
  }

  /** Returns whether it costs no more than a swap to move {@code headCount} heads like this one. */
  static boolean isHandoverCheap(ReplicaView head, int headCount) {
    return headCount * estimateHeadChangeMs(head) <= SWAP_DISCOUNT_MS;
  }

  /** A mean delay affects every append, so a fraction of the one-time cost outweighs it. */
  static long estimateTolerableMeanMs(ReplicaView member) {
    return estimateHeadChangeMs(member) / 6;
  }
}
