package io.chainlog.storage.benchmark;

import io.chainlog.protocol.Scheduler;
import io.chainlog.storage.NodeStore;
import io.chainlog.storage.StorageOptions;
import io.chainlog.storage.engine.SharedFileStore;
import io.chainlog.storage.io.DiskDirectory;
import io.chainlog.storage.io.ThreadedExecutor;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Random;
import java.util.concurrent.DelayQueue;
import java.util.concurrent.Delayed;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/** A store on a real disk, whose core thread is the caller of {@link #runUntil}. */
final class BenchmarkNode implements Scheduler, NodeStore.Listener, AutoCloseable {
  private record Task(long timeNanos, Runnable action) implements Delayed {
    @Override
    public long getDelay(TimeUnit unit) {
      return unit.convert(timeNanos - System.nanoTime(), TimeUnit.NANOSECONDS);
    }

    @Override
    public int compareTo(Delayed other) {
      return Long.compare(timeNanos, ((Task) other).timeNanos);
    }
  }

  static final String NODE_ID = "benchmark";

  final NodeStore store;

  private final DelayQueue<Task> tasks = new DelayQueue<>();
  private final ThreadedExecutor executor = new ThreadedExecutor(task -> schedule(0, task));
  private final DiskDirectory directory;

  BenchmarkNode(Path path, StorageOptions options) throws IOException {
    directory = DiskDirectory.openDirectory(path);
    store = SharedFileStore.openStore(NODE_ID, directory, executor, this, options, new Random());
    store.setListener(this);
    runUntil(() -> !store.isWriterBusy());
  }

  void runUntil(BooleanSupplier condition) {
    try {
      while (!condition.getAsBoolean()) {
        store.flushWrites();
        tasks.take().action.run();
      }
    } catch (InterruptedException e) {
      throw new IllegalStateException(e);
    }
  }

  <T> T awaitResult(Consumer<Consumer<T>> operation) {
    var results = new ArrayList<T>();
    operation.accept(results::add);
    runUntil(() -> !results.isEmpty());
    return results.getFirst();
  }

  @Override
  public long getMonotonicNanos() {
    return System.nanoTime();
  }

  @Override
  public long getWallClockMillis() {
    return System.currentTimeMillis();
  }

  @Override
  public void schedule(long delayNanos, Runnable task) {
    tasks.add(new Task(System.nanoTime() + delayNanos, task));
  }

  @Override
  public void handleSync() {}

  @Override
  public void handleFailure(Throwable cause) {
    throw new IllegalStateException(cause);
  }

  @Override
  public void close() throws IOException {
    executor.close();
    directory.close();
  }
}
