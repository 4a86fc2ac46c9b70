package io.chainlog.http.server;

import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.timeout.IdleStateEvent;
import io.netty.handler.timeout.IdleStateHandler;
import java.util.concurrent.TimeUnit;

/**
 * Fires an {@link IdleStateEvent} once no byte has moved for 60 s. Netty's first event comes also
 * while a long write makes progress, so this counts the events of several short intervals.
 */
final class IdleTimeoutHandler extends IdleStateHandler {
  private static final long TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(60);
  private static final long INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(10);

  private long idleStartNanos;
  private long lastEventNanos;

  IdleTimeoutHandler() {
    super(/* observeOutput= */ true, 0, 0, INTERVAL_NANOS, TimeUnit.NANOSECONDS);
  }

  @Override
  protected void channelIdle(ChannelHandlerContext context, IdleStateEvent event) {
    long nowNanos = context.executor().ticker().nanoTime();
    // An interval with progress has no event.
    if (event.isFirst() || nowNanos - lastEventNanos >= 2 * INTERVAL_NANOS) {
      idleStartNanos = nowNanos - INTERVAL_NANOS;
    }
    lastEventNanos = nowNanos;
    if (nowNanos - idleStartNanos >= TIMEOUT_NANOS) {
      context.fireUserEventTriggered(event);
    }
  }
}
