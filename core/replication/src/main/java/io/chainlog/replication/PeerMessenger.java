package io.chainlog.replication;

import io.chainlog.cluster.NodeIdentity;
import io.chainlog.cluster.PeerMessage;

/** Sends this process's messages to other nodes. */
public interface PeerMessenger {
  /** Returns the identity of this process. */
  NodeIdentity getIdentity();

  /** Drops the message if the table names another process for the node. */
  void sendMessage(NodeIdentity target, PeerMessage message);

  boolean isPeerWritable(NodeIdentity target);

  /** Returns a messenger whose connections are for streams with large batches. */
  default PeerMessenger getLargeBatchMessenger() {
    return this;
  }
}
