package io.chainlog.transport;

import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.epoll.EpollSocketChannel;

/**
 * Halves the bare TCP acknowledgements of a connection whose data flows one way. Linux acknowledges
 * each short segment at its read unless the socket is in its delayed mode, which every expiry of
 * the acknowledgement timer ends. That timer is shorter than the sender's retransmission timeout,
 * because both ends set the same minimum.
 */
public final class DelayedAckHandler extends ChannelInboundHandlerAdapter {
  private final EpollSocketChannel socket;

  private DelayedAckHandler(EpollSocketChannel socket) {
    this.socket = socket;
  }

  /** Has no effect on NIO. */
  public static void addHandler(Channel channel) {
    if (channel instanceof EpollSocketChannel socket) {
      channel.pipeline().addFirst(new DelayedAckHandler(socket));
    }
  }

  @Override
  public void channelReadComplete(ChannelHandlerContext context) {
    if (socket.isActive()) {
      socket.config().setTcpQuickAck(false);
    }
    context.fireChannelReadComplete();
  }
}
