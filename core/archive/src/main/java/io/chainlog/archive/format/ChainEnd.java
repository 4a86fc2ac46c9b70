package io.chainlog.archive.format;

/**
 * The end of a chain of objects, from which the next one continues.
 *
 * @param digest that of the last object, or {@link Digests#NONE}
 * @param timestampMs that of the last entry, or 0
 * @param maxProducerTimestampMs the highest of all entries, or 0
 */
public record ChainEnd(long offset, String digest, long timestampMs, long maxProducerTimestampMs) {
  /** An end whose timestamps are absent or not needed. */
  public ChainEnd(long offset, String digest) {
    this(offset, digest, 0, 0);
  }
}
