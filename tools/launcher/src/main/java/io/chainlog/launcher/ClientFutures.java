package io.chainlog.launcher;

import io.chainlog.client.ChainlogException;
import java.util.concurrent.CompletableFuture;

/** Blocking calls for tools, in which an interrupt is a failure like any other. */
public final class ClientFutures {
  private ClientFutures() {}

  /** Returns the result of a client's operation, or throws its {@link ChainlogException}. */
  public static <T> T awaitResult(CompletableFuture<T> future) {
    try {
      return ChainlogException.awaitResult(future);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new LauncherException("interrupted while waiting for the cluster", e);
    }
  }
}
