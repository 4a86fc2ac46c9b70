package io.chainlog.controllerserver;

import io.chainlog.cluster.Poll;
import io.chainlog.cluster.PollReply;
import io.chainlog.cluster.admin.AdminJson;
import io.chainlog.cluster.admin.AdminRequest;
import io.chainlog.cluster.admin.AdminResponse;
import io.chainlog.cluster.control.ControlCodec;
import io.chainlog.cluster.control.ControlMessage;
import io.chainlog.controller.PollConnection;
import io.chainlog.protocol.MalformedDataException;
import io.chainlog.transport.FrameDecoder;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import java.util.Objects;
import java.util.concurrent.ForkJoinPool;
import org.jspecify.annotations.Nullable;

/** A connection from a node. It runs on the core's thread, so a poll needs no thread switch. */
final class NodeConnection extends ChannelInboundHandlerAdapter implements PollConnection {
  private final Channel channel;
  private final CoreDriver driver;
  private long answeredSequence;
  private @Nullable Poll queuedPoll;

  private NodeConnection(Channel channel, CoreDriver driver) {
    this.channel = channel;
    this.driver = driver;
  }

  static void initializeChannel(Channel channel, CoreDriver driver) {
    var connection = new NodeConnection(channel, driver);
    channel
        .pipeline()
        .addLast(
            new FrameDecoder(ControlCodec.MAX_FRAME_BYTES, connection::handleFrame), connection);
  }

  /** A node that does not read gets the current table in answer to a later poll instead. */
  @Override
  public void sendReply(PollReply reply) {
    if (channel.isWritable()) {
      writeMessage(new ControlMessage.PollResponse(answeredSequence, reply));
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

  private void handleFrame(ByteBuf input, int frameBytes) {
    switch (ControlCodec.decodeMessage(input, frameBytes)) {
      case ControlMessage.PollRequest(var poll) -> queuePoll(poll);
      case ControlMessage.AdminRequest(long correlationId, String json) ->
          handleAdmin(correlationId, json);
      case ControlMessage other ->
          throw new MalformedDataException("unexpected " + other.getClass().getSimpleName());
    }
  }

  /** A poll holds a node's whole state, so of a backlog only the last one needs an answer. */
  private void queuePoll(Poll poll) {
    if (queuedPoll == null) {
      channel.eventLoop().execute(this::handleQueuedPoll);
    }
    queuedPoll = poll;
  }

  private void handleQueuedPoll() {
    Poll poll = Objects.requireNonNull(queuedPoll);
    queuedPoll = null;
    answeredSequence = poll.sequence();
    driver.handlePoll(this, poll);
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
        leader -> writeMessage(new ControlMessage.AdminRedirect(correlationId, leader)));
  }

  /** Encodes on another thread, because the status of a large cluster is a megabyte of JSON. */
  private void sendResponse(long correlationId, AdminResponse response) {
    ForkJoinPool.commonPool()
        .execute(
            () ->
                writeMessage(
                    new ControlMessage.AdminResponse(
                        correlationId, AdminJson.encodeJson(response))));
  }

  private void writeMessage(ControlMessage message) {
    var _ = channel.writeAndFlush(ControlCodec.encodeMessage(message, channel.alloc().ioBuffer()));
  }
}
