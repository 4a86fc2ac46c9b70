package io.chainlog.replication.chain;

import io.chainlog.cluster.ChainConfiguration;
import io.chainlog.cluster.NodeIdentity;
import io.chainlog.cluster.PeerMessage;
import io.chainlog.cluster.ReplicaReport;
import io.chainlog.replication.PeerMessenger;
import io.chainlog.storage.LogStore;
import java.util.List;

/**
 * The highest log of a fenced epoch, when it is not complete enough to be head. It appends nothing,
 * and streams its log to the learners so that one that holds the older entries can become head.
 */
public final class ReferenceRole implements EpochRole {
  private final LearnerStreams learnerStreams;

  public ReferenceRole(LogStore log, PeerMessenger messenger, ChainConfiguration configuration) {
    learnerStreams = new LearnerStreams(log, messenger, configuration.epoch());
  }

  @Override
  public void handleMessage(NodeIdentity sender, PeerMessage message) {
    if (message instanceof PeerMessage.Follow request) {
      learnerStreams.handleFollow(sender, request);
    }
  }

  @Override
  public void handleTick() {
    learnerStreams.handleTick();
  }

  @Override
  public void updateLearners(List<NodeIdentity> learners) {
    learnerStreams.updateLearners(learners);
  }

  @Override
  public void flushMessages() {
    learnerStreams.flushStreams(Long.MAX_VALUE);
  }

  @Override
  public boolean isBlocked() {
    return learnerStreams.isBlocked();
  }

  @Override
  public ReplicaReport.Status getStatus() {
    return ReplicaReport.Status.IDLE;
  }
}
