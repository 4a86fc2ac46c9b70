package io.chainlog.replication.dedup;

import io.chainlog.cluster.NodeIdentity;
import io.chainlog.cluster.OffsetRange;
import io.chainlog.cluster.PeerMessage;
import java.util.List;

/** The other replicas of one log, which may be members, learners or neither. */
public interface HolderDirectory {
  /** Returns the epoch of the present configuration. */
  long getEpoch();

  /** Returns the other members, and then the other holders. */
  List<NodeIdentity> listHolders();

  /** Returns whether no request id may be given up before {@code holder} has answered. */
  boolean isAwaited(NodeIdentity holder);

  /** Returns the offsets whose entries an operator gave up, whoever still holds them. */
  List<OffsetRange> getAcceptedLosses();

  /**
   * Returns whether an entry at {@code offset} was given up before it was known to have committed.
   */
  boolean isInLostEnd(long offset);

  void sendMessage(NodeIdentity holder, PeerMessage message);
}
