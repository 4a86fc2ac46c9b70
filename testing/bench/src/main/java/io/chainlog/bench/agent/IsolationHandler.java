package io.chainlog.bench.agent;

import io.chainlog.bench.workload.Fault;
import io.netty.channel.ChannelDuplexHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelPromise;
import io.netty.channel.PendingWriteQueue;
import io.netty.util.ReferenceCountUtil;
import java.net.SocketAddress;
import java.nio.channels.ClosedChannelException;
import java.util.ArrayDeque;
import org.jspecify.annotations.Nullable;

/**
 * Cuts one connection off as a silent network does. TCP loses no bytes of a connection that
 * survives a partition, so this holds connects, reads and writes, and releases them when it ends. A
 * local close takes effect locally at once and reaches the peer at the end. Unlike in a real
 * partition, a close by the peer is noticed at once.
 */
final class IsolationHandler extends ChannelDuplexHandler {
  private final SwitchWatcher watcher;
  private final Fault.Traffic traffic;
  private final ArrayDeque<Object> heldReads = new ArrayDeque<>();
  private @Nullable PendingWriteQueue heldWrites;
  private @Nullable Runnable heldConnect;
  private Runnable listener = () -> {};
  private boolean closeHeld;

  IsolationHandler(SwitchWatcher watcher, Fault.Traffic traffic) {
    this.watcher = watcher;
    this.traffic = traffic;
  }

  @Override
  public void handlerAdded(ChannelHandlerContext context) {
    listener = () -> context.executor().execute(() -> releaseEvents(context));
    watcher.addListener(listener);
  }

  @Override
  public void handlerRemoved(ChannelHandlerContext context) {
    watcher.removeListener(listener);
    discardEvents();
  }

  @Override
  @SuppressWarnings("FutureReturnValueIgnored")
  public void connect(
      ChannelHandlerContext context,
      SocketAddress remoteAddress,
      SocketAddress localAddress,
      ChannelPromise promise) {
    heldConnect = () -> context.connect(remoteAddress, localAddress, promise);
    releaseEvents(context);
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object message) {
    if (closeHeld) {
      ReferenceCountUtil.release(message);
    } else if (isIsolated() || !heldReads.isEmpty()) {
      heldReads.add(message);
    } else {
      context.fireChannelRead(message);
    }
  }

  @Override
  @SuppressWarnings("FutureReturnValueIgnored")
  public void write(ChannelHandlerContext context, Object message, ChannelPromise promise) {
    if (heldWrites == null && isIsolated()) {
      // This queue counts toward the channel's writability, as a full socket buffer would.
      heldWrites = new PendingWriteQueue(context);
    }
    if (heldWrites == null) {
      context.write(message, promise);
    } else {
      heldWrites.add(message, promise);
    }
  }

  @Override
  @SuppressWarnings("FutureReturnValueIgnored")
  public void close(ChannelHandlerContext context, ChannelPromise promise) {
    if (!isIsolated() || !context.channel().isActive()) {
      context.close(promise);
      return;
    }
    promise.trySuccess();
    if (!closeHeld) {
      closeHeld = true;
      context.executor().execute(this::discardEvents);
      context.executor().execute(context::fireChannelInactive);
    }
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) {
    if (!closeHeld) {
      context.fireChannelInactive();
    }
  }

  private boolean isIsolated() {
    return watcher.getSwitches().isIsolatedFrom(traffic);
  }

  @SuppressWarnings("FutureReturnValueIgnored")
  private void releaseEvents(ChannelHandlerContext context) {
    if (isIsolated()) {
      return;
    }
    if (closeHeld) {
      context.close();
      return;
    }
    if (heldConnect != null) {
      Runnable connect = heldConnect;
      heldConnect = null;
      connect.run();
    }
    if (heldWrites != null) {
      heldWrites.removeAndWriteAll();
      heldWrites = null;
      context.flush();
    }
    if (!heldReads.isEmpty()) {
      while (!heldReads.isEmpty()) {
        context.fireChannelRead(heldReads.remove());
      }
      context.fireChannelReadComplete();
    }
  }

  private void discardEvents() {
    heldReads.forEach(ReferenceCountUtil::release);
    heldReads.clear();
    if (heldWrites != null) {
      heldWrites.removeAndFailAll(new ClosedChannelException());
    }
  }
}
