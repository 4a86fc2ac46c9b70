package io.chainlog.client.snapshot;

import java.nio.ByteBuffer;

/**
 * Describes a complete snapshot.
 *
 * @param firstPageOffset the offset of its first page in the snapshot log
 * @param endPageOffset the offset after its last page with records
 * @param endOffset it has what compaction kept of the entries below this offset
 * @param byteCount the size of its records
 * @param timeMs the cluster time at which its compaction began
 * @param minTimestampMs the earliest append time of a record that is no tombstone
 * @param minTombstoneTimeMs no tombstone's retention starts earlier
 * @param lossesCleared whether an operator has ended the reports of its {@link SnapshotRecord.Loss}
 *     records
 */
public record SnapshotManifest(
    long firstPageOffset,
    long endPageOffset,
    long endOffset,
    long byteCount,
    long timeMs,
    long minTimestampMs,
    long minTombstoneTimeMs,
    boolean lossesCleared) {
  /** That of a log before its first compaction. */
  public static final SnapshotManifest NONE =
      new SnapshotManifest(0, 0, 0, 0, 0, Long.MAX_VALUE, Long.MAX_VALUE, false);

  static final int ENCODED_BYTES = 7 * Long.BYTES + 1;

  static SnapshotManifest decodeManifest(ByteBuffer input) {
    return new SnapshotManifest(
        input.getLong(),
        input.getLong(),
        input.getLong(),
        input.getLong(),
        input.getLong(),
        input.getLong(),
        input.getLong(),
        input.get() != 0);
  }

  public SnapshotManifest withLossesCleared() {
    return new SnapshotManifest(
        firstPageOffset,
        endPageOffset,
        endOffset,
        byteCount,
        timeMs,
        minTimestampMs,
        minTombstoneTimeMs,
        true);
  }

  /** Returns whether {@code record}, which is of this snapshot, still counts. */
  public boolean includesRecord(SnapshotRecord record) {
    return !lossesCleared || record instanceof SnapshotRecord.Kept;
  }

  void encodeManifest(ByteBuffer output) {
    output.putLong(firstPageOffset).putLong(endPageOffset).putLong(endOffset).putLong(byteCount);
    output.putLong(timeMs).putLong(minTimestampMs).putLong(minTombstoneTimeMs);
    output.put((byte) (lossesCleared ? 1 : 0));
  }
}
