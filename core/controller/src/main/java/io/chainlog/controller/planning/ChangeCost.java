package io.chainlog.controller.planning;

import io.chainlog.cluster.ReplicaReport;
import java.util.List;
import java.util.Objects;

/**
 * The delay of a member below which its replacement harms clients more than it helps. They move and
 * resend, so the cost grows with the rate of appends. See {@code journal/failure-detection.md}.
 */
final class ChangeCost {
  private static final long APPENDS_PER_SECOND_PER_MS = 200;
  private static final long MAX_HEAD_CHANGE_MS = 100;
  private static final long SWAP_DISCOUNT_MS = 35;
  private static final long DECISION_MS = 10;

  private static final long UNCONGESTED_APPENDS_PER_SECOND = 8000;
  private static final long APPENDS_PER_SECOND_PER_QUEUEING_MS = 10;
  private static final long MAX_QUEUEING_MS = 1000;

  private ChangeCost() {}

  /**
   * Returns the delay that a busy log's own backlog can cause on a link between healthy members. A
   * removal adds to that backlog, and so causes the next one. See {@code journal/full-load.md}.
   */
  static long estimateQueueingMs(List<ReplicaView> members) {
    long appendsPerSecond =
        members.stream()
            .map(ReplicaView::report)
            .filter(Objects::nonNull)
            .mapToLong(ReplicaReport::appendsPerSecond)
            .max()
            .orElse(0);
    return Math.clamp(
        (appendsPerSecond - UNCONGESTED_APPENDS_PER_SECOND) / APPENDS_PER_SECOND_PER_QUEUEING_MS,
        0,
        MAX_QUEUEING_MS);
  }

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
