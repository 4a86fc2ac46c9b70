package io.chainlog.simulator.cluster;

import io.chainlog.cluster.ChainConfiguration;
import io.chainlog.cluster.ChainMember;
import io.chainlog.simulator.invariant.RareState;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/** Counts the rare states that depend on which members of a chain have survived. */
public final class SurvivorObserver {
  private final SimulatedCluster cluster;
  private final Map<Integer, ChainConfiguration> lastRunningChains = new HashMap<>();

  private SurvivorObserver(SimulatedCluster cluster) {
    this.cluster = cluster;
  }

  public static void observeCluster(SimulatedCluster cluster) {
    var observer = new SurvivorObserver(cluster);
    cluster.getChains().forEach(observer::handleNewEpoch);
    cluster.addEpochListener(observer::handleNewEpoch);
  }

  private void handleNewEpoch(ChainConfiguration chain) {
    ChainConfiguration previous = lastRunningChains.get(chain.logId());
    if (previous != null) {
      var log = cluster.getChecker().getLog(chain.logId());
      countSurvivors(Objects.requireNonNull(log.findConfiguration(previous.epoch())), chain);
    }
    if (chain.mode() == ChainConfiguration.Mode.RUNNING) {
      lastRunningChains.put(chain.logId(), chain);
    }
  }

  private void countSurvivors(ChainConfiguration previous, ChainConfiguration next) {
    List<ChainMember> liveMembers =
        previous.members().stream().filter(member -> cluster.isAlive(member.identity())).toList();
    if (liveMembers.size() == 1 && liveMembers.getFirst().state() == ChainMember.State.SYNCING) {
      cluster.countState(RareState.SYNCING_ONLY_SURVIVOR);
    }
    if (liveMembers.isEmpty()
        && next.mode() == ChainConfiguration.Mode.RUNNING
        && previous.members().stream()
                .map(ChainMember::identity)
                .filter(cluster::runsOnSameDisk)
                .count()
            == 1) {
      cluster.countState(RareState.SINGLE_RESTARTED_MEMBER);
    }
  }
}
