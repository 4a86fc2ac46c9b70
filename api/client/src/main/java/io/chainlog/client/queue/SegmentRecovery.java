package io.chainlog.client.queue;

import java.io.IOException;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.TreeSet;

/** Reconciles the segment files and their {@link SegmentManifest} when a queue is opened. */
final class SegmentRecovery {
  private SegmentRecovery() {}

  /**
   * Removes torn records, and lists every segment in {@code manifest} without writing it. A segment
   * that is shorter than its count stays so, and the reader reports the difference.
   */
  static void recoverSegments(
      QueueDirectory directory, SegmentManifest manifest, DamageReports damageReports)
      throws IOException {
    NavigableMap<Long, Long> byteCounts = manifest.getByteCountsByBase();
    NavigableSet<Long> bases = new TreeSet<>(directory.listSegmentBases());
    int unlistedCount = 0;
    for (long base : bases) {
      Long confirmedBytes = byteCounts.get(base);
      long fileBytes = directory.getSegmentBytes(base);
      if (confirmedBytes == null) {
        unlistedCount++;
        Long nextBase = bases.higher(base);
        boolean isContiguous = nextBase != null && nextBase > directory.getContiguousPosition();
        manifest.setByteCount(base, isContiguous ? nextBase - base : fileBytes);
      } else if (fileBytes > confirmedBytes) {
        long byteCount = Math.max(confirmedBytes, findEndOfRecords(directory, base, fileBytes));
        directory.truncateSegment(base, byteCount);
        manifest.setByteCount(base, byteCount);
      }
    }
    if (!bases.isEmpty()) {
      // The previous process may have died between a write and its sync.
      directory.syncSegment(bases.last());
    }
    if (manifest.getCorruptSlotCount() > unlistedCount) {
      damageReports.addReport(DamageReports.Kind.MANIFEST, QueueDirectory.MANIFEST_FILE_NAME);
    }
  }

  /** A complete record is kept even if it was not confirmed. */
  private static int findEndOfRecords(QueueDirectory directory, long base, long fileBytes)
      throws IOException {
    var endIndex = new int[1];
    new SegmentContent(directory.readSegment(base, 0, fileBytes), fileBytes, base, Long.MAX_VALUE)
        .decodeEvents(range -> {}, (event, index) -> endIndex[0] = index + event.byteCount());
    return endIndex[0];
  }
}
