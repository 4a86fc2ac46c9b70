package io.chainlog.node;

import io.chainlog.protocol.Scheduler;
import io.chainlog.transport.EventLoops;
import io.netty.channel.EventLoop;
import io.netty.channel.ManualIoEventLoop;
import io.netty.util.concurrent.FastThreadLocalThread;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;

/**
 * The thread that owns the replicas, the store's state, and the sockets to peers and controllers.
 * Each iteration handles all ready sockets, tasks and timers, and then flushes the output once.
 * After a failure nothing more runs, because a half-updated replica must not acknowledge.
 */
public final class CoreLoop implements Scheduler, Executor, AutoCloseable {
  /** Bounds how long queued tasks keep the loop from its sockets and its output. */
  private static final long TASK_TIMEOUT_NANOS = TimeUnit.MILLISECONDS.toNanos(1);

  private static final long UNLIMITED_WAIT = 0;

  private final ManualIoEventLoop loop =
      new ManualIoEventLoop(null, EventLoops.createIoHandlerFactory());

  /** Completes when the loop must stop: exceptionally after a failure. */
  private final CompletableFuture<Boolean> stopRequest = new CompletableFuture<>();

  private volatile boolean started;

  void startLoop(Runnable flushOutput) {
    started = true;
    var thread = new FastThreadLocalThread(() -> runLoop(flushOutput), "core");
    thread.setDaemon(true);
    loop.setOwningThread(thread);
    thread.start();
  }

  public EventLoop getEventLoop() {
    return loop;
  }

  CompletableFuture<Boolean> getStopRequest() {
    return stopRequest;
  }

  /** Stops the node. Any thread may call this. */
  public void failNode(Throwable cause) {
    stopRequest.completeExceptionally(cause);
    loop.wakeup();
  }

  public boolean isStopped() {
    return stopRequest.isDone();
  }

  /** Stops the loop, and waits until it has closed its sockets. */
  @Override
  public void close() {
    stopLoop();
    if (started) {
      loop.terminationFuture().awaitUninterruptibly();
    }
  }

  void stopLoop() {
    stopRequest.complete(true);
    loop.wakeup();
  }

  /** Runs {@code input} now. The caller is on this loop, and not inside a call from the core. */
  public void runGuarded(Runnable input) {
    if (stopRequest.isDone()) {
      return;
    }
    try {
      input.run();
    } catch (Throwable failure) {
      failNode(failure);
    }
  }

  @Override
  public void execute(Runnable task) {
    if (!stopRequest.isDone()) {
      loop.execute(() -> runGuarded(task));
    }
  }

  @Override
  public void schedule(long delayNanos, Runnable task) {
    var _ = loop.schedule(() -> runGuarded(task), delayNanos, TimeUnit.NANOSECONDS);
  }

  @Override
  public long getMonotonicNanos() {
    return System.nanoTime();
  }

  @Override
  public long getWallClockMillis() {
    return System.currentTimeMillis();
  }

  private void runLoop(Runnable flushOutput) {
    Runnable handleInputs = () -> loop.run(UNLIMITED_WAIT, TASK_TIMEOUT_NANOS);
    while (!stopRequest.isDone()) {
      runGuarded(handleInputs);
      runGuarded(flushOutput);
    }
    var _ = loop.shutdownGracefully(0, 0, TimeUnit.SECONDS);
    while (!loop.isTerminated()) {
      loop.runNow();
    }
  }
}
