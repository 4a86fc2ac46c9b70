package io.chainlog.client.core;

import io.chainlog.client.AppendResult;
import io.chainlog.client.ChainlogException;
import io.chainlog.client.Destination;
import io.chainlog.client.LogName;
import io.chainlog.client.TopicLayout;
import io.chainlog.client.core.TopicFailure.UnseenSuffix;
import io.chainlog.protocol.ErrorCode;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A failed append, which also ends every later append of its client id and log that was submitted
 * before the application could see the failure (P7).
 *
 * <p>Such an append may still be on its way to the stream: blocked on the buffer, queued for the
 * event loop, or waiting for its topic. So a client's failures form a singly linked list. Each
 * submission holds the last node that its caller could see, and is checked against the later nodes
 * when it reaches its stream. Nodes that no submission needs are unreachable.
 *
 * <p>The application may have seen a {@linkplain DetachableCallback detached} failure long before
 * its delivery, and repeated the append. So the first append that it ends, and that is not detached
 * itself, is reported as a failure of its own.
 */
public final class StreamFailure {
  /** Causes that concern one entry, and would be false of the appends behind it. */
  private static final Set<ErrorCode> ENTRY_ERROR_CODES =
      Set.of(
          ErrorCode.PAYLOAD_TOO_LARGE,
          ErrorCode.CHECKSUM_MISMATCH,
          ErrorCode.REQUEST_ID_REUSED,
          ErrorCode.REQUEST_EXPIRED,
          ErrorCode.REQUEST_UNDECIDABLE,
          ErrorCode.INVALID_ARGUMENT);

  private enum Delivery {
    PENDING,
    RUNNING,
    FINISHED
  }

  private final String clientId;
  private final Destination destination;
  private final @Nullable ChainlogException successorFailure;
  private final Consumer<AppendResult> appendCallback;

  /** Not null if the append failed before its topic was resolved. */
  private final @Nullable UnseenSuffix topicSuffix;

  /** The last of the consecutive nodes of one {@link TopicFailure}, or this node. */
  private final AtomicReference<StreamFailure> groupEnd;

  private volatile boolean isNextCallbackOverdue;
  private volatile Delivery delivery = Delivery.PENDING;
  private volatile @Nullable Future<?> future;
  private volatile @Nullable StreamFailure next;

  private StreamFailure(
      String clientId,
      Destination destination,
      @Nullable ChainlogException successorFailure,
      Consumer<AppendResult> appendCallback,
      @Nullable UnseenSuffix topicSuffix,
      AtomicReference<StreamFailure> groupEnd) {
    this.clientId = clientId;
    this.destination = destination;
    this.successorFailure = successorFailure;
    this.appendCallback = appendCallback;
    this.topicSuffix = topicSuffix;
    this.groupEnd = groupEnd;
  }

  static StreamFailure createSentinel() {
    return new StreamFailure(
        "", new LogName("", 0), null, result -> {}, null, new AtomicReference<>());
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
  StreamFailure addFailure(
      String failedClientId,
      Destination failedDestination,
      ChainlogException failure,
      Consumer<AppendResult> failedCallback,
      @Nullable TopicFailure topicFailure) {
    UnseenSuffix suffix = topicFailure == null ? null : new UnseenSuffix(topicFailure, 0);
    var end = new AtomicReference<StreamFailure>();
    if (topicSuffix != null && topicSuffix.failure().equals(topicFailure)) {
      suffix = new UnseenSuffix(topicSuffix.failure(), topicSuffix.startIndex() + 1);
      end = groupEnd;
    }
    var added =
        new StreamFailure(failedClientId, failedDestination, failure, failedCallback, suffix, end);
    end.set(added);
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

  /** Returns whether a thread's wait for the next failure's callback has timed out. */
  public boolean isNextCallbackOverdue() {
    return isNextCallbackOverdue;
  }

  public void markNextCallbackOverdue() {
    isNextCallbackOverdue = true;
  }

  /**
   * Returns the failure of an append whose caller had seen this node and no later one, or null.
   * Without a {@code layout}, null is not final.
   */
  @Nullable ChainlogException findUnseenFailure(
      String appendClientId, Destination target, @Nullable TopicLayout layout) {
    for (StreamFailure later = next; later != null; later = later.getNextGroup()) {
      if (later.matchesTopic(appendClientId, target) && later.endsAppend(target, layout)) {
        return later.successorFailure;
      }
    }
    return null;
  }

  /** Returns whether a failure after this node that is not detached ends such an append. */
  boolean hasUnseenAttachedFailure(
      String appendClientId, Destination target, @Nullable TopicLayout layout) {
    for (StreamFailure later = next; later != null; later = later.getNextGroup()) {
      if (later.matchesTopic(appendClientId, target)
          && !later.isDetached()
          && later.endsAppend(target, layout)) {
        return true;
      }
    }
    return false;
  }

  /** Like {@link #findUnseenFailure}, but without a {@code layout} any log of the topic counts. */
  @Nullable ChainlogException findPossibleFailure(
      String appendClientId, Destination target, @Nullable TopicLayout layout) {
    for (StreamFailure later = next; later != null; later = later.getNextGroup()) {
      if (later.matchesTopic(appendClientId, target)
          && (layout == null || later.endsAppend(target, layout))) {
        return later.successorFailure;
      }
    }
    return null;
  }

  /** Returns the later, attached failures that end an append to {@code target} in some layouts. */
  List<UnseenSuffix> listPossibleCauses(
      String appendClientId, Destination target, TopicFailure excluded) {
    var causes = new ArrayList<UnseenSuffix>();
    for (StreamFailure later = next; later != null; later = later.getNextGroup()) {
      UnseenSuffix suffix = later.topicSuffix;
      if (suffix != null
          && !suffix.failure().equals(excluded)
          && later.matchesTopic(appendClientId, target)
          && !later.isDetached()
          && suffix.mayEndAppend(target)) {
        causes.add(suffix);
      }
    }
    return causes;
  }

  private @Nullable StreamFailure getNextGroup() {
    return Objects.requireNonNull(groupEnd.get()).next;
  }

  private boolean isDetached() {
    return DetachableCallback.isDetached(appendCallback);
  }

  private boolean matchesTopic(String appendClientId, Destination target) {
    return clientId.equals(appendClientId) && destination.topic().equals(target.topic());
  }

  private boolean endsAppend(Destination target, @Nullable TopicLayout layout) {
    if (topicSuffix != null) {
      return topicSuffix.endsAppend(target, layout);
    }
    // The topic that replaces a deleted one can map the same key to another index.
    return (successorFailure != null && successorFailure.getErrorCode() == ErrorCode.UNKNOWN_TOPIC)
        || destination.equals(layout == null ? target : layout.selectLog(target));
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
