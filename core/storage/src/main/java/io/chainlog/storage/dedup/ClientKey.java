package io.chainlog.storage.dedup;

import io.chainlog.protocol.BigEndian;
import io.chainlog.protocol.ExpiringClientIds;
import io.chainlog.protocol.MalformedDataException;
import java.nio.ByteBuffer;
import java.util.Arrays;

/**
 * The name of one set of request ids in the {@link ClientIndex}: the replica's index id (i32), the
 * section (u8), the client id's length (u8), the client id and the kind (u8). The section keeps a
 * replica's highest ids together, apart from its exact ids, which may be far larger.
 */
final class ClientKey implements Comparable<ClientKey> {
  /** A maximum is stored as the range from 0 to it, so that all kinds merge by union. */
  enum Kind {
    /** Up to the highest id of the entries that this replica has read. */
    HIGHEST(0, 0),
    /** Up to the highest id that it has imported. */
    IMPORTED_HIGHEST(0, 1),
    /** The committed ids. */
    EXACT(1, 2),
    /** The ids that a removed entry whose id is unknown may have had. */
    UNDECIDABLE(1, 3),
    /** The replica's log id, for a rebuild: without a checkpoint, nothing else maps an index id. */
    LOG_ID(2, 4);

    private final byte section;
    private final byte code;

    Kind(int section, int code) {
      this.section = (byte) section;
      this.code = (byte) code;
    }

    boolean isInExactSection() {
      return section == EXACT.section;
    }
  }

  private static final Kind[] KINDS = Kind.values();
  private static final int SECTION_INDEX = 4;
  private static final int LENGTH_INDEX = 5;
  private static final int CLIENT_ID_INDEX = 6;

  private final byte[] bytes;

  private ClientKey(byte[] bytes) {
    this.bytes = bytes;
  }

  ClientKey(int indexId, Kind kind, byte[] clientId) {
    this(
        ByteBuffer.allocate(CLIENT_ID_INDEX + clientId.length + 1)
            .putInt(indexId)
            .put(kind.section)
            .put((byte) clientId.length)
            .put(clientId)
            .put(kind.code)
            .array());
  }

  /** Returns a key that precedes all keys in the section of {@code kind}. */
  static ClientKey createSectionStart(int indexId, Kind kind) {
    return new ClientKey(indexId, kind, new byte[0]);
  }

  /** Returns the key within a result of {@link #encodeRowKey}. */
  static ClientKey decodeRowKey(byte[] rowKey) {
    int length = rowKey.length - Long.BYTES;
    if (length <= CLIENT_ID_INDEX
        || length != CLIENT_ID_INDEX + (rowKey[LENGTH_INDEX] & 0xff) + 1
        || (rowKey[length - 1] & 0xff) >= KINDS.length
        || KINDS[rowKey[length - 1]].section != rowKey[SECTION_INDEX]) {
      throw new MalformedDataException("invalid client key of length=" + rowKey.length);
    }
    return new ClientKey(Arrays.copyOf(rowKey, length));
  }

  static long decodeLastId(byte[] rowKey) {
    return BigEndian.getLong(rowKey, rowKey.length - Long.BYTES);
  }

  /** Returns the key of the row whose ids end at {@code lastId}. */
  byte[] encodeRowKey(long lastId) {
    byte[] rowKey = Arrays.copyOf(bytes, bytes.length + Long.BYTES);
    BigEndian.putLong(rowKey, bytes.length, lastId);
    return rowKey;
  }

  int getIndexId() {
    return BigEndian.getInt(bytes, 0);
  }

  long parseExpiryMs() {
    return ExpiringClientIds.parseExpiryMs(bytes, CLIENT_ID_INDEX, bytes.length - 1);
  }

  Kind getKind() {
    return KINDS[bytes[bytes.length - 1]];
  }

  /** Returns whether both keys are in the same section of the same replica. */
  boolean isInSectionOf(ClientKey other) {
    return Arrays.equals(bytes, 0, LENGTH_INDEX, other.bytes, 0, LENGTH_INDEX);
  }

  /** Returns another key of the same client id. */
  ClientKey deriveKey(int indexId, Kind kind) {
    return new ClientKey(
        indexId, kind, Arrays.copyOfRange(bytes, CLIENT_ID_INDEX, bytes.length - 1));
  }

  @Override
  public int compareTo(ClientKey other) {
    return Arrays.compareUnsigned(bytes, other.bytes);
  }

  @Override
  public boolean equals(Object other) {
    return other instanceof ClientKey key && Arrays.equals(bytes, key.bytes);
  }

  @Override
  public int hashCode() {
    return Arrays.hashCode(bytes);
  }
}
