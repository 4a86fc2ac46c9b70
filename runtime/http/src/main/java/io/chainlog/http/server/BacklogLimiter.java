package io.chainlog.http.server;

import io.netty.channel.Channel;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import java.util.LinkedHashSet;
import java.util.SequencedSet;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Bounds the number of connections of one event loop that do not read their response, because each
 * holds megabytes of entries. Past the limit it closes the one that has been unwritable longest.
 */
@ChannelHandler.Sharable
final class BacklogLimiter extends ChannelInboundHandlerAdapter {
  private static final Logger LOGGER = LoggerFactory.getLogger(BacklogLimiter.class);

  private final long maxChannelCount;
  private final SequencedSet<Channel> unwritableChannels = new LinkedHashSet<>();

  BacklogLimiter(long maxChannelCount) {
    this.maxChannelCount = maxChannelCount;
  }

  @Override
  public void channelWritabilityChanged(ChannelHandlerContext context) {
    if (context.channel().isWritable() || !context.channel().isActive()) {
      unwritableChannels.remove(context.channel());
    } else if (unwritableChannels.add(context.channel())
        && unwritableChannels.size() > maxChannelCount) {
      Channel oldest = unwritableChannels.removeFirst();
      LOGGER.warn(
          "Closing HTTP client {}, which does not read its response: maxChannelCount={}",
          oldest.remoteAddress(),
          maxChannelCount);
      var _ = oldest.close();
    }
    context.fireChannelWritabilityChanged();
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) {
    unwritableChannels.remove(context.channel());
    context.fireChannelInactive();
  }
}
