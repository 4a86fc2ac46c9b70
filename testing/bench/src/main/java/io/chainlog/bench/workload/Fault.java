package io.chainlog.bench.workload;

import java.util.List;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * One scheduled fault.
 *
 * @param durationS null only for a process that is never restarted and for instantaneous actions
 * @param mbitPerS the rate of a slow network, or 0 for no limit
 * @param whenWhole whether it waits for earlier faults to end, whole chains and ready controllers
 */
public record Fault(
    double atS,
    Action action,
    List<FaultTarget> targets,
    @Nullable Double durationS,
    double ageS,
    int delayMs,
    Traffic from,
    double mbitPerS,
    int pauseMs,
    int periodMs,
    boolean whenWhole) {

  public enum Action {
    KILL,
    STOP,
    PAUSE,
    WIPE,
    ROLLBACK,
    CORRUPT,
    SLOW_DISK,
    FULL_DISK,
    ISOLATE,
    RECONNECT_CLIENTS,
    STUTTER,
    SLOW_NETWORK;

    public boolean endsProcess() {
      return this == KILL || this == STOP || this == WIPE || this == ROLLBACK;
    }

    /** A gateway has no disk, and its sockets are not instrumented. */
    public boolean appliesToGateways() {
      return this == KILL || this == STOP || this == PAUSE || this == STUTTER;
    }

    public String getKey() {
      return JsonFields.formatKey(this);
    }
  }

  /** The traffic that {@link Action#ISOLATE} drops or {@link Action#SLOW_NETWORK} delays. */
  public enum Traffic {
    ALL,
    CONTROLLERS,
    NODES,
    CLIENTS
  }

  /** Returns whether a target may resolve to a controller or, with false, to a node. */
  public boolean maySelect(boolean controllers) {
    return targets.stream().anyMatch(target -> target.maySelect(controllers));
  }

  /** Returns the targets as the workload file writes them, separated by commas. */
  public String formatTargets() {
    return targets.stream().map(FaultTarget::text).collect(Collectors.joining(","));
  }
}
