package io.chainlog.client;

import io.chainlog.protocol.ErrorCode;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;

/** Relates a {@link ReadPosition} to a log by reading the entry before it. */
final class PositionQueries {
  private PositionQueries() {}

  static CompletableFuture<ReadPosition> findPosition(
      ChainlogClient client, LogName log, long offset) {
    ReadPosition unverified = ReadPosition.ofOffset(offset);
    if (offset == 0) {
      return CompletableFuture.completedFuture(unverified);
    }
    return client
        .read(log, offset - 1, 1)
        .handle(
            (result, failure) -> {
              if (failure == null && !result.entries().isEmpty()) {
                return result.entries().get(0).getNextPosition();
              }
              ErrorCode code = ChainlogException.findErrorCode(failure);
              if (failure == null || code == ErrorCode.OFFSET_OUT_OF_RANGE) {
                throw new ChainlogException(
                    ErrorCode.OFFSET_OUT_OF_RANGE,
                    "offset=%d is past the end of log %s".formatted(offset, log));
              }
              if (code != null && code.isEntryRemoved()) {
                return unverified;
              }
              throw failure instanceof CompletionException wrapped
                  ? wrapped
                  : new CompletionException(failure);
            });
  }

  static CompletableFuture<Void> checkPosition(
      ChainlogClient client, LogName log, ReadPosition position) {
    return findPosition(client, log, position.offset())
        .exceptionallyCompose(
            failure ->
                CompletableFuture.failedFuture(
                    ChainlogException.findErrorCode(failure) == ErrorCode.OFFSET_OUT_OF_RANGE
                        ? position.createHistoryFailure(log)
                        : failure))
        .thenAccept(
            actual -> {
              if (position.hasFingerprint()
                  && actual.hasFingerprint()
                  && !actual.equals(position)) {
                throw position.createHistoryFailure(log);
              }
            });
  }
}
