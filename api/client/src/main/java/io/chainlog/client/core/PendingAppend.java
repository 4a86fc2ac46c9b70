package io.chainlog.client.core;

import io.chainlog.client.AppendResult;
import io.chainlog.client.ChainlogException;
import io.chainlog.client.RelayedSender;
import io.chainlog.protocol.EntryFormat;
import io.chainlog.protocol.ErrorCode;
import io.chainlog.protocol.Request;
import io.chainlog.protocol.Response;
import java.util.concurrent.Future;
import java.util.function.Consumer;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/** An unfinished append: a node of its {@link AppendStream}'s list, in submission order. */
final class PendingAppend implements ResponseHandler {
  final AppendStream stream;
  byte[] entry;
  final Consumer<AppendResult> callback;
  final @Nullable Future<?> future;
  final LongPredicate requestIdPublisher;
  final long submitNanos;
  final @Nullable RelayedSender sender;

  @Nullable PendingAppend previous;
  @Nullable PendingAppend next;

  /** The correlation id of the attempt in flight, or 0. */
  int correlationId;

  int attemptCount;
  long sendNanos;

  /** The acknowledged offset, or -1. */
  long offset = -1;

  /** Whether the stream chooses the request id. */
  final boolean isAutomatic;

  /** An attempt ended without an answer that says whether it was admitted. */
  boolean hasUnresolvedAttempt;

  /** Its result was reported as unknown, and the stream still completes it. */
  boolean isAbandoned;

  /** Its predecessor's explicit id has expired, so it is sent only if the log has its own id. */
  boolean followsExpiredId;

  /** The query that decides that. */
  @Nullable RequestLookup lookup;

  /** The refusal that no retry can change. It is reported once the stream has drained. */
  @Nullable ChainlogException finalRefusal;

  PendingAppend(AppendStream stream, AppendSubmission submission, long submitNanos) {
    this.stream = stream;
    this.entry = submission.entry();
    this.callback = submission.callback();
    this.future = submission.future();
    this.requestIdPublisher = submission.requestIdPublisher();
    this.submitNanos = submitNanos;
    this.sender = submission.sender();
    this.isAutomatic = getRequestId() == Request.NO_REQUEST_ID;
  }

  /** Returns the request id, or -1 until an automatic one is assigned. */
  long getRequestId() {
    return EntryFormat.getRequestId(entry, 0);
  }

  /** Returns whether the final refusal holds for every attempt, whichever credential sent it. */
  boolean isEntryRefused() {
    return finalRefusal != null && !isClientRejected(finalRefusal);
  }

  static boolean isClientRejected(ChainlogException failure) {
    return failure.getErrorCode() == ErrorCode.UNAUTHENTICATED
        || failure.getErrorCode() == ErrorCode.PERMISSION_DENIED;
  }

  /**
   * An unresolved attempt has stored it, and then perhaps its successors. An explicit id may
   * instead be that of another entry, which no successor may pass.
   */
  boolean mayBeStoredAndTrimmed() {
    return hasUnresolvedAttempt
        && finalRefusal != null
        && finalRefusal.getErrorCode() == ErrorCode.REQUEST_EXPIRED;
  }

  /** Forgets a final refusal that an attempt with another credential may not get. */
  void clearClientRefusal() {
    finalRefusal = isEntryRefused() ? finalRefusal : null;
  }

  @Override
  public void handleResponse(Response response) {
    stream.handleResponse(this, response);
  }

  @Override
  public void handleThrottle(int delayMs) {
    if (sender == null) {
      stream.pauseStream(delayMs * 1_000_000L);
    } else {
      sender.recordThrottle(delayMs);
    }
  }

  @Override
  public void handleConnectionLoss(ChainlogException cause) {
    stream.handleConnectionLoss(this, cause);
  }
}
