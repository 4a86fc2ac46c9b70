package io.chainlog.controller.planning;

import io.chainlog.cluster.NodeDelay;
import io.chainlog.cluster.PeerNoise;
import java.util.List;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;

/**
 * What clients would wait for the replacement of one member. A delay that has lasted for some time
 * is expected to last about as long again, so a member stays until its delay reaches that cost. It
 * also stays while its delay is likely to be noise. See {@code journal/change-cost.md} and {@code
 * journal/learned-tolerance.md}.
 */
record ChangeCost(long durationMs, long silenceNoiseMs, long diskNoiseMs) {
  /**
   * The syncs and round trips in sequence that a change takes: the poll, the controllers' commit,
   * the new table, each member's handshake with its predecessor, the standby's lag and the marker.
   */
  private static final int STEP_COUNT = 8;

  /** The rate at which the appends that queue up during those steps take as long again. */
  private static final long DOUBLING_APPENDS_PER_SECOND = 10_000;

  /** A backlog inflates the estimate, and the whole wait for a frozen member adds to the change. */
  private static final long MAX_COST_MS = 50;

  /** A change up to this cost is no worse than the noise of an idle machine. */
  private static final long NEGLIGIBLE_COST_MS = 12;

  /** A mean delay affects every append, so this fraction of the one-time cost outweighs it. */
  private static final int COST_PER_MEAN_DELAY = 3;

  /**
   * Multiplies the square root of the noise. The first few delays of a heavy tail say little about
   * its end, and the longest of thousands is near it.
   */
  private static final int NOISE_FACTOR = 16;

  /** Each percent of stolen time above this counts as 1 ms of noise, before any delay has ended. */
  private static final int NEGLIGIBLE_STEAL_PERCENT = 5;

  /** Uses medians of the other replicas, so that {@code leaving} cannot raise its own cost. */
  static ChangeCost estimateCost(ChainView view, ReplicaView leaving) {
    List<NodeView> others =
        Stream.concat(view.getRegisteredMembers().stream(), view.getRegisteredLearners().stream())
            .filter(replica -> !replica.isSameNode(leaving))
            .map(ReplicaView::node)
            .toList();
    long stepMicros =
        computeMedian(
            others.stream().filter(node -> !node.getDelay().equals(NodeDelay.UNKNOWN)).toList(),
            node -> (long) node.getDelay().syncMicros() + node.getDelay().roundTripMicros());
    double backlogFactor = 1 + (double) view.getAppendsPerSecond() / DOUBLING_APPENDS_PER_SECOND;
    return new ChangeCost(
        Math.min((long) (STEP_COUNT * stepMicros * backlogFactor / 1000), MAX_COST_MS),
        estimateNoiseMs(others, PeerNoise::silenceMs),
        estimateNoiseMs(others, PeerNoise::diskStallMs));
  }

  long getToleratedSilenceMs() {
    return computeToleratedMs(durationMs, silenceNoiseMs);
  }

  /** A stalled disk resumes far more often than a silent node. */
  long getToleratedDiskStallMs() {
    return computeToleratedMs(2 * durationMs, diskNoiseMs);
  }

  /** Returns the mean delay from which a slow member is worth a change. */
  long getToleratedMeanMs() {
    return (durationMs - NEGLIGIBLE_COST_MS) / COST_PER_MEAN_DELAY;
  }

  private static long computeToleratedMs(long costMs, long noiseMs) {
    return Math.min(
        costMs + (long) (NOISE_FACTOR * Math.sqrt((double) noiseMs)), PeerNoise.MAX_TOLERATED_MS);
  }

  /** A saturated node's measurements include its own queues, so the others' are preferred. */
  private static long estimateNoiseMs(List<NodeView> nodes, ToLongFunction<PeerNoise> getNoiseMs) {
    List<NodeView> unsaturated = nodes.stream().filter(node -> !node.isSaturated()).toList();
    return computeMedian(
        unsaturated.isEmpty() ? nodes : unsaturated,
        node ->
            Math.max(
                getNoiseMs.applyAsLong(node.getNoise()),
                node.getUtilization().stealPercent() - NEGLIGIBLE_STEAL_PERCENT));
  }

  private static long computeMedian(List<NodeView> nodes, ToLongFunction<NodeView> getValue) {
    long[] values = nodes.stream().mapToLong(getValue).sorted().toArray();
    return values.length == 0 ? 0 : values[(values.length - 1) / 2];
  }
}
