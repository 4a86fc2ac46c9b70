package io.chainlog.protocol;

import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Consecutive entries of one log, or an epoch marker if there are none. A batch is immutable, is
 * built once by the head, and has the same bytes on the wire and on every member's disk. An epoch
 * has one head process, so a log's {@code (epoch, firstOffset)} identifies one batch of entries.
 *
 * <pre>
 *  0  i32 length of the batch, this field included
 *  4  u32 CRC32C of all later bytes
 *  8  i32 format version
 * 12  i32 entry count
 * 16  i64 epoch
 * 24  i64 offset of the first entry
 * 32  i64 the head's time in milliseconds since 1970
 * 40  entries, see {@link EntryFormat}
 * </pre>
 *
 * <p>A <em>gap</em> has format version 2 and only the header. Its entry count is the number of
 * committed offsets that an operator gave up. Nodes store and copy gaps, and send none to clients.
 * A gap above {@link #MAX_SHORT_GAP_OFFSETS} has its negated count as an i64 in place of those two
 * fields.
 */
public final class RecordBatch {
  public static final int HEADER_BYTES = 40;
  public static final int FORMAT_VERSION = 1;
  private static final int GAP_FORMAT_VERSION = 2;

  /** A longer gap needs cluster version 4. */
  public static final int MAX_SHORT_GAP_OFFSETS = Integer.MAX_VALUE;

  /** The head ends a batch once it has this size, so only its last entry can pass it. */
  public static final int TARGET_BYTES = 256 << 10;

  public static final int MAX_BYTES = 2 * TARGET_BYTES + EntryFormat.MAX_PAYLOAD_BYTES;

  private final byte[] bytes;

  // Searches read these often, and reading them from the bytes would cost another cache miss.
  private final long firstOffset;
  private final long offsetCount;

  private RecordBatch(byte[] bytes) {
    this.bytes = bytes;
    this.firstOffset = BigEndian.getLong(bytes, 24);
    this.offsetCount = isLongGap() ? -BigEndian.getLong(bytes, 8) : BigEndian.getInt(bytes, 12);
  }

  /** Takes ownership of {@code bytes}, whose entries start at {@link #HEADER_BYTES}. */
  public static RecordBatch sealBatch(
      byte[] bytes, int entryCount, long epoch, long firstOffset, long timestampMs) {
    BigEndian.putInt(bytes, 8, FORMAT_VERSION);
    BigEndian.putInt(bytes, 12, entryCount);
    return writeHeader(bytes, epoch, firstOffset, timestampMs);
  }

  public static RecordBatch createGap(
      long offsetCount, long epoch, long firstOffset, long timestampMs) {
    var bytes = new byte[HEADER_BYTES];
    BigEndian.putLong(
        bytes,
        8,
        offsetCount > MAX_SHORT_GAP_OFFSETS
            ? -offsetCount
            : (long) GAP_FORMAT_VERSION << Integer.SIZE | offsetCount);
    return writeHeader(bytes, epoch, firstOffset, timestampMs);
  }

  private static RecordBatch writeHeader(
      byte[] bytes, long epoch, long firstOffset, long timestampMs) {
    BigEndian.putInt(bytes, 0, bytes.length);
    BigEndian.putLong(bytes, 16, epoch);
    BigEndian.putLong(bytes, 24, firstOffset);
    BigEndian.putLong(bytes, 32, timestampMs);
    BigEndian.putInt(bytes, 4, BigEndian.computeCrc32c(bytes, 8, bytes.length - 8));
    return new RecordBatch(bytes);
  }

  public static RecordBatch createMarker(long epoch, long offset) {
    return sealBatch(new byte[HEADER_BYTES], 0, epoch, offset, 0);
  }

  /**
   * Takes ownership of {@code bytes} after it has verified their checksum and structure.
   *
   * @throws MalformedDataException if {@code bytes} is not exactly one valid batch
   */
  public static RecordBatch parseBatch(byte[] bytes) {
    if (bytes.length < HEADER_BYTES || BigEndian.getInt(bytes, 0) != bytes.length) {
      throw new MalformedDataException(
          "batch length field does not match byteCount=" + bytes.length);
    }
    if (BigEndian.getInt(bytes, 4) != BigEndian.computeCrc32c(bytes, 8, bytes.length - 8)) {
      throw new MalformedDataException("batch checksum mismatch, byteCount=" + bytes.length);
    }
    var batch = new RecordBatch(bytes);
    if (BigEndian.getInt(bytes, 8) != FORMAT_VERSION && !batch.isGap()) {
      throw new MalformedDataException("unsupported batch version=" + BigEndian.getInt(bytes, 8));
    }

    int index = HEADER_BYTES;
    int entryCount = 0;
    while (EntryFormat.isWellFormed(bytes, index, bytes.length)) {
      index += EntryFormat.getEntryLength(bytes, index);
      entryCount++;
    }
    if (index != bytes.length
        || (batch.isGap()
            ? entryCount > 0 || batch.offsetCount <= (batch.isLongGap() ? MAX_SHORT_GAP_OFFSETS : 0)
            : entryCount != batch.getEntryCount())
        || batch.getEpoch() < 0
        || batch.getFirstOffset() < 0
        || batch.getEndOffset() < 0) {
      throw new MalformedDataException("entries do not match the header of " + batch);
    }
    return batch;
  }

  public static long countBytes(List<RecordBatch> batches) {
    long byteCount = 0;
    for (RecordBatch batch : batches) {
      byteCount += batch.getByteCount();
    }
    return byteCount;
  }

  /** Returns the backing array, which the caller must not modify. */
  public byte[] getBytes() {
    return bytes;
  }

  public int getByteCount() {
    return bytes.length;
  }

  /** Returns 0 for a gap. */
  public int getEntryCount() {
    return isGap() ? 0 : (int) offsetCount;
  }

  public boolean isMarker() {
    return offsetCount == 0;
  }

  public boolean isGap() {
    return BigEndian.getInt(bytes, 8) == GAP_FORMAT_VERSION || isLongGap();
  }

  private boolean isLongGap() {
    return bytes[8] < 0;
  }

  public int getChecksum() {
    return BigEndian.getInt(bytes, 4);
  }

  public long getEpoch() {
    return BigEndian.getLong(bytes, 16);
  }

  public long getFirstOffset() {
    return firstOffset;
  }

  /** Returns the offset after the last entry. */
  public long getEndOffset() {
    return firstOffset + offsetCount;
  }

  public long getTimestampMs() {
    return BigEndian.getLong(bytes, 32);
  }

  /** Returns the index in {@link #getBytes} of the entry at {@code offset}, by a linear scan. */
  public int findEntryIndex(long offset) {
    int index = HEADER_BYTES;
    for (long skipped = getFirstOffset(); skipped < offset; skipped++) {
      index += EntryFormat.getEntryLength(bytes, index);
    }
    return index;
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof RecordBatch batch && Arrays.equals(bytes, batch.bytes);
  }

  @Override
  public int hashCode() {
    return getChecksum();
  }

  @Override
  public String toString() {
    return "%s(epoch=%d, firstOffset=%d, entryCount=%d)"
        .formatted(isGap() ? "gap" : "batch", getEpoch(), firstOffset, offsetCount);
  }
}
