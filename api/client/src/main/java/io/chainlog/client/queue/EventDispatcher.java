package io.chainlog.client.queue;

import io.chainlog.client.ChainlogClient;
import io.chainlog.client.Destination;
import io.chainlog.client.LogName;
import io.chainlog.client.TopicLayout;
import io.chainlog.platform.DiskOperation;
import java.io.IOException;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Reads the journal into one {@link LogSender} for each log. Each has its own read position, so a
 * log that accepts nothing delays no other and keeps only its window in memory.
 *
 * <p>Invariant: every unfinished event before {@code scanPosition} has a sender, or is at or after
 * the unresolved position of its topic.
 */
final class EventDispatcher {
  /** The senders that hold events share this equally. */
  private static final long TOTAL_WINDOW_BYTES = 4 << 20;

  private static final long MIN_WINDOW_BYTES = 64 << 10;

  private static final long DISK_RETRY_NANOS = 500_000_000;
  private static final long MARK_INTERVAL_NANOS = 1_000_000_000;

  private record SenderKey(LogName log, TopicLayout layout) {}

  private final EventJournal journal;
  private final RefusedEvents refusedEvents;
  private final ChainlogClient client;
  private final Runnable changeSignal;
  private final TopicBindings bindings;
  private final Map<String, QueuedTopic> topics = new HashMap<>();
  private final Map<SenderKey, LogSender> senders = new HashMap<>();
  private long scanPosition;

  /** Marks that are read before this position have been counted. */
  private long maxScanPosition;

  private long delayNanos;
  private long nextMarkNanos = System.nanoTime();
  private @Nullable IOException failure;
  private EventJournal.Chunk lastChunk = new EventJournal.Chunk(0, 0, List.of());

  EventDispatcher(
      EventJournal journal,
      RefusedEvents refusedEvents,
      TopicBindings bindings,
      ChainlogClient client,
      Runnable changeSignal) {
    this.journal = journal;
    this.refusedEvents = refusedEvents;
    this.bindings = bindings;
    this.client = client;
    this.changeSignal = changeSignal;
    scanPosition = journal.getFinishedPosition();
    maxScanPosition = scanPosition;
  }

  /** Does a bounded amount of work, and returns the nanoseconds until more is due. */
  long advanceState(LogSender.ResultHandler handler) throws IOException {
    delayNanos = Long.MAX_VALUE;
    failure = null;
    topics.forEach((name, topic) -> runStep(() -> resolveTopic(name, topic)));
    long finishedPosition = scanPosition;
    for (Map.Entry<SenderKey, LogSender> entry : senders.entrySet()) {
      runStep(() -> limitDelay(advanceSender(entry.getKey(), entry.getValue(), handler)));
      finishedPosition = Math.min(finishedPosition, entry.getValue().getFinishedPosition());
    }
    for (QueuedTopic topic : topics.values()) {
      finishedPosition = Math.min(finishedPosition, topic.getUnresolvedPosition());
    }
    limitDelay(refusedEvents.retrySaves(this::hasResult));
    finishedPosition = Math.min(finishedPosition, refusedEvents.getUnsavedPosition());
    if (finishedPosition > journal.getFinishedPosition()) {
      long position = finishedPosition;
      runStep(() -> journal.recordProgress(position));
    }
    boolean isSpaceNeeded = refusedEvents.getFailure() != null;
    runStep(
        () ->
            limitDelay(
                journal.compactSegment(this::isFinished, isSpaceNeeded) ? 0 : Long.MAX_VALUE));
    runStep(() -> limitDelay(readNextChunk() ? 0 : Long.MAX_VALUE));
    if (journal.hasUnmarkedEvents()) {
      limitDelay(Math.max(0, nextMarkNanos - System.nanoTime()));
    }
    if (nextMarkNanos - System.nanoTime() <= 0) {
      markAcknowledgedEvents();
    }
    return delayNanos;
  }

  void markAcknowledgedEvents() {
    nextMarkNanos = System.nanoTime() + MARK_INTERVAL_NANOS;
    runStep(() -> journal.markAcknowledgedEvents(this::hasResult));
  }

  /** Returns a disk failure of the last {@link #advanceState}, or null. */
  @Nullable IOException getFailure() {
    return failure != null ? failure : refusedEvents.getFailure();
  }

  /** A failed step is repeated later. The others continue, because they may free its space. */
  private void runStep(DiskOperation step) {
    try {
      step.runOperation();
    } catch (IOException e) {
      failure = e;
      limitDelay(DISK_RETRY_NANOS);
    }
  }

  private void limitDelay(long maxNanos) {
    delayNanos = Math.min(delayNanos, maxNanos);
  }

