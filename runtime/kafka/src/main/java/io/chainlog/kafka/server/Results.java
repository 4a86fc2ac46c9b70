package io.chainlog.kafka.server;

import io.chainlog.client.ChainlogException;
import io.chainlog.protocol.ErrorCode;
import java.util.Collection;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Function;
import java.util.function.Supplier;
import org.apache.kafka.common.errors.ApiException;
import org.apache.kafka.common.protocol.Errors;

/** Helpers for handlers that answer each part of a request with its own error code. */
public final class Results {
  private Results() {}

  /** Runs {@code operation}, and turns what it throws into a failed future. */
  public static <T> CompletableFuture<T> callAsync(Supplier<CompletableFuture<T>> operation) {
    return CompletableFuture.completedFuture(operation).thenCompose(Supplier::get);
  }

  public static Throwable unwrapFailure(Throwable failure) {
    Throwable cause = failure.getCause();
    return failure instanceof CompletionException && cause != null ? cause : failure;
  }

  /** Returns the code of a Kafka exception, or what {@code mapping} gives for a chainlog error. */
  public static Errors convertFailure(Throwable failure, Function<ErrorCode, Errors> mapping) {
    return switch (unwrapFailure(failure)) {
      case ApiException refusal -> Errors.forException(refusal);
      case ChainlogException known -> mapping.apply(known.getErrorCode());
      case Throwable unexpected -> throw new CompletionException(unexpected);
    };
  }

  /** Starts {@code operation} for every item, and returns the results in order. */
  public static <T, R> CompletableFuture<List<R>> mapAll(
      Collection<T> items, Function<T, CompletableFuture<R>> operation) {
    List<CompletableFuture<R>> futures = items.stream().map(operation).toList();
    return CompletableFuture.allOf(futures.toArray(CompletableFuture<?>[]::new))
        .thenApply(_ -> futures.stream().map(CompletableFuture::join).toList());
  }
}
