package io.chainlog.client;

import io.chainlog.client.netty.NettyScheduler;
import io.chainlog.protocol.ErrorCode;
import io.netty.channel.EventLoop;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadInfo;
import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Enforces the timeouts of an event loop that application code has blocked. A callback that waits
 * for an operation of its own loop, through a latch or {@link CompletableFuture#allOf}, would
 * otherwise stop every client of that loop for good. The blocked thread is never interrupted.
 */
final class EventLoopWatchdog {
  private static final Logger LOGGER = LoggerFactory.getLogger(EventLoopWatchdog.class);

  /** Shared by all runtimes. It grows, so a callback that blocks a check delays no other loop. */
  private static final Executor CHECK_EXECUTOR =
      CompletableFuture.delayedExecutor(
          500,
          TimeUnit.MILLISECONDS,
          Executors.newCachedThreadPool(new DefaultThreadFactory("chainlog-watchdog", true)));

  /** A longer interval between two checks is a pause of the whole process. */
  private static final long MAX_CHECK_INTERVAL_NANOS = 1_000_000_000;

  private final EventLoop loop;
  private final NettyScheduler scheduler;
  private final ClientOptions options;
  private final Set<AppendBuffer> buffers = ConcurrentHashMap.newKeySet();
  private final Set<CompletableFuture<?>> queries = ConcurrentHashMap.newKeySet();

  private volatile @Nullable Thread startedThread;
  private volatile boolean isProbePending;

  // Confined to the checks, which never overlap.
  private long lastCheckNanos;
  private long blockedNanos;
  private boolean hasLoggedBlock;

  EventLoopWatchdog(EventLoop loop, ClientOptions options) {
    this.loop = loop;
    this.scheduler = new NettyScheduler(loop);
    this.options = options;
  }

  /** Checks the loop until it shuts down. */
  void startChecks() {
    scheduler.schedule(
        0,
        () -> {
          startedThread = Thread.currentThread();
          scheduleCheck(Thread.currentThread());
        });
  }

  /**
   * Returns whether the loop waits for a lock of the calling thread, also through other threads.
   */
  boolean isLoopBlockedByCaller() {
    Thread loopThread = startedThread;
    if (loopThread == null || !isLoopBlocked()) {
      return false;
    }
    var visitedIds = new HashSet<Long>();
    long threadId = loopThread.getId();
    while (threadId > 0 && visitedIds.add(threadId)) {
      ThreadInfo info = ManagementFactory.getThreadMXBean().getThreadInfo(threadId);
      threadId = info == null ? -1 : info.getLockOwnerId();
    }
    return visitedIds.contains(Thread.currentThread().getId());
  }

  /** Returns whether the loop's thread waits for a lock or a condition at this instant. */
  boolean isLoopBlocked() {
    Thread loopThread = startedThread;
    // An idle loop waits in a system call, and so counts as runnable like a busy one.
    return loopThread != null && loopThread.getState() != Thread.State.RUNNABLE;
  }

  /** Returns the mutable set of the buffers of the loop's open clients. */
  Set<AppendBuffer> getBuffers() {
    return buffers;
  }

  // The callback handles both outcomes, and futures are compared by identity.
  @SuppressWarnings({"FutureReturnValueIgnored", "UndefinedEquals"})
  void watchQuery(CompletableFuture<?> query) {
    if (!query.isDone()) {
      queries.add(query);
      query.whenComplete((result, failure) -> queries.remove(query));
    }
  }

  private void scheduleCheck(Thread loopThread) {
    CHECK_EXECUTOR.execute(
        () -> {
          if (!loop.isTerminated()) {
            checkLoop(loopThread);
            scheduleCheck(loopThread);
          }
        });
  }

  private void checkLoop(Thread loopThread) {
    long elapsedNanos = System.nanoTime() - lastCheckNanos;
    lastCheckNanos += elapsedNanos;
    // The thread's state proves nothing, because one that blocks in a system call is runnable.
    if (!isProbePending) {
      isProbePending = true;
      blockedNanos = 0;
      hasLoggedBlock = false;
      scheduler.schedule(0, () -> isProbePending = false);
      return;
    }
    blockedNanos += Math.min(elapsedNanos, MAX_CHECK_INTERVAL_NANOS);
    if (blockedNanos
        >= Math.min(options.getRequestTimeoutNanos(), options.getAppendTimeoutNanos())) {
      endOperations(loopThread);
    }
  }

  private void endOperations(Thread loopThread) {
    var failure =
        new ChainlogException(
            ErrorCode.UNAVAILABLE,
            "timed out: a callback or listener has blocked thread=%s for %d ms"
                .formatted(loopThread.getName(), blockedNanos / 1_000_000));
    failure.setStackTrace(loopThread.getStackTrace());
    // A listener that waits for its output harms nothing while no operation is unfinished.
    if (!hasLoggedBlock
        && (!queries.isEmpty() || buffers.stream().anyMatch(AppendBuffer::hasAppends))) {
      hasLoggedBlock = true;
      LOGGER.error("the clients of an event loop cannot run", failure);
    }
    if (blockedNanos >= options.getAppendTimeoutNanos()) {
      buffers.forEach(buffer -> abandonAppends(buffer, failure));
    }
    if (blockedNanos >= options.getRequestTimeoutNanos()) {
      Set.copyOf(queries).forEach(query -> query.completeExceptionally(failure));
    }
  }

  /** The appends stay in their streams, so that no later one can pass them. */
  private static void abandonAppends(AppendBuffer buffer, ChainlogException cause) {
    for (AppendBuffer.Reservation reservation : buffer.detachCallbacks()) {
      try {
        reservation.reportUnknownOutcome(cause);
      } catch (Throwable e) {
        LOGGER.error("the callback of an abandoned append failed", e);
      }
    }
  }
}
