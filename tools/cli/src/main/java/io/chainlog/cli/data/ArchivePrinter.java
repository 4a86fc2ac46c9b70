package io.chainlog.cli.data;

import io.chainlog.archive.format.LogLocation;
import io.chainlog.archive.format.ObjectName;
import io.chainlog.archive.format.StoredTopic;
import io.chainlog.archive.read.ArchiveScanner;
import io.chainlog.archive.read.ArchivedLog;
import io.chainlog.archive.read.HistorySelector;
import io.chainlog.archive.read.RestoreSource;
import io.chainlog.archive.read.ScanRange;
import io.chainlog.archive.read.SnapshotScanner;
import io.chainlog.archive.store.ObjectStore;
import io.chainlog.cli.support.ArchiveOptions;
import io.chainlog.cli.support.CommandException;
import io.chainlog.cli.support.KeyedLogOptions;
import io.chainlog.cli.support.StandardOutput;
import io.chainlog.client.LogEntry;
import io.chainlog.cluster.TopicDescriptor;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Prints the entries of {@code chainlog read --archive}, one log after the other. */
final class ArchivePrinter implements ArchiveScanner.Visitor {
  private final StandardOutput output = new StandardOutput();
  private final @Nullable EntryPrinter jsonPrinter;
  private final long maxCount;
  private LogLocation location = new LogLocation("", 0, 0);
  private long printedCount;
  private long keylessCount;

  ArchivePrinter(boolean isJson, long maxCount) {
    this.jsonPrinter = isJson ? new EntryPrinter(output) : null;
    this.maxCount = maxCount;
  }

  void printTopic(
      ObjectStore store, KeyedLogOptions logOptions, ArchiveOptions archive, ScanRange range) {
    StoredTopic topic = archive.readTopic(store, logOptions.getTopic());
    Executor executor = Executors.newCachedThreadPool(Thread.ofPlatform().daemon().factory());
    try {
      for (int index : listLogIndexes(topic, logOptions.getIndex(), range.key())) {
        if (printedCount < maxCount) {
          location = topic.locateLog(index);
          ArchivedLog log = archive.openLog(store, location);
          checkStart(log, range);
          if (printCompactedEntries(topic.decodeSettings(), log, archive, range, executor)) {
            new ArchiveScanner(log, range, this, executor).scanEntries();
          }
        }
      }
    } finally {
      output.flushOutput();
    }
    if (keylessCount > 0) {
      System.err.println("Skipped up to " + keylessCount + " entries that have no stored key.");
    }
  }

  @Override
  public boolean visitEntry(LogEntry entry) {
    if (jsonPrinter == null) {
      output.writeLine(entry.getPayloadBuffer());
    } else {
      jsonPrinter.printEntry(entry, location.logIndex());
    }
    return ++printedCount < maxCount;
  }

  @Override
  public void visitGap(long fromOffset, long toOffset) {
    System.err.printf(
        "Log %s has no entries from offset %d to %d, after an accepted data loss.%n",
        location, fromOffset, toOffset - 1);
  }

  @Override
  public void visitKeylessEntries(int entryCount) {
    keylessCount += entryCount;
  }

  /** Prints what only a snapshot has, and returns false if that reaches {@code maxCount}. */
  private boolean printCompactedEntries(
      TopicDescriptor topic,
      ArchivedLog log,
      ArchiveOptions archive,
      ScanRange range,
      Executor executor) {
    if (!topic.config().isCompacted()
        || range.fromOffset() != ScanRange.OLDEST
        || log.getStartOffset() <= topic.getFirstOffset()) {
      return true;
    }
    ArchivedLog snapshots =
        new RestoreSource(log.getStore(), topic)
            .findSnapshots()
            .map(source -> source.locateLog(location.logIndex()))
            .filter(snapshotLog -> HistorySelector.hasHistory(log.getStore(), snapshotLog))
            .map(snapshotLog -> archive.openLog(log.getStore(), snapshotLog))
            .orElse(null);
    try {
      return new SnapshotScanner(log, range, this).scanEntries(snapshots, topic, executor);
    } catch (IllegalArgumentException e) {
      throw new CommandException(
          "%s; read the later entries with --log %d --from %d"
              .formatted(e.getMessage(), location.logIndex(), log.getStartOffset()));
    }
  }

  private static int[] listLogIndexes(
      StoredTopic topic, @Nullable Integer index, byte @Nullable [] key) {
    if (index == null) {
      return key == null
          ? IntStream.range(0, topic.logCount()).toArray()
          : new int[] {topic.keyHash().selectLogIndex(key, topic.logCount())};
    } else if (index < 0 || index >= topic.logCount()) {
      throw new CommandException(
          "topic '%s' has logs 0 to %d, not log %d"
              .formatted(topic.name(), topic.logCount() - 1, index));
    }
    return new int[] {index};
  }

  private void checkStart(ArchivedLog log, ScanRange range) {
    long startOffset = log.getStartOffset();
    if (startOffset > 0 && range.fromOffset() == ScanRange.OLDEST && range.fromTimeMs() > 0) {
      ObjectName last = log.findLastName();
      if (last == null || log.findOffsetByTime(range.fromTimeMs(), last) == startOffset) {
        System.err.printf(
            "The archive of log %s starts at offset %d; earlier entries may be in the time range.%n",
            location, startOffset);
      }
    }
  }
}
