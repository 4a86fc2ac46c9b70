package io.chainlog.simulator;

import io.chainlog.cluster.ChainConfiguration;
import io.chainlog.simulator.cluster.SimulatedCluster;
import io.chainlog.simulator.cluster.SimulatedNode;
import io.chainlog.simulator.invariant.PromiseViolationError;
import io.chainlog.simulator.runtime.EventLoop;
import io.chainlog.storage.LogStore;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;

/**
 * Requires that a chain which holds uncommitted entries and commits nothing for 2 s gets a new
 * epoch, if a healthy member and enough healthy nodes are left to form a working chain.
 */
final class CommitStallCheck {
  private static final long MAX_STALL_NANOS = EventLoop.convertMillis(2_000);
  private static final long CHECK_INTERVAL_NANOS = EventLoop.convertMillis(20);

  private record Stall(long epoch, long commitOffset, long startNanos) {}

  private final SimulatedCluster cluster;
  private final List<SimulatedNode> faultyNodes;
  private final Map<Integer, Stall> stalls = new HashMap<>();

  CommitStallCheck(SimulatedCluster cluster, List<SimulatedNode> faultyNodes) {
    this.cluster = cluster;
    this.faultyNodes = faultyNodes;
  }

  /** Checks now, and periodically for the rest of the run. */
  void checkChains() {
    cluster.getChains().forEach(this::checkChain);
    cluster.getLoop().schedule(CHECK_INTERVAL_NANOS, this::checkChains);
  }

  private void checkChain(ChainConfiguration chain) {
    long nowNanos = cluster.getLoop().getNowNanos();
    long commitOffset = cluster.getChecker().getLog(chain.logId()).getCommitOffset();
    List<SimulatedNode> members = cluster.getMembers(chain);
    boolean hasUncommittedEntries =
        listReplicas(members.stream(), chain).anyMatch(log -> log.getEndOffset() > commitOffset);
    boolean canFormChain =
        listReplicas(members.stream().filter(this::isHealthy), chain)
                .anyMatch(LogStore::hasDeduplicationState)
            && cluster.isQuorum(cluster.getNodes().stream().filter(this::isHealthy).toList());
    Stall stall = stalls.get(chain.logId());
    if (stall == null
        || !hasUncommittedEntries
        || !canFormChain
        || stall.epoch() != chain.epoch()
        || stall.commitOffset() != commitOffset) {
      stalls.put(chain.logId(), new Stall(chain.epoch(), commitOffset, nowNanos));
    } else if (nowNanos - stall.startNanos() > MAX_STALL_NANOS) {
      throw new PromiseViolationError(
          "progress",
          "logId=%d with members=%s and faultyNodes=%s neither committed nor changed: %s"
              .formatted(chain.logId(), members, faultyNodes, stall));
    }
  }

  private boolean isHealthy(SimulatedNode node) {
    return node.isRunning() && !faultyNodes.contains(node);
  }

  private static Stream<LogStore> listReplicas(
      Stream<SimulatedNode> nodes, ChainConfiguration chain) {
    return nodes
        .filter(SimulatedNode::isRunning)
        .map(node -> node.getProcess().findReplica(chain.logId()))
        .filter(Objects::nonNull);
  }
}
