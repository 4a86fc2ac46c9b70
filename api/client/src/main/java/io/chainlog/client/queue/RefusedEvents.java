package io.chainlog.client.queue;

import io.chainlog.client.AppendResult;
import io.chainlog.platform.DiskOperation;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Moves refused events and damaged bytes from the journal to the {@link UndeliverableStore}. What
 * does not fit there stays in the journal, and delays no later event. Such an event has a {@link
 * ResultMark}, and is listed and resent from its segment.
 *
 * <p>Any thread lists and resends; the queue's thread calls the other methods. The monitor is taken
 * before the journal's, and is not held while the listener runs.
 */
final class RefusedEvents {
  private static final Logger LOGGER = LoggerFactory.getLogger(RefusedEvents.class);

  private record Refusal(QueuedEvent event, AppendResult result) {
    static Refusal decodeMark(QueuedEvent event) {
      return new Refusal(event, Objects.requireNonNull(event.mark()).createRefusal(event));
    }

    ResultMark createMark(boolean isSaved) {
      return new ResultMark(Objects.requireNonNull(result.errorCode()), isSaved);
    }

    UndeliverableEvent toUndeliverableEvent() {
      return new UndeliverableEvent(
          event.entry(), Objects.requireNonNull(result.errorCode()), result.message());
    }
  }

  private final EventJournal journal;
  private final UndeliverableStore undeliverable;
  private final RetryTimer retryTimer = new RetryTimer();

  /** By segment base, the request ids of unsaved events. Only a range, to bound the memory. */
  private final NavigableMap<Long, LongSummaryStatistics> unsavedIdRanges = new TreeMap<>();

  /** Events that a resend has finished. The queue's thread may have read their former marks. */
  private final NavigableSet<Long> resentPositions = new TreeSet<>();

  private boolean hasNewResend;
  private long unsavedPosition = Long.MAX_VALUE;

  /** Null unless the listener runs for a saved event. */
  private @Nullable Refusal reportedRefusal;

  /** Null unless an event or damaged bytes may be unsaved. */
  private @Nullable IOException failure;

  RefusedEvents(EventJournal journal, UndeliverableStore undeliverable) {
    this.journal = journal;
    this.undeliverable = undeliverable;
  }

  /** Returns a position before which every added event, and all damage that was read, is saved. */
  long getUnsavedPosition() {
    return unsavedPosition;
  }

  @Nullable IOException getFailure() {
    return failure;
  }

  /** Reads a chunk of the journal, even if its damaged bytes cannot be saved yet. */
  synchronized EventJournal.Chunk readChunk(long position) throws IOException {
    return journal.readChunk(
        position,
        range ->
            runSaveStep(
                position, "a record is damaged", () -> undeliverable.saveDamagedRange(range)));
  }

  /**
   * Throws only if the mark cannot be written, in which case no later event may be sent.
   *
   * @param notifier runs before the event is marked as saved, after which no process reports it
   */
  void addEvent(QueuedEvent event, AppendResult result, Runnable notifier) throws IOException {
    var refusal = new Refusal(event, result);
    synchronized (this) {
      if (isResent(event)) {
        return;
      }
      if (event.mark() == null) {
        journal.markEvent(event, refusal.createMark(/* isSaved= */ false));
      }
      if (runSaveStep(event.position(), result, () -> saveEvent(refusal))) {
        reportedRefusal = refusal;
      } else if (event.mark() == null) {
        indexUnsavedEvent(event);
      }
    }
    notifier.run();
    finishReportedEvent();
  }

  /** A listener that closes the queue must call this first, because the mark needs the journal. */
  synchronized void finishReportedEvent() {
    Refusal refusal = reportedRefusal;
    if (refusal != null) {
      runSaveStep(refusal.event().position(), refusal.result(), () -> finishEvent(refusal));
      reportedRefusal = null;
    }
  }

  /** Lets {@link #listEvents} and {@link #resendEvent} find a marked event in its segment. */
  synchronized void indexUnsavedEvent(QueuedEvent event) {
    unsavedIdRanges
        .computeIfAbsent(journal.findBase(event.position()), base -> new LongSummaryStatistics())
        .accept(event.storedRequestId());
  }

