package io.chainlog.storage.io;

import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Holds disk space in an allocated file without content, where no other program can take it. That
 * space counts as free, and a write that finds the disk full releases a part of it for its retry.
 */
public final class ReservedSpaceDirectory extends ForwardingDirectory {
  public static final String FILE_NAME = "space-reserve";

  private static final Logger LOGGER = LoggerFactory.getLogger(ReservedSpaceDirectory.class);

  private interface WriteOperation {
    void run() throws IOException;
  }

  private final long stepBytes;
  private volatile long reservedBytes;

  /** Takes over an existing reserve, of which each failed write releases {@code stepBytes}. */
  public ReservedSpaceDirectory(StorageDirectory delegate, long stepBytes) {
    super(delegate);
    this.stepBytes = stepBytes;
    try {
      reservedBytes = delegate.getFileSize(FILE_NAME);
    } catch (IOException _) {
      // The next allocation creates the file again.
    }
  }

  public long getStepBytes() {
    return stepBytes;
  }

  /** Resizes the reserve to {@code targetBytes}, rounded down to a multiple of the step. */
  public synchronized void adjustReserve(long targetBytes) {
    long byteCount = Math.max(0, targetBytes) / stepBytes * stepBytes;
    if (byteCount != reservedBytes) {
      resizeReserve(byteCount);
    }
  }

  @Override
  public long getFreeBytes() throws IOException {
    return super.getFreeBytes() + reservedBytes;
  }

  @Override
  public void createFile(String name) throws IOException {
    runWrite(() -> super.createFile(name));
  }

  @Override
  public void resizeFile(String name, long size) throws IOException {
    runWrite(() -> super.resizeFile(name, size));
  }

  @Override
  public void writeFile(String name, long position, List<byte[]> parts) throws IOException {
    runWrite(() -> super.writeFile(name, position, parts));
  }

  private void runWrite(WriteOperation operation) throws IOException {
    try {
      operation.run();
    } catch (DiskFullException e) {
      adjustReserve(reservedBytes - 1);
      throw e;
    }
  }

  /** A failure costs only the reserve, so it does not stop the store. */
  private void resizeReserve(long byteCount) {
    try {
      if (reservedBytes == 0) {
        super.createFile(FILE_NAME);
      }
      super.resizeFile(FILE_NAME, byteCount);
      reservedBytes = super.getFileSize(FILE_NAME);
    } catch (NoSuchFileException _) {
      reservedBytes = 0;
    } catch (IOException e) {
      LOGGER.debug("cannot resize file={} to byteCount={}", FILE_NAME, byteCount, e);
    }
  }
}
