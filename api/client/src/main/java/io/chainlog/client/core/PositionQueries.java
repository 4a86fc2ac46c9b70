package io.chainlog.client.core;

import io.chainlog.client.ChainlogException;
import io.chainlog.client.LogName;
import io.chainlog.client.ReadPosition;
import io.chainlog.client.StartPosition;
import io.chainlog.protocol.CompactedOffsetMessage;
import io.chainlog.protocol.EntryFingerprints;
import io.chainlog.protocol.ErrorCode;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;

/** Relates a {@link ReadPosition} to a log by the fingerprint of the entry before it. */
public final class PositionQueries {
  private PositionQueries() {}

  /** Returns the position that {@code start} denotes now. A stored position is not compared. */
  public static CompletableFuture<ReadPosition> findPosition(
      ClientCore client, LogName log, StartPosition start) {
    return start instanceof StartPosition.Position stored
        ? CompletableFuture.completedFuture(stored.position())
        : findStartOffset(client, log, start)
            .thenCompose(offset -> verifyPosition(client, log, ReadPosition.ofOffset(offset)));
  }

  public static CompletableFuture<Void> checkPosition(
      ClientCore client, LogName log, ReadPosition position) {
    return verifyPosition(client, log, position)
        .thenAccept(verified -> {})
        .exceptionallyCompose(
            failure ->
                CompletableFuture.failedFuture(
                    ChainlogException.findErrorCode(failure) == ErrorCode.OFFSET_OUT_OF_RANGE
                        ? position.createHistoryFailure(log)
                        : failure));
  }

  /**
   * Compares a position whose previous entry is trimmed or lost. A node's refusal has the
   * fingerprint of its last trimmed entry only.
   *
   * @return {@code position}, with that fingerprint if it had none
   * @throws ChainlogException if {@code position} has a fingerprint that the refusal does not
   *     confirm
   */
  static ReadPosition compareWithRefusal(
      LogName log, ReadPosition position, ChainlogException refusal) {
    long fingerprint = EntryFingerprints.findInMessage(refusal.getMessage());
    if (fingerprint == EntryFingerprints.UNKNOWN
        && CompactedOffsetMessage.findMessage(refusal) != null) {
      // Compaction needs cluster version 4, at which no other entry can have had that offset.
      return ReadPosition.ofOffset(position.offset());
    }
    if (position.hasFingerprint() && fingerprint == EntryFingerprints.UNKNOWN) {
      throw new ChainlogException(
          refusal.getErrorCode(),
          "cannot compare the entry before position=%s: %s"
              .formatted(position, refusal.getMessage()));
    }
    return comparePositions(log, position, new ReadPosition(position.offset(), fingerprint));
  }

  private static ReadPosition comparePositions(
      LogName log, ReadPosition expected, ReadPosition actual) {
    if (expected.hasFingerprint() && !expected.equals(actual)) {
      throw expected.createHistoryFailure(log);
    }
    return actual;
  }

  /** Compares the fingerprint of {@code position}, or adds it if there is none. */
  private static CompletableFuture<ReadPosition> verifyPosition(
      ClientCore client, LogName log, ReadPosition position) {
    if (position.offset() == 0) {
      return CompletableFuture.completedFuture(position);
    }
    return client
        .readFingerprint(log, position.offset() - 1)
        .handle(
            (fingerprint, failure) -> {
              if (failure == null && fingerprint != EntryFingerprints.UNKNOWN) {
                return comparePositions(
                    log, position, new ReadPosition(position.offset(), fingerprint));
              }
              if (failure == null
                  || ChainlogException.findErrorCode(failure) == ErrorCode.OFFSET_OUT_OF_RANGE) {
                throw new ChainlogException(
                    ErrorCode.OFFSET_OUT_OF_RANGE,
                    "offset=%d is past the end of log %s".formatted(position.offset(), log));
              }
              Throwable cause =
                  failure instanceof CompletionException ? failure.getCause() : failure;
              if (cause instanceof ChainlogException refusal
                  && refusal.getErrorCode().isEntryRemoved()) {
                return compareWithRefusal(log, position, refusal);
              }
              throw new CompletionException(cause);
            });
  }

  private static CompletableFuture<Long> findStartOffset(
      ClientCore client, LogName log, StartPosition start) {
    if (start instanceof StartPosition.Time time) {
      return client.findOffsetByTime(log, time.timestampMs());
    }
    if (start instanceof StartPosition.BeforeEnd beforeEnd) {
      return client
          .getOffsetRange(log)
          .thenApply(range -> range.findOffsetBeforeEnd(beforeEnd.entryCount()));
    }
    return CompletableFuture.completedFuture(((StartPosition.Offset) start).offset());
  }
}