  /** Returns the saved and the unsaved events in the order of their request ids. */
  synchronized List<UndeliverableEvent> listEvents() throws IOException {
    var eventsById = new TreeMap<Long, UndeliverableEvent>();
    for (long base : unsavedIdRanges.keySet()) {
      for (Refusal refusal : readUnsavedRefusals(base)) {
        eventsById.put(refusal.result().requestId(), refusal.toUndeliverableEvent());
      }
    }
    undeliverable.listEvents().forEach(event -> eventsById.put(event.entry().requestId(), event));
    return new ArrayList<>(eventsById.values());
  }

  /**
   * Runs {@code enqueue}, and removes the event of {@code requestId}. The monitor keeps a second
   * refusal from being added before the first one is removed.
   */
  synchronized void resendEvent(long requestId, DiskOperation enqueue) throws IOException {
    enqueue.runOperation();
    undeliverable.deleteEvent(requestId);
    for (Map.Entry<Long, LongSummaryStatistics> segment : unsavedIdRanges.entrySet()) {
      if (requestId < segment.getValue().getMin() || requestId > segment.getValue().getMax()) {
        continue;
      }
      for (Refusal refusal : readUnsavedRefusals(segment.getKey())) {
        if (refusal.result().requestId() == requestId) {
          finishEvent(refusal);
          resentPositions.add(refusal.event().position());
          hasNewResend = true;
        }
      }
    }
  }

  /**
   * Saves the events of one segment, and returns the nanoseconds until the next call is due.
   *
   * @param isAdded tells whether {@link #addEvent} has received a marked event
   */
  long retrySaves(Predicate<QueuedEvent> isAdded) {
    long finishedPosition = journal.getFinishedPosition();
    synchronized (this) {
      resentPositions.headSet(finishedPosition).clear();
      unsavedIdRanges.headMap(journal.findBase(finishedPosition)).clear();
      if (hasNewResend) {
        hasNewResend = false;
        retryTimer.resetBackoff();
      }
    }
    if (failure == null) {
      return Long.MAX_VALUE;
    }
    long delayNanos = retryTimer.getRemainingNanos();
    if (delayNanos > 0) {
      return delayNanos;
    }
    try {
      // Compaction may have deleted the segment of that position.
      long position = Math.max(unsavedPosition, finishedPosition);
      saveChunk(journal.readChunk(position, undeliverable::saveDamagedRange), isAdded);
      retryTimer.resetBackoff();
    } catch (IOException e) {
      failure = e;
      retryTimer.startBackoff();
    }
    return 0;
  }

  private List<Refusal> readUnsavedRefusals(long base) throws IOException {
    long savedPosition = reportedRefusal == null ? -1 : reportedRefusal.event().position();
    return journal.readUnsavedRefusals(base).stream()
        .filter(event -> event.position() != savedPosition)
        .map(Refusal::decodeMark)
        .toList();
  }

  /** Returns whether {@code step} succeeded. If not, {@link #retrySaves} saves the event. */
  private boolean runSaveStep(long position, Object cause, DiskOperation step) {
    try {
      step.runOperation();
      return true;
    } catch (IOException e) {
      LOGGER.error("{}; the event stays in its segment: {}", cause, e.toString());
      failure = e;
      unsavedPosition = Math.min(unsavedPosition, position);
      return false;
    }
  }

  private void saveChunk(EventJournal.Chunk chunk, Predicate<QueuedEvent> isAdded)
      throws IOException {
    for (QueuedEvent event : chunk.events()) {
      if (event.isUnsavedRefusal() && isAdded.test(event)) {
        moveEvent(Refusal.decodeMark(event));
      }
    }
    unsavedPosition = chunk.endPosition();
    if (journal.isInNewestSegment(chunk.startPosition())) {
      unsavedPosition = Long.MAX_VALUE;
      failure = null;
    }
  }

  private synchronized void moveEvent(Refusal refusal) throws IOException {
    if (!isResent(refusal.event())) {
      saveEvent(refusal);
      finishEvent(refusal);
    }
  }

  private boolean isResent(QueuedEvent event) {
    return event.isUnsavedRefusal()
        && (resentPositions.contains(event.position())
            || event.position() < journal.getFinishedPosition());
  }

  private void saveEvent(Refusal refusal) throws IOException {
    var file = undeliverable.saveEvent(refusal.toUndeliverableEvent());
    LOGGER.error("{}; the event is kept in {}", refusal.result(), file);
  }

  private void finishEvent(Refusal refusal) throws IOException {
    journal.markAndFinishEvent(refusal.event(), refusal.createMark(/* isSaved= */ true));
  }
}
