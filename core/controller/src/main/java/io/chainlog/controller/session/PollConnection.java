package io.chainlog.controller.session;

import io.chainlog.cluster.PollReply;

/**
 * A node's connection to this controller. Two objects are one connection only if identical. The
 * defaults suit a connection that runs on the core's thread.
 */
public interface PollConnection {
  /** Queues a reply without blocking, from any thread. A lost reply costs time but not safety. */
  void sendReply(PollReply reply);

  /** Runs tasks in their order on the connection's thread. */
  default void executeTask(Runnable task) {
    task.run();
  }

  /** Returns false while the node does not read its replies. It then gets no unasked ones. */
  default boolean isWritable() {
    return true;
  }

  /**
   * Lets the connection answer polls with {@code responder} before it passes them to the core. The
   * core answers the others.
   */
  default void setResponder(PollResponder responder) {}
}
