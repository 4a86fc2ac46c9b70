package io.chainlog.simulator.cluster;

import io.chainlog.cluster.OffsetRange;
import io.chainlog.protocol.RecordBatch;
import io.chainlog.simulator.invariant.PromiseViolationError;
import io.chainlog.simulator.invariant.ReferenceLog;
import io.chainlog.storage.format.ScannedRecord;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.BiPredicate;

/**
 * P1 on the disks themselves: no file operation of a node removes the last intact copy of a
 * committed entry that was not trimmed or deleted.
 *
 * <p>A node frees a file some time after it has executed a deletion order. A record that had a copy
 * on another disk at that moment is <i>released</i>: it may go, and counts as no copy itself.
 */
final class LastCopyIsKept {
  private record Copy(int logId, RecordBatch batch) {}

  record RecordLocation(String fileName, int position) {}

  private LastCopyIsKept() {}

  /** Runs when {@code node} gives up {@code range} on a deletion order. */
  static void releaseRecords(
      SimulatedCluster cluster, SimulatedNode node, int logId, OffsetRange range) {
    for (String fileName : node.getDirectory().listFiles()) {
      List<ScannedRecord> records =
          listHeldBatches(node, fileName).stream()
              .filter(
                  record ->
                      record.frame().logId() == logId
                          && getCopy(record).batch().getFirstOffset() < range.toOffset()
                          && getCopy(record).batch().getEndOffset() > range.fromOffset())
              .toList();
      var lastCopies = new LinkedHashSet<>(records.stream().map(LastCopyIsKept::getCopy).toList());
      subtractCopies(cluster, lastCopies, (holder, _) -> !holder.equals(node));
      for (ScannedRecord record : records) {
        if (!lastCopies.contains(getCopy(record))) {
          node.getReleasedRecords().add(new RecordLocation(fileName, record.position()));
        }
      }
    }
  }

  /** Runs before {@code node} deletes, empties or shortens a file to {@code keptBytes}. */
  static void checkRemoval(
      SimulatedCluster cluster, SimulatedNode node, String fileName, long keptBytes) {
    var removedCopies = new LinkedHashSet<Copy>();
    List<ScannedRecord> records = listHeldBatches(node, fileName);
    for (ScannedRecord record : records) {
      Copy copy = getCopy(record);
      ReferenceLog log = cluster.getChecker().getLog(copy.logId());
      if (!log.isDeleted()
          && log.containsBatch(copy.batch())
          && log.findSkippedRange(copy.batch().getFirstOffset()) == null
          && log.needsReplica(copy.batch())) {
        removedCopies.add(copy);
      }
    }
    records.stream()
        .filter(record -> record.getEndPosition() <= keptBytes)
        .forEach(record -> removedCopies.remove(getCopy(record)));
    subtractCopies(
        cluster, removedCopies, (holder, name) -> !holder.equals(node) || !name.equals(fileName));
    if (!removedCopies.isEmpty()) {
      var error =
          new PromiseViolationError(
              "P1",
              "%s removed file=%s with the last intact %s"
                  .formatted(node, fileName, removedCopies.getFirst()));
      // The store catches what a disk task throws, so the error needs its own event.
      cluster
          .getLoop()
          .schedule(
              0,
              () -> {
                throw error;
              });
    }
  }

  /** Removes from {@code copies} those that a file which passes {@code fileFilter} holds. */
  private static void subtractCopies(
      SimulatedCluster cluster, Set<Copy> copies, BiPredicate<SimulatedNode, String> fileFilter) {
    for (SimulatedNode holder : cluster.getNodes()) {
      for (String name :
          holder.isDestroyed() ? List.<String>of() : holder.getDirectory().listFiles()) {
        if (copies.isEmpty()) {
          return;
        }
        if (fileFilter.test(holder, name)) {
          listHeldBatches(holder, name).forEach(record -> copies.remove(getCopy(record)));
        }
      }
    }
  }

  private static List<ScannedRecord> listHeldBatches(SimulatedNode node, String fileName) {
    return DataFileScanner.listRecords(node.getDirectory(), fileName).stream()
        .filter(
            record ->
                record.batch() != null
                    && !node.getReleasedRecords()
                        .contains(new RecordLocation(fileName, record.position())))
        .toList();
  }

  private static Copy getCopy(ScannedRecord record) {
    return new Copy(record.frame().logId(), Objects.requireNonNull(record.batch()));
  }
}
