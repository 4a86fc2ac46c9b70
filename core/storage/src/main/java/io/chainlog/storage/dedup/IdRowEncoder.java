package io.chainlog.storage.dedup;

import io.chainlog.protocol.MalformedDataException;
import io.chainlog.storage.format.TreeRow;
import java.io.IOException;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Encodes the union of ranges as rows. A row holds ranges of one set, and its key ends with their
 * last id, so the first row at or after an id is the one that can contain it.
 *
 * <p>A range is the varint {@code distance << 1 | hasLength}, where the distance counts from the
 * previous range's last id or from 0. With {@code hasLength}, {@code lastId - firstId} follows.
 */
final class IdRowEncoder {
  private static final int TARGET_VALUE_BYTES = 480;
  private static final int MAX_RANGE_BYTES = 20;

  private final IdRange.Source source;
  private final byte[] value = new byte[TARGET_VALUE_BYTES + MAX_RANGE_BYTES];
  private int valueLength;
  private @Nullable IdRange next;

  IdRowEncoder(IdRange.Source source) throws IOException {
    this.source = source;
    this.next = source.readRange();
  }

  /**
   * Returns the next row, or null after the last one.
   *
   * @throws MalformedDataException if the source's ranges are not in ascending order
   */
  @Nullable TreeRow encodeRow() throws IOException {
    if (next == null) {
      return null;
    }
    ClientKey key = next.key();
    long lastId = 0;
    for (valueLength = 0;
        next != null && next.key().equals(key) && valueLength < TARGET_VALUE_BYTES; ) {
      long firstId = next.firstId();
      long distance = firstId - lastId;
      lastId = skipAdjacentRanges(next);
      putVarint(distance << 1 | (lastId > firstId ? 1 : 0));
      if (lastId > firstId) {
        putVarint(lastId - firstId);
      }
    }
    return new TreeRow(key.encodeRowKey(lastId), Arrays.copyOf(value, valueLength));
  }

  /** Advances past the ranges that overlap or continue {@code first}, and returns their last id. */
  private long skipAdjacentRanges(IdRange first) throws IOException {
    long lastId = first.lastId();
    while ((next = source.readRange()) != null) {
      if (next.compareTo(first) < 0) {
        throw new MalformedDataException("the range at id=" + next.firstId() + " is out of order");
      }
      if (!next.key().equals(first.key()) || next.firstId() - 1 > lastId) {
        break;
      }
      lastId = Math.max(lastId, next.lastId());
    }
    return lastId;
  }

  private void putVarint(long number) {
    long remaining = number;
    for (; remaining >>> 7 != 0; remaining >>>= 7) {
      value[valueLength++] = (byte) (remaining | 0x80);
    }
    value[valueLength++] = (byte) remaining;
  }
}
