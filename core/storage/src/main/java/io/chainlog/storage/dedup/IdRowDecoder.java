package io.chainlog.storage.dedup;

import io.chainlog.protocol.MalformedDataException;
import io.chainlog.storage.format.TreeRow;
import java.io.IOException;
import org.jspecify.annotations.Nullable;

/** Decodes the rows of {@link IdRowEncoder}, or throws {@link MalformedDataException}. */
final class IdRowDecoder implements IdRange.Source {
  interface RowSource {
    @Nullable TreeRow readRow() throws IOException;
  }

  private final RowSource rows;
  private @Nullable ClientKey key;
  private byte[] value = {};
  private int valueIndex;
  private long lastId;

  IdRowDecoder(RowSource rows) {
    this.rows = rows;
  }

  @Override
  public @Nullable IdRange readRange() throws IOException {
    if (key == null || valueIndex == value.length) {
      TreeRow row = rows.readRow();
      if (row == null) {
        return null;
      }
      key = ClientKey.decodeRowKey(row.key());
      value = row.value();
      valueIndex = 0;
      lastId = 0;
    }
    long header = readVarint();
    long firstId = lastId + (header >>> 1);
    lastId = (header & 1) == 0 ? firstId : firstId + readVarint();
    if (firstId < 0 || lastId < firstId) {
      throw new MalformedDataException(
          "invalid id range: firstId=%d lastId=%d".formatted(firstId, lastId));
    }
    return new IdRange(key, firstId, lastId);
  }

  private long readVarint() {
    long number = 0;
    for (int shift = 0; shift < Long.SIZE && valueIndex < value.length; shift += 7) {
      byte part = value[valueIndex++];
      number |= (part & 0x7fL) << shift;
      if (part >= 0) {
        return number;
      }
    }
    throw new MalformedDataException("incomplete varint before valueIndex=" + valueIndex);
  }
}
