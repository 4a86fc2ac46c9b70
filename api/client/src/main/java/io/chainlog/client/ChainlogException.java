package io.chainlog.client;

import io.chainlog.protocol.ErrorCode;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutionException;
import org.jspecify.annotations.Nullable;

/** A failed operation. A timeout has the code of the last failure, or {@code UNAVAILABLE}. */
public final class ChainlogException extends RuntimeException {
  private static final long serialVersionUID = 1L;

  private final ErrorCode errorCode;

  public ChainlogException(ErrorCode errorCode, String message) {
    this(errorCode, message, null);
  }

  /** The stack trace is omitted: it would show only an event loop, and failures come in bursts. */
  public ChainlogException(ErrorCode errorCode, String message, @Nullable Throwable cause) {
    super(message, cause, true, false);
    this.errorCode = errorCode;
  }

  /** Waits for {@code future}, and returns its value or throws its failure without a wrapper. */
  public static <T> T awaitResult(CompletableFuture<T> future) throws InterruptedException {
    try {
      return future.get();
    } catch (ExecutionException e) {
      if (e.getCause() instanceof RuntimeException cause) {
        throw cause;
      }
      throw new IllegalStateException(e.getCause());
    }
  }

  /** Returns the error code of a future's failure, or null if it has none. */
  public static @Nullable ErrorCode findErrorCode(@Nullable Throwable failure) {
    Throwable cause = failure instanceof CompletionException ? failure.getCause() : failure;
    return cause instanceof ChainlogException known ? known.errorCode : null;
  }

  public ErrorCode getErrorCode() {
    return errorCode;
  }

  @Override
  public String getMessage() {
    return Objects.requireNonNull(super.getMessage());
  }
}
