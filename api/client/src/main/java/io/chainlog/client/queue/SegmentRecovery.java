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
        long byteCount = findEndOfRecords(directory, base, confirmedBytes, base == bases.last());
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

  /**
   * A complete record is kept even if it was not confirmed, unless it follows a torn record of the
   * same write. Only the newest segment is appended to; another exceeds its count before a rewrite.
   */
  private static long findEndOfRecords(
      QueueDirectory directory, long base, long confirmedBytes, boolean isNewest)
      throws IOException {
    var endIndex = new long[] {confirmedBytes};
    byte[] bytes = directory.readSegment(base, 0, Long.MAX_VALUE);
    new SegmentContent(bytes, bytes.length, base, Long.MAX_VALUE)
        .decodeEvents(
            range -> {},
            (event, index) -> {
              if (!isNewest || index <= endIndex[0]) {
                endIndex[0] = Math.max(endIndex[0], (long) index + event.byteCount());
              }
            });
    return endIndex[0];
  }
}
