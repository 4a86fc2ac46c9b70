package io.chainlog.client.queue;

import io.chainlog.client.ChainlogClient;
import io.chainlog.client.Destination;
import io.chainlog.client.LogName;
import io.chainlog.client.TopicLayout;
import java.io.IOException;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Reads the journal into one {@link LogSender} for each log. Each has its own read position, so a
 * log that accepts nothing delays no other and keeps only its window in memory.
 *
 * <p>Invariant: every unfinished event before {@code scanPosition} has a sender, or is at or after
 * the first position of its unresolved topic.
 */
final class EventDispatcher {
  /** The senders that hold events share this equally. */
  private static final long TOTAL_WINDOW_BYTES = 4 << 20;

  private static final long MIN_WINDOW_BYTES = 64 << 10;

  private record UnresolvedTopic(TopicResolver resolver, long firstPosition) {}

  private final EventJournal journal;
  private final ChainlogClient client;
  private final Runnable changeSignal;
  private final Map<String, UnresolvedTopic> unresolvedTopics = new HashMap<>();
  private final Map<String, TopicLayout> layouts = new HashMap<>();
  private final Map<LogName, LogSender> senders = new HashMap<>();
  private long scanPosition;
  private EventJournal.Chunk lastChunk = new EventJournal.Chunk(0, 0, List.of());

  EventDispatcher(EventJournal journal, ChainlogClient client, Runnable changeSignal) {
    this.journal = journal;
    this.client = client;
    this.changeSignal = changeSignal;
    scanPosition = journal.getFinishedPosition();
  }

  /** Does a bounded amount of work, and returns the nanoseconds until more is due. */
  long advanceState(LogSender.ResultHandler handler) throws IOException {
    long delayNanos = resolveTopics();
    var changedTopics = new HashSet<String>();
    for (Map.Entry<LogName, LogSender> sender : senders.entrySet()) {
      LogName log = sender.getKey();
      LogSender.ResultHandler checkingHandler =
          (event, result) -> {
            if (result.isAcknowledged() && result.logIndex() != log.index()) {
              changedTopics.add(log.topic());
            }
            handler.handleResult(event, result);
          };
      delayNanos = Math.min(delayNanos, sender.getValue().advanceState(checkingHandler));
    }
    changedTopics.forEach(this::resetTopic);
    long finishedPosition = findFinishedPosition(log -> true);
    for (UnresolvedTopic topic : unresolvedTopics.values()) {
      finishedPosition = Math.min(finishedPosition, topic.firstPosition());
    }
    if (finishedPosition > journal.getFinishedPosition()) {
      journal.recordProgress(finishedPosition);
    }
    boolean hasCompacted = journal.compactSegment(this::isFinished);
    return readNextChunk() || hasCompacted ? 0 : delayNanos;
  }

  private long resolveTopics() {
    long delayNanos = Long.MAX_VALUE;
    for (Map.Entry<String, UnresolvedTopic> topic : unresolvedTopics.entrySet()) {
      TopicResolver resolver = topic.getValue().resolver();
      delayNanos = Math.min(delayNanos, resolver.advanceState());
      TopicLayout layout = resolver.getLayout();
      if (layout != null) {
        layouts.put(topic.getKey(), layout);
        scanPosition = Math.min(scanPosition, topic.getValue().firstPosition());
      }
    }
    unresolvedTopics.keySet().removeIf(layouts::containsKey);
    return delayNanos;
  }

  /** The topic was created again with another layout, so its events belong to other senders. */
  private void resetTopic(String topic) {
    scanPosition = findFinishedPosition(log -> log.topic().equals(topic));
    senders.keySet().removeIf(log -> log.topic().equals(topic));
    layouts.remove(topic);
  }

  private long findFinishedPosition(Predicate<LogName> filter) {
    long position = scanPosition;
    for (Map.Entry<LogName, LogSender> sender : senders.entrySet()) {
      if (filter.test(sender.getKey())) {
        position = Math.min(position, sender.getValue().getFinishedPosition());
      }
    }
    return position;
  }

  private boolean isFinished(QueuedEvent event) {
    LogSender sender = senders.get(findLog(event));
    return event.position() < journal.getFinishedPosition()
        || (sender != null && event.position() < sender.getFinishedPosition());
  }

  private @Nullable LogName findLog(QueuedEvent event) {
    Destination destination = event.entry().destination();
    TopicLayout layout = layouts.get(destination.topic());
    return layout == null ? null : layout.selectLog(destination);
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
      lastChunk = journal.readChunk(position);
    }
    dispatchChunk(lastChunk, maxWindowBytes);
    return true;
  }

  private void dispatchChunk(EventJournal.Chunk chunk, long maxWindowBytes) {
    var fullSenders = new HashSet<LogSender>();
    for (QueuedEvent event : chunk.events()) {
      LogName log = findLog(event);
      if (event.position() >= scanPosition) {
        registerDestination(event, log);
      }
      LogSender sender = senders.get(log);
      if (sender == null
          || sender.getReadPosition() < chunk.startPosition()
          || sender.getReadPosition() > event.position()
          || fullSenders.contains(sender)) {
        continue;
      }
      if (sender.getWindowBytes() < maxWindowBytes) {
        sender.addEvent(event, event.position() < journal.getOpenPosition());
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
  }

  private void registerDestination(QueuedEvent event, @Nullable LogName log) {
    if (log == null) {
      unresolvedTopics.computeIfAbsent(
          event.entry().destination().topic(),
          topic ->
              new UnresolvedTopic(
                  new TopicResolver(client, changeSignal, topic), event.position()));
    } else {
      senders.computeIfAbsent(log, unused -> new LogSender(client, changeSignal, event.position()));
    }
  }
}
