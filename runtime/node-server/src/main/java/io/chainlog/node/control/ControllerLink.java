package io.chainlog.node.control;

import io.chainlog.cluster.Poll;
import io.chainlog.cluster.control.ControlCodec;
import io.chainlog.cluster.control.ControlMessage;
import io.chainlog.cluster.control.PollDeltas;
import io.chainlog.node.runtime.NodeInstrumentation;
import io.chainlog.node.runtime.NodeInstrumentation.RemoteKind;
import io.chainlog.transport.FrameDecoder;
import io.chainlog.transport.HostPort;
import io.chainlog.transport.OutboundLink;
import io.chainlog.transport.Sockets;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.EventLoop;
import java.util.function.Consumer;

/** A connection to one controller. */
public final class ControllerLink extends OutboundLink {
  /** Polls repeat, so a backlog of them has no value. */
  private static final long MAX_QUEUED_BYTES = 256 << 10;

  /** The buffer grows for a larger frame. */
  private static final int TYPICAL_FRAME_BYTES = 1024;

  private final NodeInstrumentation instrumentation;
  private final Consumer<ControlMessage> messageHandler;
  private final Runnable disconnectHandler;
  private PollDeltas deltas = new PollDeltas();

  public ControllerLink(
      Sockets sockets,
      NodeInstrumentation instrumentation,
      EventLoop loop,
      String address,
      Consumer<ControlMessage> messageHandler,
      Runnable disconnectHandler) {
    super(sockets, loop, loop, HostPort.parseAddress(address));
    this.instrumentation = instrumentation;
    this.messageHandler = messageHandler;
    this.disconnectHandler = disconnectHandler;
  }

  void sendPoll(Poll poll) {
    if (getQueuedBytes() < MAX_QUEUED_BYTES) {
      writeMessage(deltas.createRequest(poll));
    }
  }

  public void sendMessage(ControlMessage message) {
    if (getQueuedBytes() < MAX_QUEUED_BYTES) {
      writeMessage(message);
    }
  }

  @Override
  protected void initializeChannel(Channel channel) {
    channel.pipeline().addLast(new FrameDecoder(ControlCodec.MAX_FRAME_BYTES, this::handleFrame));
    instrumentation.initializeChannel(channel, RemoteKind.CONTROLLER);
  }

  @Override
  protected void handleConnect(Channel channel) {
    markReady(channel);
  }

  @Override
  protected void handleDisconnect() {
    deltas = new PollDeltas();
    disconnectHandler.run();
  }

  private void handleFrame(ByteBuf input, int frameBytes) {
    messageHandler.accept(ControlCodec.decodeMessage(input, frameBytes));
  }

  private void writeMessage(ControlMessage message) {
    ControlCodec.encodeMessage(message, reserveBuffer(TYPICAL_FRAME_BYTES));
    flushFrames();
  }
}
