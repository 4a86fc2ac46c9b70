package io.chainlog.bench.kafka;

import io.chainlog.platform.EventLoops;
import io.netty.bootstrap.Bootstrap;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoop;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.codec.LengthFieldBasedFrameDecoder;
import io.netty.handler.codec.LengthFieldPrepender;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.requests.AbstractResponse;
import org.apache.kafka.common.requests.RequestHeader;
import org.apache.kafka.common.requests.RequestUtils;

/** One connection to a broker, which answers in order. It is used on its event loop only. */
final class BrokerConnection extends SimpleChannelInboundHandler<ByteBuf> {
  private final ArrayDeque<PendingRequest> pendingRequests = new ArrayDeque<>();
  private final ChannelFuture connectFuture;
  private int correlationId;
  private boolean closed;

  private record PendingRequest(RequestHeader header, CompletableFuture<ApiMessage> response) {}

  @SuppressWarnings("FutureReturnValueIgnored")
  BrokerConnection(EventLoop loop, InetSocketAddress address) {
    connectFuture =
        new Bootstrap()
            .group(loop)
            .channelFactory(EventLoops::createSocketChannel)
            .option(ChannelOption.TCP_NODELAY, true)
            .handler(
                new ChannelInitializer<Channel>() {
                  @Override
                  protected void initChannel(Channel channel) {
                    channel
                        .pipeline()
                        .addLast(
                            new LengthFieldBasedFrameDecoder(Integer.MAX_VALUE, 0, 4, 0, 4),
                            new LengthFieldPrepender(4),
                            BrokerConnection.this);
                  }
                })
            .connect(address);
    connectFuture.channel().closeFuture().addListener(_ -> failRequests());
  }

  /** The future fails if the connection closes first. */
  @SuppressWarnings("FutureReturnValueIgnored")
  <T extends ApiMessage> CompletableFuture<T> sendRequest(
      ApiMessage request, int version, Class<T> responseType) {
    var header =
        new RequestHeader(
            ApiKeys.forId(request.apiKey()), (short) version, "bench", correlationId++);
    var response = new CompletableFuture<ApiMessage>();
    ByteBuf frame =
        Unpooled.wrappedBuffer(
            RequestUtils.serialize(
                header.data(), header.headerVersion(), request, (short) version));
    pendingRequests.add(new PendingRequest(header, response));
    if (closed) {
      failRequests();
    } else {
      connectFuture.addListener(_ -> connectFuture.channel().writeAndFlush(frame));
    }
    return response.thenApply(responseType::cast);
  }

  boolean isClosed() {
    return closed;
  }

  @SuppressWarnings("FutureReturnValueIgnored")
  void closeConnection() {
    closed = true;
    connectFuture.channel().close();
  }

  @Override
  protected void channelRead0(ChannelHandlerContext context, ByteBuf frame) {
    PendingRequest request = pendingRequests.remove();
    request
        .response()
        .complete(
            AbstractResponse.parseResponse(
                    ByteBuffer.wrap(ByteBufUtil.getBytes(frame)), request.header())
                .data());
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    closeConnection();
  }

  private void failRequests() {
    closed = true;
    while (!pendingRequests.isEmpty()) {
      pendingRequests
          .remove()
          .response()
          .completeExceptionally(new IOException("the connection to the broker closed"));
    }
  }
}
