package io.chainlog.simulator;

import io.chainlog.cluster.admin.AdminRequest;
import io.chainlog.cluster.admin.AdminResponse;
import io.chainlog.simulator.cluster.ClusterShape;
import io.chainlog.simulator.cluster.Operator;
import io.chainlog.simulator.cluster.SimulatedCluster;
import io.chainlog.simulator.invariant.RareState;
import io.chainlog.simulator.invariant.ReferenceLog;
import io.chainlog.simulator.runtime.EventLoop;
import io.chainlog.simulator.workload.SimulatedWorkload;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BooleanSupplier;

/** Gives the topic another chain length during faults, in place or by creating it again. */
final class TopicChanges {
  private static final int MAX_CHAIN_LENGTH = 4;
  private static final long RETRY_INTERVAL_NANOS = EventLoop.convertMillis(500);

  private final SimulatedCluster cluster;
  private final Operator operator;
  private final SimulatedWorkload workload;
  private final Runnable faultPhase;
  private final EventLoop loop;

  TopicChanges(
      SimulatedCluster cluster,
      Operator operator,
      SimulatedWorkload workload,
      Runnable faultPhase) {
    this.cluster = cluster;
    this.operator = operator;
    this.workload = workload;
    this.faultPhase = faultPhase;
    loop = cluster.getLoop();
  }

  /** Requires a workload without pending appends, and leaves its load running. */
  void changeTopic() {
    ClusterShape shape = cluster.getShape();
    int usableNodeCount = shape.nodeCount() - operator.listDivergedNodes().size();
    int chainLength =
        loop.getRandom().nextInt(Math.clamp(usableNodeCount, 1, MAX_CHAIN_LENGTH)) + 1;
    int minChainLength = loop.drawChance(0.1) ? 1 : Math.min(chainLength, shape.minChainLength());
    cluster.setChainLength(chainLength, minChainLength);
    workload.startLoad();
    if (loop.drawChance(0.4)) {
      recreateTopic();
    } else {
      setChainLength(
          new AdminRequest.SetChainLength(Operator.TOPIC, chainLength, minChainLength, false));
    }
    if (chainLength == 1) {
      cluster.countState(RareState.CHAIN_OF_ONE);
    }
    faultPhase.run();
  }

  private void setChainLength(AdminRequest request) {
    var isApplied = new AtomicBoolean();
    repeatDuringFaults(
        () ->
            operator.sendRequest(
                request,
                response ->
                    isApplied.compareAndSet(false, response instanceof AdminResponse.Result)),
        isApplied::get);
    cluster.countState(RareState.CHAIN_LENGTH_SET);
  }

  private void recreateTopic() {
    ReferenceLog oldLog = cluster.getChecker().getLog(cluster.getChains().getFirst().logId());
    workload.pauseDevices();
    operator.setCreatesTopic(false);
    repeatDuringFaults(
        () -> operator.sendRequest(new AdminRequest.DeleteTopic(Operator.TOPIC, false)),
        () -> {
          operator.setCreatesTopic(oldLog.isDeleted());
          return oldLog.isDeleted();
        });
    new RecoveryCheck(cluster, operator)
        .waitUntil(
            () -> cluster.getChains().getFirst().logId() != oldLog.getLogId(),
            () -> "the topic was not created again");
    workload.followTopic();
    cluster.countState(RareState.TOPIC_RECREATED);
  }

  private void repeatDuringFaults(Runnable action, BooleanSupplier isDone) {
    loop.schedule(
        EventLoop.convertMillis(loop.drawLogUniform(1, 2_000)), () -> repeatAction(action, isDone));
    faultPhase.run();
    new RecoveryCheck(cluster, operator).waitUntil(isDone, () -> "the topic was not changed");
  }

  private void repeatAction(Runnable action, BooleanSupplier isDone) {
    if (!isDone.getAsBoolean()) {
      action.run();
      loop.schedule(RETRY_INTERVAL_NANOS, () -> repeatAction(action, isDone));
    }
  }
}
