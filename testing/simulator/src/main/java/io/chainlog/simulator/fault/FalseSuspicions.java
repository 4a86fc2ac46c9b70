package io.chainlog.simulator.fault;

import io.chainlog.cluster.Poll;
import io.chainlog.cluster.Suspicion;
import io.chainlog.simulator.cluster.NodeProcess;
import io.chainlog.simulator.cluster.SimulatedCluster;
import java.util.List;

/**
 * Replaces the suspicions in all polls with random ones without a probation. Healthy members are
 * then removed and readmitted many times a second, which the adaptive timeouts would prevent.
 */
public final class FalseSuspicions {
  private static final double SUSPICION_PROBABILITY = 0.6;

  private FalseSuspicions() {}

  public static void startFault(SimulatedCluster cluster) {
    cluster.setPollFilter(poll -> replaceSuspicions(cluster, poll));
  }

  public static void stopFault(SimulatedCluster cluster) {
    cluster.setPollFilter(poll -> poll);
  }

  private static Poll replaceSuspicions(SimulatedCluster cluster, Poll poll) {
    NodeProcess suspect = cluster.getLoop().drawElement(cluster.getNodes()).findProcess();
    List<Suspicion> suspicions =
        suspect != null
                && !suspect.getIdentity().equals(poll.node().identity())
                && cluster.getLoop().drawChance(SUSPICION_PROBABILITY)
            ? List.of(
                Suspicion.createSuspicion(
                    suspect.getIdentity(),
                    Suspicion.Severity.FAILED,
                    Suspicion.Reason.DISK_STALLED))
            : List.of();
    return poll.withReports(suspicions, poll.replicas());
  }
}
