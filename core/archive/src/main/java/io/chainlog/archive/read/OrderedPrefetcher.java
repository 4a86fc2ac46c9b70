package io.chainlog.archive.read;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Iterator;
import java.util.NoSuchElementException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executor;
import java.util.function.Supplier;

/** Runs a few tasks ahead, and returns their results or throws their failures in order. */
public final class OrderedPrefetcher<T> implements Iterator<T> {
  private final Iterator<Supplier<T>> tasks;
  private final Executor executor;
  private final int maxPendingCount;
  private final Deque<CompletableFuture<T>> pending = new ArrayDeque<>();

  /** Grows from 1, so that a reader of a few entries fetches little else. */
  private int pendingLimit = 1;

  private boolean hasSourceFailed;

  public OrderedPrefetcher(Iterator<Supplier<T>> tasks, Executor executor, int maxPendingCount) {
    this.tasks = tasks;
    this.executor = executor;
    this.maxPendingCount = maxPendingCount;
  }

  @Override
  public boolean hasNext() {
    try {
      while (!hasSourceFailed && pending.size() < pendingLimit && tasks.hasNext()) {
        pending.add(CompletableFuture.supplyAsync(tasks.next(), executor));
      }
    } catch (RuntimeException e) {
      hasSourceFailed = true;
      pending.add(CompletableFuture.failedFuture(e));
    }
    return !pending.isEmpty();
  }

  @Override
  public T next() {
    if (!hasNext()) {
      throw new NoSuchElementException();
    }
    pendingLimit = Math.min(2 * pendingLimit, maxPendingCount);
    try {
      return pending.remove().join();
    } catch (CompletionException e) {
      throw e.getCause() instanceof RuntimeException cause ? cause : e;
    }
  }
}
