package io.chainlog.replication.chain;

import io.chainlog.cluster.ChainConfiguration;
import io.chainlog.cluster.NodeIdentity;
import io.chainlog.cluster.PeerMessage;
import io.chainlog.cluster.ReplicaReport;
import io.chainlog.replication.ReplicaContext;
import java.util.List;

/** Follows the first member from outside the chain. No commit waits for it. */
public final class LearnerRole implements EpochRole {
  private final StreamReceiver receiver;

  public LearnerRole(ReplicaContext replica, ChainConfiguration configuration) {
    receiver =
        new StreamReceiver(
            replica,
            configuration.epoch(),
            configuration.members().getFirst().identity(),
            /* learner= */ true);
    receiver.requestStream();
  }

  @Override
  public void handleMessage(NodeIdentity sender, PeerMessage message) {
    receiver.handleMessage(sender, message);
  }

  @Override
  public void handleTick() {
    receiver.handleTick();
  }

  @Override
  public void updateLearners(List<NodeIdentity> learners) {}

  @Override
  public void flushMessages() {}

  @Override
  public boolean isBlocked() {
    return false;
  }

  @Override
  public ReplicaReport.Status getStatus() {
    if (receiver.isDiverged()) {
      return ReplicaReport.Status.DIVERGED;
    }
    return receiver.isCaughtUp()
        ? ReplicaReport.Status.READY_TO_JOIN
        : ReplicaReport.Status.LEARNING;
  }
}
