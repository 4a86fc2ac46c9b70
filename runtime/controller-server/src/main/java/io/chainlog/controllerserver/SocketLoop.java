package io.chainlog.controllerserver;

import io.chainlog.platform.EventLoops;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.IoEventLoop;
import io.netty.channel.IoEventLoopGroup;
import io.netty.channel.IoHandlerFactory;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.SingleThreadIoEventLoop;
import io.netty.util.concurrent.DefaultThreadFactory;
import io.netty.util.concurrent.RejectedExecutionHandlers;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;

/** A thread that reads and answers polls. journal/controller-scale.md explains the constants. */
final class SocketLoop extends SingleThreadIoEventLoop {
  private static final int THREAD_COUNT = 2;

  /** By default Netty reads no socket until it has written a whole burst of queued replies. */
  private static final long TASK_TIMEOUT_MS = 1;

  /** A wake-up costs more than a poll, so with many nodes one wake-up serves several polls. */
  private static final long PACING_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(2);

  private static final int MIN_PACED_CHANNEL_COUNT = 64;

  private long lastReadNanos = System.nanoTime();

  private SocketLoop(IoEventLoopGroup group, Executor executor, IoHandlerFactory handlerFactory) {
    super(
        group,
        executor,
        handlerFactory,
        Integer.MAX_VALUE,
        RejectedExecutionHandlers.reject(),
        TASK_TIMEOUT_MS);
  }

  static EventLoopGroup createGroup() {
    var threadFactory = new DefaultThreadFactory("controller-sockets", true);
    return new MultiThreadIoEventLoopGroup(
        THREAD_COUNT, threadFactory, EventLoops.createIoHandlerFactory()) {
      @Override
      protected IoEventLoop newChild(
          Executor executor, IoHandlerFactory handlerFactory, Object... unused) {
        return new SocketLoop(this, executor, handlerFactory);
      }
    };
  }

  @Override
  protected int runIo() {
    if (getNumOfRegisteredChannels() >= MIN_PACED_CHANNEL_COUNT && !hasTasks()) {
      LockSupport.parkNanos(lastReadNanos + PACING_INTERVAL_NANOS - System.nanoTime());
    }
    lastReadNanos = System.nanoTime();
    return super.runIo();
  }
}
