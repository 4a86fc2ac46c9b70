package io.chainlog.storage.index;

import io.chainlog.storage.format.StoreFile;

/** The core thread's accounts of one stream file or copy file. */
public final class DataFile {
  public final StoreFile file;
  public final StoreFile indexFile;

  /** The end of the last record whose write has completed. */
  public int length;

  /**
   * The bytes of all batches in the file, and one for a partial write. It exceeds {@link
   * #liveBytes} whenever the file may hold an entry that no log refers to.
   */
  public int batchBytes;

  /** The bytes that segments refer to. It is 0 only if none does. */
  public int liveBytes;

  /** The rows of the file's index, which are in memory until {@link #indexed}. */
  public int rowCount;

  /** Whether a durable checkpoint covers the file, so that recovery does not replay it. */
  public boolean indexed;

  /** Whether the file or its index is damaged, so that compaction must replace it. */
  public boolean damaged;

  /** Whether compaction is moving the live batches out of the file. */
  public boolean evacuating;

  public DataFile(StoreFile file) {
    this.file = file;
    this.indexFile = file.getCompanion();
  }
}
