package io.chainlog.controller;

import io.chainlog.cluster.PollReply;

/** A node's connection to this controller. Two objects are one connection only if identical. */
public interface PollConnection {
  /** Queues a reply without blocking. A lost reply costs time but not safety. */
  void sendReply(PollReply reply);
}
