package io.chainlog.protocol;

import java.nio.charset.StandardCharsets;

/** {@link KeyHashType#CRC32C}: a key's unsigned CRC32C modulo the log count. */
public final class KeyHash {
  private KeyHash() {}

  /** Returns the CRC32C of {@code key}, from 0 to 2^32 - 1. */
  public static long computeHash(byte[] key) {
    return Integer.toUnsignedLong(BigEndian.computeCrc32c(key, 0, key.length));
  }

  public static int reduceHash(long keyHash, int logCount) {
    return (int) (keyHash % logCount);
  }

  public static int selectLogIndex(byte[] key, int logCount) {
    return reduceHash(computeHash(key), logCount);
  }

  /** A text key stands for its UTF-8 bytes, without normalization. */
  public static int selectLogIndex(String key, int logCount) {
    return selectLogIndex(key.getBytes(StandardCharsets.UTF_8), logCount);
  }
}
