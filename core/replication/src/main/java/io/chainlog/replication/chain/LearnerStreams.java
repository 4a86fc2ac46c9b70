package io.chainlog.replication.chain;

import io.chainlog.cluster.NodeIdentity;
import io.chainlog.cluster.PeerMessage;
import io.chainlog.replication.ReplicaContext;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** The streams from the first member of an epoch to the learners. */
final class LearnerStreams {
  private final ReplicaContext replica;
  private final long epoch;
  private final Map<NodeIdentity, StreamSender> senders = new LinkedHashMap<>();

  LearnerStreams(ReplicaContext replica, long epoch) {
    this.replica = replica;
    this.epoch = epoch;
  }

  void updateLearners(List<NodeIdentity> learners) {
    senders.keySet().retainAll(learners);
    for (NodeIdentity learner : learners) {
      senders.computeIfAbsent(learner, identity -> new StreamSender(replica, epoch, identity));
    }
  }

  void handleFollow(NodeIdentity learner, PeerMessage.Follow request) {
    StreamSender sender = senders.get(learner);
    if (sender != null) {
      sender.handleFollow(request);
    }
  }

  void handleTick() {
    senders.values().forEach(StreamSender::handleTick);
  }

  void flushStreams() {
    for (StreamSender sender : senders.values()) {
      sender.flushStream(replica.getLog().getEpochHistory(), PeerMessage.NO_OFFSET);
    }
  }

  boolean isBlocked() {
    return !senders.isEmpty() && senders.values().stream().anyMatch(StreamSender::isBlocked);
  }
}
