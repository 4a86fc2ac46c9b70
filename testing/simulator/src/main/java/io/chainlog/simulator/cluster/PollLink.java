package io.chainlog.simulator.cluster;

import io.chainlog.cluster.Poll;
import io.chainlog.cluster.PollReply;
import io.chainlog.controller.session.PollConnection;
import io.chainlog.controller.session.PollResponder;
import io.chainlog.simulator.runtime.Network;
import org.jspecify.annotations.Nullable;

/** A connection from a node process to the controller process that gets its first poll. */
final class PollLink implements PollConnection {
  private static final String CLOSE = "close";

  private final SimulatedCluster cluster;
  private final NodeProcess node;
  private final String address;
  private final SimulatedController controller;
  private final Network.Channel polls;
  private final Network.Channel replies;
  private @Nullable ControllerProcess acceptor;
  private @Nullable PollResponder responder;
  private boolean closed;

  PollLink(SimulatedCluster cluster, NodeProcess node, String address) {
    this.cluster = cluster;
    this.node = node;
    this.address = address;
    this.controller = cluster.getConsensus().getController(SimulatedCluster.parseMachine(address));
    String nodeName = node.getIdentity().nodeId();
    this.polls = cluster.getNetwork().openChannel(nodeName, controller.getName());
    this.replies = cluster.getNetwork().openChannel(controller.getName(), nodeName);
    node.getRuntime().addExitListener(this::closeFromNode);
  }

  boolean isClosed() {
    return closed;
  }

  void sendPoll(Poll poll) {
    cluster.getVersions().checkMessage(poll);
    cluster.getVersions().checkStore(node.getStore());
    polls.sendUnreliably(poll, () -> deliverPoll(poll));
  }

  @Override
  public void sendReply(PollReply reply) {
    if (acceptor != null) {
      cluster.getVersions().recordCommit(acceptor.core().getClusterVersion());
    }
    cluster.getVersions().checkMessage(reply);
    if (reply instanceof PollReply.Accepted accepted && accepted.update() != null) {
      cluster.recordTableUpdate(accepted.update());
    }
    replies.sendUnreliably(
        reply, () -> node.submitTask(() -> node.getCore().handlePollReply(address, reply)));
  }

  @Override
  public void setResponder(PollResponder nextResponder) {
    responder = nextResponder;
  }

  /** As the server's socket thread does, answers before the core has examined the poll. */
  private void handlePoll(ControllerProcess process, Poll poll) {
    if (responder != null && responder.canAnswer(poll)) {
      responder.answerPoll(poll, Math.floorDiv(process.runtime().getMonotonicNanos(), 1_000_000));
    }
    controller.recordPoll(poll);
    process.core().handlePoll(this, poll);
  }

  private void deliverPoll(Poll poll) {
    if (acceptor == null && !closed) {
      acceptor = controller.findProcess();
      if (acceptor != null) {
        acceptor.runtime().addExitListener(this::closeFromController);
      }
    }
    ControllerProcess process = acceptor;
    if (process != null && process.runtime().isAlive()) {
      process.runtime().deliverInput(() -> handlePoll(process, poll));
    } else if (controller.isPowered()) {
      closeFromController();
    }
  }

  private void closeFromController() {
    replies.sendReliably(
        CLOSE,
        () -> {
          if (!closed) {
            closed = true;
            node.submitTask(() -> node.getCore().handleControllerDisconnect(address));
          }
        });
  }

  private void closeFromNode() {
    polls.sendReliably(
        CLOSE,
        () -> {
          ControllerProcess process = acceptor;
          if (process != null) {
            process.runtime().deliverInput(() -> process.core().handleConnectionClose(this));
          }
        });
  }
}
