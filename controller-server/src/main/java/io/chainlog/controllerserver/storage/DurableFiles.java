package io.chainlog.controllerserver.storage;

import java.io.IOException;
import java.io.OutputStream;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import org.apache.ratis.util.AtomicFileOutputStream;

/** File operations that survive a power loss. Ratis syncs files, but not their directories. */
final class DurableFiles {
  private DurableFiles() {}

  /** Replaces {@code file} atomically. */
  static void writeFile(Path file, byte[] content) throws IOException {
    try (OutputStream output = new AtomicFileOutputStream(file.toFile())) {
      output.write(content);
    }
    syncPath(file.resolveSibling("."));
  }

  /** Syncs a file or a directory. */
  static void syncPath(Path path) throws IOException {
    try (FileChannel channel = FileChannel.open(path, StandardOpenOption.READ)) {
      channel.force(true);
    }
  }
}
