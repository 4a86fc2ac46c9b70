package io.chainlog.storage.format;

import java.util.random.RandomGenerator;

/**
 * A file number is a generation and a sequence number. Each start draws a random generation, so a
 * directory that was rolled back or cloned does not reuse a file's name or checksum salt.
 * Checkpoints, and all files of format version 1, have generation 0.
 */
public final class FileNumbers {
  private static final long SEQUENCE_LIMIT = 10_000_000_000L;
  private static final long GENERATION_LIMIT = 900_000_000;

  private FileNumbers() {}

  public static long drawGeneration(RandomGenerator random) {
    return random.nextLong(GENERATION_LIMIT / 9, GENERATION_LIMIT);
  }

  public static long combineNumber(long generation, long sequence) {
    return generation * SEQUENCE_LIMIT + sequence;
  }

  public static long getGeneration(long number) {
    return number / SEQUENCE_LIMIT;
  }

  public static long getSequence(long number) {
    return number % SEQUENCE_LIMIT;
  }
}
