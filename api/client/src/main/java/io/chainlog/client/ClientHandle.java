package io.chainlog.client;

import io.chainlog.client.core.ClientCore;
import io.netty.channel.EventLoop;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.RejectedExecutionException;
import java.util.function.Function;

/** Passes calls from any thread to a {@link ClientCore} on its event loop. */
record ClientHandle(ClientRuntime runtime, EventLoop loop, ClientCore core, AppendBuffer buffer) {
  /** Returns false if the runtime has stopped, in which case {@code task} never runs. */
  boolean runOnLoop(Runnable task) {
    if (loop.inEventLoop()) {
      task.run();
      return true;
    }
    try {
      loop.execute(task);
      return true;
    } catch (RejectedExecutionException e) {
      return false;
    }
  }

  <T> CompletableFuture<T> callCore(Function<ClientCore, CompletableFuture<T>> operation) {
    var start = new CompletableFuture<ClientCore>();
    CompletableFuture<T> result = start.thenCompose(operation);
    if (!runOnLoop(() -> start.complete(core))) {
      start.completeExceptionally(ClientCore.createClosedFailure());
    }
    return result;
  }

  void close() {
    runOnLoop(core::close);
  }
}
