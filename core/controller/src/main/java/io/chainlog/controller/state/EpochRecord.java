package io.chainlog.controller.state;

import io.chainlog.cluster.NodeIdentity;
import java.util.List;

/** The processes whose syncs every commit of {@code epoch} needs. */
public record EpochRecord(long epoch, List<NodeIdentity> members) {
  /** Returns whether a member of this epoch ran on the data directory of {@code identity}. */
  public boolean containsStorage(NodeIdentity identity) {
    return members.stream().anyMatch(member -> isSameStorage(member, identity));
  }

  public static boolean isSameStorage(NodeIdentity first, NodeIdentity second) {
    return first.nodeId().equals(second.nodeId()) && first.storageId() == second.storageId();
  }
}
