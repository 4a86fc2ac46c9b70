package io.chainlog.archive.upload;

import io.chainlog.archive.format.ArchiveObject;
import io.chainlog.archive.read.ArchivedLog;
import io.chainlog.client.ChainlogException;
import io.chainlog.client.LogEntry;
import io.chainlog.client.LogName;
import io.chainlog.cluster.archive.ArchiveReference;
import io.chainlog.protocol.EntryFingerprints;
import io.chainlog.protocol.LostRangeMessage;
import java.util.List;

/** Decides whether a chain of objects is a prefix of the running log. */
final class LogComparator {
  private LogComparator() {}

  /**
   * Compares the last entry up to the end of {@code object} that the log has not given up. A
   * fingerprint includes the time, the client id and the request id, so equal ones imply equal
   * prefixes. An entry that the log has trimmed without a fingerprint counts as equal, so the
   * caller must check that {@code object} reaches the trim offset.
   */
  static boolean isPrefixOfLog(
      ClusterConnection cluster, UploadJob job, ArchivedLog archive, ArchiveObject object) {
    var log = new LogName(archive.getLocation().topic(), archive.getLocation().logIndex());
    long offset = object.getEnd().offset() - 1;
    while (offset >= Math.max(archive.getStartOffset(), findFirstComparableOffset(job))) {
      long fingerprint;
      try {
        List<LogEntry> entries =
            cluster
                .awaitResult(cluster.readEntries(log, offset, 1), "a read of log " + log)
                .entries();
        if (entries.isEmpty()) {
          return false;
        }
        // A compacted log continues at a later entry.
        fingerprint =
            entries.getFirst().getOffset() == offset
                ? entries.getFirst().getNextPosition().fingerprint()
                : EntryFingerprints.UNKNOWN;
      } catch (ChainlogException e) {
        switch (e.getErrorCode()) {
          case OFFSET_OUT_OF_RANGE -> {
            return false;
          }
          case OFFSET_LOST -> {
            offset = Math.min(offset, LostRangeMessage.parseFirstOffset(e.getMessage())) - 1;
            continue;
          }
          case OFFSET_TRIMMED -> fingerprint = EntryFingerprints.findInMessage(e.getMessage());
          default -> throw e;
        }
      }
      ArchiveObject holder =
          offset >= object.getName().firstOffset() ? object : archive.getObject(offset);
      return fingerprint == EntryFingerprints.UNKNOWN
          || fingerprint == holder.readFingerprint(offset);
    }
    return true;
  }

  /**
   * Until an archiver has reported a history, the nodes read trimmed entries from the one that
   * agrees with all others. That would prove nothing, and fails during a conflict, which only the
   * report ends.
   */
  private static long findFirstComparableOffset(UploadJob job) {
    return ArchiveReference.isServed(job.topic()) && job.log().digest().isEmpty()
        ? job.log().trimOffset()
        : 0;
  }
}
