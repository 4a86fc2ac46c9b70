package io.chainlog.protocol;

/** Why a node refused a request. A refused attempt changed nothing. */
public enum ErrorCode {
  MALFORMED_FRAME(1, false),
  UNSUPPORTED_VERSION(2, false),
  UNAUTHENTICATED(3, false),
  PERMISSION_DENIED(4, false),
  UNKNOWN_TOPIC(5, false),
  UNKNOWN_LOG(6, false),
  PAYLOAD_TOO_LARGE(7, false),
  CHECKSUM_MISMATCH(8, false),
  /** The log holds this client id and request id with another payload. */
  REQUEST_ID_REUSED(9, false),
  /** The log held an entry with this request id, and has trimmed or given up that entry. */
  REQUEST_EXPIRED(10, false),
  /** The offset is past the end of the log. The message names the valid range. */
  OFFSET_OUT_OF_RANGE(11, false),
  /** The offset is before the start of the log. The message names the valid range. */
  OFFSET_TRIMMED(12, false),
  INVALID_ARGUMENT(13, false),
  /** A stored position belongs to a history that the log no longer has. */
  HISTORY_CHANGED(14, false),
  /** A save would undo a change of the checkpoint that the application has not loaded. */
  STALE_CHECKPOINT(15, false),
  /** An operator gave up the entry, because it had no intact copy. The message names the range. */
  OFFSET_LOST(30, false),
  /** The log cannot tell whether it once held this request id. */
  REQUEST_UNDECIDABLE(31, false),
  /**
   * The offset is archived in an object that is missing, damaged or foreign. The message names it.
   */
  ARCHIVE_CORRUPT(35, false),
  /** The node is not the head. The response carries the route that the node knows. */
  NOT_HEAD(20, true),
  /** The node cannot answer reads of this log. The response carries the route that it knows. */
  NOT_SERVING(21, true),
  /** The append's {@code previousRequestId} is not in the log. */
  PREDECESSOR_MISSING(22, true),
  /** A bounded queue is full. The client sends less and retries. */
  OVERLOADED(23, true),
  DISK_FULL(24, true),
  /** The node has no current chain table, or the chain cannot answer now. */
  UNAVAILABLE(25, true),
  TOO_MANY_CONNECTIONS(26, true),
  /** The sender has continued beyond a quota. {@link Response.Throttled} precedes it. */
  QUOTA_EXCEEDED(27, true);

  private final int wireValue;
  private final boolean retryable;

  ErrorCode(int wireValue, boolean retryable) {
    this.wireValue = wireValue;
    this.retryable = retryable;
  }

  /**
   * Returns this code as a connection with {@code options} receives it. After {@link
   * #PAYLOAD_TOO_LARGE} an earlier disk queue keeps the event and continues; after other codes it
   * concludes that the event was stored, sends it under a new id, or retries without end.
   */
  public ErrorCode convertCode(ProtocolOptions options) {
    if (this == QUOTA_EXCEEDED && !options.hasQuotas()) {
      return OVERLOADED;
    }
    if (this == ARCHIVE_CORRUPT && !options.hasGrantedOptions()) {
      return CHECKSUM_MISMATCH;
    }
    return this == REQUEST_UNDECIDABLE && !options.hasUndecidableRequests()
        ? PAYLOAD_TOO_LARGE
        : this;
  }

  public int getWireValue() {
    return wireValue;
  }

  public boolean isRetryable() {
    return retryable;
  }

  /** Returns whether a read failed because the log no longer stores a committed entry. */
  public boolean isEntryRemoved() {
    return this == OFFSET_TRIMMED || this == OFFSET_LOST;
  }

  /** Returns whether a request id is refused because its entry was, or may have been, removed. */
  public boolean isRequestIdRetired() {
    return this == REQUEST_EXPIRED || this == REQUEST_UNDECIDABLE;
  }
}
