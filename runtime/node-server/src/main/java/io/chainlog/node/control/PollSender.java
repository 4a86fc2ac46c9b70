package io.chainlog.node.control;

import io.chainlog.cluster.Poll;
import io.chainlog.cluster.PollReply;
import io.chainlog.cluster.control.ControlMessage;
import io.chainlog.node.runtime.NodeLoop;
import io.chainlog.node.runtime.NodeRuntime;
import java.util.HashMap;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.Consumer;

/** The connections that carry polls and their replies, confined to the core loop. */
public final class PollSender {
  private final NodeRuntime runtime;
  private final BiConsumer<String, PollReply> replyHandler;
  private final Consumer<String> disconnectHandler;
  private final Map<String, ControllerLink> links = new HashMap<>();

  /** Both handlers receive the controller's address. */
  public PollSender(
      NodeRuntime runtime,
      BiConsumer<String, PollReply> replyHandler,
      Consumer<String> disconnectHandler) {
    this.runtime = runtime;
    this.replyHandler = replyHandler;
    this.disconnectHandler = disconnectHandler;
  }

  public void sendPoll(String address, Poll poll) {
    links.computeIfAbsent(address, this::createLink).sendPoll(poll);
  }

  private ControllerLink createLink(String address) {
    NodeLoop coreLoop = runtime.coreLoop();
    return new ControllerLink(
        runtime.sockets(),
        runtime.instrumentation(),
        coreLoop.getEventLoop(),
        address,
        message -> {
          if (message instanceof ControlMessage.PollResponse(_, PollReply reply)) {
            coreLoop.runGuarded(() -> replyHandler.accept(address, reply));
          }
        },
        () -> coreLoop.runGuarded(() -> disconnectHandler.accept(address)));
  }
}
