package io.chainlog.transport;

import io.chainlog.linux.BootClock;
import io.chainlog.protocol.Scheduler;
import io.netty.channel.EventLoop;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/**
 * Runs a state machine's timers and tasks on an event loop. Netty logs a task's exception and
 * continues; here it goes to {@code failureHandler}, because the state may be half updated.
 */
public final class EventLoopScheduler implements Scheduler, Executor {
  private final EventLoop loop;
  private final Consumer<Throwable> failureHandler;

  public EventLoopScheduler(EventLoop loop, Consumer<Throwable> failureHandler) {
    this.loop = loop;
    this.failureHandler = failureHandler;
  }

  @Override
  public long getMonotonicNanos() {
    return BootClock.getNanos();
  }

  @Override
  public long getWallClockMillis() {
    return System.currentTimeMillis();
  }

  @Override
  public void schedule(long delayNanos, Runnable task) {
    var _ = loop.schedule(() -> runGuarded(task), delayNanos, TimeUnit.NANOSECONDS);
  }

  /** Queues {@code task}. Any thread may call this. */
  @Override
  public void execute(Runnable task) {
    loop.execute(() -> runGuarded(task));
  }

  /** Runs {@code task} now. The caller is on the event loop. */
  public void runGuarded(Runnable task) {
    try {
      task.run();
    } catch (Throwable failure) {
      failureHandler.accept(failure);
    }
  }
}
