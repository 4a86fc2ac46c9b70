package io.chainlog.client.core;

import io.chainlog.client.AutomaticRequestIds;
import io.chainlog.client.ChainlogException;
import io.chainlog.protocol.EntryFormat;
import io.chainlog.protocol.Request;

/** Assigns a stream's automatic request ids, above all that were submitted or committed. */
@SuppressWarnings("FutureReturnValueIgnored") // The callback handles both outcomes.
final class RequestIdTracker {
  private static final long NOT_QUERIED = -2;

  private final CoreContext context;
  private final AppendStream stream;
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
      EntryFormat.setRequestId(append.entry, 0, chooseAutomaticId());
    } catch (ChainlogException e) {
      failAutomaticAppendsLater(e);
      return false;
    }
    hasAssignedId = true;
    registerAppend(append);
    return true;
  }

  private long chooseAutomaticId() {
    long highestId = Math.max(highestSubmittedId, highestCommittedId);
    return hasAssignedId
        ? AutomaticRequestIds.computeNextId(highestId)
        : AutomaticRequestIds.chooseFirstId(
            highestId, context.scheduler.getWallClockMillis(), context.random);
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