  private long advanceSender(SenderKey key, LogSender sender, LogSender.ResultHandler handler)
      throws IOException {
    QueuedTopic topic = Objects.requireNonNull(topics.get(key.log().topic()));
    if (topic.isReplaced(key.layout())) {
      sender.refuseEvents(handler);
      return Long.MAX_VALUE;
    }
    long retryNanos = sender.advanceState(handler);
    if (sender.pollMissingTopic() && topic.getResolver() == null) {
      topic.startResolution(
          new TopicResolver(client, changeSignal, key.log().topic()), journal.getEndPosition());
      return 0;
    }
    return retryNanos;
  }

  private void resolveTopic(String name, QueuedTopic topic) throws IOException {
    TopicResolver resolver = topic.getResolver();
    if (resolver == null) {
      return;
    }
    limitDelay(resolver.advanceState());
    TopicLayout layout = resolver.getLayout();
    if (layout != null) {
      long position = topic.getUnresolvedPosition();
      topic.finishResolution(layout, journal.getOpenPosition());
      rescanTopic(name, position);
    }
  }

  private void rescanTopic(String topic, long position) {
    scanPosition = Math.min(scanPosition, position);
    senders.forEach(
        (key, sender) -> {
          if (key.log().topic().equals(topic)) {
            sender.rewindReadPosition(position);
          }
        });
  }

  private boolean isFinished(QueuedEvent event) {
    return event.isMarkedAsFinished() || (hasResult(event) && !event.isUnsavedRefusal());
  }

  private boolean hasResult(QueuedEvent event) {
    LogSender sender = senders.get(findSenderKey(event));
    return event.position() < journal.getFinishedPosition()
        || (sender != null && event.position() < sender.getFinishedPosition());
  }

  private @Nullable SenderKey findSenderKey(QueuedEvent event) {
    Destination destination = event.entry().destination();
    QueuedTopic topic = topics.get(destination.topic());
    TopicLayout layout = topic == null ? null : topic.findLayout(event.position());
    return layout == null ? null : new SenderKey(layout.selectLog(destination), layout);
  }

  /** Serves the sender that is furthest behind, so that senders converge and share their reads. */
  private boolean readNextChunk() throws IOException {
    // Compaction may have deleted the segment of a position.
    scanPosition = Math.max(scanPosition, journal.getFinishedPosition());
    senders.values().forEach(sender -> sender.advanceReadPosition(journal.getFinishedPosition()));

    long busyCount =
        senders.values().stream().filter(sender -> sender.getWindowBytes() > 0).count();
    long maxWindowBytes = Math.max(MIN_WINDOW_BYTES, TOTAL_WINDOW_BYTES / Math.max(1, busyCount));
    long position = scanPosition;
    for (LogSender sender : senders.values()) {
      if (sender.getWindowBytes() < maxWindowBytes / 2) {
        position = Math.min(position, sender.getReadPosition());
      }
    }
    if (position >= journal.getEndPosition()) {
      return false;
    }
    if (!lastChunk.containsPosition(position)) {
      lastChunk = refusedEvents.readChunk(position);
    }
    dispatchChunk(lastChunk, maxWindowBytes);
    return true;
  }

  private void dispatchChunk(EventJournal.Chunk chunk, long maxWindowBytes) {
    var fullSenders = new HashSet<LogSender>();
    for (QueuedEvent event : chunk.events()) {
      // Such an event needs no sender, because its topic may be unreachable or deleted.
      if (event.isMarkedAsFinished()) {
        if (event.position() >= maxScanPosition) {
          journal.finishEvent(event);
        }
        continue;
      }
      if (event.isUnsavedRefusal() && event.position() >= maxScanPosition) {
        refusedEvents.indexUnsavedEvent(event);
      }
      if (event.position() >= scanPosition) {
        registerDestination(event);
      }
      LogSender sender = senders.get(findSenderKey(event));
      if (sender == null
          || sender.getReadPosition() < chunk.startPosition()
          || sender.getReadPosition() > event.position()
          || fullSenders.contains(sender)) {
        continue;
      }
      if (sender.getWindowBytes() < maxWindowBytes) {
        sender.addEvent(event, journal.mayHaveBeenSent(event));
      } else {
        sender.advanceReadPosition(event.position());
        fullSenders.add(sender);
      }
    }
    for (LogSender sender : senders.values()) {
      if (chunk.containsPosition(sender.getReadPosition()) && !fullSenders.contains(sender)) {
        sender.advanceReadPosition(chunk.endPosition());
      }
    }
    scanPosition = Math.max(scanPosition, chunk.endPosition());
    maxScanPosition = Math.max(maxScanPosition, scanPosition);
  }

  private void registerDestination(QueuedEvent event) {
    String name = event.entry().destination().topic();
    SenderKey key = findSenderKey(event);
    if (key != null) {
      senders.computeIfAbsent(
          key, unused -> new LogSender(client, key.layout(), changeSignal, event.position()));
    } else if (!topics.containsKey(name)) {
      var topic = new QueuedTopic(name, bindings);
      topic.startResolution(new TopicResolver(client, changeSignal, name), event.position());
      topics.put(name, topic);
    }
  }
}
