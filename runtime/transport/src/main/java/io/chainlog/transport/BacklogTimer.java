package io.chainlog.transport;

import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;

/** Measures for how long a channel has had more unsent bytes than its socket accepts. */
public final class BacklogTimer extends ChannelInboundHandlerAdapter {
  private boolean backlogged;
  private long startNanos;

  public long getBacklogNanos() {
    return backlogged ? System.nanoTime() - startNanos : 0;
  }

  @Override
  public void channelWritabilityChanged(ChannelHandlerContext context) {
    startNanos = backlogged ? startNanos : System.nanoTime();
    backlogged = context.channel().isActive() && !context.channel().isWritable();
    context.fireChannelWritabilityChanged();
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) {
    backlogged = false;
    context.fireChannelInactive();
  }
}
