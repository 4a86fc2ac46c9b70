package io.chainlog.simulator.compaction;

import io.chainlog.client.LogEntry;
import io.chainlog.protocol.EntryExtension;
import io.chainlog.simulator.invariant.CommittedEntry;
import io.chainlog.simulator.invariant.PromiseViolationError;
import io.chainlog.simulator.invariant.ReferenceLog;
import io.chainlog.simulator.runtime.EventLoop;
import java.util.Arrays;
import java.util.HashSet;
import java.util.Set;
import java.util.stream.Stream;

/**
 * P9, for one reader of a compacted log from its start. It gets committed entries unchanged and in
 * order. It skips an entry only if a later one has its key, or if it is a tombstone that the reader
 * does not need or has reached too late.
 */
final class LatestEntryOfKeyPersists {
  private final EventLoop loop;
  private final ReferenceLog log;
  private final long tombstoneDeadlineNanos;
  private final Set<String> keysWithValues = new HashSet<>();
  private long nextOffset;

  LatestEntryOfKeyPersists(EventLoop loop, ReferenceLog log, long deleteRetentionMs) {
    this.loop = loop;
    this.log = log;
    tombstoneDeadlineNanos = loop.getNowNanos() + EventLoop.convertMillis(deleteRetentionMs);
  }

  long getNextOffset() {
    return nextOffset;
  }

  void checkDelivery(LogEntry entry) {
    LogEntry expected = convertEntry(log.getEntry(entry.getOffset()));
    if (entry.getOffset() < nextOffset
        || !Arrays.equals(entry.copyEncodedEntry(), expected.copyEncodedEntry())
        || entry.getEpoch() != expected.getEpoch()
        || entry.getTimestampMs() != expected.getTimestampMs()) {
      throw new PromiseViolationError(
          "P9",
          "a reader at offset=%d got %s, committed as %s".formatted(nextOffset, entry, expected));
    }
    streamEntries(nextOffset)
        .takeWhile(skipped -> skipped.getOffset() < entry.getOffset())
        .forEach(this::checkSkip);
    nextOffset = entry.getOffset() + 1;
    if (entry.getExtension().hasNullValue()) {
      keysWithValues.remove(Arrays.toString(entry.getKey()));
    } else {
      keysWithValues.add(Arrays.toString(entry.getKey()));
    }
  }

  private void checkSkip(LogEntry skipped) {
    EntryExtension extension = skipped.getExtension();
    boolean isDispensableTombstone =
        extension.hasNullValue()
            && (!keysWithValues.contains(Arrays.toString(extension.key()))
                || loop.getNowNanos() > tombstoneDeadlineNanos);
    if (extension.key() == null || !(isDispensableTombstone || isReplaced(skipped))) {
      throw new PromiseViolationError(
          "P9", "a reader skipped %s, the latest with its key".formatted(skipped));
    }
  }

  private boolean isReplaced(LogEntry entry) {
    return streamEntries(entry.getOffset() + 1)
        .anyMatch(later -> Arrays.equals(entry.getKey(), later.getKey()));
  }

  /** The gap of a lost end has no entries. */
  private Stream<LogEntry> streamEntries(long fromOffset) {
    return log.getEntries().stream()
        .dropWhile(entry -> entry.offset() < fromOffset)
        .map(LatestEntryOfKeyPersists::convertEntry);
  }

  private static LogEntry convertEntry(CommittedEntry entry) {
    return new LogEntry(entry.batch(), entry.entryIndex(), entry.offset());
  }
}
