package io.chainlog.bench.workload;

import io.chainlog.bench.workload.Fault.Action;
import io.chainlog.bench.workload.Fault.Traffic;
import io.chainlog.bench.workload.Workload.ClusterSize;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.SplittableRandom;

/**
 * Draws a seeded fault schedule within the fault model: every process returns, and a fault that
 * destroys data has one target and waits until every chain is whole.
 */
final class RandomFaults {
  private static final double MAX_DURATION_S = 3;
  private static final double MAX_AGE_S = 3;
  private static final int STUTTER_PAUSE_MS = 30;
  private static final int STUTTER_PERIOD_MS = 200;

  private final ClusterSize cluster;
  private final List<Action> actions;
  private final SplittableRandom random;

  RandomFaults(ClusterSize cluster, List<Action> actions, long seed) {
    this.cluster = cluster;
    this.actions = actions;
    this.random = new SplittableRandom(seed);
  }

  /** The gap runs from the end of one fault to the start of the next. */
  List<Fault> drawFaults(double startS, double endS, double meanGapS) {
    var faults = new ArrayList<Fault>();
    double atS = startS;
    while (atS + MAX_DURATION_S < endS) {
      Fault fault = drawFault(roundToMillis(atS));
      faults.add(fault);
      atS += Objects.requireNonNullElse(fault.durationS(), 0.0);
      atS += meanGapS * random.nextDouble(0.5, 1.5);
    }
    return faults;
  }

  private Fault drawFault(double atS) {
    Action action = drawItem(actions);
    boolean instantaneous = action == Action.CORRUPT || action == Action.RECONNECT_CLIENTS;
    return new Fault(
        atS,
        action,
        drawSelectors(action).stream()
            .map(text -> Objects.requireNonNull(FaultTarget.parseTarget(text, cluster.logs())))
            .toList(),
        instantaneous ? null : roundToMillis(random.nextDouble(0.05, MAX_DURATION_S)),
        action == Action.ROLLBACK ? roundToMillis(random.nextDouble(0.5, MAX_AGE_S)) : 0,
        action == Action.SLOW_NETWORK || action == Action.SLOW_DISK
            ? drawItem(List.of(20, 200, 1000))
            : 0,
        action == Action.SLOW_NETWORK || action == Action.ISOLATE
            ? drawItem(List.of(Traffic.values()))
            : Traffic.ALL,
        0,
        STUTTER_PAUSE_MS,
        STUTTER_PERIOD_MS,
        action == Action.WIPE || action == Action.ROLLBACK || action == Action.CORRUPT);
  }

  private List<String> drawSelectors(Action action) {
    String node = drawItem(List.of("head:hottest", "head:random", "tail:random", "node:random"));
    String controller =
        cluster.controllers() >= 3
            ? drawItem(List.of("controller:leader", "controller:follower"))
            : node;
    String process = random.nextInt(4) == 0 ? controller : node;
    return switch (action) {
      case RECONNECT_CLIENTS -> List.of();
      case CORRUPT, SLOW_DISK, FULL_DISK, SLOW_NETWORK -> List.of(node);
      case WIPE, ROLLBACK, STOP, ISOLATE, STUTTER -> List.of(process);
      case KILL, PAUSE -> random.nextInt(3) == 0 ? drawGroup(node, controller) : List.of(process);
    };
  }

  private List<String> drawGroup(String node, String controller) {
    return drawItem(
        List.of(
            List.of(node, controller),
            List.of("chain:random"),
            List.of("controller:majority"),
            List.of("node:all", "controller:all")));
  }

  private <T> T drawItem(List<T> items) {
    return items.get(random.nextInt(items.size()));
  }

  private static double roundToMillis(double seconds) {
    return Math.round(seconds * 1000) / 1000.0;
  }
}
