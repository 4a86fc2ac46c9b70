package io.chainlog.replication.chain;

import io.chainlog.cluster.NodeIdentity;
import io.chainlog.cluster.PeerMessage;
import io.chainlog.replication.PeerMessenger;
import io.chainlog.storage.LogStore;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** The streams from one member of an epoch to the learners that have chosen it as their source. */
final class LearnerStreams {
  private final LogStore log;
  private final PeerMessenger messenger;
  private final long epoch;
  private final Map<NodeIdentity, StreamSender> senders = new LinkedHashMap<>();
  private List<NodeIdentity> learners = List.of();

  LearnerStreams(LogStore log, PeerMessenger messenger, long epoch) {
    this.log = log;
    this.messenger = messenger;
    this.epoch = epoch;
  }

  void updateLearners(List<NodeIdentity> nextLearners) {
    learners = nextLearners;
    senders.keySet().retainAll(learners);
  }

  void handleFollow(NodeIdentity learner, PeerMessage.Follow request) {
    if (learners.contains(learner)) {
      senders
          .computeIfAbsent(learner, _ -> new StreamSender(log, messenger, epoch, learner))
          .handleFollow(request);
    }
  }

  void handleUnfollow(NodeIdentity learner) {
    senders.remove(learner);
  }

  void handleTick() {
    senders.values().forEach(StreamSender::handleTick);
  }

  /** A large batch that ends above {@code largeBatchEndOffset} waits. */
  void flushStreams(long largeBatchEndOffset) {
    for (StreamSender sender : senders.values()) {
      sender.flushStream(PeerMessage.NO_OFFSET, largeBatchEndOffset);
    }
  }

  boolean isBlocked() {
    return !senders.isEmpty() && senders.values().stream().anyMatch(StreamSender::isBlocked);
  }
}
