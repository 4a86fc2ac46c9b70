package io.chainlog.node.client;

import io.chainlog.node.runtime.NodeLoop;
import io.chainlog.replication.AppendView;
import java.util.Deque;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedDeque;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;

/** Passes the requests of one client loop to the core in chunks, with a bound on their memory. */
final class RequestHandoff {
  /** With all chunks at the core, the loop blocks, which pushes back through TCP. */
  static final int CHUNK_COUNT = 16;

  /** A large frame counts as several chunks, but two fit, so decoding overlaps the core's work. */
  private static final int MAX_PERMITS_PER_CHUNK = CHUNK_COUNT / 2;

  private final NodeLoop coreLoop;
  private final RequestDispatcher dispatcher;
  private final ClientLoopMetrics metrics;
  private final boolean runsOnCoreLoop;
  private final Semaphore chunkPermits = new Semaphore(CHUNK_COUNT);
  private final Deque<RequestChunk> freeChunks = new ConcurrentLinkedDeque<>();
  private final Queue<RequestChunk> submittedChunks = new ConcurrentLinkedQueue<>();
  private final AtomicBoolean dispatchScheduled = new AtomicBoolean();
  private @Nullable RequestChunk openChunk;

  /** Confined to the core loop. */
  private final AppendView appendView = new AppendView();

  RequestHandoff(
      NodeLoop coreLoop,
      RequestDispatcher dispatcher,
      ClientLoopMetrics metrics,
      boolean runsOnCoreLoop) {
    this.metrics = metrics;
    this.coreLoop = coreLoop;
    this.runsOnCoreLoop = runsOnCoreLoop;
    this.dispatcher = dispatcher;
  }

  boolean hasCapacity(int frameBytes) {
    return openChunk == null || openChunk.hasCapacity(frameBytes);
  }

  RequestChunk openChunk(int frameBytes) {
    if (openChunk == null) {
      long nowNanos = System.nanoTime();
      acquirePermits(countPermits(frameBytes));
      openChunk = Objects.requireNonNullElseGet(freeChunks.pollFirst(), RequestChunk::new);
      openChunk.openNanos = nowNanos;
    }
    return openChunk;
  }

  /** Queues the open chunk. The core takes it after the next {@link #notifyCore} at the latest. */
  void submitChunk() {
    if (openChunk != null) {
      RequestChunk chunk = openChunk;
      openChunk = null;
      if (runsOnCoreLoop) {
        coreLoop.runGuarded(() -> dispatchChunk(chunk));
      } else {
        submittedChunks.add(chunk);
      }
    }
  }

  /** Any thread may call this. */
  void notifyCore() {
    if (!submittedChunks.isEmpty() && dispatchScheduled.compareAndSet(false, true)) {
      coreLoop.execute(this::dispatchNextChunk);
    }
  }

  /** The core's queue holds one chunk at a time, so a backlog delays no timer and no sync. */
  private void dispatchNextChunk() {
    RequestChunk chunk = submittedChunks.poll();
    if (chunk != null) {
      dispatchChunk(chunk);
    }
    dispatchScheduled.set(false);
    notifyCore();
  }

  private void dispatchChunk(RequestChunk chunk) {
    int byteCount = chunk.getUsedBytes();
    long waitNanos = System.nanoTime() - chunk.openNanos;
    int eventCount = chunk.dispatchEvents(dispatcher, appendView);
    metrics.recordDispatch(waitNanos, eventCount);
    if (!runsOnCoreLoop) {
      coreLoop.recordEntries(eventCount, byteCount);
    }
    // The most recently used chunk is the one most likely to be in a CPU cache.
    freeChunks.addFirst(chunk);
    chunkPermits.release(countPermits(byteCount));
  }

  private void acquirePermits(int permitCount) {
    try {
      boolean acquired = chunkPermits.tryAcquire(permitCount);
      // A stopped core dispatches nothing, so the chunk needs no permit.
      while (!acquired && !coreLoop.isStopped()) {
        notifyCore();
        acquired = chunkPermits.tryAcquire(permitCount, 100, TimeUnit.MILLISECONDS);
      }
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    }
  }

  /** A frame that exceeds the capacity of a chunk is the only event in its chunk. */
  private static int countPermits(int byteCount) {
    return Math.clamp(
        Math.ceilDiv(byteCount, RequestChunk.CAPACITY_BYTES), 1, MAX_PERMITS_PER_CHUNK);
  }
}
