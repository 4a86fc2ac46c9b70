package io.chainlog.node.peer;

import io.chainlog.cluster.peer.PeerHandshake;
import io.chainlog.transport.FrameDecoder;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.ByteToMessageDecoder;
import java.util.List;
import java.util.function.Consumer;

/**
 * Tells the two protocols of the peer port apart. Gateways and the relays of HTTP and Kafka speak
 * the client protocol there, because servers may be unable to reach an advertised client address.
 */
final class ProtocolSelector extends ByteToMessageDecoder {
  private final Consumer<Channel> peerInitializer;
  private final Consumer<Channel> clientInitializer;

  /** The selected initializer adds its handlers, which then get all input. */
  ProtocolSelector(Consumer<Channel> peerInitializer, Consumer<Channel> clientInitializer) {
    this.peerInitializer = peerInitializer;
    this.clientInitializer = clientInitializer;
  }

  @Override
  protected void decode(ChannelHandlerContext context, ByteBuf input, List<Object> unused) {
    if (input.readableBytes() >= PeerHandshake.PREFIX_BYTES) {
      (PeerHandshake.isHandshake(input) ? peerInitializer : clientInitializer)
          .accept(context.channel());
      context.pipeline().remove(this);
    }
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    FrameDecoder.closeAfterError(context.channel(), cause);
  }
}
