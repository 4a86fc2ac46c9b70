package io.chainlog.cluster.archive;

import java.util.function.Function;

/** The outcome of a request to an {@link ArchiveSource}. */
public sealed interface ArchiveResult<T> {
  record Success<T>(T value) implements ArchiveResult<T> {}

  /**
   * The request has no answer.
   *
   * @param isCorrupt whether {@code message} names a missing, damaged or foreign object. Otherwise
   *     the store has failed or is late, and a retry may succeed.
   */
  record Failure<T>(String message, boolean isCorrupt) implements ArchiveResult<T> {
    public <U> Failure<U> convertType() {
      return new Failure<>(message, isCorrupt);
    }
  }

  default <U> ArchiveResult<U> mapValue(Function<T, U> mapper) {
    return switch (this) {
      case Success<T> success -> new Success<>(mapper.apply(success.value()));
      case Failure<T> failure -> failure.convertType();
    };
  }
}
