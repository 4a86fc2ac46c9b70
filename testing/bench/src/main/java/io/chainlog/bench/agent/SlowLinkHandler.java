package io.chainlog.bench.agent;

import io.chainlog.bench.workload.Fault;
import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelDuplexHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOutboundBuffer;
import io.netty.channel.ChannelPromise;
import java.util.ArrayDeque;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;

/**
 * Delays one connection's bytes and its close, in order, by the limits of {@code slow_network}. As
 * with a socket, a write succeeds at once and the server sees the queue only as unwritability.
 */
@SuppressWarnings("FutureReturnValueIgnored")
final class SlowLinkHandler extends ChannelDuplexHandler {
  /** Linux's default maximum of a socket's send buffer. */
  static final int SEND_BUFFER_BYTES = 4 << 20;

  private static final int WRITABILITY_INDEX = 31;

  private final Supplier<FaultSwitches> switches;
  private final Fault.Traffic traffic;
  private final DelayQueue inbound;
  private final DelayQueue outbound;
  private boolean hasForwardedRead;

  private record DelayedEvent(long arrivalNanos, int byteCount, Runnable delivery) {}

  SlowLinkHandler(
      Supplier<FaultSwitches> switches, Fault.Traffic traffic, SlowLink downlink, SlowLink uplink) {
    this.switches = switches;
    this.traffic = traffic;
    this.inbound = new DelayQueue(downlink);
    this.outbound = new DelayQueue(uplink);
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object message) {
    if (inbound.isBypassed()) {
      hasForwardedRead = true;
      context.fireChannelRead(message);
    } else {
      inbound.addEvent(
          context,
          countBytes(message),
          () -> context.fireChannelRead(message).fireChannelReadComplete());
    }
  }

  /** A round of reads without bytes would look like a part of a TLS record. */
  @Override
  public void channelReadComplete(ChannelHandlerContext context) {
    if (inbound.events.isEmpty() || hasForwardedRead) {
      context.fireChannelReadComplete();
    }
    hasForwardedRead = false;
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) {
    // Netty dismantles the pipeline after this event, so the queued reads cannot wait.
    inbound.deliverEvents(Long.MAX_VALUE);
    context.fireChannelInactive();
  }

  @Override
  public void write(ChannelHandlerContext context, Object message, ChannelPromise promise) {
    if (outbound.isBypassed()) {
      context.write(message, promise);
      return;
    }
    outbound.addEvent(
        context,
        countBytes(message),
        () -> {
          context.writeAndFlush(message);
          updateWritability(context);
        });
    updateWritability(context);
    promise.trySuccess();
  }

  @Override
  public void close(ChannelHandlerContext context, ChannelPromise promise) {
    if (outbound.isBypassed()) {
      context.close(promise);
    } else {
      outbound.addEvent(context, 0, () -> context.close(promise));
    }
  }

  private void updateWritability(ChannelHandlerContext context) {
    ChannelOutboundBuffer buffer = context.channel().unsafe().outboundBuffer();
    if (buffer != null) {
      buffer.setUserDefinedWritability(WRITABILITY_INDEX, outbound.queuedBytes < SEND_BUFFER_BYTES);
    }
  }

  private static int countBytes(Object message) {
    return ((ByteBuf) message).readableBytes();
  }

  /** The events of one direction. */
  private final class DelayQueue {
    private final SlowLink link;
    private final ArrayDeque<DelayedEvent> events = new ArrayDeque<>();
    private long queuedBytes;

    DelayQueue(SlowLink link) {
      this.link = link;
    }

    boolean isBypassed() {
      return events.isEmpty() && !switches.get().limitsTraffic(traffic);
    }

    void addEvent(ChannelHandlerContext context, int byteCount, Runnable delivery) {
      long nowNanos = context.executor().ticker().nanoTime();
      long arrivalNanos =
          link.reserveTransfer(switches.get().linkLimits(), traffic, byteCount, nowNanos);
      events.add(new DelayedEvent(arrivalNanos, byteCount, delivery));
      queuedBytes += byteCount;
      context
          .executor()
          .schedule(
              () -> deliverEvents(context.executor().ticker().nanoTime()),
              arrivalNanos - nowNanos,
              TimeUnit.NANOSECONDS);
    }

    void deliverEvents(long nowNanos) {
      while (!events.isEmpty() && events.element().arrivalNanos() <= nowNanos) {
        DelayedEvent event = events.remove();
        queuedBytes -= event.byteCount();
        event.delivery().run();
      }
    }
  }
}
