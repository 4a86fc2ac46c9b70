package io.chainlog.storage.io;

import static java.nio.file.LinkOption.NOFOLLOW_LINKS;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/**
 * Frees the blocks of a deleted file in steps. A file system that discards freed blocks stalls
 * every sync until it has finished. See {@code journal/failover.md}.
 */
final class GradualDeletion {
  static final int STEP_BYTES = 2 << 20;

  private GradualDeletion() {}

  /** Deletes {@code file} if it exists. {@code directory} is open on its parent. */
  static void deleteFile(Path file, FileChannel directory) throws IOException {
    try (FileChannel channel = tryOpenLargeFile(file)) {
      Files.deleteIfExists(file);
      if (channel != null) {
        // Otherwise a power loss could restore the name of a truncated file.
        try {
          directory.force(true);
        } catch (IOException e) {
          // Unlike a failed deletion, a failed sync must stop the store.
          throw new UncheckedIOException("cannot sync the directory of file=" + file, e);
        }
        tryTruncateFile(channel);
      }
    }
  }

  /** Returns null also for a file with a second link, which a backup may have made. */
  private static @Nullable FileChannel tryOpenLargeFile(Path file) {
    try {
      return DiskDirectory.IS_LINUX
              && Files.size(file) > STEP_BYTES
              && Files.getAttribute(file, "unix:nlink").equals(1)
          ? FileChannel.open(file, WRITE, NOFOLLOW_LINKS)
          : null;
    } catch (IOException _) {
      return null;
    }
  }

  private static void tryTruncateFile(FileChannel channel) {
    try {
      for (long size = channel.size() - STEP_BYTES; size > 0; size -= STEP_BYTES) {
        channel.truncate(size);
      }
    } catch (IOException _) {
      // A full disk may refuse a truncation. Closing the channel frees the remaining blocks.
    }
  }
}
