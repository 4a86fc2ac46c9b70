package io.chainlog.client;

import io.chainlog.client.core.ClientCore;
import io.chainlog.client.netty.NettyScheduler;
import io.netty.channel.EventLoop;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;

/** Passes calls from any thread to a {@link ClientCore} on its event loop. */
record ClientHandle(
    ClientRuntime runtime,
    EventLoop loop,
    EventLoopWatchdog watchdog,
    ClientCore core,
    AppendBuffer buffer,
    SubmissionGuard guard,
    AtomicInteger queuedCallCount) {
  ClientHandle(
      ClientRuntime runtime,
      EventLoop loop,
      EventLoopWatchdog watchdog,
      ClientCore core,
      AppendBuffer buffer) {
    this(
        runtime,
        loop,
        watchdog,
        core,
        buffer,
        new SubmissionGuard(core, watchdog),
        new AtomicInteger());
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

  /** Runs {@code callback} after the results of the appends that were submitted before. */
  void refuseLater(SubmissionGuard.PendingRefusal refusal, Runnable callback) {
    Runnable delivery = guard.registerRefusal(refusal, callback);
    if (!submitCall(() -> core.runCallbackLater(delivery))) {
      delivery.run();
    }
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
