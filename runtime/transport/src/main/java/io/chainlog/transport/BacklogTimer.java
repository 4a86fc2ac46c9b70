package io.chainlog.transport;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelDuplexHandler;
import io.netty.channel.ChannelException;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOption;
import io.netty.channel.ChannelPromise;
import io.netty.channel.unix.RawUnixChannelOption;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import org.jspecify.annotations.Nullable;

/**
 * Measures for how long a channel has had a backlog of unsent bytes. It includes those in the
 * kernel: a head's smallest window fits into a socket, so a chain that is limited by this link may
 * never make it unwritable. Confined to the channel's event loop.
 */
public final class BacklogTimer extends ChannelDuplexHandler {
  private static final int BACKLOG_BYTES = 256 << 10;

  /** The offset of {@code tcpi_notsent_bytes} in Linux's {@code struct tcp_info}. */
  private static final int NOT_SENT_OFFSET = 144;

  private static final ChannelOption<ByteBuffer> TCP_INFO =
      new RawUnixChannelOption(
          "chainlog.TCP_INFO", /* level= */ 6, /* optname= */ 11, NOT_SENT_OFFSET + Integer.BYTES);

  private @Nullable Channel channel;

  /** An upper bound of the unsent bytes, which spares an idle link the system call. */
  private long maxUnsentBytes;

  private boolean backlogged;
  private long startNanos;

  /** A backlog that leaves the channel writable counts from the first call that finds it. */
  public long getBacklogNanos() {
    updateBacklog();
    return backlogged ? System.nanoTime() - startNanos : 0;
  }

  @Override
  public void handlerAdded(ChannelHandlerContext context) {
    channel = context.channel();
  }

  @Override
  public void write(ChannelHandlerContext context, Object message, ChannelPromise promise) {
    maxUnsentBytes += message instanceof ByteBuf buffer ? buffer.readableBytes() : 0;
    var _ = context.write(message, promise);
  }

  @Override
  public void channelWritabilityChanged(ChannelHandlerContext context) {
    if (!context.channel().isWritable()) {
      updateBacklog();
    }
    context.fireChannelWritabilityChanged();
  }

  private void updateBacklog() {
    boolean wasBacklogged = backlogged;
    backlogged =
        channel != null && channel.isActive() && (!channel.isWritable() || isSocketFull(channel));
    startNanos = backlogged && !wasBacklogged ? System.nanoTime() : startNanos;
  }

  private boolean isSocketFull(Channel channel) {
    if (maxUnsentBytes > BACKLOG_BYTES) {
      maxUnsentBytes = readUnsentBytes(channel);
    }
    return maxUnsentBytes > BACKLOG_BYTES;
  }

  /** Returns 0 on a transport other than epoll, where only writability counts. */
  private static int readUnsentBytes(Channel channel) {
    try {
      ByteBuffer info = channel.config().getOption(TCP_INFO);
      return info == null ? 0 : info.order(ByteOrder.nativeOrder()).getInt(NOT_SENT_OFFSET);
    } catch (ChannelException closed) {
      return 0;
    }
  }
}
