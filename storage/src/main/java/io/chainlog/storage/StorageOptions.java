package io.chainlog.storage;

import java.util.random.RandomGenerator;

/**
 * Sizes and rates of a store. Any of them may change between two starts on one directory.
 *
 * @param dataFileBytes the size at which a data file ends
 * @param checkpointIntervalBytes the bytes written between checkpoints, which bound recovery
 * @param cacheBytes the bytes of committed batches that all logs together keep in memory
 * @param extentBytes the bytes of neighbouring batches that share one index entry
 * @param hintTableEntries the request hints in memory at which a checkpoint writes them to disk
 * @param reservedDiskBytes the free space below which the disk counts as full
 * @param scrubBytesPerSecond the rate at which all files are verified in the background
 */
public record StorageOptions(
    long dataFileBytes,
    long checkpointIntervalBytes,
    long cacheBytes,
    int extentBytes,
    int hintTableEntries,
    long reservedDiskBytes,
    long scrubBytesPerSecond) {

  public static final StorageOptions DEFAULT =
      new StorageOptions(256L << 20, 256L << 20, 16L << 20, 128 << 10, 1 << 18, 1L << 30, 8L << 20);

  public StorageOptions {
    checkRange("dataFileBytes", dataFileBytes, 1L << 30);
    checkRange("checkpointIntervalBytes", checkpointIntervalBytes, 1L << 40);
    checkRange("cacheBytes", cacheBytes, 1L << 40);
    checkRange("extentBytes", extentBytes, 1 << 20);
    checkRange("hintTableEntries", hintTableEntries, 1 << 24);
    checkRange("reservedDiskBytes", reservedDiskBytes, 1L << 50);
    checkRange("scrubBytesPerSecond", scrubBytesPerSecond, 1L << 40);
  }

  /** Returns random sizes so small that a few hundred entries reach every background activity. */
  public static StorageOptions createTinyOptions(RandomGenerator random) {
    return new StorageOptions(
        random.nextInt(1 << 10, 32 << 10),
        random.nextInt(1 << 10, 32 << 10),
        random.nextInt(1, 8 << 10),
        random.nextInt(1, 4 << 10),
        random.nextInt(8, 256),
        1 << 20,
        random.nextInt(16 << 10, 128 << 10));
  }

  private static void checkRange(String name, long value, long maximum) {
    if (value < 1 || value > maximum) {
      throw new IllegalArgumentException(
          "%s=%d is not between 1 and %d".formatted(name, value, maximum));
    }
  }
}
