package io.chainlog.client.testing;

import io.chainlog.client.ClientOptions;
import io.chainlog.protocol.FrameFormat;
import io.chainlog.protocol.RequestCodec;
import io.chainlog.protocol.Response;
import io.chainlog.protocol.ResponseCodec;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.handler.codec.ByteToMessageDecoder;
import io.netty.handler.ssl.SslContext;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Function;

/** A {@link FakeCluster} of one node on a loopback socket, with the topic {@code parcels}. */
public final class LoopbackServer implements AutoCloseable {
  private final EventLoopGroup loop = new MultiThreadIoEventLoopGroup(1, NioIoHandler.newFactory());
  private final String address;
  private final FakeCluster cluster;

  public LoopbackServer() {
    this(null);
  }

  public LoopbackServer(SslContext sslContext) {
    Channel listener =
        new ServerBootstrap()
            .group(loop)
            .channel(NioServerSocketChannel.class)
            .childHandler(
                new ChannelInitializer<>() {
                  @Override
                  protected void initChannel(Channel channel) {
                    if (sslContext != null) {
                      channel.pipeline().addLast(sslContext.newHandler(channel.alloc()));
                    }
                    channel.pipeline().addLast(new RequestHandler(channel));
                  }
                })
            .bind(InetAddress.getLoopbackAddress(), 0)
            .syncUninterruptibly()
            .channel();
    address = "127.0.0.1:" + ((InetSocketAddress) listener.localAddress()).getPort();
    cluster = new FakeCluster(List.of(address));
    changeCluster(fake -> fake.createTopic(SimulatedNetwork.LOG.topic(), 4));
  }

  public ClientOptions.Builder createOptions() {
    return ClientOptions.builder(address);
  }

  public String getAddress() {
    return address;
  }

  public <T> T inspectCluster(Function<FakeCluster, T> query) {
    return loop.submit(() -> query.apply(cluster)).syncUninterruptibly().getNow();
  }

  public void changeCluster(Consumer<FakeCluster> change) {
    loop.submit(() -> change.accept(cluster)).syncUninterruptibly();
  }

  public List<String> getPayloads() {
    return inspectCluster(fake -> fake.getLog(SimulatedNetwork.LOG.topic(), 0).getPayloads());
  }

  @Override
  public void close() {
    loop.shutdownGracefully(0, 5, TimeUnit.SECONDS).syncUninterruptibly();
  }

  private final class RequestHandler extends ByteToMessageDecoder {
    private final FakeCluster.Peer peer;

    RequestHandler(Channel channel) {
      peer = new FakeCluster.Peer(address, response -> writeResponse(channel, response));
    }

    @Override
    protected void decode(ChannelHandlerContext context, ByteBuf input, List<Object> output) {
      int frameBytes = FrameFormat.findFrameBytes(input, 2 * FakeCluster.MAX_PAYLOAD_BYTES);
      if (frameBytes >= 0) {
        cluster.handleRequest(peer, RequestCodec.decodeRequest(input, frameBytes));
      }
    }

    @Override
    @SuppressWarnings("FutureReturnValueIgnored")
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
      context.close();
    }

    @SuppressWarnings("FutureReturnValueIgnored")
    private static void writeResponse(Channel channel, Response response) {
      ByteBuf frame = channel.alloc().buffer();
      ResponseCodec.encodeResponse(response, frame);
      channel.writeAndFlush(frame);
    }
  }
}
