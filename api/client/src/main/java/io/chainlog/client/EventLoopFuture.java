package io.chainlog.client;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;

/**
 * A future that an event loop completes. Waiting for it, or for a dependent stage, on an event loop
 * of the same runtime would stop all clients of that loop for good, so the wait throws instead.
 */
final class EventLoopFuture<T> extends CompletableFuture<T> {
  private final ClientRuntime runtime;

  EventLoopFuture(ClientRuntime runtime) {
    this.runtime = runtime;
  }

  /** Throws {@link IllegalStateException} on an event loop of {@code runtime}. */
  static void checkMayBlock(ClientRuntime runtime) {
    if (runtime.isEventLoopThread()) {
      throw new IllegalStateException(
          "a blocking call on an event loop would deadlock it; in a callback or listener, use"
              + " whenComplete instead of join, get or appendAndWait");
    }
  }

  @Override
  public <U> CompletableFuture<U> newIncompleteFuture() {
    return new EventLoopFuture<>(runtime);
  }

  @Override
  public T join() {
    checkMayWait();
    return super.join();
  }

  @Override
  public T get() throws InterruptedException, ExecutionException {
    checkMayWait();
    return super.get();
  }

  @Override
  public T get(long timeout, TimeUnit unit)
      throws InterruptedException, ExecutionException, TimeoutException {
    checkMayWait();
    return super.get(timeout, unit);
  }

  private void checkMayWait() {
    if (!isDone()) {
      checkMayBlock(runtime);
    }
  }
}
