package io.chainlog.simulator;

import io.chainlog.cluster.ChainConfiguration;
import io.chainlog.simulator.cluster.NodeProcess;
import io.chainlog.simulator.cluster.Operator;
import io.chainlog.simulator.cluster.ReplicaVerifier;
import io.chainlog.simulator.cluster.SimulatedCluster;
import io.chainlog.simulator.cluster.SimulatedNode;
import io.chainlog.simulator.invariant.PromiseViolationError;
import io.chainlog.simulator.runtime.EventLoop;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;

/** Requires a cluster without faults to reach whole chains with identical replicas. */
public final class RecoveryCheck {
  /** Longer than the longest backoff of a node that was removed repeatedly. */
  private static final long TIMEOUT_NANOS = EventLoop.convertMillis(120_000);

  private static final long CHECK_INTERVAL_NANOS = EventLoop.convertMillis(20);

  private final SimulatedCluster cluster;
  private final Operator operator;
  private final EventLoop loop;
  private final List<SimulatedNode> faultyNodes;
  private final long deadlineNanos;

  public RecoveryCheck(SimulatedCluster cluster, Operator operator) {
    this(cluster, operator, List.of(), TIMEOUT_NANOS);
  }

  /** {@code faultyNodes} are not restarted. */
  RecoveryCheck(
      SimulatedCluster cluster,
      Operator operator,
      List<SimulatedNode> faultyNodes,
      long timeoutNanos) {
    this.faultyNodes = faultyNodes;
    this.cluster = cluster;
    this.operator = operator;
    this.loop = cluster.getLoop();
    this.deadlineNanos = loop.getNowNanos() + timeoutNanos;
  }

  /** Runs until {@code condition} holds, and restarts stopped nodes as a supervisor would. */
  void waitUntil(BooleanSupplier condition, Supplier<String> failure) {
    while (!condition.getAsBoolean()) {
      if (loop.getNowNanos() > deadlineNanos) {
        throw new PromiseViolationError("recovery", failure.get() + "; status: " + operator);
      }
      cluster.getNodes().stream()
          .filter(node -> !faultyNodes.contains(node))
          .forEach(SimulatedNode::startProcess);
      loop.runFor(CHECK_INTERVAL_NANOS);
    }
  }

  void runFor(long durationNanos) {
    long endNanos = loop.getNowNanos() + durationNanos;
    waitUntil(() -> loop.getNowNanos() >= endNanos, () -> "the duration exceeds the timeout");
  }

  public void waitUntilChainsAreWhole() {
    waitUntil(operator::areChainsWhole, () -> "the chains are not whole");
  }

  /** Starts again whenever a chain changes, so that its final members are the verified ones. */
  public void verifyReplicas() {
    List<ChainConfiguration> chains;
    do {
      waitUntilChainsAreWhole();
      chains = cluster.getChains();
      List<ChainConfiguration> verifiedChains = chains;
      List<ReplicaVerifier> verifiers = startVerifiers(chains);
      waitUntil(
          () ->
              verifiers.stream().allMatch(ReplicaVerifier::isFinished)
                  || !verifiedChains.equals(cluster.getChains()),
          () -> "a replica cannot be read: " + verifiers);
    } while (!chains.equals(cluster.getChains()));
  }

  private List<ReplicaVerifier> startVerifiers(List<ChainConfiguration> chains) {
    var verifiers = new ArrayList<ReplicaVerifier>();
    for (ChainConfiguration chain : chains) {
      for (SimulatedNode member : cluster.getMembers(chain)) {
        NodeProcess process = member.getProcess();
        var replica = Objects.requireNonNull(process.findReplica(chain.logId()));
        verifiers.add(
            new ReplicaVerifier(
                loop, process, replica, cluster.getChecker().getLog(chain.logId())));
      }
    }
    return verifiers;
  }
}
