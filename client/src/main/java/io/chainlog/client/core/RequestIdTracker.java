package io.chainlog.client.core;

import io.chainlog.client.AutomaticRequestIds;
import io.chainlog.client.ChainlogException;
import io.chainlog.client.core.PendingAppend.PriorPresence;
import io.chainlog.protocol.EntryFormat;
import io.chainlog.protocol.ErrorCode;
import io.chainlog.protocol.Request;
import io.chainlog.protocol.Response;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Assigns a stream's automatic request ids, and decides which appends a successor may name as its
 * predecessor.
 *
 * <p>The head admits an append if the named predecessor is in the log. That implies that all
 * earlier appends are in the log only if the predecessor is new: with A dropped and B a duplicate
 * of an old entry, a C that names B would pass A. So B is named only if it is the oldest unfinished
 * append or is proven new, by one query of the highest request id or else by a lookup of its own. A
 * stream with at most two unfinished appends needs neither.
 */
@SuppressWarnings("FutureReturnValueIgnored") // Each callback handles both outcomes.
final class RequestIdTracker {
  private static final long NOT_QUERIED = -2;
  private static final int MAX_CONCURRENT_LOOKUPS = 512;

  /** With a shorter backlog, acknowledgements remove the need for proof as fast as lookups do. */
  private static final int MIN_BACKLOG_FOR_LOOKUPS = 8;

  private final CoreContext context;
  private final AppendStream stream;
  private long highestSubmittedId = Request.NO_REQUEST_ID;
  private long highestCommittedId = NOT_QUERIED;
  private boolean isQueryingHighest;
  private boolean hasAssignedId;

  /** A query for proof failed for good, so the stream relies on acknowledgements alone. */
  private boolean isProofUnavailable;

  private int lookupCount;

  /** The last append that lookups have reached, or null to start at the oldest. */
  private @Nullable PendingAppend lookupCursor;

  /** How many unfinished appends up to the cursor have each request id. */
  private @Nullable Map<Long, Integer> lookedUpIdCounts;

  RequestIdTracker(CoreContext context, AppendStream stream) {
    this.context = context;
    this.stream = stream;
  }

  void registerAppend(PendingAppend append) {
    if (append.getRequestId() != Request.NO_REQUEST_ID) {
      append.isHighestSubmitted = append.getRequestId() > highestSubmittedId;
      highestSubmittedId = Math.max(highestSubmittedId, append.getRequestId());
    }
  }

  /** Called before {@code append} leaves the stream's list. */
  void unregisterAppend(PendingAppend append) {
    if (lookupCursor == append) {
      lookupCursor = append.previous;
    }
    if (append.isLookedUp && lookedUpIdCounts != null) {
      lookedUpIdCounts.computeIfPresent(
          append.getRequestId(), (id, count) -> count == 1 ? null : count - 1);
      if (lookedUpIdCounts.isEmpty()) {
        lookedUpIdCounts = null;
      }
    }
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

  /** Returns whether a successor may name {@code append}. If not, it starts to look for proof. */
  boolean ensureNameable(PendingAppend append) {
    if (append.previous == null || isProvenNew(append)) {
      return true;
    }
    if (isProofUnavailable) {
      return false;
    }
    if (append.isHighestSubmitted && highestCommittedId == NOT_QUERIED) {
      queryHighestId();
    } else if (stream.getPendingCount() >= MIN_BACKLOG_FOR_LOOKUPS) {
      startLookups();
    }
    return false;
  }

  private boolean isProvenNew(PendingAppend append) {
    return append.priorPresence == PriorPresence.ABSENT
        || (append.isHighestSubmitted
            && highestCommittedId != NOT_QUERIED
            && append.getRequestId() > highestCommittedId);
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
                isProofUnavailable = true;
                failAutomaticAppendsLater(cause);
              }
              stream.runLater();
            });
  }

  private void startLookups() {
    PendingAppend append = lookupCursor == null ? stream.getOldest() : lookupCursor.next;
    while (append != null
        && lookupCount < MAX_CONCURRENT_LOOKUPS
        && append.getRequestId() != Request.NO_REQUEST_ID) {
      if (lookedUpIdCounts == null) {
        lookedUpIdCounts = new HashMap<>();
      }
      append.isLookedUp = true;
      lookupCursor = append;
      // A lookup cannot see an earlier unfinished append with the same request id.
      boolean isRepeated = lookedUpIdCounts.merge(append.getRequestId(), 1, Integer::sum) > 1;
      if (!isRepeated && !isProvenNew(append)) {
        lookUpAppend(append);
      }
      append = append.next;
    }
  }

  private void lookUpAppend(PendingAppend append) {
    lookupCount++;
    stream
        .queryHead(
            (id, logId, clientId) ->
                new Request.FindRequest(id, logId, clientId, append.getRequestId()))
        .whenComplete((answer, failure) -> handleLookup(append, answer, failure));
  }

  private void handleLookup(
      PendingAppend append, Response.@Nullable QueryResult answer, @Nullable Throwable failure) {
    lookupCount--;
    if (answer != null) {
      append.priorPresence = answer.value() < 0 ? PriorPresence.ABSENT : PriorPresence.PRESENT;
    } else if (failure instanceof ChainlogException cause) {
      if (cause.getErrorCode() == ErrorCode.REQUEST_EXPIRED) {
        append.priorPresence = PriorPresence.PRESENT;
      } else {
        isProofUnavailable |= isPermanent(cause);
      }
    }
    stream.runLater();
  }

  private void failAutomaticAppendsLater(ChainlogException cause) {
    stream.failLater(append -> append.getRequestId() == Request.NO_REQUEST_ID, cause);
  }

  private static boolean isPermanent(ChainlogException failure) {
    return !failure.getErrorCode().isRetryable();
  }
}
