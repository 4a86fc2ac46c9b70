package io.chainlog.node.runtime;

import io.chainlog.http.monitoring.MetricSet;
import io.chainlog.linux.BootClock;
import io.chainlog.platform.EventLoops;
import io.chainlog.protocol.Scheduler;
import io.netty.channel.EventLoop;
import io.netty.channel.ManualIoEventLoop;
import io.netty.util.concurrent.FastThreadLocalThread;
import java.lang.management.ManagementFactory;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/**
 * A thread of the node: the core loop, which owns the replicas and the sockets to peers and
 * controllers, or a client loop. Each iteration handles all ready sockets, tasks and timers, and
 * then flushes the output once. After a failure on any of them nothing more runs, because a
 * half-updated replica must not acknowledge.
 */
public final class NodeLoop implements Scheduler, Executor, AutoCloseable {
  /** Bounds how long queued tasks keep the loop from its sockets and its output. */
  private static final long TASK_TIMEOUT_NANOS = TimeUnit.MILLISECONDS.toNanos(1);

  private static final long UNLIMITED_WAIT = 0;

  private final ManualIoEventLoop loop =
      new ManualIoEventLoop(null, EventLoops.createIoHandlerFactory());

  private final String threadName;
  private final LoopPacer pacer;

  /** Shared by all loops. Completes when they must stop: exceptionally after a failure. */
  private final CompletableFuture<Boolean> stopRequest;

  private final AtomicLong iterationCount = new AtomicLong();
  private volatile @Nullable Thread thread;

  public NodeLoop(String threadName, long intervalNanos, CompletableFuture<Boolean> stopRequest) {
    this.threadName = threadName;
    this.pacer = new LoopPacer(intervalNanos, System.nanoTime());
    this.stopRequest = stopRequest;
    // Unlike a bare wake-up, a task is not missed by a loop that is about to wait.
    var _ = stopRequest.whenComplete((_, _) -> loop.execute(() -> {}));
  }

  public void startLoop(Runnable flushOutput) {
    thread = new FastThreadLocalThread(() -> runLoop(flushOutput), threadName);
    thread.setDaemon(true);
    loop.setOwningThread(thread);
    thread.start();
  }

  /** Ends a pause between two iterations. Any thread may call this. */
  public void unparkThread() {
    LockSupport.unpark(thread);
  }

  /** Must precede {@link #startLoop}. */
  public void setOversubscribed() {
    pacer.setOversubscribed();
  }

  public EventLoop getEventLoop() {
    return loop;
  }

  /** Counts entries toward the load at which iterations are paced. The caller is on this loop. */
  public void recordEntries(int entryCount, int byteCount) {
    pacer.recordEntries(entryCount, byteCount);
  }

  /** Any thread may call this. */
  public void addMetrics(MetricSet metrics) {
    Thread loopThread = thread;
    long cpuNanos =
        loopThread == null
            ? 0
            : ManagementFactory.getThreadMXBean().getThreadCpuTime(loopThread.threadId());
    metrics.addCounter(
        "node_loop_cpu_seconds",
        "Processor time of a loop's thread.",
        Math.max(0, cpuNanos) / 1e9,
        "loop",
        threadName);
    metrics.addCounter(
        "node_loop_iterations", "Iterations of a loop.", iterationCount.get(), "loop", threadName);
  }

  /** Stops the node. Any thread may call this. */
  public void failNode(Throwable cause) {
    stopRequest.completeExceptionally(cause);
  }

  public CompletableFuture<Boolean> getStopRequest() {
    return stopRequest;
  }

  public boolean isStopped() {
    return stopRequest.isDone();
  }

  /** Stops the node, and waits until this loop has closed its sockets. */
  @Override
  public void close() {
    stopNode();
    if (thread != null) {
      loop.terminationFuture().awaitUninterruptibly();
    }
  }

  public void stopNode() {
    stopRequest.complete(true);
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
    var _ = scheduleCancellable(delayNanos, task);
  }

  /** A cancellation on this loop releases {@code task} at once. */
  public Future<?> scheduleCancellable(long delayNanos, Runnable task) {
    return loop.schedule(() -> runGuarded(task), delayNanos, TimeUnit.NANOSECONDS);
  }

  @Override
  public long getMonotonicNanos() {
    return BootClock.getNanos();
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
      iterationCount.incrementAndGet();
      pacer.awaitNextIteration();
    }
    var _ = loop.shutdownGracefully(0, 0, TimeUnit.SECONDS);
    while (!loop.isTerminated()) {
      loop.runNow();
    }
  }
}
