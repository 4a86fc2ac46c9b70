package io.chainlog.simulator.scenario;

import io.chainlog.cluster.ChainConfiguration;
import io.chainlog.simulator.cluster.ClusterShape;
import io.chainlog.simulator.cluster.SimulatedCluster;
import io.chainlog.simulator.cluster.SimulatedNode;
import io.chainlog.simulator.fault.HeavyTailedNoise;
import io.chainlog.simulator.workload.Fleet;
import io.chainlog.storage.StorageOptions;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Function;

/**
 * An eighth of the full size at a lower rate: 12 nodes in three sites, 8 logs and three gateways,
 * with round trips of 3 to 6 ms.
 */
abstract class NoisyClusterScenario extends GatewayScenario {
  static final int APPENDS_PER_SECOND = 1_000;

  /** The members that left a chain without an injected fault, each with its log and time. */
  final List<String> falseRemovals = new ArrayList<>();

  Fleet fleet;
  HeavyTailedNoise noise;
  private final Map<Integer, List<SimulatedNode>> membersByLogId = new HashMap<>();
  private SimulatedNode faultyNode;

  /** Starts the processes, the noise unless {@code noiseIntensity} is 0, and the devices. */
  void startNoisyCluster(double noiseIntensity) {
    startNoisyCluster(noiseIntensity, HeavyTailedNoise::new);
  }

  void startNoisyCluster(
      double noiseIntensity, Function<SimulatedCluster, HeavyTailedNoise> createNoise) {
    cluster = new SimulatedCluster(loop, new ClusterShape(12, 3, 8, 3, 2, 1_500_000, 3_000_000));
    cluster.setSites(List.of("east", "west", "north"));
    cluster.setStorageOptions(
        new StorageOptions(4 << 20, 2_000, 16 << 20, 350_000, 16 << 20, 1 << 20, 512 << 10));
    startCluster();
    startGateways(3);
    noise = createNoise.apply(cluster);
    if (noiseIntensity > 0) {
      noise.startNoise(noiseIntensity);
    }
    fleet = new Fleet(cluster, 48);
    cluster.getChains().forEach(this::recordRemovals);
    cluster.addEpochListener(this::recordRemovals);
    runFor(5_000);
  }

  /** Returns the worst wait of an append, in milliseconds. */
  long runLoad(long durationMs) {
    return fleet.runLoad(APPENDS_PER_SECOND, durationMs).maxWaitMs();
  }

  /**
   * Applies {@code fault} for {@code durationMs} to the member at {@code memberIndex} of the
   * busiest log, and returns the worst wait of an append, in milliseconds.
   */
  long measureFault(int memberIndex, Consumer<SimulatedNode> fault, long durationMs) {
    faultyNode = getMembers().get(memberIndex);
    fault.accept(faultyNode);
    long waitMs = runLoad(durationMs);
    faultyNode.resumeProcess();
    faultyNode.restoreDisk();
    faultyNode.startProcess();
    waitMs = Math.max(waitMs, runLoad(500));
    faultyNode = null;
    return waitMs;
  }

  private void recordRemovals(ChainConfiguration chain) {
    List<SimulatedNode> members = cluster.getMembers(chain);
    for (SimulatedNode former : membersByLogId.getOrDefault(chain.logId(), List.of())) {
      if (!members.contains(former) && !former.equals(faultyNode)) {
        falseRemovals.add(
            "%s left logId=%d at %d ms"
                .formatted(former, chain.logId(), loop.getNowNanos() / 1_000_000));
      }
    }
    membersByLogId.put(chain.logId(), members);
  }
}
