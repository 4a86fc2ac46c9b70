package io.chainlog.storage;

/** Storage options without a batch cache, so that every read of a committed batch uses the disk. */
final class TestOptions {
  private TestOptions() {}

  static StorageOptions createOptions(
      int dataFileBytes, int checkpointDelayMs, long reservedDiskBytes) {
    return new StorageOptions(
        dataFileBytes,
        checkpointDelayMs,
        /* cacheBytes= */ 1,
        /* hintTableEntries= */ 999,
        /* clientCacheBytes= */ 1 << 20,
        reservedDiskBytes,
        /* scrubBytesPerSecond= */ 1 << 20);
  }
}
