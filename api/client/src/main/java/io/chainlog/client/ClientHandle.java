package io.chainlog.client;

import io.chainlog.client.core.ClientCore;
import io.chainlog.client.core.StreamFailure;
import io.chainlog.client.netty.NettyScheduler;
import io.netty.channel.EventLoop;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Function;

/** Passes calls from any thread to a {@link ClientCore} on its event loop. */
record ClientHandle(
    ClientRuntime runtime,
    EventLoop loop,
    EventLoopWatchdog watchdog,
    ClientCore core,
    AppendBuffer buffer,
    AtomicInteger queuedCallCount) {
  private static final long CALLBACK_POLL_NANOS = 100_000;
  private static final int MAX_POLL_COUNT = 50_000;
  private static final int MAX_BLOCKED_POLL_COUNT = 20;

  ClientHandle(
      ClientRuntime runtime,
      EventLoop loop,
      EventLoopWatchdog watchdog,
      ClientCore core,
      AppendBuffer buffer) {
    this(runtime, loop, watchdog, core, buffer, new AtomicInteger());
  }

  /**
   * Runs {@code call} on the event loop, after every call that was submitted before. The loop's
   * task queue is the one submission queue, and a caller on the loop bypasses it only if it holds
   * no call.
   *
   * @return false if the runtime has stopped, in which case {@code call} never runs
   */
  boolean submitCall(Runnable call) {
    if (loop.inEventLoop() && queuedCallCount.get() == 0) {
      call.run();
      return true;
    }
    queuedCallCount.incrementAndGet();
    try {
      loop.execute(
          () -> {
            queuedCallCount.decrementAndGet();
            call.run();
          });
      return true;
    } catch (RejectedExecutionException e) {
      return false;
    }
  }

  /** Like {@link #submitCall}, but on the event loop {@code task} always runs at once. */
  void runOnLoop(Runnable task) {
    if (loop.inEventLoop()) {
      task.run();
    } else {
      submitCall(task);
    }
  }

  /**
   * Returns the last failure that the calling thread could have seen. A running callback may
   * already have told this thread of its failure. Refusing only the appends that precede its return
   * would let the later ones pass them (P7), so the thread waits for it. A callback that is blocked
   * is taken to wait for a lock of this thread, which then cannot have seen the failure.
   */
  StreamFailure findLastSeenFailure(boolean isOnLoop) {
    StreamFailure seen = core.getLastSeenFailure(isOnLoop);
    for (int pollCount = 0;
        seen.hasNextCallbackStarted() && pollCount < MAX_POLL_COUNT;
        pollCount++) {
      // The count belongs to the failure, so that only the first of many appends waits.
      if (watchdog.isLoopBlocked() && seen.recordBlockedCallback() > MAX_BLOCKED_POLL_COUNT) {
        return core.getLastSeenFailure(isOnLoop);
      }
      LockSupport.parkNanos(CALLBACK_POLL_NANOS);
      seen = core.getLastSeenFailure(isOnLoop);
    }
    return seen;
  }

  <T> CompletableFuture<T> callCore(Function<ClientCore, CompletableFuture<T>> operation) {
    var start = new EventLoopFuture<ClientCore>(runtime);
    CompletableFuture<T> result = start.thenCompose(operation);
    if (!submitCall(() -> start.complete(core))) {
      start.completeExceptionally(ClientCore.createClosedFailure());
    }
    watchdog.watchQuery(result);
    return result;
  }

  void close() {
    submitCall(core::close);
    // After the present callback, which may still wait for the appends that the close ends.
    new NettyScheduler(loop).schedule(0, () -> watchdog.getBuffers().remove(buffer));
  }
}
