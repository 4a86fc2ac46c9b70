package io.chainlog.client.queue;

import io.chainlog.client.AppendResult;
import io.chainlog.client.ChainlogClient;
import io.chainlog.client.ChainlogException;
import io.chainlog.client.NewEntry;
import io.chainlog.client.TopicLayout;
import io.chainlog.protocol.ErrorCode;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.EnumSet;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Sends the events of one log in order, from a window in memory. The client retries everything that
 * is temporary, and ends the appends behind one that fails. A refusal that an operator can correct,
 * such as an expired credential, keeps its event first in the window and is retried here.
 *
 * <p>Methods run on the queue's thread, except {@link #recordResult}.
 */
final class LogSender {
  private static final Logger LOGGER = LoggerFactory.getLogger(LogSender.class);

  /** What the objects of an event add to its bytes in the window. */
  private static final int EVENT_OVERHEAD_BYTES = 512;

  /** That many alternate ids span the whole range; see {@link RequestIdBlock}. */
  private static final int MAX_IMMEDIATE_ALTERNATE_COUNT = 128;

  private static final Set<ErrorCode> UNDELIVERABLE_CODES =
      EnumSet.of(
          ErrorCode.INVALID_ARGUMENT,
          ErrorCode.PAYLOAD_TOO_LARGE,
          ErrorCode.REQUEST_EXPIRED,
          ErrorCode.REQUEST_UNDECIDABLE,
          ErrorCode.UNKNOWN_LOG);

  /** Receives each event's final result. */
  interface ResultHandler {
    void handleResult(QueuedEvent event, AppendResult result) throws IOException;
  }

  private static final class Slot {
    QueuedEvent event;

    /** Whether an attempt with the present request id may have been committed. */
    boolean mayBeStored;

    int alternateIdCount;

    volatile @Nullable AppendResult result;

    Slot(QueuedEvent event, boolean mayBeStored) {
      this.event = event;
      this.mayBeStored = mayBeStored;
    }
  }

  private final ChainlogClient client;
  private final TopicLayout layout;
  private final Runnable changeSignal;
  private final ArrayDeque<Slot> unsentSlots = new ArrayDeque<>();
  private final ArrayDeque<Slot> sentSlots = new ArrayDeque<>();
  private final RetryTimer retryTimer = new RetryTimer();

  /** This log's events before this position are in the window or finished. */
  private long readPosition;

  /** Restarts at 1 after a refused event or id, which makes all sent successors fail. */
  private long maxSentCount = Integer.MAX_VALUE;

  private long windowBytes;
  private boolean isTopicMissing;

  /** Guarded by this, like each submission, so that no event is submitted after a failure. */
  private boolean hasFailure;

  LogSender(ChainlogClient client, TopicLayout layout, Runnable changeSignal, long readPosition) {
    this.client = client;
    this.layout = layout;
    this.changeSignal = changeSignal;
    this.readPosition = readPosition;
  }

  long getReadPosition() {
    return readPosition;
  }

  long getWindowBytes() {
    return windowBytes;
  }

  /** Returns a position before which all events of this log are finished. */
  long getFinishedPosition() {
    Slot oldest = sentSlots.isEmpty() ? unsentSlots.peek() : sentSlots.peek();
    return oldest == null ? readPosition : oldest.event.position();
  }

  void addEvent(QueuedEvent event, boolean mayBeStored) {
    unsentSlots.add(new Slot(event, mayBeStored));
    windowBytes += event.byteCount() + EVENT_OVERHEAD_BYTES;
    readPosition = event.getEndPosition();
  }

  /** Records that this log has no further event before {@code position}. */
  void advanceReadPosition(long position) {
    readPosition = Math.max(readPosition, position);
  }

  /** Reads again from {@code position}, after which this sender has received no event. */
  void rewindReadPosition(long position) {
    readPosition = Math.min(readPosition, position);
  }

  /** Returns whether an event was refused with {@code UNKNOWN_TOPIC} since the last call. */
  boolean pollMissingTopic() {
    boolean wasMissing = isTopicMissing;
    isTopicMissing = false;
    return wasMissing;
  }

  /** Gives up the events of a topic whose name now denotes another one. */
  void refuseEvents(ResultHandler handler) throws IOException {
    finishEvents(handler);
    while (sentSlots.isEmpty() && !unsentSlots.isEmpty()) {
      if (finishMarkedEvent(handler)) {
        continue;
      }
      NewEntry entry = unsentSlots.element().event.entry();
      var cause =
          new ChainlogException(
              ErrorCode.UNKNOWN_TOPIC,
              "topic=%s was deleted and created again, and the event may predate that"
                  .formatted(entry.destination().topic()));
      finishEvent(unsentSlots, AppendResult.createRefusal(entry.requestId(), cause), handler);
    }
  }

