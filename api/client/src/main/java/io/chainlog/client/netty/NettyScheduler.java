package io.chainlog.client.netty;

import io.chainlog.protocol.Scheduler;
import io.netty.channel.EventLoop;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The real clocks and an event loop's timers. Any thread may schedule a task. */
public final class NettyScheduler implements Scheduler {
  private static final Logger LOGGER = LoggerFactory.getLogger(NettyScheduler.class);

  private final EventLoop loop;

  public NettyScheduler(EventLoop loop) {
    this.loop = loop;
  }

  @Override
  public long getMonotonicNanos() {
    return System.nanoTime();
  }

  @Override
  public long getWallClockMillis() {
    return System.currentTimeMillis();
  }

  @Override
  @SuppressWarnings("FutureReturnValueIgnored") // The timer only enqueues the task.
  public void schedule(long delayNanos, Runnable task) {
    try {
      if (delayNanos <= 0) {
        loop.execute(task);
      } else {
        // Enqueueing lets the loop read its sockets before the task judges their silence, and log
        // an exception that a scheduled future would hide.
        loop.schedule(() -> loop.execute(task), delayNanos, TimeUnit.NANOSECONDS);
      }
    } catch (RejectedExecutionException e) {
      LOGGER.debug("task dropped because the runtime is closed", e);
    }
  }
}
