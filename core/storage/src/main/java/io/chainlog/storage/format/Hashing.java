package io.chainlog.storage.format;

import io.chainlog.protocol.BigEndian;

/** The seeded 64-bit hash of the stored formats. Changing it changes the format version. */
public final class Hashing {
  private Hashing() {}

  /** Combines a hash with a value through the finalizer of SplitMix64. */
  public static long mixValue(long hash, long value) {
    long mixed = (hash ^ value) + 0x9e3779b97f4a7c15L;
    mixed = (mixed ^ (mixed >>> 30)) * 0xbf58476d1ce4e5b9L;
    mixed = (mixed ^ (mixed >>> 27)) * 0x94d049bb133111ebL;
    return mixed ^ (mixed >>> 31);
  }

  public static long hashBytes(long seed, byte[] buffer, int index, int length) {
    long hash = seed;
    int end = index + length;
    for (; index + Long.BYTES <= end; index += Long.BYTES) {
      hash = mixValue(hash, BigEndian.getLong(buffer, index));
    }
    long remainder = length;
    for (; index < end; index++) {
      remainder = remainder << Byte.SIZE | (buffer[index] & 0xff);
    }
    return mixValue(hash, remainder);
  }
}
