package io.chainlog.controllerserver;

import io.chainlog.cluster.PollReply;
import io.chainlog.cluster.admin.AdminJson;
import io.chainlog.cluster.admin.AdminRequest;
import io.chainlog.cluster.admin.AdminResponse;
import io.chainlog.cluster.control.ControlCodec;
import io.chainlog.cluster.control.ControlMessage;
import io.chainlog.controller.PollConnection;
import io.chainlog.protocol.MalformedDataException;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.codec.LengthFieldBasedFrameDecoder;
import java.io.IOException;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A connection from a node. Its messages are decoded and encoded off the core's thread. */
final class NodeConnection extends SimpleChannelInboundHandler<ByteBuf> implements PollConnection {
  private static final Logger LOGGER = LoggerFactory.getLogger(NodeConnection.class);

  private final Channel channel;
  private final CoreDriver driver;

  private NodeConnection(Channel channel, CoreDriver driver) {
    this.channel = channel;
    this.driver = driver;
  }

  static void initializeChannel(Channel channel, CoreDriver driver) {
    channel
        .pipeline()
        .addLast(
            new LengthFieldBasedFrameDecoder(
                ControlCodec.MAX_FRAME_BYTES, 0, Integer.BYTES, 0, Integer.BYTES),
            new NodeConnection(channel, driver));
  }

  @Override
  public void sendReply(PollReply reply) {
    channel
        .eventLoop()
        .execute(
            () -> {
              // A node that does not read gets the current table in answer to a later poll.
              if (channel.isWritable()) {
                writeMessage(new ControlMessage.PollResponse(reply));
              }
            });
  }

  @Override
  protected void channelRead0(ChannelHandlerContext context, ByteBuf frame) {
    switch (ControlCodec.decodeMessage(ByteBufUtil.getBytes(frame))) {
      case ControlMessage.PollRequest(var poll) -> driver.handlePoll(this, poll);
      case ControlMessage.AdminRequest(long correlationId, String json) ->
          handleAdmin(correlationId, json);
      case ControlMessage other ->
          throw new MalformedDataException("unexpected " + other.getClass().getSimpleName());
    }
  }

  /** Bounds the queued responses: a node that reads none has no further request read. */
  @Override
  public void channelWritabilityChanged(ChannelHandlerContext context) {
    channel.config().setAutoRead(channel.isWritable());
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) {
    driver.handleConnectionClose(this);
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    if (!(cause instanceof IOException)) {
      LOGGER.warn("Closing the connection from {}: {}", channel.remoteAddress(), cause.toString());
    }
    var _ = channel.close();
  }

  private void handleAdmin(long correlationId, String json) {
    AdminRequest request;
    try {
      request = AdminJson.decodeRequest(json);
    } catch (MalformedDataException exception) {
      String reason = String.valueOf(exception.getMessage());
      sendResponse(
          correlationId, new AdminResponse.Failure(AdminResponse.Code.INVALID_ARGUMENT, reason));
      return;
    }
    driver.handleAdmin(
        request,
        response -> sendResponse(correlationId, response),
        leader -> sendMessage(() -> new ControlMessage.AdminRedirect(correlationId, leader)));
  }

  private void sendResponse(long correlationId, AdminResponse response) {
    sendMessage(
        () -> new ControlMessage.AdminResponse(correlationId, AdminJson.encodeJson(response)));
  }

  private void sendMessage(Supplier<ControlMessage> messageFactory) {
    channel.eventLoop().execute(() -> writeMessage(messageFactory.get()));
  }

  private void writeMessage(ControlMessage message) {
    byte[] body = ControlCodec.encodeMessage(message);
    ByteBuf frame = channel.alloc().ioBuffer(Integer.BYTES + body.length);
    var _ = channel.writeAndFlush(frame.writeInt(body.length).writeBytes(body));
  }
}
