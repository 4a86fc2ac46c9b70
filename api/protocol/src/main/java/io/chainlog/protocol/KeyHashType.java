package io.chainlog.protocol;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Locale;
import java.util.zip.CRC32C;

/** A topic's mapping from a key to a log. All writers of a topic must use the same one. */
public enum KeyHashType {
  /** See {@link KeyHash}. */
  CRC32C(0),
  /** The default of Kafka's Java client. */
  MURMUR2(1),
  /** The default of librdkafka. */
  CRC32(2);

  /**
   * The hash of new topics. Kafka Streams joins only topics that its own partitioner could write.
   */
  public static final KeyHashType DEFAULT = MURMUR2;

  private final int wireValue;

  KeyHashType(int wireValue) {
    this.wireValue = wireValue;
  }

  public static KeyHashType parseType(String text) {
    for (KeyHashType type : values()) {
      if (type.name().equalsIgnoreCase(text)) {
        return type;
      }
    }
    throw new IllegalArgumentException("key hash '" + text + "' is not crc32c, murmur2 or crc32");
  }

  int getWireValue() {
    return wireValue;
  }

  public String getSettingValue() {
    return name().toLowerCase(Locale.ROOT);
  }

  public int selectLogIndex(byte[] key, int logCount) {
    long hash =
        switch (this) {
          case CRC32C -> KeyHash.computeHash(key);
          case MURMUR2 -> computeMurmur2(key) & Integer.MAX_VALUE;
          case CRC32 -> computeCrc32(key);
        };
    return KeyHash.reduceHash(hash, logCount);
  }

  private static long computeCrc32(byte[] key) {
    var checksum = new java.util.zip.CRC32();
    checksum.update(key);
    return checksum.getValue();
  }

  /** MurmurHash2 with Kafka's seed. The client must not depend on Kafka's library. */
  private static int computeMurmur2(byte[] key) {
    int multiplier = 0x5bd1e995;
    ByteBuffer input = ByteBuffer.wrap(key).order(ByteOrder.LITTLE_ENDIAN);
    int hash = 0x9747b28c ^ key.length;
    while (input.remaining() >= Integer.BYTES) {
      int word = input.getInt() * multiplier;
      hash = (hash * multiplier) ^ ((word ^ (word >>> 24)) * multiplier);
    }
    if (input.hasRemaining()) {
      for (int shift = 0; input.hasRemaining(); shift += Byte.SIZE) {
        hash ^= Byte.toUnsignedInt(input.get()) << shift;
      }
      hash *= multiplier;
    }
    hash = (hash ^ (hash >>> 13)) * multiplier;
    return hash ^ (hash >>> 15);
  }
}
