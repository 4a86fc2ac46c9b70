package io.chainlog.simulator.cluster;

import io.chainlog.simulator.runtime.EventLoop;

/**
 * The size and the speed of a simulated cluster, which has one topic.
 *
 * @param networkLatencyNanos the least one-way delay; the most is twice that
 * @param diskLatencyNanos the longest duration of a task on a healthy disk
 */
public record ClusterShape(
    int nodeCount,
    int controllerCount,
    int logCount,
    int chainLength,
    int minChainLength,
    long networkLatencyNanos,
    long diskLatencyNanos) {
  /** Returns a cluster with one log, no spare node and three controllers. */
  public static ClusterShape createSingleLogShape(int chainLength) {
    return new ClusterShape(chainLength, 3, 1, chainLength, 2, 200_000, 1_000_000);
  }

  public static ClusterShape drawShape(EventLoop loop) {
    var random = loop.getRandom();
    int chainLength = loop.drawChance(0.1) ? 4 : random.nextInt(2, 4);
    return new ClusterShape(
        chainLength + random.nextInt(3),
        loop.drawChance(0.2) ? 5 : 3,
        loop.drawChance(0.7) ? 1 : random.nextInt(2, 4),
        chainLength,
        loop.drawChance(0.15) ? Math.min(3, chainLength) : 2,
        loop.drawLogUniform(50_000, 4_000_000),
        loop.drawLogUniform(200_000, 15_000_000));
  }

  public ClusterShape withChainLength(int length, int minLength) {
    return new ClusterShape(
        nodeCount,
        controllerCount,
        logCount,
        length,
        minLength,
        networkLatencyNanos,
        diskLatencyNanos);
  }
}