  /** Finishes and sends what it can, and returns the nanoseconds until a retry is due. */
  long advanceState(ResultHandler handler) throws IOException {
    finishEvents(handler);
    long delayNanos = retryTimer.getRemainingNanos();
    if (delayNanos > 0) {
      return delayNanos;
    }
    while (!unsentSlots.isEmpty()) {
      if (submitEvent(unsentSlots.element())) {
        sentSlots.add(unsentSlots.remove());
      } else if (!finishMarkedEvent(handler)) {
        break;
      }
    }
    return Long.MAX_VALUE;
  }

  /** Reports an earlier process's refusal again if it is next in order, and returns if it did. */
  private boolean finishMarkedEvent(ResultHandler handler) throws IOException {
    QueuedEvent event = unsentSlots.element().event;
    if (event.mark() == null || !sentSlots.isEmpty()) {
      return false;
    }
    finishEvent(unsentSlots, event.mark().createRefusal(event), handler);
    return true;
  }

  private synchronized boolean submitEvent(Slot slot) {
    if (hasFailure || slot.event.mark() != null || sentSlots.size() >= maxSentCount) {
      return false;
    }
    slot.result = null;
    client.appendToTopic(layout, slot.event.entry(), result -> recordResult(slot, result));
    return true;
  }

  private synchronized void recordResult(Slot slot, AppendResult result) {
    hasFailure |= !result.isAcknowledged();
    slot.result = result;
    changeSignal.run();
  }

  private void finishEvents(ResultHandler handler) throws IOException {
    AppendResult result;
    while (!sentSlots.isEmpty() && (result = sentSlots.element().result) != null) {
      if (result.isAcknowledged()) {
        retryTimer.resetBackoff();
        maxSentCount++;
        finishEvent(sentSlots, result, handler);
      } else if (takeBackSentEvents()) {
        handleFailure(unsentSlots.element(), result, handler);
      } else {
        return;
      }
    }
  }

  /** Marks all events as unsent and returns true, once each has a result. */
  private synchronized boolean takeBackSentEvents() {
    if (sentSlots.getLast().result == null
        || sentSlots.stream().anyMatch(slot -> slot.result == null)) {
      return false;
    }
    while (!sentSlots.isEmpty()) {
      Slot slot = sentSlots.removeLast();
      slot.mayBeStored |=
          Objects.requireNonNull(slot.result).status() != AppendResult.Status.REFUSED;
      unsentSlots.addFirst(slot);
    }
    hasFailure = false;
    return true;
  }

  private void handleFailure(Slot slot, AppendResult result, ResultHandler handler)
      throws IOException {
    ErrorCode code = Objects.requireNonNull(result.errorCode());
    if (code == ErrorCode.REQUEST_ID_REUSED || (code.isRequestIdRetired() && !slot.mayBeStored)) {
      NewEntry entry = RequestIdBlock.assignAlternateId(slot.event.entry(), code);
      LOGGER.warn("{}; retrying with requestId={}", result, entry.requestId());
      slot.event = slot.event.withEntry(entry);
      // An earlier process may have met the same refusal, so mayBeStored stays as it is.
      maxSentCount = 1;
      if (++slot.alternateIdCount > MAX_IMMEDIATE_ALTERNATE_COUNT) {
        retryTimer.startBackoff();
      }
    } else if (UNDELIVERABLE_CODES.contains(code)) {
      maxSentCount = 1;
      // If the event cannot be marked, it is sent again after this backoff.
      retryTimer.startBackoff();
      finishEvent(unsentSlots, result, handler);
      retryTimer.resetBackoff();
    } else {
      isTopicMissing |= code == ErrorCode.UNKNOWN_TOPIC;
      LOGGER.warn("{}; retrying in {} ms", result, retryTimer.startBackoff());
    }
  }

  /** Removes the first of {@code slots}, unless {@code handler} fails. */
  private void finishEvent(ArrayDeque<Slot> slots, AppendResult result, ResultHandler handler)
      throws IOException {
    handler.handleResult(slots.element().event, result);
    windowBytes -= slots.remove().event.byteCount() + EVENT_OVERHEAD_BYTES;
  }
}
