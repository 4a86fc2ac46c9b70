package io.chainlog.client;

import io.chainlog.client.core.ClientCore;
import io.chainlog.client.core.StreamFailure;
import io.chainlog.client.netty.NettyScheduler;
import io.netty.channel.EventLoop;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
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
  private static final long CALLBACK_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(2);

  /**
   * Set in the callback of a synchronous refusal, where a repeat must not recurse without delay.
   */
  private static final ThreadLocal<Boolean> IS_REFUSING = ThreadLocal.withInitial(() -> false);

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
   * would let the later ones pass them (P7), so the thread waits for it, up to a timeout. If the
   * callback waits for a lock of this thread, the thread counts as not having seen the failure.
   */
  StreamFailure findLastSeenFailure(boolean isOnLoop) {
    StreamFailure seen = core.getLastSeenFailure(isOnLoop);
    while (seen.hasNextCallbackStarted() && waitForNextCallback(seen, isOnLoop)) {
      seen = core.getLastSeenFailure(isOnLoop);
    }
    return seen;
  }

  /**
   * Refuses the successor of a failure whose callback is overdue, and returns whether it did. The
   * calling thread may know of that failure, so it must see this one before its next append.
   */
  boolean refuseIfCallbackIsOverdue(
      StreamFailure seen, String clientId, NewEntry entry, Consumer<AppendResult> callback) {
    ChainlogException failure =
        seen.isNextCallbackOverdue() && !watchdog.isLoopBlockedByCaller()
            ? core.findUnseenFailure(seen, clientId, entry.destination())
            : null;
    if (failure == null) {
      return false;
    }
    boolean wasRefusing = IS_REFUSING.get();
    IS_REFUSING.set(true);
    try {
      callback.accept(AppendResult.createRefusal(entry.requestId(), failure));
    } finally {
      IS_REFUSING.set(wasRefusing);
    }
    return true;
  }

  /** Returns whether the failure after {@code seen} has become visible. */
  private boolean waitForNextCallback(StreamFailure seen, boolean isOnLoop) {
    long startNanos = System.nanoTime();
    while (core.getLastSeenFailure(isOnLoop).equals(seen)) {
      if (System.nanoTime() - startNanos >= CALLBACK_TIMEOUT_NANOS) {
        seen.markNextCallbackOverdue();
        return false;
      }
      if (watchdog.isLoopBlockedByCaller()
          || (seen.isNextCallbackOverdue() && !IS_REFUSING.get())) {
        // The blocked callback may be a later one.
        return !core.getLastSeenFailure(isOnLoop).equals(seen);
      }
      LockSupport.parkNanos(CALLBACK_POLL_NANOS);
    }
    return true;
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
