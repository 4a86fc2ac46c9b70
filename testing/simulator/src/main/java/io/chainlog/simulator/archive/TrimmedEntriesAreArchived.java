package io.chainlog.simulator.archive;

import io.chainlog.archive.format.ArchiveObject;
import io.chainlog.archive.format.ChainEnd;
import io.chainlog.archive.format.Digests;
import io.chainlog.archive.format.EntryBlock;
import io.chainlog.archive.format.LogLocation;
import io.chainlog.archive.read.ArchiveScanner;
import io.chainlog.archive.read.ArchivedLog;
import io.chainlog.archive.read.ScanRange;
import io.chainlog.archive.store.ArchiveIntegrityException;
import io.chainlog.archive.store.ObjectStore;
import io.chainlog.client.LogEntry;
import io.chainlog.cluster.OffsetRange;
import io.chainlog.protocol.RecordBatch;
import io.chainlog.simulator.invariant.PromiseViolationError;
import io.chainlog.simulator.invariant.ReferenceLog;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * P1 for a topic with an archive: one history in the store has every unexpired entry below the trim
 * offset, intact and exactly as it was committed.
 */
final class TrimmedEntriesAreArchived {
  private final ObjectStore store;
  private final Map<Integer, Long> checkedOffsets = new HashMap<>();

  TrimmedEntriesAreArchived(ObjectStore store) {
    this.store = store;
  }

  void checkLog(LogLocation location, ReferenceLog log) {
    long trimOffset = log.getTrimOffset();
    if (trimOffset
        <= Math.max(log.getExpiredOffset(), checkedOffsets.getOrDefault(log.getLogId(), 0L))) {
      return;
    }
    checkedOffsets.put(log.getLogId(), trimOffset);
    var failures = new ArrayList<String>();
    for (long historyId : location.listHistoryIds(store)) {
      try {
        ArchivedLog archive = ArchivedLog.openHistory(store, location, historyId);
        ChainEnd end = new ChainEnd(0, Digests.NONE);
        while (end.offset() < trimOffset) {
          ArchiveObject object =
              end.offset() < log.getExpiredOffset()
                  ? archive.getObject(log.getExpiredOffset())
                  : archive.getSuccessor(end);
          checkObject(object, log);
          end = object.getEnd();
        }
        return;
      } catch (ArchiveIntegrityException e) {
        failures.add(e.getMessage());
      }
    }
    throw new PromiseViolationError(
        "P1",
        "log %s is trimmed to offset=%d, but not archived: %s"
            .formatted(location, trimOffset, failures));
  }

  /** Requires that a reader of {@code archive} gets the whole log. */
  static void checkScan(ArchivedLog archive, ReferenceLog log) {
    var visitor =
        new ArchiveScanner.Visitor() {
          long nextOffset = Math.min(archive.getStartOffset(), log.getExpiredOffset());

          @Override
          public boolean visitEntry(LogEntry entry) {
            requireThat(
                entry.getOffset() == nextOffset++ && log.containsBatch(entry.getBatch()), entry);
            return true;
          }

          @Override
          public void visitGap(long fromOffset, long toOffset) {
            requireThat(
                fromOffset == nextOffset && isLost(log, fromOffset, toOffset),
                "a gap at " + fromOffset);
            nextOffset = toOffset;
          }
        };
    new ArchiveScanner(archive, ScanRange.ALL, visitor, Runnable::run).scanEntries();
    requireThat(visitor.nextOffset >= log.getCommitOffset(), "its end at " + visitor.nextOffset);
  }

  private static void checkObject(ArchiveObject object, ReferenceLog log) {
    object.verifyIndexes();
    for (EntryBlock block : object.getFooter().blocks()) {
      requireThat(
          block.isGap()
              ? isLost(log, block.firstOffset(), block.endOffset())
              : object.readBlocks(List.of(block)).getFirst().stream()
                  .allMatch(batch -> wasCommitted(log, batch)),
          block);
    }
  }

  /** The archive keeps the entries of a lost end, which the reference log forgets. */
  private static boolean wasCommitted(ReferenceLog log, RecordBatch batch) {
    return log.containsBatch(batch)
        || log.isUnrestored(batch)
        || log.findSkippedRange(batch.getFirstOffset()) != null;
  }

  private static boolean isLost(ReferenceLog log, long fromOffset, long toOffset) {
    OffsetRange lost = log.findLostRange(fromOffset);
    return lost != null && lost.toOffset() >= toOffset;
  }

  private static void requireThat(boolean matchesLog, Object content) {
    if (!matchesLog) {
      throw new PromiseViolationError("P3", "the archive differs from the log in " + content);
    }
  }
}
