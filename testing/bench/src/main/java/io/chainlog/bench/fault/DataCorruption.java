package io.chainlog.bench.fault;

import io.chainlog.platform.FileTrees;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.random.RandomGenerator;
import java.util.regex.Pattern;

/** Overwrites stored log data in the directory of a running process. */
final class DataCorruption {
  private static final int CORRUPTED_BYTES = 4;
  private static final int BLOCK_BYTES = 4096;
  private static final int MAX_ATTEMPTS = 1000;

  /** The data files of a node, and the log segments of a Raft controller. */
  private static final Pattern DATA_FILE = Pattern.compile(".*\\.data|log_.*");

  private DataCorruption() {}

  /** Inverts a few bytes at a random position that has been written. */
  static void corruptData(Path dataDirectory, RandomGenerator random) throws IOException {
    List<Path> files =
        FileTrees.listFiles(dataDirectory).stream()
            .filter(file -> DATA_FILE.matcher(file.getFileName().toString()).matches())
            .toList();
    for (int attempt = 0; attempt < MAX_ATTEMPTS && !files.isEmpty(); attempt++) {
      Path file = files.get(random.nextInt(files.size()));
      try (var channel =
          FileChannel.open(file, StandardOpenOption.READ, StandardOpenOption.WRITE)) {
        // Files are preallocated and filled from the start, so a miss halves the range.
        for (long limit = channel.size(); limit > 0; limit /= 2) {
          if (corruptPosition(channel, random.nextLong(limit))) {
            return;
          }
        }
      } catch (NoSuchFileException exception) {
        // The process has deleted it since the listing.
      }
    }
    throw new IOException("found no stored log data in " + dataDirectory);
  }

  /** Requires data in the following block too, so that the process is done writing this one. */
  private static boolean corruptPosition(FileChannel channel, long position) throws IOException {
    ByteBuffer bytes = ByteBuffer.allocate(BLOCK_BYTES + Integer.BYTES);
    channel.read(bytes, position);
    if (bytes.getInt(0) == 0 || bytes.getInt(BLOCK_BYTES) == 0) {
      return false;
    }
    channel.write(bytes.putInt(0, ~bytes.getInt(0)).slice(0, CORRUPTED_BYTES), position);
    channel.force(false);
    return true;
  }
}
