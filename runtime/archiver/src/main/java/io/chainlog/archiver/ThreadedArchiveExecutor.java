package io.chainlog.archiver;

import io.chainlog.archive.serve.ArchiveExecutor;
import io.chainlog.archive.store.ObjectStore;
import io.chainlog.cluster.archive.ArchiveResult;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Function;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs a node's requests to archives. It has threads only while there are some, and the reader
 * bounds their number.
 */
public final class ThreadedArchiveExecutor implements ArchiveExecutor {
  private static final Logger LOGGER = LoggerFactory.getLogger(ThreadedArchiveExecutor.class);
  private static final long LOG_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(10);

  private final Executor coreThread;
  private final Executor workers =
      Executors.newCachedThreadPool(Thread.ofPlatform().name("archive-", 0).daemon().factory());
  private final Map<String, ObjectStore> stores = new ConcurrentHashMap<>();
  private volatile long nextLogNanos = System.nanoTime();

  public ThreadedArchiveExecutor(Executor coreThread) {
    this.coreThread = coreThread;
  }

  @Override
  public <T> void submitTask(
      String url, Function<ObjectStore, T> task, Consumer<ArchiveResult<T>> callback) {
    workers.execute(
        () -> {
          ArchiveResult<T> result = runTask(url, task);
          if (result instanceof ArchiveResult.Failure<T> failure
              && System.nanoTime() - nextLogNanos >= 0) {
            nextLogNanos = System.nanoTime() + LOG_INTERVAL_NANOS;
            LOGGER.warn("Cannot read the archive: {}", failure.message());
          }
          coreThread.execute(() -> callback.accept(result));
        });
  }

  /** No failure of a library, such as that of loading zstd, may stop the node. */
  private <T> ArchiveResult<T> runTask(String url, Function<ObjectStore, T> task) {
    try {
      return ArchiveExecutor.runTask(
          () -> task.apply(stores.computeIfAbsent(url, ObjectStores::openStore)));
    } catch (RuntimeException | LinkageError e) {
      return new ArchiveResult.Failure<>("cannot read %s: %s".formatted(url, e), false);
    }
  }
}
