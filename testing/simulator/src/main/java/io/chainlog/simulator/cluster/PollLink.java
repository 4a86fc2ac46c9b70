package io.chainlog.simulator.cluster;

import io.chainlog.cluster.GatewayPoll;
import io.chainlog.cluster.Poll;
import io.chainlog.cluster.PollReply;
import io.chainlog.controller.session.PollConnection;
import io.chainlog.controller.session.PollResponder;
import io.chainlog.simulator.runtime.Network;
import io.chainlog.simulator.runtime.SimulatedProcess;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A connection from a node or gateway process to the controller process that gets its first poll.
 */
final class PollLink implements PollConnection {
  private static final String CLOSE = "close";

  /** The polling process. The handlers pass their events to its thread. */
  record Poller(
      String machine,
      SimulatedProcess runtime,
      Consumer<PollReply> replyHandler,
      Runnable closeHandler) {}

  private final SimulatedCluster cluster;
  private final Poller poller;
  private final SimulatedController controller;
  private final Network.Channel polls;
  private final Network.Channel replies;
  private @Nullable ControllerProcess acceptor;
  private @Nullable PollResponder responder;
  private boolean closed;

  PollLink(SimulatedCluster cluster, Poller poller, String address) {
    this.cluster = cluster;
    this.poller = poller;
    this.controller = cluster.getConsensus().getController(SimulatedCluster.parseMachine(address));
    this.polls = cluster.getNetwork().openChannel(poller.machine(), controller.getName());
    this.replies = cluster.getNetwork().openChannel(controller.getName(), poller.machine());
    poller.runtime().addExitListener(this::closeFromNode);
  }

  boolean isClosed() {
    return closed;
  }

  void sendPoll(Poll poll) {
    cluster.getVersions().checkMessage(poll);
    polls.sendUnreliably(poll, () -> deliverPoll(process -> handlePoll(process, poll)));
  }

  void sendGatewayPoll(GatewayPoll poll) {
    polls.sendUnreliably(
        poll, () -> deliverPoll(process -> process.core().handleGatewayPoll(this, poll)));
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
    replies.sendUnreliably(reply, () -> poller.replyHandler().accept(reply));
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

  private void deliverPoll(Consumer<ControllerProcess> handler) {
    if (acceptor == null && !closed) {
      acceptor = controller.findProcess();
      if (acceptor != null) {
        acceptor.runtime().addExitListener(this::closeFromController);
      }
    }
    ControllerProcess process = acceptor;
    if (process != null && process.runtime().isAlive()) {
      process.runtime().deliverInput(() -> handler.accept(process));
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
            poller.closeHandler().run();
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
