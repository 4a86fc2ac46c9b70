package io.chainlog.client.core;

import io.chainlog.client.AutomaticRequestIds;
import io.chainlog.client.ChainlogException;
import io.chainlog.protocol.EntryFormat;
import io.chainlog.protocol.ErrorCode;
import io.chainlog.protocol.Request;
import org.jspecify.annotations.Nullable;

/**
 * Assigns a stream's automatic request ids, from a block above all that were submitted or
 * committed. Another process with the same client id may still choose the same id. Each entry has
 * this tracker's random producer id, so the head refuses such an append, and it gets a new id.
 */
@SuppressWarnings("FutureReturnValueIgnored") // The callback handles both outcomes.
final class RequestIdTracker {
  private static final long NOT_QUERIED = -2;

  private final CoreContext context;
  private final AppendStream stream;
  private long producerId;
  private long highestSubmittedId = Request.NO_REQUEST_ID;
  private long highestCommittedId = NOT_QUERIED;
  private boolean isQueryingHighest;
  private boolean hasAssignedId;

  RequestIdTracker(CoreContext context, AppendStream stream) {
    this.context = context;
    this.stream = stream;
  }

  void registerAppend(PendingAppend append) {
    highestSubmittedId = Math.max(highestSubmittedId, append.getRequestId());
  }

  /** Returns whether {@code append} has a request id now. If not, the stream runs again later. */
  boolean ensureRequestId(PendingAppend append) {
    if (append.getRequestId() != Request.NO_REQUEST_ID) {
      return true;
    }
    if (highestCommittedId == NOT_QUERIED) {
      queryHighestId();
      return false;
    }
    try {
      long requestId = chooseAutomaticId();
      if (!append.requestIdPublisher.test(requestId)) {
        throw new ChainlogException(
            ErrorCode.UNAVAILABLE, "an earlier append timed out while its event loop was blocked");
      }
      append.entry = EntryFormat.copyWithAutomaticId(append.entry, requestId, producerId);
    } catch (ChainlogException e) {
      stream.failLater(append::equals, e);
      return false;
    }
    hasAssignedId = true;
    registerAppend(append);
    return true;
  }

  /**
   * Withdraws the automatic ids from the first one that another producer has used, and starts a new
   * block. No attempt may be in flight. An append that may be in the log keeps its id.
   */
  void resolveCollisions(@Nullable PendingAppend oldest) {
    boolean followsCollision = false;
    for (PendingAppend append = oldest; append != null; append = append.next) {
      if (hasCollided(append)) {
        followsCollision = true;
        hasAssignedId = false;
        highestCommittedId = NOT_QUERIED;
        append.finalRefusal = null;
        // The id belongs to another entry for good, so no earlier attempt can commit.
        append.hasUnresolvedAttempt = false;
      }
      if (followsCollision && append.isAutomatic && !append.hasUnresolvedAttempt) {
        // If the application already has a result, ensureRequestId ends the append.
        boolean unused = append.requestIdPublisher.test(Request.NO_REQUEST_ID);
        append.entry =
            EntryFormat.copyWithAutomaticId(append.entry, Request.NO_REQUEST_ID, producerId);
      }
    }
  }

  /**
   * A trimmed entry cannot be compared, and may be the result of an unresolved attempt. The id of
   * an abandoned append was reported, so the other entry may be the application's repeat of it.
   */
  private static boolean hasCollided(PendingAppend append) {
    if (!append.isAutomatic || append.isAbandoned || append.finalRefusal == null) {
      return false;
    }
    ErrorCode code = append.finalRefusal.getErrorCode();
    return code == ErrorCode.REQUEST_ID_REUSED
        || (code.isRequestIdRetired() && !append.hasUnresolvedAttempt);
  }

  private long chooseAutomaticId() {
    long highestId = Math.max(highestSubmittedId, highestCommittedId);
    if (hasAssignedId) {
      return AutomaticRequestIds.computeNextId(highestId);
    }
    producerId = AutomaticRequestIds.chooseProducerId(context.random);
    return AutomaticRequestIds.chooseFirstId(highestId, context.random);
  }

  private void queryHighestId() {
    if (isQueryingHighest) {
      return;
    }
    isQueryingHighest = true;
    stream
        .queryHead((id, logId, clientId) -> new Request.GetHighestRequestId(id, logId, clientId))
        .whenComplete(
            (answer, failure) -> {
              isQueryingHighest = false;
              if (failure == null) {
                highestCommittedId = answer.value();
              } else if (failure instanceof ChainlogException cause && isPermanent(cause)) {
                failAutomaticAppendsLater(cause);
              }
              stream.runLater();
            });
  }

  private void failAutomaticAppendsLater(ChainlogException cause) {
    stream.failLater(append -> append.getRequestId() == Request.NO_REQUEST_ID, cause);
  }

  private static boolean isPermanent(ChainlogException failure) {
    return !failure.getErrorCode().isRetryable();
  }
}
