package io.chainlog.client.queue;

import java.io.FileOutputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.ThreadLocalRandom;

/**
 * The queue's file {@code reserve}. Sending frees space only after some writes of its own, so new
 * events must never take the last bytes of the file system. Thread-safe.
 */
final class SpaceReserve {
  private static final long MIN_BYTES = 64 << 10;

  /** Enough to compact one segment. */
  private static final long MAX_BYTES = (1 << 20) + MIN_BYTES;

  private final Path file;
  private final long byteCount;
  private boolean isAllocated;

  SpaceReserve(Path queueDirectory, long maxQueueBytes) {
    file = queueDirectory.resolve("reserve");
    byteCount = Math.min(MAX_BYTES, MIN_BYTES + maxQueueBytes / 4);
  }

  /** Must succeed before an event is stored. A failure keeps the bytes that it has allocated. */
  synchronized void allocateSpace() throws IOException {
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

  /** Runs a repeatable write, and after a failure runs it again in the reserved space. */
  void runWrite(DiskOperation write) throws IOException {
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
