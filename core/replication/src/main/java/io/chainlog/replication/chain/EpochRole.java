package io.chainlog.replication.chain;

import io.chainlog.cluster.NodeIdentity;
import io.chainlog.cluster.PeerMessage;
import io.chainlog.cluster.ReplicaReport;
import java.util.List;

/**
 * What a replica does in one epoch. It is discarded with all recorded peer progress when the
 * replica learns of a higher epoch, so the replica never acts in the old epoch again.
 */
public sealed interface EpochRole permits MemberRole, LearnerRole, ReferenceRole {
  /** Handles a message of this epoch. */
  void handleMessage(NodeIdentity sender, PeerMessage message);

  void handleTick();

  /** Applies a change of the learners within the epoch. */
  void updateLearners(List<NodeIdentity> learners);

  /** Sends what the inputs since the last call have made ready. */
  void flushMessages();

  /** Returns whether records wait for room in a connection. */
  boolean isBlocked();

  ReplicaReport.Status getStatus();
}
