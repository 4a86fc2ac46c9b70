package io.chainlog.storage.engine;

import io.chainlog.protocol.Scheduler;
import io.chainlog.storage.StorageOptions;
import io.chainlog.storage.io.StorageDirectory;
import java.util.concurrent.TimeUnit;

/** The environment of a store. It holds none of the store's state. */
record StoreRuntime(
    StorageDirectory directory, TaskRunner tasks, Scheduler scheduler, StorageOptions options) {
  /** Bounds the index rows that a file of tiny batches keeps in memory. */
  private static final int MAX_FILE_RECORD_COUNT = 1 << 18;

  boolean isFileFull(int length, int recordCount) {
    return length >= options.dataFileBytes() || recordCount >= MAX_FILE_RECORD_COUNT;
  }

  long getCheckpointDelayNanos() {
    return TimeUnit.MILLISECONDS.toNanos(options.checkpointDelayMs());
  }
}
