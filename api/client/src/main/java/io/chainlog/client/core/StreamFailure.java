package io.chainlog.client.core;

import io.chainlog.client.ChainlogException;
import io.chainlog.client.LogName;
import io.chainlog.protocol.ErrorCode;
import java.util.Set;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/**
 * A failed append, which also ends every later append of its client id and log that was submitted
 * before the application could see the failure (P7).
 *
 * <p>Such an append may still be on its way to the stream: blocked on the buffer, queued for the
 * event loop, or waiting for its topic. So a client's failures form a singly linked list. Each
 * submission holds the last node that its caller could see, and is checked against the later nodes
 * when it reaches its stream. Nodes that no submission needs are unreachable.
 */
public final class StreamFailure {
  /** In place of a log index: the append failed before its topic was resolved. */
  static final int ALL_LOGS = -1;

  /** Causes that concern one entry, and would be false of the appends behind it. */
  private static final Set<ErrorCode> ENTRY_ERROR_CODES =
      Set.of(
          ErrorCode.PAYLOAD_TOO_LARGE,
          ErrorCode.CHECKSUM_MISMATCH,
          ErrorCode.REQUEST_ID_REUSED,
          ErrorCode.REQUEST_EXPIRED,
          ErrorCode.INVALID_ARGUMENT);

  private enum Delivery {
    PENDING,
    RUNNING,
    FINISHED
  }

  private final String clientId;
  private final LogName log;
  private final @Nullable ChainlogException successorFailure;
  private final AtomicInteger blockedCount = new AtomicInteger();
  private volatile Delivery delivery = Delivery.PENDING;
  private volatile @Nullable Future<?> future;
  private volatile @Nullable StreamFailure next;

  private StreamFailure(
      String clientId, LogName log, @Nullable ChainlogException successorFailure) {
    this.clientId = clientId;
    this.log = log;
    this.successorFailure = successorFailure;
  }

  static StreamFailure createSentinel() {
    return new StreamFailure("", new LogName("", ALL_LOGS), null);
  }

  /**
   * Returns the failure of the appends behind {@code requestId}, which failed with {@code cause}.
   */
  static ChainlogException createSuccessorFailure(long requestId, ChainlogException cause) {
    return ENTRY_ERROR_CODES.contains(cause.getErrorCode())
        ? new ChainlogException(
            ErrorCode.PREDECESSOR_MISSING,
            "the earlier append of requestId=%d failed: %s"
                .formatted(requestId, cause.getMessage()))
        : cause;
  }

  /** Links a node after this one, which is the last, and returns it. */
  StreamFailure addFailure(String failedClientId, LogName failedLog, ChainlogException failure) {
    var added = new StreamFailure(failedClientId, failedLog, failure);
    next = added;
    return added;
  }

  /** Runs {@code callback}, which reports the failure and may complete {@code resultFuture}. */
  void deliverFailure(@Nullable Future<?> resultFuture, Runnable callback) {
    future = resultFuture;
    delivery = Delivery.RUNNING;
    callback.run();
    delivery = Delivery.FINISHED;
  }

  /** Returns the last of the consecutive nodes from this one that the calling thread could see. */
  StreamFailure skipSeenFailures(boolean isOnClientThread) {
    StreamFailure seen = this;
    for (StreamFailure later = next;
        later != null && later.isSeen(isOnClientThread);
        later = later.next) {
      seen = later;
    }
    return seen;
  }

  /** Returns whether the callback of the failure after this one has started. */
  public boolean hasNextCallbackStarted() {
    StreamFailure later = next;
    return later != null && later.delivery != Delivery.PENDING;
  }

  /** Counts an observation that the next failure's callback is blocked, and returns the total. */
  public int recordBlockedCallback() {
    return blockedCount.incrementAndGet();
  }

  /** Returns the failure of an append whose caller had seen this node and no later one, or null. */
  @Nullable ChainlogException findUnseenFailure(String appendClientId, LogName appendLog) {
    for (StreamFailure later = next; later != null; later = later.next) {
      if (later.clientId.equals(appendClientId)
          && later.log.topic().equals(appendLog.topic())
          && (later.log.index() == ALL_LOGS || later.log.index() == appendLog.index())) {
        return later.successorFailure;
      }
    }
    return null;
  }

  /** A running callback may be waiting for a lock under which another thread still appends. */
  private boolean isSeen(boolean isOnClientThread) {
    Delivery state = delivery;
    Future<?> resultFuture = future;
    return state == Delivery.FINISHED
        || (state == Delivery.RUNNING
            && (isOnClientThread || (resultFuture != null && resultFuture.isDone())));
  }
}
