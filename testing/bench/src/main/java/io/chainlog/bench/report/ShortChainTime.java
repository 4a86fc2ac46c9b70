package io.chainlog.bench.report;

import io.chainlog.bench.workload.Workload;
import java.util.List;

/** Derives from the reconfigurations how long a log had fewer members than its chain length. */
final class ShortChainTime {
  private ShortChainTime() {}

  /** Returns that time as a fraction of {@code phase}. Every chain has full length before a run. */
  static double computeFraction(
      List<ClusterEvent> events, int log, int chainLength, Workload.Phase phase) {
    double phaseStartS = phase.startNanos() / 1e9;
    double epochEndS = phase.endNanos() / 1e9;
    double shortS = 0;
    for (ClusterEvent event : events.reversed()) {
      if (event.log() == log) {
        double epochStartS = Math.clamp(event.timeS(), phaseStartS, epochEndS);
        if (event.memberCount() < chainLength) {
          shortS += epochEndS - epochStartS;
        }
        epochEndS = epochStartS;
      }
    }
    return shortS / phase.getDurationS();
  }
}
