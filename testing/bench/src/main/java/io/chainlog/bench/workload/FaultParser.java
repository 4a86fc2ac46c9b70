package io.chainlog.bench.workload;

import io.chainlog.bench.workload.Fault.Action;
import io.chainlog.bench.workload.Fault.Traffic;
import io.chainlog.bench.workload.Workload.ClusterSize;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.EnumSet;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Reads the keys {@code faults} and {@code random_faults}. */
final class FaultParser {
  private static final double DEFAULT_DURATION_S = 0.2;
  private static final int MAX_DELAY_MS = 3_600_000;

  private final ClusterSize cluster;
  private final double runDurationS;

  FaultParser(ClusterSize cluster, double runDurationS) {
    this.cluster = cluster;
    this.runDurationS = runDurationS;
  }

  List<Fault> readFaults(JsonFields root, long seed) {
    var faults = new ArrayList<>(root.readObjects("faults", this::readFault));
    if (root.findValue("random_faults") != null) {
      faults.addAll(root.readObject("random_faults", fields -> readRandomFaults(fields, seed)));
    }
    faults.sort(Comparator.comparingDouble(Fault::atS));
    return List.copyOf(faults);
  }

  private Fault readFault(JsonFields fields) {
    double atS = fields.getRequiredNumber("at_s", 0, runDurationS);
    Action action = fields.parseEnum("action", fields.getString("action", ""), Action.class);
    boolean slowNetwork = action == Action.SLOW_NETWORK;
    int delayMs =
        slowNetwork || action == Action.SLOW_DISK
            ? fields.getInt("delay_ms", 0, slowNetwork ? 0 : 1, MAX_DELAY_MS)
            : 0;
    Double mbitPerS = slowNetwork ? fields.findNumber("mbit_per_s", 0.001, 1_000_000) : null;
    if (slowNetwork) {
      fields.require(
          "delay_ms", delayMs > 0 || mbitPerS != null, "at least 1 unless mbit_per_s is given");
    }
    int periodMs = action == Action.STUTTER ? fields.getInt("period_ms", 0, 2, MAX_DELAY_MS) : 0;
    int pauseMs = action == Action.STUTTER ? fields.getInt("pause_ms", 0, 1, periodMs - 1) : 0;
    return new Fault(
        atS,
        action,
        action == Action.RECONNECT_CLIENTS ? List.of() : readTargets(fields, action),
        readDuration(fields, action),
        action == Action.ROLLBACK
            ? fields.getRequiredNumber("age_s", 0, WorkloadParser.MAX_SECONDS)
            : 0,
        delayMs,
        slowNetwork || action == Action.ISOLATE ? fields.getEnum("from", Traffic.ALL) : Traffic.ALL,
        Objects.requireNonNullElse(mbitPerS, 0.0),
        pauseMs,
        periodMs,
        fields.getBoolean("when_whole", false));
  }

  private static @Nullable Double readDuration(JsonFields fields, Action action) {
    if (action == Action.CORRUPT || action == Action.RECONNECT_CLIENTS) {
      return null;
    }
    Double durationS = fields.findNumber("duration_s", 0, WorkloadParser.MAX_SECONDS);
    if (durationS == null && action != Action.KILL && action != Action.STOP) {
      return DEFAULT_DURATION_S;
    }
    return durationS;
  }

  private List<FaultTarget> readTargets(JsonFields fields, Action action) {
    var targets = new ArrayList<FaultTarget>();
    for (String text : fields.getStrings("target", List.of("middle:hottest"))) {
      FaultTarget target = FaultTarget.parseTarget(text, cluster.logs());
      fields.require(
          "target",
          target != null,
          ("head|middle|tail|syncing|chain:L with L hottest, random or 0 to %d, node|gateway:random|all,"
                  + " controller:leader|follower|majority|all or site:NAME|leader")
              .formatted(cluster.logs() - 1));
      fields.require(
          "target",
          isKnownSite(Objects.requireNonNull(target)),
          "a site of cluster.sites " + cluster.sites());
      fields.require(
          "target",
          !target.selectsGateways() || (cluster.gateways() > 0 && action.appliesToGateways()),
          "no gateway, unless cluster.gateways is set and the action is kill, stop, pause or stutter");
      targets.add(target);
    }
    return List.copyOf(targets);
  }

  private boolean isKnownSite(FaultTarget target) {
    return switch (target.kind()) {
      case SITE -> cluster.sites().contains(target.getSite());
      case SITE_OF_LEADER -> !cluster.sites().isEmpty();
      default -> true;
    };
  }

  private List<Fault> readRandomFaults(JsonFields fields, long seed) {
    // A longer default list would change the schedule that an existing file's seed draws.
    List<String> defaultActions =
        EnumSet.range(Action.KILL, Action.RECONNECT_CLIENTS).stream().map(Action::getKey).toList();
    List<Action> actions =
        fields.getStrings("actions", defaultActions).stream()
            .map(text -> fields.parseEnum("actions", text, Action.class))
            .toList();
    return new RandomFaults(cluster, actions, seed)
        .drawFaults(
            fields.getNumber("start_s", 5, 0, runDurationS),
            runDurationS,
            fields.getNumber("mean_gap_s", 5, 0.1, WorkloadParser.MAX_SECONDS));
  }
}
