package io.chainlog.client.core;

import io.chainlog.client.ChainlogException;
import io.chainlog.protocol.Response;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** The outcome of a {@code FindRequest} query, for an operation that reads it at its next run. */
final class RequestLookup {
  private boolean isDone;
  private boolean isFound;
  private @Nullable ChainlogException failure;

  @SuppressWarnings("FutureReturnValueIgnored") // The callback handles both outcomes.
  RequestLookup(CompletableFuture<Response.QueryResult> query, Runnable completionListener) {
    query.whenComplete(
        (answer, cause) -> {
          isDone = true;
          isFound = cause == null && answer.value() >= 0;
          failure = (ChainlogException) cause;
          completionListener.run();
        });
  }

  boolean isDone() {
    return isDone;
  }

  boolean isFound() {
    return isFound;
  }

  @Nullable ChainlogException getFailure() {
    return failure;
  }
}
