package io.chainlog.client.queue;

import io.chainlog.client.AppendResult;
import io.chainlog.platform.DiskOperation;
import io.chainlog.protocol.ErrorCode;
import java.io.IOException;
import java.util.Objects;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Moves refused events from the journal to the {@link UndeliverableStore}. One that does not fit
 * there stays in the journal with its {@link ResultMark}, and delays no later event. Confined to
 * the queue's thread.
 */
final class RefusedEvents {
  private static final Logger LOGGER = LoggerFactory.getLogger(RefusedEvents.class);

  private final EventJournal journal;
  private final UndeliverableStore undeliverable;
  private final RetryTimer retryTimer = new RetryTimer();
  private long unsavedPosition = Long.MAX_VALUE;

  /** Null unless the listener runs for a saved event. */
  private @Nullable Runnable pendingFinish;

  /** Null unless an event may be unsaved. */
  private @Nullable IOException failure;

  RefusedEvents(EventJournal journal, UndeliverableStore undeliverable) {
    this.journal = journal;
    this.undeliverable = undeliverable;
  }

  /** Returns a position before which every added event is saved. */
  long getUnsavedPosition() {
    return unsavedPosition;
  }

  @Nullable IOException getFailure() {
    return failure;
  }

  /**
   * Throws only if the mark cannot be written, in which case no later event may be sent.
   *
   * @param notifier runs before the event is marked as saved, after which no process reports it
   */
  void addEvent(QueuedEvent event, AppendResult result, Runnable notifier) throws IOException {
    if (event.mark() == null) {
      journal.markEvent(event, new ResultMark(Objects.requireNonNull(result.errorCode()), false));
    }
    if (runSaveStep(event, result, () -> saveEvent(event, result))) {
      pendingFinish = () -> runSaveStep(event, result, () -> finishEvent(event, result));
    }
    notifier.run();
    finishReportedEvent();
  }

  /** A listener that closes the queue must call this first, because the mark needs the journal. */
  void finishReportedEvent() {
    if (pendingFinish != null) {
      pendingFinish.run();
      pendingFinish = null;
    }
  }

  /**
   * Saves the events of one segment, and returns the nanoseconds until the next call is due.
   *
   * @param isAdded tells whether {@link #addEvent} has received a marked event
   */
  long retrySaves(Predicate<QueuedEvent> isAdded) {
    if (failure == null) {
      return Long.MAX_VALUE;
    }
    long delayNanos = retryTimer.getRemainingNanos();
    if (delayNanos > 0) {
      return delayNanos;
    }
    try {
      // Compaction may have deleted the segment of that position.
      saveChunk(
          journal.readChunk(Math.max(unsavedPosition, journal.getFinishedPosition())), isAdded);
      retryTimer.resetBackoff();
    } catch (IOException e) {
      failure = e;
      retryTimer.startBackoff();
    }
    return 0;
  }

  /** Returns whether {@code step} succeeded. If not, {@link #retrySaves} saves the event. */
  private boolean runSaveStep(QueuedEvent event, AppendResult result, DiskOperation step) {
    try {
      step.runOperation();
      return true;
    } catch (IOException e) {
      LOGGER.error("{}; the event stays in its segment: {}", result, e.toString());
      failure = e;
      unsavedPosition = Math.min(unsavedPosition, event.position());
      return false;
    }
  }

  private void saveChunk(EventJournal.Chunk chunk, Predicate<QueuedEvent> isAdded)
      throws IOException {
    for (QueuedEvent event : chunk.events()) {
      if (event.isUnsavedRefusal() && isAdded.test(event)) {
        AppendResult result = Objects.requireNonNull(event.mark()).createRefusal(event);
        saveEvent(event, result);
        finishEvent(event, result);
      }
    }
    unsavedPosition = chunk.endPosition();
    if (journal.isInNewestSegment(chunk.startPosition())) {
      unsavedPosition = Long.MAX_VALUE;
      failure = null;
    }
  }

  private void saveEvent(QueuedEvent event, AppendResult result) throws IOException {
    ErrorCode code = Objects.requireNonNull(result.errorCode());
    var file =
        undeliverable.saveEvent(new UndeliverableEvent(event.entry(), code, result.message()));
    LOGGER.error("{}; the event is kept in {}", result, file);
  }

  private void finishEvent(QueuedEvent event, AppendResult result) throws IOException {
    journal.markEvent(event, new ResultMark(Objects.requireNonNull(result.errorCode()), true));
    journal.finishEvent(event);
  }
}
