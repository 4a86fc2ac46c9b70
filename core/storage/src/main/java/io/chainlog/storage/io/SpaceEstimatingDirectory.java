package io.chainlog.storage.io;

import io.chainlog.platform.DiskOperation;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Replaces a failed query of the free space by the last result, less the growth of the files since.
 * The estimate omits other programs until a write finds the disk full. No I/O holds the lock.
 */
public final class SpaceEstimatingDirectory extends ForwardingDirectory {
  private static final Logger LOGGER = LoggerFactory.getLogger(SpaceEstimatingDirectory.class);

  /** The sizes of the non-empty files that this process has changed. */
  private final Map<String, Long> sizesByName = new HashMap<>();

  /** The net change of all file sizes by this process. */
  private long growthBytes;

  /** The free space at a {@code growthBytes} of 0. */
  private long baselineBytes;

  /** A query that overlaps a deletion sets no baseline, or the freed bytes would count twice. */
  private long startedDeletionCount;

  private long finishedDeletionCount;
  private boolean isEstimating;

  /** Fails if the first query does, because no estimate is possible without it. */
  public SpaceEstimatingDirectory(StorageDirectory delegate) throws IOException {
    super(delegate);
    baselineBytes = delegate.getFreeBytes();
  }

  @Override
  public long getFreeBytes() throws IOException {
    long initialGrowthBytes;
    long initialDeletionCount;
    synchronized (this) {
      initialGrowthBytes = growthBytes;
      initialDeletionCount = finishedDeletionCount;
    }
    long freeBytes;
    try {
      freeBytes = super.getFreeBytes();
    } catch (IOException e) {
      return estimateFreeBytes(e);
    }
    synchronized (this) {
      isEstimating = false;
      if (startedDeletionCount == initialDeletionCount) {
        baselineBytes = freeBytes + Math.min(initialGrowthBytes, growthBytes);
      }
    }
    return freeBytes;
  }

  @Override
  public void createFile(String name) throws IOException {
    runWrite(() -> super.createFile(name));
    recordSize(name, 0);
  }

  @Override
  public void resizeFile(String name, long size) throws IOException {
    loadSize(name);
    runWrite(() -> super.resizeFile(name, size));
    // A preallocation can fail without an error.
    recordSize(name, querySize(name, size));
  }

  @Override
  public void writeFile(String name, long position, List<byte[]> parts) throws IOException {
    runWrite(() -> super.writeFile(name, position, parts));
    long endPosition = position;
    for (byte[] part : parts) {
      endPosition += part.length;
    }
    synchronized (this) {
      if (endPosition > sizesByName.getOrDefault(name, 0L)) {
        recordSize(name, endPosition);
      }
    }
  }

  @Override
  public void deleteFile(String name) throws IOException {
    loadSize(name);
    synchronized (this) {
      startedDeletionCount++;
    }
    try {
      super.deleteFile(name);
      recordSize(name, 0);
    } finally {
      synchronized (this) {
        finishedDeletionCount++;
      }
    }
  }

  private void runWrite(DiskOperation write) throws IOException {
    try {
      write.runOperation();
    } catch (DiskFullException e) {
      synchronized (this) {
        baselineBytes = growthBytes;
      }
      throw e;
    }
  }

  private long estimateFreeBytes(IOException error) {
    boolean wasEstimating;
    long freeBytes;
    synchronized (this) {
      wasEstimating = isEstimating;
      isEstimating = true;
      freeBytes = Math.max(0, baselineBytes - growthBytes);
    }
    if (!wasEstimating) {
      LOGGER.warn(
          "cannot query the free space, estimating freeBytes={} from file sizes: {}",
          freeBytes,
          error.toString());
    }
    return freeBytes;
  }

  /** Adds a file of an earlier process. If its size is unreadable, it frees no bytes. */
  private void loadSize(String name) {
    synchronized (this) {
      if (sizesByName.containsKey(name)) {
        return;
      }
    }
    long size = querySize(name, 0);
    synchronized (this) {
      sizesByName.putIfAbsent(name, size);
    }
  }

  private long querySize(String name, long defaultSize) {
    try {
      return super.getFileSize(name);
    } catch (IOException _) {
      return defaultSize;
    }
  }

  private synchronized void recordSize(String name, long size) {
    Long previousSize = size == 0 ? sizesByName.remove(name) : sizesByName.put(name, size);
    growthBytes += size - (previousSize == null ? 0 : previousSize);
  }
}
