package io.chainlog.storage;

import io.chainlog.cluster.Poll;
import io.chainlog.cluster.memory.MemoryBudget;
import java.util.random.RandomGenerator;

/**
 * Sizes and rates of a store. Any of them may change between two starts on one directory.
 *
 * @param dataFileBytes the size at which a checkpoint ends a data file, which bounds recovery
 * @param checkpointDelayMs the longest wait for a checkpoint after a copy or a deletion; other
 *     background work runs at multiples of it
 * @param cacheBytes the bytes of committed batches that all logs together keep in memory; late
 *     readers can raise this eightfold
 * @param hintTableEntries the request hints in memory at which a checkpoint writes them to disk
 * @param clientCacheBytes the size of the client index's cache; ids that wait for a checkpoint take
 *     up to half as much again, and its filter a quarter
 * @param reservedDiskBytes the free space below which the disk counts as full
 * @param scrubBytesPerSecond the lowest rate at which all files are verified in the background
 */
public record StorageOptions(
    long dataFileBytes,
    int checkpointDelayMs,
    long cacheBytes,
    int hintTableEntries,
    long clientCacheBytes,
    long reservedDiskBytes,
    long scrubBytesPerSecond) {

  public static final StorageOptions DEFAULT =
      new StorageOptions(
          256L << 20, 2000, 16L << 20, 350_000, 128L << 20, Poll.RESERVED_DISK_BYTES, 512L << 10);

  public StorageOptions {
    checkRange("dataFileBytes", dataFileBytes, 512L << 20);
    checkRange("checkpointDelayMs", checkpointDelayMs, 60_000);
    checkRange("cacheBytes", cacheBytes, 1L << 40);
    checkRange("hintTableEntries", hintTableEntries, 1 << 24);
    checkRange("clientCacheBytes", clientCacheBytes, 1L << 30);
    checkRange("reservedDiskBytes", reservedDiskBytes, 1L << 50);
    checkRange("scrubBytesPerSecond", scrubBytesPerSecond, 1L << 40);
  }

  /** Returns these options with a cache and a hint table that leave most of a small heap free. */
  public StorageOptions limitToHeap(long maxHeapBytes) {
    var budget = new MemoryBudget(maxHeapBytes);
    // The cache grows eightfold for late readers. A hint takes up to 64 bytes in two tables.

    return new StorageOptions(
        dataFileBytes,
        checkpointDelayMs,
        Math.min(cacheBytes, budget.getBytes(MemoryBudget.Part.BATCH_CACHE) / 8),
        (int)
            Math.min(
                hintTableEntries, budget.getBytes(MemoryBudget.Part.DEDUPLICATION) * 5 / 12 / 64),
        Math.min(clientCacheBytes, budget.getBytes(MemoryBudget.Part.DEDUPLICATION) / 3),
        reservedDiskBytes,
        scrubBytesPerSecond);
  }

  /** Returns random sizes so small that a few hundred entries reach every background activity. */
  public static StorageOptions createTinyOptions(RandomGenerator random) {
    return new StorageOptions(
        random.nextInt(1 << 10, 32 << 10),
        random.nextInt(100, 1000),
        random.nextInt(1, 8 << 10),
        random.nextInt(8, 256),
        random.nextInt(256, 512) << random.nextInt(6),
        1 << 20,
        random.nextInt(64 << 10, 256 << 10));
  }

  private static void checkRange(String name, long value, long maximum) {
    if (value < 1 || value > maximum) {
      throw new IllegalArgumentException(
          "%s=%d is not between 1 and %d".formatted(name, value, maximum));
    }
  }
}
