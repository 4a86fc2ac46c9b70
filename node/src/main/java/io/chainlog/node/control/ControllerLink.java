package io.chainlog.node.control;

import io.chainlog.cluster.control.ControlCodec;
import io.chainlog.cluster.control.ControlMessage;
import io.chainlog.node.NodeInstrumentation.RemoteKind;
import io.chainlog.node.NodeRuntime;
import io.chainlog.protocol.Fields;
import io.chainlog.protocol.FrameFormat;
import io.chainlog.transport.FrameDecoder;
import io.chainlog.transport.HostPort;
import io.chainlog.transport.OutboundLink;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.EventLoop;
import java.util.function.Consumer;

/** A connection to one controller. */
final class ControllerLink extends OutboundLink {
  /** Polls repeat, so a backlog of them has no value. */
  private static final long MAX_QUEUED_BYTES = 256 << 10;

  private final NodeRuntime runtime;
  private final Consumer<ControlMessage> messageHandler;
  private final Runnable disconnectHandler;

  ControllerLink(
      NodeRuntime runtime,
      EventLoop loop,
      String address,
      Consumer<ControlMessage> messageHandler,
      Runnable disconnectHandler) {
    super(runtime.sockets(), loop, HostPort.parseAddress(address));
    this.runtime = runtime;
    this.messageHandler = messageHandler;
    this.disconnectHandler = disconnectHandler;
  }

  void sendMessage(ControlMessage message) {
    if (getQueuedBytes() < MAX_QUEUED_BYTES) {
      byte[] body = ControlCodec.encodeMessage(message);
      reserveBuffer(FrameFormat.LENGTH_BYTES + body.length).writeInt(body.length).writeBytes(body);
      flushFrames();
    }
  }

  @Override
  protected void initializeChannel(Channel channel) {
    int maxFrameBytes = FrameFormat.LENGTH_BYTES + ControlCodec.MAX_FRAME_BYTES;
    channel.pipeline().addLast(new FrameDecoder(maxFrameBytes, this::handleFrame));
    runtime.instrumentation().initializeChannel(channel, RemoteKind.CONTROLLER);
  }

  @Override
  protected void handleConnect(Channel channel) {
    markReady();
  }

  @Override
  protected void handleDisconnect() {
    disconnectHandler.run();
  }

  private void handleFrame(ByteBuf input, int frameBytes) {
    byte[] body =
        Fields.readFrame(
            input, frameBytes, frame -> Fields.readBytes(frame, frame.readableBytes()));
    messageHandler.accept(ControlCodec.decodeMessage(body));
  }
}
