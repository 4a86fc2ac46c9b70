package io.chainlog.kafka.admin;

import io.chainlog.kafka.server.Results;
import java.util.Collection;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.Function;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.ApiError;
import org.jspecify.annotations.Nullable;

/** Runs the parts of an administrative request. */
final class AdminResults {
  private AdminResults() {}

  /**
   * Applies {@code change} to one item at a time, because a node relays only a few admin requests
   * at once, and passes each outcome to {@code recorder}.
   */
  static <T> CompletableFuture<?> applyInOrder(
      Collection<T> items,
      Function<T, CompletableFuture<?>> change,
      BiConsumer<T, ApiError> recorder) {
    CompletableFuture<?> previous = CompletableFuture.allOf();
    for (T item : items) {
      previous =
          previous
              .thenCompose(_ -> change.apply(item))
              .handle((_, failure) -> describeOutcome(failure))
              .thenAccept(outcome -> recorder.accept(item, outcome));
    }
    return previous;
  }

  private static ApiError describeOutcome(@Nullable Throwable failure) {
    return failure == null
        ? ApiError.NONE
        : new ApiError(
            Results.convertFailure(
                failure,
                code -> code.isRetryable() ? Errors.REQUEST_TIMED_OUT : Errors.INVALID_REQUEST),
            Results.unwrapFailure(failure).getMessage());
  }
}
