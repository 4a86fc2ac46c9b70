package io.chainlog.simulator.cluster;

import io.chainlog.protocol.RecordBatch;
import io.chainlog.simulator.invariant.PromiseViolationError;
import io.chainlog.simulator.invariant.ReferenceLog;
import io.chainlog.storage.format.ScannedRecord;
import java.util.LinkedHashSet;
import java.util.List;

/**
 * P1 on the disks themselves: no file operation of a node removes the last intact copy of a
 * committed entry that was not trimmed.
 */
final class LastCopyIsKept {
  private record Copy(int logId, RecordBatch batch) {}

  private LastCopyIsKept() {}

  /** Runs before {@code node} deletes, empties or shortens a file to {@code keptBytes}. */
  static void checkRemoval(
      SimulatedCluster cluster, SimulatedNode node, String fileName, long keptBytes) {
    var removedCopies = new LinkedHashSet<Copy>();
    for (ScannedRecord record : DataFileScanner.listRecords(node.getDirectory(), fileName)) {
      RecordBatch batch = record.batch();
      if (batch != null && record.getEndPosition() > keptBytes) {
        ReferenceLog log = cluster.getChecker().getLog(record.frame().logId());
        if (log.containsBatch(batch) && batch.getEndOffset() > log.getTrimOffset()) {
          removedCopies.add(new Copy(log.getLogId(), batch));
        }
      }
    }
    for (SimulatedNode holder : cluster.getNodes()) {
      for (String name :
          holder.isDestroyed() ? List.<String>of() : holder.getDirectory().listFiles()) {
        if (removedCopies.isEmpty()) {
          return;
        }
        long limit = holder.equals(node) && name.equals(fileName) ? keptBytes : Long.MAX_VALUE;
        for (ScannedRecord record : DataFileScanner.listRecords(holder.getDirectory(), name)) {
          if (record.batch() != null && record.getEndPosition() <= limit) {
            removedCopies.remove(new Copy(record.frame().logId(), record.batch()));
          }
        }
      }
    }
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
}
