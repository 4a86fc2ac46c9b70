package io.chainlog.client;

import io.chainlog.protocol.ErrorCode;
import org.jspecify.annotations.Nullable;

/**
 * The final outcome of one append.
 *
 * @param logIndex the log's index in its topic, or -1 if the destination was not resolved
 * @param requestId the request id, or -1 if an automatic one was not assigned
 * @param offset the entry's offset if acknowledged, otherwise -1
 * @param attemptCount how often the request was sent
 * @param errorCode the last failure, or null if acknowledged
 * @param message the description of that failure, or empty if acknowledged
 */
public record AppendResult(
    Status status,
    int logIndex,
    long requestId,
    long offset,
    int attemptCount,
    @Nullable ErrorCode errorCode,
    String message) {
  /** What is known about the entry. */
  public enum Status {
    /** Every member of the chain has synced the entry. */
    ACKNOWLEDGED,
    /** This append did not add the entry and never will. */
    REFUSED,
    /** The entry may be in the log now or later. Append it again with the same request id. */
    UNKNOWN
  }

  /** Returns the result of an append that failed before it was sent. */
  public static AppendResult createRefusal(long requestId, ChainlogException cause) {
    return new AppendResult(
        Status.REFUSED, -1, requestId, -1, 0, cause.getErrorCode(), cause.getMessage());
  }

  public boolean isAcknowledged() {
    return status == Status.ACKNOWLEDGED;
  }

  /**
   * Returns the entry's offset.
   *
   * @throws ChainlogException unless the append was acknowledged
   */
  public long getOffsetOrThrow() {
    if (errorCode != null) {
      throw new ChainlogException(
          errorCode, "append of requestId=%d is %s: %s".formatted(requestId, status, message));
    }
    return offset;
  }
}
