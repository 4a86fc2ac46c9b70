package io.chainlog.storage.io;

import io.chainlog.cluster.memory.MemoryBudget;
import java.io.Closeable;
import java.util.EnumMap;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.Executor;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.Semaphore;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;

/** Runs each queue on its own threads, which start on first use. */
public final class ThreadedExecutor implements StorageExecutor, Closeable {
  private static final int READER_THREAD_COUNT = 8;

  /** A lookup reads its pages one after another, so a cold index needs many at a time. */
  private static final int LOOKUP_THREAD_COUNT = 16;

  private static final int CLOSE_TIMEOUT_SECONDS = 5;

  private static final long PERMIT_BYTES = 1 << 20;

  private final Map<TaskQueue, ThreadPoolExecutor> pools = new EnumMap<>(TaskQueue.class);
  private final Executor coreThread;

  /**
   * A read holds its permits until its completion has run, so readers cannot outrun a busy core.
   */
  private final Semaphore readPermits;

  private final int maxPermitCount;

  /** The permits of the task that a thread runs. */
  @SuppressWarnings("ThreadLocalUsage")
  private final ThreadLocal<Integer> heldPermitCount = new ThreadLocal<>();

  private volatile boolean closed;

  /** Creates an executor whose completions run on {@code coreThread}, which must keep order. */
  public ThreadedExecutor(Executor coreThread) {
    this(coreThread, Runtime.getRuntime().maxMemory());
  }

  ThreadedExecutor(Executor coreThread, long maxHeapBytes) {
    this.maxPermitCount =
        Math.clamp(
            new MemoryBudget(maxHeapBytes).getBytes(MemoryBudget.Part.DISK_READS) / PERMIT_BYTES,
            1,
            1024);
    this.readPermits = new Semaphore(maxPermitCount, /* fair= */ true);
    this.coreThread = coreThread;
  }

  @Override
  public void submitTask(TaskQueue taskQueue, Runnable task, Runnable completion) {
    getPool(taskQueue)
        .execute(
            () -> {
              heldPermitCount.set(0);
              if (taskQueue == TaskQueue.READER) {
                reserveResultBytes(PERMIT_BYTES);
              }
              if (!closed) {
                task.run();
              }
              int permitCount = heldPermitCount.get();
              if (closed) {
                readPermits.release(permitCount);
              } else {
                coreThread.execute(() -> completeTask(completion, permitCount));
              }
            });
  }

  @Override
  public void reserveResultBytes(long byteCount) {
    int permitCount = Math.clamp(byteCount / PERMIT_BYTES, 1, maxPermitCount);
    if (permitCount > heldPermitCount.get() && !closed) {
      // Reads that wait while they hold permits could deadlock.
      readPermits.release(heldPermitCount.get());
      readPermits.acquireUninterruptibly(permitCount);
      heldPermitCount.set(permitCount);
    }
  }

  /** Drops queued tasks and waits for running ones. An interrupt would close their files. */
  @Override
  public void close() {
    closed = true;
    readPermits.release(READER_THREAD_COUNT * maxPermitCount);
    try {
      for (TaskQueue taskQueue : TaskQueue.values()) {
        ThreadPoolExecutor pool = getPool(taskQueue);
        pool.shutdown();
        pool.awaitTermination(CLOSE_TIMEOUT_SECONDS, TimeUnit.SECONDS);
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  private void completeTask(Runnable completion, int permitCount) {
    completion.run();
    readPermits.release(permitCount);
  }

  private synchronized ThreadPoolExecutor getPool(TaskQueue taskQueue) {
    return pools.computeIfAbsent(taskQueue, ThreadedExecutor::createPool);
  }

  private static ThreadPoolExecutor createPool(TaskQueue taskQueue) {
    int threadCount =
        switch (taskQueue) {
          case READER -> READER_THREAD_COUNT;
          case LOOKUP -> LOOKUP_THREAD_COUNT;
          default -> 1;
        };
    String namePrefix = "storage-" + taskQueue.name().toLowerCase(Locale.ROOT) + "-";
    var pool =
        new ThreadPoolExecutor(
            1,
            threadCount,
            0,
            TimeUnit.SECONDS,
            new LinkedBlockingQueue<>(),
            Thread.ofPlatform().daemon().name(namePrefix, 0).factory(),
            new ThreadPoolExecutor.DiscardPolicy());
    // The caller would wait for each start, and a new head's first lookups come in a backlog.
    pool.execute(
        () -> {
          for (int count = 2; count <= threadCount; count++) {
            pool.setCorePoolSize(count);
            pool.prestartCoreThread();
          }
        });
    return pool;
  }
}
