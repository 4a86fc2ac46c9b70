package io.chainlog.platform;

import java.io.FileOutputStream;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.concurrent.ThreadLocalRandom;

/**
 * A file that holds space for the small writes which lead out of a full file system. Thread-safe.
 */
public final class SpaceReserve {
  private final Path file;
  private final long byteCount;
  private boolean isAllocated;

  public SpaceReserve(Path file, long byteCount) {
    this.file = file;
    this.byteCount = byteCount;
  }

  /** A failure keeps the bytes that it has allocated. */
  public synchronized void allocateSpace() throws IOException {
    if (isAllocated) {
      return;
    }
    try (var output = new FileOutputStream(file.toFile(), true)) {
      // Random bytes also occupy a file system that compresses.
      var bytes = new byte[(int) Math.max(0, byteCount - Files.size(file))];
      ThreadLocalRandom.current().nextBytes(bytes);
      output.write(bytes);
      output.getFD().sync();
    }
    isAllocated = true;
  }

  /**
   * Frees {@code byteCount} bytes of a reserve, if it exists. The rest stays for the next start.
   */
  public static void releasePart(Path reserveFile, long byteCount) throws IOException {
    if (Files.exists(reserveFile)) {
      try (var channel = FileChannel.open(reserveFile, StandardOpenOption.WRITE)) {
        channel.truncate(Math.max(0, channel.size() - byteCount));
        // A journaling file system reuses the blocks only after the truncation is durable.
        channel.force(/* metaData= */ true);
      }
    }
  }

  /** Runs a repeatable write, and after a failure runs it again in the reserved space. */
  public void runWrite(DiskOperation write) throws IOException {
    try {
      write.runOperation();
    } catch (IOException e) {
      // Java reports ENOSPC only as translated text, so every failure counts.
      synchronized (this) {
        isAllocated = false;
        if (!Files.deleteIfExists(file)) {
          throw e;
        }
        write.runOperation();
      }
    }
  }
}
